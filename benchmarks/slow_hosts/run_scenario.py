#!/usr/bin/env python3
"""Shows what --slow-hosts does on real processes. Four CPUs are the hosts of three nodes and a spare.

Usage: taskset -c 4-7 tools/run_isolated.sh benchmarks/slow_hosts/run_scenario.py BUILD_DIRECTORY SCENARIO [OPTION...]
The exit status is 1 if the job has not done what the scenario expects. It needs root, and otherwise idle CPUs.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

HOST_COUNT = 4
FAULT_TIME_S = 20
SETTLING_TIME_S = 15
MAX_NAMING_TIME_S = 60
MAX_MOVE_TIME_S = 120
ROW_COUNT = 16
SWEEPS_PER_SECOND = 900_000
QUOTA_PERIOD_US = 100_000


@dataclass(frozen=True)
class Scenario:
    slow_hosts: tuple[int, ...] = ()
    work_factor: int = 1  # of one node
    drift_time_s: float = 0
    expects_name: bool = False
    expects_move: bool = False


SCENARIOS = {
    "even": Scenario(),
    "slow-host": Scenario((1,), expects_name=True, expects_move=True),
    "slow-first-host": Scenario((0,), expects_name=True, expects_move=True),
    "slow-host-and-spare": Scenario((1, 3), expects_name=True),
    "all-nodes-slow": Scenario((0, 1, 2), work_factor=2),
    "fixed-imbalance": Scenario(work_factor=2),
    "drifting-imbalance": Scenario(work_factor=2, drift_time_s=30),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--ranks-per-host", type=int, default=8)
    parser.add_argument("--step-s", type=float, default=0.5, help="the approximate work of a host")
    parser.add_argument("--cgroup", type=Path, help="slow hosts by a CPU quota below this cgroup, not by a process")
    return parser.parse_args()


class Cluster(contextlib.ExitStack):
    def __init__(self, cgroup: Path | None) -> None:
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.cpus = sorted(os.sched_getaffinity(0))[:HOST_COUNT]
        self.cgroups = [cgroup / f"{self.directory.name}-{cpu}" for cpu in self.cpus] if cgroup else []
        for path in self.cgroups:
            path.mkdir()
            self.callback(path.rmdir)
        self.log = self.enter_context((self.directory / "log").open("a"))

    def start_process(self, host: int, *command: object) -> subprocess.Popen[bytes]:
        """A session of its own gets half of the CPU if kernel.sched_autogroup_enabled is set."""

        def enter_host() -> None:
            os.sched_setaffinity(0, {self.cpus[host]})
            if self.cgroups:
                (self.cgroups[host] / "cgroup.procs").write_text("0")

        process = subprocess.Popen(
            ["unshare", "--uts", "sh", "-c", f'hostname host{host} && exec "$@"', "sh", *map(str, command)],
            cwd=self.directory,
            stdin=subprocess.DEVNULL,
            stdout=self.log,
            stderr=self.log,
            start_new_session=True,
            preexec_fn=enter_host,
        )
        self.callback(process.wait)
        self.callback(process.terminate)
        return process

    def halve_speed(self, host: int) -> None:
        if not self.cgroups:
            self.start_process(host, "sh", "-c", "while :; do :; done")
        elif (self.cgroups[host] / "cpu.max").exists():
            (self.cgroups[host] / "cpu.max").write_text(f"{QUOTA_PERIOD_US // 2} {QUOTA_PERIOD_US}")
        else:
            (self.cgroups[host] / "cpu.cfs_quota_us").write_text(str(QUOTA_PERIOD_US // 2))

    def read_log(self) -> str:
        return (self.directory / "log").read_text()


def get_address(host: int) -> str:
    """Returns an address in the subnet of run_isolated.sh."""
    return f"198.51.100.{10 + host}"


def start_job(cluster: Cluster, arguments: argparse.Namespace, scenario: Scenario) -> list[subprocess.Popen[bytes]]:
    build_directory = arguments.build_directory.resolve()
    key_path = cluster.directory / "key"
    key_path.touch(mode=0o600)
    key_path.write_text(os.urandom(32).hex())
    command = [build_directory / "bin/mpiexec", "--nodes", HOST_COUNT - 1, "--spare-nodes", 1, "--key-file"]
    command += [key_path, "--rendezvous", f"{get_address(0)}:7000", "-ppn", arguments.ranks_per_host]
    sweep_count = round(arguments.step_s * SWEEPS_PER_SECOND / arguments.ranks_per_host)
    program = [build_directory / "benchmarks/bin/uneven_work", ROW_COUNT, sweep_count, arguments.ranks_per_host]
    program += [scenario.work_factor, round(scenario.drift_time_s / arguments.step_s / scenario.work_factor)]
    command += ["--report-json", "report.json"]
    agents = []
    for host in range(HOST_COUNT):
        subprocess.run(["ip", "address", "add", f"{get_address(host)}/24", "dev", "test0"], check=True)
        options = ["--node-index", host, "--interface", f"{get_address(host)}/32", "--checkpoint-dir", f"disk-{host}"]
        agents.append(cluster.start_process(host, *command, *options, *program))
    return agents


def wait_for_messages(cluster: Cluster) -> dict[str, float]:
    """Returns the seconds until the slow host was named, and until a node moved."""
    start_time = time.time()
    delays_s: dict[str, float] = {}
    while time.time() - start_time < delays_s.get("move", MAX_MOVE_TIME_S - SETTLING_TIME_S) + SETTLING_TIME_S:
        for event, pattern in ("name", "of the others' speed"), ("move", " moves from "):
            if pattern in cluster.read_log():
                delays_s.setdefault(event, round(time.time() - start_time, 1))
        time.sleep(0.2)
    return delays_s


def compute_step_s(step_times: list[float], start_time: float, duration_s: float) -> float:
    times = [step_time for step_time in step_times if start_time <= step_time <= start_time + duration_s]
    return round((times[-1] - times[0]) / (len(times) - 1), 4) if len(times) > 1 else float("nan")


def main() -> int:
    arguments = parse_arguments()
    scenario = SCENARIOS[arguments.scenario]
    with Cluster(arguments.cgroup) as cluster:
        agents = start_job(cluster, arguments, scenario)
        time.sleep(FAULT_TIME_S)
        fault_time = time.time()
        for host in scenario.slow_hosts:
            cluster.halve_speed(host)
        delays_s = wait_for_messages(cluster)
        (cluster.directory / "finish").touch()
        statuses = [agent.wait() for agent in agents]
        log = cluster.read_log()
        print(*dict.fromkeys(re.findall("mpiexec: .*", log)), sep="\n")
        report = json.loads((cluster.directory / "report.json").read_text())
    steps = sorted((int(step), float(step_time)) for step, step_time in re.findall(r"step=(\d+) time=(\S+)", log))
    times = [step_time for _, step_time in steps]
    step_s = [compute_step_s(times, start_time, 10) for start_time in (fault_time - 10, fault_time, times[-1] - 10)]
    is_expected = (
        not any(statuses)
        and [step for step, _ in steps] == list(range(len(steps)))
        and (report["restart_count"], report["move_count"]) == (0, scenario.expects_move)
        and (delays_s.get("name", MAX_MOVE_TIME_S) <= MAX_NAMING_TIME_S if scenario.expects_name else not delays_s)
    )
    print(f"{'pass' if is_expected else 'FAIL'}: delays {delays_s}; step before, after the fault and last: {step_s}")
    return 0 if is_expected else 1


if __name__ == "__main__":
    sys.exit(main())
