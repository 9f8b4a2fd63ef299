"""Jobs under the restrictions of containers and batch systems, and ranks that start child processes."""

import subprocess

import pytest

from support.paths import get_program_path, get_tool_path, is_sanitized_build

RING = (get_program_path("traffic_patterns"), "ring", 8 << 20)


def run_ring(runner, node_count, *prefix):
    return runner.run_command(*prefix, get_tool_path("mpiexec"), "-n", 4, "--virtual-nodes", node_count, *RING)


def assert_completed(result):
    assert (result.exit_status, result.stdout, result.stderr) == (0, "completed=ring\n", "")


@pytest.mark.parametrize("node_count", [1, 2])
def test_large_messages_need_no_cross_memory_attach(runner, node_count):
    assert_completed(run_ring(runner, node_count, get_program_path("deny_cross_memory")))


@pytest.mark.parametrize("node_count", [1, 2])
def test_job_needs_no_space_in_dev_shm(runner, node_count):
    prefix = ["unshare", "-Urm", "sh", "-ec", 'mount -t tmpfs -o size=4k none /dev/shm; "$@"', "sh"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    assert_completed(run_ring(runner, node_count, *prefix))


def test_file_size_limit_below_the_shared_memory_is_a_message(runner):
    result = run_ring(runner, 1, "prlimit", f"--fsize={1 << 20}")
    assert result.exit_status == 1
    assert result.stderr.startswith("mpiexec: node 0 (") and "shared memory" in result.stderr
    assert result.stderr.endswith("; raise it with ulimit -f\n")


@pytest.mark.skipif(is_sanitized_build(), reason="sanitizers reserve terabytes of address space")
@pytest.mark.parametrize(("limit_mib", "text"), [(32, "libra: MPI_Init: "), (128, "has no send buffer")])
def test_address_space_limit_below_the_shared_memory_is_a_message(runner, limit_mib, text):
    result = runner.run_mpiexec("-n", 4, "prlimit", f"--as={limit_mib << 20}", *RING)
    assert result.exit_status == 1
    assert "bytes of shared memory" in result.stderr and text in result.stderr


@pytest.mark.parametrize("node_count", [1, 2])
def test_fork_and_system_leave_messages_intact(runner, node_count):
    arguments = ["-n", 2, "--virtual-nodes", node_count, get_program_path("child_processes"), "exit 3"]
    # LeakSanitizer cannot scan the forked child of a process with threads, and prints a warning.
    result = runner.run_mpiexec(*arguments, environment={"LSAN_OPTIONS": "detect_leaks=0"})
    assert (result.exit_status, sorted(result.stdout.splitlines()), result.stderr) == (0, ["done 0", "done 1"], "")
