"""Drains the hosts of a job that runs tests/programs/unported_model.cpp."""

import contextlib
import os
import re
from pathlib import Path

from support.job import AGENT_PROCESS_NAME, Job, JobResult, JobRunner
from support.paths import get_tool_path


def start_drain(runner: JobRunner, job_id: str, *hosts: str) -> Job:
    return runner.start_command(get_tool_path("libra"), "drain", "--job", job_id, *hosts)


def drain_hosts(runner: JobRunner, job_id: str, *hosts: str) -> JobResult:
    result = start_drain(runner, job_id, *hosts).wait()
    assert result.exit_status == 0, result.stderr
    return result


def list_image_files(job: Job) -> list[str]:
    """Returns the memory files with images that the agents of `job` have open."""
    targets = []
    for process in job.list_processes():
        for path in Path(f"/proc/{process.pid}/fd").iterdir() if process.name == AGENT_PROCESS_NAME else ():
            with contextlib.suppress(FileNotFoundError):
                targets.append(os.readlink(path))
    return [target for target in targets if "libra-image" in target]


def check_rank_files(directory: Path, stdout: str) -> None:
    step_count = int(re.findall(r"finished (\d+) steps", stdout)[-1])
    for path in directory.glob("rank-*.txt"):
        assert path.read_text().split() == [str(step) for step in range(step_count)], path


def check_no_step_repeats(stdout: str, stderr: str) -> None:
    """The model needs its feature `lines`. Several launchers keep no order among their lines."""
    step_count = int(re.findall(r"finished (\d+) steps", stdout)[-1])
    assert sorted(map(int, re.findall(r"^step (\d+)$", stdout, re.MULTILINE))) == list(range(step_count))
    assert stdout.count("started\n") == 1
    assert "restarting" not in stderr and "rolled back" not in stderr, stderr
