"""Runs the forecast through its events, and compares the result with an undisturbed run's."""

import random
import re
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.forecast.digests import FileDigest, compare_digests, list_digests
from rehearsal.events import Events
from rehearsal.hosts import STOP_FILE_NAME, Hosts, Shape
from rehearsal.reports import find_false_reports
from support.job import JobRunner

DRAINED_HOST_COUNT = 2
# For three lost hosts, the drained ones and the slow one.
SPARE_COUNT = 3 + DRAINED_HOST_COUNT + 1
REFERENCE_TIMEOUT_S = 3600
EVENTS: dict[str, Callable[[Events], None]] = {
    "image": Events.wait_for_image,
    "save": Events.wait_for_save,
    "loss_in_output": Events.lose_host_during_output,
    "loss_in_recovery": Events.lose_hosts_during_recovery,
    "drain": lambda events: events.drain_hosts(min(DRAINED_HOST_COUNT, events.hosts.shape.node_count // 2)),
    "slow_host": Events.slow_host,
    "stop": Events.stop_and_resume,
}
# Until an image or a repair follows a loss, the checkpoint survives only one more.
DEFAULT_EVENTS = ["image", "loss_in_output", "image", "loss_in_recovery", "save", "drain", "slow_host", "stop"]


def run_events(hosts: Hosts, names: list[str], seed: int) -> Events:
    start_time = time.monotonic()

    def log_event(text: str) -> None:
        step = (hosts.list_steps() or [0])[-1]
        print(f"{time.strftime('%H:%M:%S')} {time.monotonic() - start_time:6.1f} s, step {step}: {text}", flush=True)

    hosts.start_jobs(hosts.list_remaining_hosts())
    hosts.wait_for_steps(1)
    log_event("the job steps")
    events = Events(hosts, random.Random(seed), log_event)
    for name in names:
        EVENTS[name](events)
    (hosts.get_run_directory(hosts.list_active_hosts()[0]) / STOP_FILE_NAME).touch()
    hosts.wait_for_exit(0)
    log_event("the job has finished")
    return events


def run_reference(runner: JobRunner, directory: Path, shape: Shape, step_count: int) -> tuple[str, set[FileDigest]]:
    directory.mkdir()
    result = runner.run_mpiexec(
        *("-ppn", shape.ranks_per_node, "--virtual-nodes", shape.node_count),
        *shape.create_model_command("--steps", step_count),
        cwd=directory,
        timeout_s=REFERENCE_TIMEOUT_S,
    )
    assert result.exit_status == 0, f"the undisturbed run failed: {result.stderr}"
    return result.stdout, set(list_digests(directory))


def compare_output(expected: str, actual: str, last_step: int) -> list[str]:
    """Lines may repeat, and their times differ."""
    pattern = re.compile(r"^(?:step \d+ peak \S+|checksum \w+)", re.MULTILINE)
    expected_lines, actual_lines = set(pattern.findall(expected)), set(pattern.findall(actual))
    actual_lines -= {line for line in actual_lines if line.startswith("step") and int(line.split()[1]) > last_step}
    return [
        *(f"stdout lacks {line!r}" for line in sorted(expected_lines - actual_lines)),
        *(f"stdout has {line!r}" for line in sorted(actual_lines - expected_lines)),
    ]


def rehearse_forecast(runner: JobRunner, directory: Path, shape: Shape, names: list[str], seed: int) -> list[str]:
    """Returns the differences from an undisturbed run. Leaves the job's stdout.txt and stderr.txt in `directory`."""
    hosts = Hosts(runner, directory, shape)
    try:
        events = run_events(hosts, names, seed)
    finally:
        (directory / "stdout.txt").write_text(hosts.read_stdout())
        (directory / "stderr.txt").write_text(hosts.read_stderr())
    # A restart may have discarded later steps.
    last_step = int(re.findall(r"^step (\d+) .*\nchecksum ", hosts.read_stdout(), re.MULTILINE)[0])
    stdout, expected = run_reference(runner, directory / "undisturbed", shape, last_step)
    actual = {file for host in hosts.list_remaining_hosts() for file in list_digests(hosts.get_run_directory(host))}
    # Hosts that share a CPU slow each other.
    slow_hosts = events.slow_hosts if hosts.has_own_cpus() else set(range(hosts.host_count))
    false_reports = find_false_reports(hosts.read_stderr(), events.lost_hosts, slow_hosts)
    return compare_output(stdout, hosts.read_stdout(), last_step) + compare_digests(expected, actual) + false_reports
