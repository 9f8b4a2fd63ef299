"""A join-mode job on two hosts that can make no new connection to each other after its start."""

from pathlib import Path

from support.job import Job, JobRunner
from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, get_host_address
from support.paths import get_program_path, get_tool_path


def start_jobs_and_block_connections(runner: JobRunner, key_file: Path, text: str, *arguments: object) -> list[Job]:
    """Blocks new connections once both hosts have printed `text`, and returns the process of each host."""
    network = NamespaceNetwork(runner, 2)
    jobs = [
        runner.start_command(
            *network.create_prefix(network.host_pids[host]),
            get_tool_path("mpiexec"),
            *create_join_options(2, host, f"{get_host_address(0)}:7000", key_file),
            *("-n", 2, "--network", "direct", "--failure-timeout", 4),
            *arguments,
            cwd=key_file.parent,
        )
        for host in range(2)
    ]
    for job in jobs:
        job.wait_for_output(text)
    network.add_rule(1, "iifname eth0 tcp flags & syn == syn drop")
    return jobs


def start_jobs_without_new_connections(runner: JobRunner, directory: Path, key_file: Path, *mode: str) -> list[Job]:
    """Runs late_traffic in `mode`, and returns the process of each host."""
    command = [get_program_path("late_traffic"), directory / "start", 20, *mode]
    jobs = start_jobs_and_block_connections(runner, key_file, "ready", *command)
    (directory / "start").touch()
    return jobs
