"""Runs one job of one library, with a timeout, and parses its result lines."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .errors import HarnessError
from .libraries import Library
from .results import TIMEOUT, WRONG_DATA, Run
from .suites import Case, Transport

TERMINATION_TIMEOUT_S = 5
VERSION_TIMEOUT_S = 60
ONE_WAY_DELAY_US = 500
RESULT_PREFIX = '{"case"'


@dataclass(frozen=True)
class JobSettings:
    duration_s: float
    seed: int
    timeout_s: float


@dataclass(frozen=True)
class JobOutput:
    failure: str | None
    text: str
    elapsed_s: float


def terminate_process_group(process: subprocess.Popen[bytes]) -> None:
    """Sends SIGTERM first, because only the launcher knows the ranks that have left its process group."""
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(TERMINATION_TIMEOUT_S)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def count_results(descriptor: int) -> int:
    return os.pread(descriptor, os.fstat(descriptor).st_size, 0).count(RESULT_PREFIX.encode())


def run_process(command: Sequence[str], environment: dict[str, str], directory: str, timeout_s: float) -> JobOutput:
    """The process times out if it prints no result during an interval of `timeout_s`."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        start_s = time.monotonic()
        process = subprocess.Popen(
            command,
            env=environment,
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        # Popen.wait(timeout) polls at intervals of up to 50 ms, which is too coarse for the start-up time.
        waiter = threading.Thread(target=process.wait)
        waiter.start()
        try:
            previous_count, result_count = -1, 0
            while waiter.is_alive() and result_count > previous_count:
                waiter.join(timeout_s)
                previous_count, result_count = result_count, count_results(output.fileno())
            elapsed_s, status = time.monotonic() - start_s, process.returncode
        finally:
            terminate_process_group(process)
        output.seek(0)
        failure = TIMEOUT if status is None else f"exit-{status}" if status else None
        return JobOutput(failure, output.read(), elapsed_s)


def parse_runs(cases: Sequence[Case], output: JobOutput) -> list[Run]:
    """A case that printed its result counts even if a later case of the job failed."""
    lines = [line for line in output.text.splitlines() if line.startswith(RESULT_PREFIX) and line.endswith("}")]
    records = {record.pop("case"): record for record in map(json.loads, lines)}
    is_complete = all(case.specification in records for case in cases)
    runs = []
    for case in cases:
        record = records.get(case.specification)
        if record is not None and record["error_count"] != 0:
            runs.append(Run(failure=WRONG_DATA))
        elif record is None or (output.failure and is_complete and case is cases[-1]):
            runs.append(Run(failure=output.failure or "no-result"))
        else:
            runs.append(Run(record | {"job_ms": 1000 * output.elapsed_s}))
    return runs


@dataclass(frozen=True)
class Launcher:
    library: Library
    prefix: Path
    program_directory: Path
    output_directory: Path

    def create_delayed_command(self, command: Sequence[str]) -> list[str]:
        return [str(self.program_directory / "delayed_loopback"), str(ONE_WAY_DELAY_US), *command]

    def find_delay_error(self) -> str | None:
        output = run_process(self.create_delayed_command(["true"]), dict(os.environ), "/", VERSION_TIMEOUT_S)
        return output.failure and (output.text.strip() or output.failure)

    def run_program(self, case: Case, arguments: Sequence[str], timeout_s: float) -> JobOutput:
        launch = self.library.get_launch(self.prefix, case)
        command = [str(self.prefix / "bin" / "mpiexec"), *launch.arguments.split(), "-n", str(case.rank_count)]
        if case.transport is Transport.DELAYED_TCP:
            command = self.create_delayed_command(command)
        if case.uses_checkpoints:
            command += ["--checkpoint-dir", "checkpoints", "--virtual-nodes", str(min(2, case.rank_count))]
            command += ["--rollback-exclude", "mpi_benchmark_crash_time"]
        command += [str(self.program_directory / case.program), *arguments]
        path = os.pathsep.join([str(self.prefix / "bin"), *os.get_exec_path()])
        environment = os.environ | launch.environment | {"PATH": path}
        with tempfile.TemporaryDirectory(dir=self.output_directory) as working_directory:
            return run_process(command, environment, working_directory, timeout_s)

    def read_version(self) -> str:
        """Also proves that the programs load this library and no other."""
        output = self.run_program(Case("version", 1, program="startup_benchmark"), ["version"], VERSION_TIMEOUT_S)
        for line in output.text.splitlines():
            if line.startswith(self.library.version_prefix) and not output.failure:
                return " ".join(line.partition(",")[0].split())
        raise HarnessError(f"library {self.library.name} in {self.prefix} does not run:\n{output.text}")

    def supports_case(self, case: Case) -> bool:
        if case.uses_checkpoints:
            return not self.library.is_peer
        return not case.uses_tcp or self.library.supports_tcp

    def run_cases(self, cases: Sequence[Case], settings: JobSettings) -> JobOutput:
        arguments = list(dict.fromkeys(case.specification for case in cases))
        if cases[0].program != "startup_benchmark":
            arguments += ["--seconds", str(settings.duration_s), "--seed", str(settings.seed)]
        return self.run_program(cases[0], arguments, settings.timeout_s + 10 * settings.duration_s)
