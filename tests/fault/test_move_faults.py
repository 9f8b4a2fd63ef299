"""A failure at any moment of a move costs at most the steps since the last checkpoint."""

import filecmp
import signal
import time
from pathlib import Path

import pytest

from support.image_job import needs_images, read_job_id
from support.job import AGENT_PROCESS_NAME
from support.moves import check_no_step_repeats, check_rank_files, drain_hosts, list_image_files, start_drain
from support.moving_job import MovingJob, mount_private_directories, move_there_and_back
from support.paths import get_program_path, get_tool_path
from support.processes import send_signal_if_alive
from support.scripted_saves import read_tree
from support.waiting import wait_until

pytestmark = needs_images

MOMENTS = {"preparation": ("capture", "scan"), "handover": ("capture", "final"), "restore": ("epoch", "2")}


@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("victim", ["old_host", "new_host", "node_0", "rank"])
def test_kill_during_a_move(image_job, moment, victim):
    job = image_job.start("--spare-nodes", 1, features=["files", "lines", "large"], ranks=4, interval_s=3600)
    job.wait_for_output("step 3\n")
    image_job.events.wait_for_connections(3, 1)
    assert image_job.run_tool("save").exit_status == 0
    agents = image_job.list_agents_by_rank()
    (spare,) = set(dict(image_job.events.list_events("epoch"))) - set(agents)
    pid = {"old_host": agents[2], "new_host": spare, "node_0": agents[0], "rank": job.find_rank(3).pid}[victim]
    drain = start_drain(image_job.runner, image_job.find_job_id(), "node-1")
    name, value = MOMENTS[moment]
    wait_until(lambda: any(event[1] == value for event in image_job.events.list_events(name)), moment)
    send_signal_if_alive(pid, signal.SIGKILL)
    drain.wait()
    job.wait_for_output("\nstep ", job.read_stdout().count("\nstep ") + 3)
    result = image_job.finish()
    assert result.stdout.count("started\n") == 1
    if victim == "new_host" and moment == "preparation" and "restarting" not in result.stderr:
        check_no_step_repeats(result.stdout, result.stderr)


@pytest.fixture
def job(runner, tmp_path, rendezvous, key_file, agent_events):
    return MovingJob(runner, tmp_path, rendezvous, key_file, events=agent_events)


@pytest.fixture
def _needs_mounts(runner, tmp_path):
    if runner.run_command("unshare", "-Urm", "mount", "--bind", tmp_path, tmp_path).exit_status != 0:
        pytest.skip("mount namespaces are unavailable")


def read_anonymous_kib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0])


def test_checkpoint_survives_the_disks_of_all_drained_hosts(job):
    job_id = job.start_model(4, 3)
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    drain_hosts(job.runner, job_id, "node-0", "node-1", "node-3")
    for host in (0, 1, 3):
        assert job.jobs[host].process.wait(60) == 75
        assert "this host has been drained" in job.jobs[host].read_stderr()
        assert "the ranks of this host and their output continue on another one" in job.jobs[host].read_stderr()
        job.erase_disk(host)
    job.kill_rank_on(2)
    job.wait_for_output("resuming from image 1")
    job.finish([2, 4, 5, 6])
    check_rank_files(job.directory / "work", job.read_stdout())
    assert job.read_stdout().count("started\n") == 1


def start_drain_without_checkpoint_files(job, disk_faults, *options):
    """Returns the command once the ranks run on hosts 3 to 5. The next image waits for disk_faults.clear_rules()."""
    job_id = job.start_model(3, 3, "large", options=("--checkpoint-redundancy", 0, *options))
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    disk_faults.delay_calls("write", "disk*/incoming-*", 1000)
    disk_faults.hang_calls("write", "disk*/attempt-2/rank-*")
    drain = start_drain(job.runner, job_id, "node-0", "node-1", "node-2")
    wait_until(lambda: len({line.split("/incoming-")[0] for line in disk_faults.list_injections()}) == 3, "3 transfers")
    time.sleep(4)  # The old hosts measure the rate for 3 s.
    disk_faults.write_rules(disk_faults.rules[1:])
    job.wait_for_output("image 1 needs the disks of the hosts that the job has left")
    disk_faults.wait_for_injection("attempt-2/rank-")
    job.wait_for_steps()
    assert drain.process.poll() is None and all(job.jobs[host].process.poll() is None for host in range(3))
    wait_until(
        lambda: not any(list_image_files(job.jobs[host]) for host in range(3)), "the old hosts to free the images"
    )
    return drain


def remove_drained_hosts(job):
    """The ranks that have left still have the markers of these hosts."""
    for host in range(3):
        for process in job.jobs[host].list_processes():
            if "LIBRA_RANK" not in process.environment:
                send_signal_if_alive(process.pid, signal.SIGKILL)
        job.jobs[host].process.wait(60)
        job.erase_disk(host)


@pytest.mark.parametrize("has_rank_failure", [False, True])
def test_ranks_move_first_if_the_checkpoint_files_would_take_too_long(job, disk_faults, has_rank_failure):
    drain = start_drain_without_checkpoint_files(job, disk_faults)
    if has_rank_failure:
        job.kill_rank_on(3)
    disk_faults.clear_rules()
    if has_rank_failure:
        job.wait_for_output("resuming from image")
    else:
        assert drain.wait().exit_status == 0
        for host in range(3):
            assert job.jobs[host].process.wait(60) == 75
            job.erase_disk(host)
        job.kill_rank_on(3)
        job.wait_for_output("resuming from image 2")
    job.finish([3, 4, 5])
    check_rank_files(job.directory / "work", job.read_stdout())


def test_job_continues_if_the_drained_hosts_vanish_before_the_next_image(job, disk_faults):
    start_drain_without_checkpoint_files(job, disk_faults)
    remove_drained_hosts(job)
    job.wait_for_steps()
    assert "image 1 needs the disks" in job.runner.run_command(get_tool_path("libra"), "status").stdout
    disk_faults.clear_rules()
    job.events.wait_for_checkpoint(3, 2)
    assert "restarting" not in job.read_stderr()
    job.kill_rank_on(3)
    job.wait_for_output("resuming from image 2")
    job.finish([3, 4, 5])
    check_rank_files(job.directory / "work", job.read_stdout())


def test_failure_without_the_drained_disks_ends_the_job_and_keeps_its_output(job, disk_faults, monkeypatch):
    monkeypatch.setenv("LIBRA_PHASE_LOG", str(job.directory / "phases"))
    start_drain_without_checkpoint_files(job, disk_faults, "--restart-timeout", 12)
    remove_drained_hosts(job)
    job.kill_rank_on(3)
    job.wait_for_output("restarting the job")
    disk_faults.clear_rules()
    step_count = job.read_stdout().count("\nstep ")
    for host in (3, 4, 5):
        result = job.jobs[host].wait()
        assert result.exit_status != 0 and "is missing ranks" in result.stderr, result.stderr
    # The wait for the hosts does not repeat the phase. Any node of an attempt may be its coordinator.
    phases = (job.directory / "phases").read_text()
    assert 0 < phases.count("all_ended") <= phases.count("planned")
    for host in range(3):
        job.get_disk_path(host + 3).rename(job.get_disk_path(host))
    assert job.read_stdout().count("started\n") == 1
    job.start_hosts(3, 0, "--resume-or-start", *job.arguments[2:])
    for host in range(3):
        result = job.jobs[host].wait()
        assert result.exit_status != 0 and "is missing ranks" in result.stderr, result.stderr
    for path in (job.directory / "work").glob("rank-*.txt"):
        assert len(path.read_text().split()) >= step_count


def test_drained_host_warns_if_no_image_releases_its_disk(job, disk_faults):
    start_drain_without_checkpoint_files(job, disk_faults, "--restart-timeout", 12)
    for host in range(3):
        assert job.jobs[host].process.wait(60) == 75
        assert "keep its --checkpoint-dir until the next image" in job.jobs[host].read_stderr()
    disk_faults.clear_rules()
    job.finish([3, 4, 5])
    check_no_step_repeats(job.read_stdout(), job.read_stderr())


@pytest.mark.parametrize("command", ["save", "stop"])
def test_command_during_a_move_is_served_after_it(job, disk_faults, command):
    job_id = job.start_model(2, 1)
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    disk_faults.hang_calls("write", "disk*/incoming-*")
    start_drain(job.runner, job_id, "node-1")
    disk_faults.wait_for_injection()
    tool = job.runner.start_command(get_tool_path("libra"), command, job_id)
    wait_until(lambda: "poll" in Path(f"/proc/{tool.process.pid}/wchan").read_text(), "the command to wait")
    disk_faults.clear_rules()
    result = tool.wait()
    assert result.exit_status == 0 and " image 2: " in result.stdout, result.stderr
    assert "node 1 moves from" in job.read_stderr()
    if command == "save":
        job.finish([0, 2])
    assert [job.jobs[host].process.wait(60) for host in (0, 2)] == [0 if command == "save" else 75] * 2


@pytest.mark.parametrize(
    ("call", "pattern"), [("open", "disk1/*/checkpoint-1-1/*"), ("write", "disk2/*/incoming-*")], ids=["offer", "files"]
)
def test_preparation_that_does_not_advance_is_left_to_the_pause(job, disk_faults, call, pattern):
    """The fault stands for ranks that leave the transfer no processor time. It stops the offer or the files."""
    job_id = job.start_model(2, 1, "large", options=("--checkpoint-redundancy", 0, "--failure-timeout", 3600))
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    disk_faults.hang_calls(call, pattern)
    drain = start_drain(job.runner, job_id, "node-1")
    wait_until(lambda: "final" in [value for _, value in job.events.list_events("capture")], "the handover")
    assert not job.events.list_events("transfer")
    disk_faults.clear_rules()
    assert drain.wait().exit_status == 0 and job.jobs[1].process.wait(60) == 75
    assert "restarting" not in job.read_stderr()
    job.erase_disk(1)
    job.kill_rank_on(0)
    job.wait_for_output("resuming from image")
    job.finish([0, 2])
    check_rank_files(job.directory / "work", job.read_stdout())


def test_drain_continues_after_a_restart(job, disk_faults):
    job_id = job.start_model(3, 1)
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    disk_faults.hang_calls("write", "disk*/incoming-*")
    send_signal_if_alive(job.jobs[1].find_rank(1).parent_pid, signal.SIGTERM)
    disk_faults.wait_for_injection()
    job.kill_rank_on(2)
    job.wait_for_output("restarting the job")
    disk_faults.clear_rules()
    assert job.jobs[1].process.wait(60) == 75, job.read_stderr()
    job.finish([0, 2, 3])
    assert "(SIGTERM)" in job.read_stderr() and "(restart 2)" not in job.read_stderr()
    check_rank_files(job.directory / "work", job.read_stdout())


@pytest.mark.usefixtures("_needs_mounts")
def test_memory_that_a_spare_has_reserved_counts_as_available(job):
    """The rank needs over 40 MiB, and the spare reserves as much once it knows the image."""
    (job.directory / "meminfo").write_text("MemTotal: 100000 kB\nMemAvailable: 30000 kB\n")
    job.mounts[2] = (job.directory / "meminfo", Path("/proc/meminfo"))
    job_id = job.start_model(2, 1, "large", options=("--restart-on-survivors=no",))
    refusal = start_drain(job.runner, job_id, "node-1").wait()
    assert refusal.exit_status == 1 and "MiB of available memory" in refusal.stderr
    assert not job.events.list_events("transfer") and "node 1 cannot move to" in job.jobs[0].read_stderr()
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    (agent,) = [process for process in job.jobs[2].list_processes() if process.name == AGENT_PROCESS_NAME]
    wait_until(lambda: read_anonymous_kib(agent.pid) > 40 << 10, "the spare's reserve")
    drain_hosts(job.runner, job_id, "node-1")
    job.finish([0, 2])
    check_no_step_repeats(job.read_stdout(), job.read_stderr())


@pytest.mark.parametrize("source", ["disks", "archive"])
def test_image_resumes_on_far_more_hosts_than_it_has_nodes(job, source):
    options = ("-n", 6, "--archive-dir", job.directory / "archive") if source == "archive" else ("-n", 6)
    model = (get_program_path("unported_model"), job.directory, "files", "lines")
    job.start_hosts(2, 0, *options, *model)
    job.wait_for_output("step 3\n")
    job_id = read_job_id(job.jobs[0].find_rank(0).parent_pid)
    assert job.runner.run_command(get_tool_path("libra"), "stop", job_id).exit_status == 0
    for host in range(2):
        assert job.jobs[host].wait().exit_status == 75
        job.erase_disk(host) if source == "archive" else job.get_disk_path(host).rename(job.get_disk_path(host + 3))
    job.start_hosts(6, 0, "--resume", *options, *model)
    job.finish(range(6), ["."])
    assert "started" not in job.read_stdout()
    check_rank_files(job.directory, job.read_stdout())


def test_host_that_returns_gets_its_node_back(job):
    job_id = job.start_model(3, 0)
    drain_hosts(job.runner, job_id, "node-1")
    job.jobs[1].process.wait(60)
    job.start_host(1)
    job.wait_for_output("node 1 moves to", 3)
    job.finish([0, 1, 2])
    check_no_step_repeats(job.read_stdout(), job.read_stderr())


@pytest.mark.usefixtures("_needs_mounts")
def test_refused_restore_returns_the_node_to_its_old_host(job):
    for name in ("inputs", "empty", "work"):
        (job.directory / name).mkdir()
    (job.directory / "inputs" / "grid").touch()
    job.mounts[2] = (job.directory / "empty", job.directory / "inputs")
    wrapper = ("sh", "-c", 'exec "$@" 9<"$0"', job.directory / "inputs" / "grid")
    job_id = job.start_model(2, 1, wrapper=wrapper)
    pids = [process.pid for process in job.list_rank_processes(0)]
    result = start_drain(job.runner, job_id, "node-1").wait()
    assert result.exit_status == 1 and "cannot restore its ranks: rank 1: " in result.stderr
    assert "inputs/grid" in result.stderr
    assert [process.pid for process in job.list_rank_processes(0)] == pids
    job.finish([0, 1, 2])
    check_no_step_repeats(job.read_stdout(), job.read_stderr())


@pytest.mark.usefixtures("_needs_mounts")
def test_new_host_gets_the_program_that_it_lacks(job):
    for host in (2, 3):
        job.mounts[host] = (Path("/bin/true"), get_program_path("unported_model"))
    job_id = job.start_model(2, 2)
    for _ in range(2):
        drain_hosts(job.runner, job_id, "node-1")
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    job.kill_rank_on(0)
    job.wait_for_output("resuming from image 1")
    job.finish([0])
    check_rank_files(job.directory / "work", job.read_stdout())


def test_move_goes_to_another_spare_when_the_new_host_exits(job, disk_faults):
    job_id = job.start_model(2, 2, options=("--failure-timeout", 3600))
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    disk_faults.hang_calls("write", "disk*/incoming-*")
    drain = start_drain(job.runner, job_id, "node-1")
    disk_faults.wait_for_injection()
    host = 2 if "/disk2/" in disk_faults.list_injections()[0] else 3
    job.kill_hosts(host)
    disk_faults.clear_rules()
    drain.wait()  # It may have asked the agent that has been killed.
    assert job.jobs[1].process.wait(60) == 75
    assert "node 1 moves from" in job.jobs[5 - host].read_stderr()
    assert "node 1 cannot move to " in job.jobs[0].read_stderr()
    job.finish([0, 5 - host])
    check_no_step_repeats(job.read_stdout(), job.read_stderr())


@pytest.mark.usefixtures("_needs_mounts")
def test_large_file_on_the_old_host_follows_its_rank(job):
    names = mount_private_directories(job, 3, "work")
    path = job.directory / "work" / "history"
    script = '[ $LIBRA_RANK = 0 ] || { echo first >$0; truncate -s 257M $0; echo last >>$0; }; exec "$@"'
    drain_hosts(job.runner, job.start_model(2, 1, wrapper=("sh", "-c", script, path)), "node-1")
    job.finish([0, 2], names)
    assert filecmp.cmp(job.directory / "host1" / "history", job.directory / "host2" / "history", shallow=False)
    check_rank_files(job.directory / "host2", job.read_stdout())


@pytest.mark.usefixtures("_needs_mounts")
def test_checkpoint_directory_follows_its_rank_there_and_back(job):
    names = mount_private_directories(job, 2, "disk")
    job.get_disk_path = lambda host: job.directory / "disk"
    (job.directory / "work").mkdir()
    (job.directory / "work" / "release").touch()
    job_id = job.start_model(2, 0, "own_saves", "own_files")
    drain_hosts(job.runner, job_id, "node-1")
    job.jobs[1].process.wait(60)
    job.start_host(1)
    job.wait_for_output("node 1 moves to", 2)
    job.events.wait_for_checkpoint(2, job.read_stdout().count("\nstep ") + 100)
    assert "restarting" not in job.read_stderr()
    job.kill_rank_on(1)
    job.wait_for_output("resuming from", 2)
    job.finish([0, 1])
    assert job.read_stdout().count("created a file") == 1 and "warning" not in job.read_stderr()
    assert [len(list((job.directory / name).glob("**/files-*"))) for name in names] == [1, 1]


@pytest.mark.usefixtures("_needs_mounts")
@pytest.mark.parametrize("restart", ["none", "from_start", "from_later_checkpoint"])
@pytest.mark.parametrize("features", [(), ("own_saves",)], ids=["images", "own_saves"])
def test_files_on_the_old_host_follow_their_rank(job, restart, features):
    if features and restart == "from_start":
        pytest.skip("the program saves before the move")
    names = mount_private_directories(job, 3, "work")
    job_id = job.start_model(2, 1, *features)
    drain_hosts(job.runner, job_id, "node-1")
    job.wait_for_steps()
    if restart == "from_later_checkpoint" and features:
        job.events.wait_for_checkpoint(1, job.read_stdout().count("\nstep ") + 100)
    elif restart == "from_later_checkpoint":
        assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    if restart != "none":
        job.kill_rank_on(0)
        job.wait_for_output("resuming from" if restart == "from_later_checkpoint" else "started\n", 2)
    job.finish([0, 2], names)
    assert (job.directory / "host2" / "rank-1.txt").exists()
    for name in ("host0", "host2"):
        check_rank_files(job.directory / name, job.jobs[0].read_stdout())


def read_current_files(job):
    return {name: text for name, text in read_tree(job.directory / "host1").items() if ".replaced-" not in name}


@pytest.mark.usefixtures("_needs_mounts")
@pytest.mark.parametrize("last_steps", [(), ("crash",)], ids=["none", "restart"])
def test_names_that_a_rank_has_removed_elsewhere_are_gone_when_it_returns(job, last_steps):
    first_command = "echo 1 > kept; echo 2 > removed; echo 3 > changed; mkdir old; echo 4 > old/data"
    move_there_and_back(
        job, [f"1:{first_command}", "save"], "rm removed && mv old new && echo 5 >> changed", last_steps
    )
    job.wait_for_success([0, 1])
    assert read_current_files(job) == {"kept": "1\n", "changed": "3\n5\n", "new/data": "4\n"}


@pytest.mark.usefixtures("_needs_mounts")
def test_restart_rolls_back_files_that_have_left_their_host_and_returned(job):
    first_steps = ["1:echo 1 > log", "save", "1:echo 2 >> log; echo 2 >> later"]
    move_there_and_back(job, first_steps, "for name in log later; do echo 3 >> $name; done; touch new", ["crash"])
    job.wait_for_success([0, 1])
    assert read_current_files(job) == {"log": "1\n2\n3\n", "later": "2\n3\n", "new": ""}


@pytest.mark.usefixtures("_needs_mounts")
def test_host_that_has_missed_a_rollback_undoes_its_files_before_its_node_returns(job):
    mount_private_directories(job, 2, "work")
    gate_paths = [job.directory / f"gate-{index}" for index in range(2)]
    flag_path = job.directory / "has_crashed"
    command = f"if test -e {flag_path}; then touch new; else echo abandoned >> log; mkdir results; fi"
    steps = [f"gate={gate_paths[0]}", f"1:{command}", f"gate={gate_paths[1]}", "1:mkdir results && echo 1 >> log"]
    job.start_hosts(
        2, 0, "-ppn", 1, "--grace-period", 1, "env", "NO_CHECKPOINTS=1", get_program_path("scripted_saves"), *steps
    )
    job.wait_for_output("waiting at the gate", 2)
    job_id = read_job_id(job.jobs[0].find_rank(0).parent_pid)
    assert job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
    gate_paths[0].touch()
    job.wait_for_output("waiting at the gate", 4)
    drain_hosts(job.runner, job_id, "node-1")
    job.jobs[1].process.wait(60)
    flag_path.touch()
    send_signal_if_alive(job.jobs[0].find_rank(0).pid, signal.SIGKILL)
    job.wait_for_output("waiting at the gate", 6)
    job.start_host(1)
    wait_until((job.directory / "host1" / "new").exists, "the return of the node")
    gate_paths[1].touch()
    job.wait_for_success([0, 1])
    assert read_tree(job.directory / "host1") == {"log": "1\n", "new": ""}


@pytest.mark.usefixtures("_needs_mounts")
def test_restart_removes_a_directory_whose_files_have_left_their_host_and_returned(job):
    creation = "1:mkdir out out/sub && for name in equal changed removed sub/changed; do echo 1 > out/$name; done"
    change = "echo 2 | tee -a out/changed out/added >> out/sub/changed && rm out/removed && touch new"
    move_there_and_back(job, ["save", creation], change, ["1:test $LIBRA_RESTART_COUNT != 0 || rm out/added", "crash"])
    job.wait_for_success([0, 1])
    expected_files = {"equal": "1\n", "changed": "1\n2\n", "added": "2\n", "sub/changed": "1\n2\n"}
    assert read_tree(job.directory / "host1" / "out") == expected_files


@pytest.mark.usefixtures("_needs_mounts")
def test_restart_removes_a_directory_whose_subdirectory_was_renamed_on_another_host(job):
    creation = "1:mkdir out out/old out/old/sub && echo 1 > out/old/sub/log"
    move_there_and_back(job, ["save", creation], "mv out/old out/new && touch new", ["crash"])
    job.wait_for_success([0, 1])
    assert read_tree(job.directory / "host1" / "out") == {"new/sub/log": "1\n"}
