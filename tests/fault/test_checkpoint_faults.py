"""P6 with real processes: damaged, old, empty and full disks, and crashes during saves."""

import os
import random
import re
import resource
import shlex
import shutil
import signal
import time
from dataclasses import replace
from pathlib import Path

import pytest

from support.checkpoint_client import corrupt_file
from support.join_mode import create_join_options, reserve_port
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_tool_path
from support.waiting import wait_until

ERR_NO_SPACE = 41


@pytest.fixture
def client(checkpoint_client):
    return checkpoint_client


def wait_for_pause(job, rank):
    pid = job.find_rank(rank).pid
    wait_until(lambda: "\nState:\tT" in Path(f"/proc/{pid}/status").read_text(), f"rank {rank} to stop")
    return pid


@pytest.mark.parametrize("node_index", [0, 2])
@pytest.mark.parametrize("damage", ["empty", "old", "corrupted"])
def test_repairs_any_one_disk_before_ranks_run(client, tmp_path, node_index, damage):
    node_directory = client.directory / f"node-{node_index}"
    client.collect_results("files save=1")
    shutil.copytree(node_directory, tmp_path / "old")
    client.collect_results("files save=2 save=3", "--resume")
    if damage == "corrupted":
        for path in node_directory.rglob("*"):
            if path.is_file() and path.stat().st_size > 0:
                corrupt_file(path)
    else:
        shutil.rmtree(node_directory)
    if damage == "old":
        shutil.move(tmp_path / "old", node_directory)
    client.collect_results("barrier", "--resume")
    client.erase_disks((node_index + 1) % 3, (node_index + 2) % 3)
    assert client.collect_results("files restore", "--resume") == ["restore 3 intact"]


def test_names_the_missing_ranks_instead_of_falling_back(client):
    client.collect_results("save=1 save=2")
    damaged_paths = client.find_files(1, "checkpoint-1-2/rank-[23]")
    damaged_paths += [path for index in (0, 2) for path in client.find_files(index, "checkpoint-1-2/fragment-2-*")]
    for path in damaged_paths:
        corrupt_file(path)
    refusal = client.get_refusal("--resume")
    assert "step 2 is missing ranks 2-3" in refusal and "rank-2 is damaged" in refusal
    listing = client.list_checkpoints()
    assert listing.exit_status == 1 and "incomplete, missing ranks 2-3" in listing.stdout
    assert all(f"{path} is damaged" in listing.stdout for path in damaged_paths)
    for path in client.directory.glob("node-*/job-*/checkpoint-1-2"):
        shutil.rmtree(path)
    assert client.collect_results("restore", "--resume") == ["restore 1 intact"]


@pytest.mark.parametrize("name", ["commit", "rank-1"])
def test_names_the_damaged_file_of_a_single_node(client, name):
    client.node_count = 1
    client.collect_results("save=1 save=2")
    (path,) = client.find_files(0, f"checkpoint-1-2/{name}")
    corrupt_file(path)
    assert f"{path} is damaged" in client.get_refusal("--resume")
    assert "already holds a checkpoint" in client.get_refusal()


def test_restore_detects_damage_after_the_start(client):
    """test_a_shard_that_is_damaged_after_the_start_is_rebuilt covers a job that may restart."""
    job = client.start_script("save=1 pause@0 restore", "--max-restarts", 0)
    pid = wait_for_pause(job, 0)
    (path,) = client.find_files(0, "checkpoint-1-1/rank-0")
    corrupt_file(path)
    os.kill(pid, signal.SIGCONT)
    assert f"{path} is damaged" in client.get_results(job.wait())[1]


def test_a_full_disk_fails_one_save_on_every_rank(client):
    """A file size limit on one agent stands for the full disk, since mounting a small one needs privileges."""
    job = client.start_script("save=1 pause@0 barrier save=2 restore pause@1 barrier save=3")
    pid = wait_for_pause(job, 0)
    agent_pid = job.find_rank(2).parent_pid
    limits = resource.prlimit(agent_pid, resource.RLIMIT_FSIZE)
    resource.prlimit(agent_pid, resource.RLIMIT_FSIZE, (client.byte_count // 2, limits[1]))
    os.kill(pid, signal.SIGCONT)
    pid = wait_for_pause(job, 1)
    assert not list(client.directory.rglob("checkpoint-1-2")) and not list(client.directory.rglob("rank-*.tmp"))
    resource.prlimit(agent_pid, resource.RLIMIT_FSIZE, limits)
    os.kill(pid, signal.SIGCONT)
    _, failure, *later_results = client.get_results(job.wait())
    assert failure.startswith(f"save 2 error {ERR_NO_SPACE}") and "node 1: cannot write" in failure
    assert later_results == ["restore 1 intact", "save 3 ok"]


def test_resumes_on_a_disk_that_stays_full(client):
    client.directory.mkdir(exist_ok=True)
    mount = ["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", client.directory]
    if client.runner.run_command("unshare", "-Urm", *mount).exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    mpiexec = [get_tool_path("mpiexec"), "-n", 5, "--virtual-nodes", 3, "--checkpoint-dir", client.directory]
    fill = ["sh", "-c", 'cat /dev/zero >> "$0"; true', client.directory / "filler"]
    resume = [*mpiexec, "--resume", *client.create_program_arguments("restore save=2")]
    commands = [mount, [*mpiexec, *client.create_program_arguments("save=1")], fill, resume, fill, resume]
    script = " && ".join(shlex.join(map(str, command)) for command in commands)
    result = client.runner.run_command("unshare", "-Urm", "sh", "-c", script)
    assert result.exit_status == 0, result.stderr
    for expected in ("restore 1 intact", f"save 2 error {ERR_NO_SPACE}"):
        assert result.stdout.count(expected) == 2 * client.rank_count


def test_a_save_succeeds_after_a_directory_is_emptied(client):
    job = client.start_script("save=1 barrier pause@0 barrier save=2 restore")
    pid = wait_for_pause(job, 0)
    shutil.rmtree(client.directory / "node-1")
    os.kill(pid, signal.SIGCONT)
    assert client.get_results(job.wait()) == ["save 1 ok", "save 2 ok", "restore 2 intact"]


def test_the_partial_files_of_an_interrupted_save_are_deleted_before_any_write(client):
    client.collect_results("save=1")
    partial_file = client.find_files(1, "attempt-1")[0] / "rank-2.tmp"
    partial_file.write_bytes(b"partial")
    client.get_refusal()
    assert not partial_file.exists()


def test_a_restart_does_not_return_to_a_discarded_checkpoint(client):
    client.collect_results("save=7")
    result = client.run_script("crash@3 run=1", "--discard-checkpoints")
    assert result.exit_status == 0 and "restore 7" not in result.stdout
    assert result.stdout.count("save 1 ok") == client.rank_count


def check_history(output):
    """Checks that every restore is intact and no older than any save that was confirmed before it."""
    for rank in set(re.findall(r"^rank (\d+):", output, re.MULTILINE)):
        confirmed_step = 0
        for call, step in re.findall(rf"^rank {rank}: (save|restore) (\d+|none)", output, re.MULTILINE):
            step = 0 if step == "none" else int(step)
            assert step >= confirmed_step, f"rank {rank}: {call} {step} after step {confirmed_step}"
            confirmed_step = step
    assert "WRONG" not in output


@pytest.mark.parametrize("seed", range(3))
def test_survives_kills_of_the_whole_job_during_saves(client, seed):
    generator = random.Random(seed)
    output = ""
    for options in ([], ["--resume"], ["--resume"]):
        job = client.start_script("files run=100000", *options)
        job.wait_for_output(" ok", client.rank_count)
        time.sleep(generator.uniform(0, 0.05))
        job.kill_processes()
        wait_until(lambda job=job: not job.list_processes(), "the job to exit")
        output += job.read_stdout()
        shutil.rmtree(client.directory / f"node-{generator.randrange(3)}")
    check_history(output + client.run_script("files restore", "--resume").stdout)
    assert output.count("intact") == 2 * client.rank_count


def test_restarts_after_rank_crashes_during_saves(client):
    job = client.start_script("files run=100000")
    for restart_count in range(3):
        job.wait_for_output("rank 0: restore", restart_count + 1)
        job.wait_for_output("rank 0: save", job.read_stdout().count("rank 0: save") + 2)
        os.kill(job.find_rank(2 * restart_count).pid, signal.SIGKILL)
    job.wait_for_output("intact", 3 * client.rank_count)
    check_history(job.read_stdout())


def test_a_spare_replaces_node_0_and_its_disk(client):
    job = client.start_script("files restore save=1 sleep", "--spare-nodes", 1, "--grace-period", 1)
    job.wait_for_output("save 1 ok", client.rank_count)
    shutil.rmtree(client.directory / "node-0")
    os.kill(job.find_rank(0).parent_pid, signal.SIGKILL)
    job.wait_for_output("restore 1 intact", client.rank_count)
    assert len(client.find_files(0, "checkpoint-1-1/rank-*")) == 2
    repaired_line = "checkpoint-1-1: .* survives the loss of 2 disks"
    wait_until(lambda: re.search(repaired_line, client.list_checkpoints().stdout), "the repair")


def test_a_spare_refuses_to_start_afresh_after_the_only_disk_is_lost(client, agent_events):
    client.node_count = 1
    job = client.start_script("restore save=1 sleep", "--spare-nodes", 2)
    job.wait_for_output("save 1 ok", client.rank_count)
    agent_events.wait_for_connections(1, 2)
    shutil.rmtree(client.directory / "node-0")
    os.kill(job.find_rank(0).parent_pid, signal.SIGKILL)
    result = job.wait(timeout_s=60)
    assert result.exit_status != 0 and "ranks 0-4 are missing" in result.stderr
    assert result.stdout.count("restore none") == client.rank_count


@pytest.mark.parametrize(("node_count", "spare_delay_s"), [(1, 0), (1, 6), (3, 0)])
def test_resume_finds_the_checkpoint_on_the_disks_of_spares(client, runner, key_file, node_count, spare_delay_s):
    """The disks are as if spares had replaced adjacent nodes, whose hosts keep an older checkpoint."""
    spare_count = min(node_count, 2)
    hosts = range(node_count + spare_count)

    def start_host(host, port, script, *options):
        return runner.start_mpiexec(
            *create_join_options(node_count, host, f"127.0.0.1:{port}", key_file),
            *("-ppn", 1, "--spare-nodes", spare_count, "--checkpoint-dir", client.directory / f"host-{host}"),
            *options,
            *client.create_program_arguments(script),
        )

    def run_hosts(script, *options, delay_s=0):
        with reserve_port() as reservation:
            port = reservation.getsockname()[1]
            jobs = [start_host(host, port, script, *options) for host in hosts[:node_count]]
            time.sleep(delay_s)
            jobs += [start_host(host, port, script, *options) for host in hosts[node_count:]]
            results = [job.wait() for job in jobs]
        assert all(result.exit_status == 0 for result in results), results
        return "".join(result.stdout for result in results)

    run_hosts("restore save=1")
    shutil.copytree(client.directory, client.directory.with_name("old"))
    run_hosts("restore save=2", "--resume")
    for host in range(spare_count):
        name = f"host-{host}/node-{host}"
        (client.directory / name).rename(client.directory / f"host-{node_count + host}/node-{host}")
        (client.directory.with_name("old") / name).rename(client.directory / name)
    assert run_hosts("restore", "--resume", delay_s=spare_delay_s).count("restore 2 intact") == node_count


def test_a_cut_of_a_link_that_only_storage_uses_is_a_failure(client, runner, key_file):
    """Of 12 nodes, 0 and 5 are adjacent in the storage tree but not in the overlay, and these ranks send nothing."""
    if namespace_error := find_namespace_error():
        pytest.skip(namespace_error)
    network = NamespaceNetwork(runner, 12)
    jobs = [
        runner.start_command(
            *network.create_prefix(pid),
            get_tool_path("mpiexec"),
            *create_join_options(12, host, f"{get_host_address(0)}:7000", key_file),
            *("-n", 12, "--checkpoint-dir", client.directory, "--max-restarts", 0),
            *("--failure-timeout", 3, "--grace-period", 1),
            *client.create_program_arguments("check-files=0 sleep"),
        )
        for host, pid in enumerate(network.host_pids)
    ]
    for job in jobs:
        job.wait_for_output("no files")
    network.cut_one_way([0], [5])
    assert "nodes 0,5 (host0, host5) unreachable" in jobs[1].wait(timeout_s=30).stderr


def test_hosts_need_no_shared_file_system(client, runner, tmp_path, key_file, rendezvous):
    """Each host has a working directory of its own. Later they swap indices, and one has an empty disk."""

    def run_hosts(host_names, script, *options):
        jobs = []
        for index, name in enumerate(host_names):
            (tmp_path / name).mkdir(exist_ok=True)
            layout = ["-n", 5, *create_join_options(3, index, rendezvous, key_file), "--checkpoint-dir", "state"]
            jobs.append(
                runner.start_mpiexec(*layout, *options, *client.create_program_arguments(script), cwd=tmp_path / name)
            )
        results = [job.wait() for job in jobs]
        assert [result.exit_status for result in results] == [0, 0, 0], results
        return client.get_results(replace(results[0], stdout="".join(result.stdout for result in results)))

    assert run_hosts("abc", "files save=1") == ["save 1 ok"]
    assert [path.name for path in (tmp_path / "b" / "state").iterdir()] == ["node-1"]
    assert run_hosts("cdb", "files restore save=2", "--resume") == ["restore 1 intact", "save 2 ok"]
    assert run_hosts("adb", "files restore", "--resume") == ["restore 2 intact"]


def test_a_crash_while_other_ranks_start_is_raised_after_mpi_init(client):
    """The other ranks call MPI_Init only after rank 0 has been killed."""
    script = 'if [ "$LIBRA_RANK" = 0 ]; then kill -9 $$; fi; sleep 1; exec "$@"'
    options = ["-n", 3, "--checkpoint-dir", client.directory, "--max-restarts", 0]
    result = client.runner.run_mpiexec(*options, "sh", "-c", script, "sh", *client.create_program_arguments("save=1"))
    assert result.stdout.count("save 1 error 58: rank 0 failed: killed by signal 9") == 2, result
    assert result.stderr.count("rank 0 failed") == 1


@pytest.mark.large
def test_restores_the_full_state_of_a_node(client):
    client = replace(client, rank_count=16, node_count=2, byte_count=105_000_000)
    assert client.collect_results("isave=1 wait") == ["wait ok"]
    shutil.rmtree(client.directory / "node-0")
    assert client.collect_results("restore", "--resume") == ["restore 1 intact"]
