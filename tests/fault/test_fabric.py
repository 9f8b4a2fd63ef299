"""Direct links over libfabric: its tcp provider here, and verbs;ofi_rxm in an emulated guest."""

import json
import os
import re
import shutil
import signal
import socket
from pathlib import Path

import pytest

from support.coastal_model import MODEL_PATH, compute_reference_checksum, parse_checksum
from support.fabric import needs_libfabric
from support.image_job import needs_images, read_job_id
from support.join_mode import create_join_options
from support.moves import check_no_step_repeats, check_rank_files, drain_hosts
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY, get_program_path, get_tool_path
from support.waiting import wait_until

pytestmark = needs_libfabric

HAS_RDMA_DEVICE = any(Path("/dev/infiniband").glob("uverbs*"))
PROVIDER = os.environ.get("LIBRA_TEST_PROVIDER", "tcp")
NO_IMAGE_INTERVAL_S = 3600
FALLBACK_WARNING = "use TCP instead of libfabric"


@pytest.fixture(autouse=True)
def select_fabric(monkeypatch):
    """A native provider must be the default."""
    monkeypatch.setenv("LIBRA_NETWORK", "direct")
    monkeypatch.setenv("LIBRA_FABRIC", "tcp" if PROVIDER == "tcp" else "auto")


class FabricEvents:
    def __init__(self, events):
        self.events = events
        self.seen_count = 0

    def wait_for_ranks(self, ranks):
        """Waits until each rank has sent over an endpoint that it has opened since the last call."""

        def list_new_ranks():
            return [int(rank) for _, rank in self.events.list_events("fabric")[self.seen_count :]]

        wait_until(lambda: set(list_new_ranks()) >= set(ranks), f"ranks {ranks} to use the fabric", timeout_s=120)
        self.seen_count += len(list_new_ranks())


@pytest.fixture
def fabric_events(agent_events):
    return FabricEvents(agent_events)


def start_hosts(join_job, *options_by_host, node_count=2):
    """Runs unported_model with one rank per node. Further hosts are spares."""
    join_job.node_count = node_count
    for host, options in enumerate(options_by_host):
        join_job.arguments = ["--spare-nodes", len(options_by_host) - node_count, "-n", node_count, *options]
        join_job.arguments += ["--checkpoint-interval", NO_IMAGE_INTERVAL_S, get_program_path("unported_model")]
        join_job.arguments += [join_job.directory, "files", "lines"]
        join_job.start_host(host)
        wait_until(join_job.is_rendezvous_open, "host 0 to listen")


def wait_for_steps(job, count=3):
    job.wait_for_output("\nstep ", job.read_stdout().count("\nstep ") + count)


def run_model(runner, *options, **run_options):
    return runner.run_mpiexec("-n", 2, "--virtual-nodes", 2, *options, MODEL_PATH, "--steps", 20, **run_options)


def build_library(runner, path, constructor, definitions=""):
    source_path = path.with_name("library.c")
    source_path.write_text(
        f"#include <sys/socket.h>\n{definitions}\n__attribute__((constructor)) void start() {{ {constructor} }}"
    )
    result = runner.run_command("cc", "-shared", "-fPIC", "-o", path, source_path)
    assert result.exit_status == 0, result.stderr


def test_report_names_the_provider(runner, tmp_path, fabric_events):
    path = tmp_path / "report.json"
    model = (get_program_path("unported_model"), tmp_path)
    job = runner.start_mpiexec("-n", 3, "--virtual-nodes", 3, "--report", "--report-json", path, *model)
    fabric_events.wait_for_ranks(range(3))
    (tmp_path / "finish").touch()
    result = job.wait()
    fabric = json.loads(path.read_text())["last_attempt"]["fabric"]
    assert (result.exit_status, fabric["provider"], fabric["rank_count"]) == (0, PROVIDER, 3)
    assert f"fabric: {PROVIDER} carried {fabric['bytes']} bytes from 3 ranks" in result.stderr


@pytest.mark.skipif(HAS_RDMA_DEVICE, reason="this host has an RDMA device")
@pytest.mark.parametrize("option", ["auto", "none"])
def test_host_without_a_device_does_not_load_libfabric(runner, option):
    result = run_model(runner, "--fabric", option, "--report", environment={"LD_DEBUG": "files"})
    assert result.exit_status == 0 and "libmpi_abi" in result.stderr
    assert "libfabric" not in result.stderr and "fabric:" not in result.stderr


@pytest.mark.skipif(HAS_RDMA_DEVICE or find_namespace_error() is not None, reason="needs namespaces and no RDMA device")
def test_untested_provider_is_named_but_not_selected(runner):
    script = 'mount -t tmpfs none /sys/bus; mkdir -p /sys/bus/pci/drivers/efa/0/infiniband_verbs; exec "$@"'
    job = (get_tool_path("mpiexec"), "-n", 2, "--virtual-nodes", 2, "--fabric", "auto", MODEL_PATH, "--steps", 20)
    result = runner.run_command("unshare", "-Urm", "sh", "-ec", script, "sh", "env", "LD_DEBUG=files", *job)
    assert result.exit_status == 0 and "libmpi_abi" in result.stderr and "libfabric.so" not in result.stderr
    assert result.stderr.count("which is untested; --fabric efa selects it") == 1


def test_provider_that_cannot_start_gives_one_warning(runner):
    result = run_model(runner, "--fabric", "missing")
    assert parse_checksum(result) == compute_reference_checksum(runner, "--steps", 20)
    assert result.stderr.count(f"{FALLBACK_WARNING}: the provider missing is not usable") == 1


@pytest.mark.parametrize(
    ("constructor", "expected"),
    [("", "libfabric.so.1 has no function fi_"), ("__builtin_trap();", "it crashed at its start")],
    ids=["incomplete", "crashing"],
)
def test_broken_library_does_not_end_the_job(runner, tmp_path, constructor, expected):
    build_library(runner, tmp_path / "libfabric.so.1", constructor)
    result = run_model(runner, environment={"LD_LIBRARY_PATH": str(tmp_path)})
    assert result.exit_status == 0 and expected in result.stderr


@needs_images
def test_program_that_loads_libfabric_itself_keeps_its_images(image_job):
    image_job.start("-x", "LD_PRELOAD=libfabric.so.1", ranks=2, nodes=2)
    image_job.wait_for_images(2)
    assert "the program has loaded libfabric" in image_job.finish().stderr


@needs_images
def test_provider_that_would_prevent_images_is_not_used(runner, image_job, tmp_path):
    build_library(runner, tmp_path / "libleaking-fi.so", "socket(AF_UNIX, SOCK_DGRAM, 0);")
    image_job.start(ranks=2, nodes=2, environment={"FI_PROVIDER_PATH": str(tmp_path)})
    image_job.wait_for_images(2)
    assert "it leaves a descriptor for socket:" in image_job.finish().stderr


@needs_images
@pytest.mark.skipif(PROVIDER != "tcp", reason="it connects to the provider's socket")
def test_incomplete_connection_to_the_provider_prevents_no_image(runner, image_job, fabric_events):
    job = image_job.start(ranks=2, nodes=2, interval_s=NO_IMAGE_INTERVAL_S)
    fabric_events.wait_for_ranks(range(2))
    owner = f"pid={job.find_rank(0).pid},"

    def list_sockets(*options):
        return [line for line in runner.run_command("ss", "-Htnp", *options).stdout.splitlines() if owner in line]

    (listener,) = list_sockets("--listening")
    host, _, port = listener.split()[3].rpartition(":")
    with socket.create_connection((host, int(port))) as peer:
        wait_until(lambda: list_sockets("dport", f":{peer.getsockname()[1]}"), "rank 0 to accept the connection")
        assert "saved image 1" in image_job.run_tool("save").stdout
    assert image_job.finish().stderr == ""


@needs_images
@pytest.mark.skipif(PROVIDER != "tcp", reason="it blocks the provider's socket")
def test_provider_that_does_not_connect_delays_no_image(runner, image_job, tmp_path, fabric_events):
    """The first image makes the ranks open the provider again, which then accepts no connection."""
    definitions = f"""
        #include <errno.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int accept(int descriptor, struct sockaddr* address, socklen_t* size) {{
          if (access("{tmp_path}/block", F_OK) != 0) return syscall(SYS_accept4, descriptor, address, size, 0);
          (void)!write(STDOUT_FILENO, "blocked\\n", 8);
          usleep(100000);
          errno = EAGAIN;
          return -1;
        }}"""
    build_library(runner, tmp_path / "blocking.so", "", definitions)
    job = image_job.start("-x", f"LD_PRELOAD={tmp_path}/blocking.so", ranks=2, nodes=2, interval_s=NO_IMAGE_INTERVAL_S)
    fabric_events.wait_for_ranks(range(2))
    (tmp_path / "block").touch()
    assert "saved image 1" in image_job.run_tool("save").stdout
    job.wait_for_output("blocked")
    assert "saved image 2" in image_job.run_tool("save").stdout
    image_job.finish()


def test_forecast_survives_a_lost_node(runner, tmp_path, agent_events, fabric_events):
    # The first job has no end, so that it cannot finish before the loss. A second one resumes it for two intervals.
    options = ("-n", 3, "--virtual-nodes", 3, "--checkpoint-dir", tmp_path)
    grid = ("--grid", "36x24x8")
    model = (MODEL_PATH, *grid, "--checkpoint-interval", 50)
    job = runner.start_mpiexec(*options, "--spare-nodes", 1, *model, "--steps", 10**9)
    fabric_events.wait_for_ranks(range(3))
    agent_events.wait_for_checkpoint(4, 50)
    os.kill(job.find_rank(1).parent_pid, signal.SIGKILL)
    fabric_events.wait_for_ranks(range(3))
    wait_until(lambda: "confirmed" in job.read_stderr().partition("restored")[2], "a save after the restart")
    job.process.terminate()
    stderr = job.wait().stderr
    assert stderr.count("restarting the job") == 1 and FALLBACK_WARNING not in stderr
    steps = ("--steps", int(re.findall(r"confirmed the checkpoint of step (\d+)\n", stderr)[-1]) + 100)
    result = runner.run_mpiexec(*options, "--resume", *model, *steps)
    assert parse_checksum(result) == compute_reference_checksum(runner, *grid, *steps)


@needs_images
def test_unported_model_returns_to_the_fabric_after_a_save_a_move_and_a_lost_node(image_job, fabric_events):
    job = image_job.start("--spare-nodes", 2, features=["files"], ranks=3, interval_s=NO_IMAGE_INTERVAL_S)
    fabric_events.wait_for_ranks(range(3))
    image_job.events.wait_for_members(5)
    assert image_job.run_tool("save").exit_status == 0
    fabric_events.wait_for_ranks(range(3))
    drain_hosts(image_job.runner, image_job.find_job_id(), "node-1")
    fabric_events.wait_for_ranks([1])
    image_job.kill_node_of(2)
    job.wait_for_output("resuming from image")
    fabric_events.wait_for_ranks(range(3))
    stderr = image_job.finish().stderr
    assert stderr.count("restarting the job") == 1 and "warning" not in stderr


def test_host_without_the_provider_joins_the_others_over_tcp(join_job, fabric_events):
    start_hosts(join_job, [], [], ["--fabric", "missing"], node_count=3)
    fabric_events.wait_for_ranks([0])
    join_job.jobs[2].wait_for_output(f"{FALLBACK_WARNING}: the provider missing is not usable")
    wait_for_steps(join_job)
    (join_job.directory / "finish").touch()
    join_job.wait_for_success()
    assert join_job.read_stderr().count(FALLBACK_WARNING) == 1


@needs_images
def test_image_resumes_without_the_fabric_and_without_a_warning(image_job, fabric_events):
    image_job.start(ranks=2, nodes=2, interval_s=NO_IMAGE_INTERVAL_S)
    fabric_events.wait_for_ranks(range(2))
    image_job.run_tool("stop")
    assert image_job.job.wait().exit_status == 75
    image_job.start("--resume", "--fabric", "none", ranks=2, nodes=2)
    image_job.wait_for_images(2)
    assert "warning" not in image_job.finish().stderr


@needs_images
def test_node_moves_to_a_host_without_the_provider_and_back(runner, join_job, fabric_events):
    start_hosts(join_job, [], [], ["--fabric", "missing"])
    fabric_events.wait_for_ranks(range(2))
    fabric_events.events.wait_for_members(3)
    job_id = read_job_id(join_job.jobs[0].find_rank(0).parent_pid)
    drain_hosts(runner, job_id, "node-1")
    join_job.jobs[2].wait_for_output(f"{FALLBACK_WARNING}: the provider missing is not usable")
    wait_for_steps(join_job)
    drain_hosts(runner, job_id, "node-1")
    fabric_events.wait_for_ranks([1])
    (join_job.directory / "finish").touch()
    join_job.wait_for_success([0])
    check_rank_files(join_job.directory, join_job.read_stdout())
    check_no_step_repeats(join_job.read_stdout(), join_job.read_stderr())


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_failed_peer_is_named(runner, tmp_path, fabric_events, signal_number):
    model = (get_program_path("unported_model"), tmp_path)
    job = runner.start_mpiexec("-n", 2, "--virtual-nodes", 2, "--failure-timeout", 5, *model)
    fabric_events.wait_for_ranks(range(2))
    os.kill(job.find_rank(1).pid, signal_number)
    result = job.wait()
    assert result.exit_status != 0 and "fatal error on rank 0: rank 1 failed" in result.stderr


@pytest.mark.skipif(PROVIDER != "tcp", reason="the program injects the faults into sockets")
@pytest.mark.parametrize("fault", ["reset", "corruption"])
def test_messages_arrive_in_order_through_faults_of_the_provider(runner, fault):
    result = runner.run_mpiexec("-n", 2, "--virtual-nodes", 2, get_program_path("direct_links"), "stream", fault)
    assert (result.exit_status, result.stderr) == (0, "") and "fault_count=0" not in result.stdout


def test_deadlock_is_reported(runner):
    result = runner.run_mpiexec("-n", 2, "--virtual-nodes", 2, get_program_path("direct_links"), "deadlock")
    assert result.exit_status != 0 and "deadlock: rank 0 -> rank 1 -> rank 0" in result.stderr


@pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable")
def test_job_continues_over_tcp_when_the_fabric_goes_down(runner, tmp_path, key_file, fabric_events):
    network = NamespaceNetwork(runner, 2)
    jobs = [
        runner.start_command(
            *network.create_prefix(pid),
            *(get_tool_path("mpiexec"), *create_join_options(2, host, f"{get_host_address(0)}:7000", key_file)),
            *("--port-range", "7000-7000", "-n", 2, get_program_path("unported_model"), tmp_path, "lines"),
        )
        for host, pid in enumerate(network.host_pids)
    ]
    fabric_events.wait_for_ranks(range(2))
    for host in range(2):
        for rule in ("tcp sport 7000 accept", "tcp dport 7000 accept", "iifname eth0 meta l4proto tcp drop"):
            network.add_rule(host, rule)
    wait_for_steps(jobs[0], 100)
    (tmp_path / "finish").touch()
    assert [(job.wait().exit_status, job.read_stderr()) for job in jobs] == [(0, ""), (0, "")]


@pytest.mark.large
@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("qemu-system-x86_64"), reason="run tools/install_packages.sh guest")
def test_verbs_on_software_roce_in_an_emulated_guest(runner):
    selection = "names_the_provider or survives_a_lost_node or returns_to_the_fabric or failed_peer"
    result = runner.run_command(
        *(SOURCE_DIRECTORY / "tools" / "run_in_rdma_guest.sh", "env", "LIBRA_TEST_PROVIDER=verbs;ofi_rxm"),
        *(f"LIBRA_BUILD_DIR={BUILD_DIRECTORY}", "pytest-3", "-p", "no:cacheprovider", __file__, "-k", selection),
        cwd=SOURCE_DIRECTORY,
        timeout_s=900,
    )
    assert result.exit_status == 0 and "5 passed" in result.stdout, result.stdout
