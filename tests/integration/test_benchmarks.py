"""Every benchmark program runs and verifies its data under Libra, and the harness reports what they measure."""

import json
import sys
from contextlib import ExitStack

import pytest

from support.join_mode import reserve_port
from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY
from support.toolchain import requires_fortran

PROGRAM_DIRECTORY = BUILD_DIRECTORY / "benchmarks" / "bin"
SHORT_RUN = ["--seconds", "0.00001", "--repeats", 1]


@pytest.fixture
def run_harness(runner, tmp_path):
    def run(*options, **popen_options):
        paths = ["--build", BUILD_DIRECTORY, "--programs", PROGRAM_DIRECTORY, "--output", tmp_path / "results"]
        command = [sys.executable, "-m", "benchmarks.harness", *paths, "--peers", tmp_path, *options]
        return runner.run_command(*command, cwd=SOURCE_DIRECTORY, **popen_options)

    return run


def read_cases(tmp_path, suite):
    return json.loads((tmp_path / "results" / "results.json").read_text())["suites"][suite]["cases"]


@pytest.mark.parametrize(
    ("suite", "options", "minimum_case_count"),
    [
        ("halo", ["--ranks", "1,6"], 6),
        ("workloads", ["--ranks", "2,17"], 8),
        ("tcp", ["--ranks", 3], 3),
        ("bursts", ["--ranks", 3, "--cases", "[!d]*:2@*,[!d]*:2[0:]*:rows@*,burst:1024:1000@*"], 4),
        ("operations", ["--ranks", 3], 11),
        ("resources", ["--ranks", 3], 3),
        ("windows", ["--ranks", 3], 60),
        ("checkpoint", ["--ranks", 3, "--state-mb", 1], 9),
        ("sweep", ["--ranks", 3, "--cases", "*:0[:@]*,*:8[:@]*,*:1024[:@]*,*:4[:@]*,*[a-z]@*"], 230),
        pytest.param(
            "fortran", ["--ranks", 3, "--cases", "*@3,*:8@*,*:1024[:@]*,*waitall*"], 20, marks=requires_fortran
        ),
        pytest.param("sweep", ["--ranks", 5], 300, marks=pytest.mark.large),
    ],
)
def test_suite_runs_with_correct_data(run_harness, tmp_path, suite, options, minimum_case_count):
    result = run_harness("--suites", suite, "--libraries", "libra", "--compact", *SHORT_RUN, *options)
    assert result.exit_status == 0, result.stdout + result.stderr
    assert len(result.stdout) <= 2000
    cases = read_cases(tmp_path, suite)
    assert len(cases) >= minimum_case_count
    for case in cases:
        [run] = case["runs"]["libra"]
        assert run["metrics"]["error_count"] == 0
        assert case["medians"]["libra"] == run["metrics"][case["metric"]]


@pytest.mark.parametrize(("suite", "options"), [("delay", []), ("operations", ["--delay"])])
def test_delayed_loopback_adds_its_round_trip(runner, run_harness, tmp_path, suite, options):
    probe = runner.run_command(PROGRAM_DIRECTORY / "delayed_loopback", 500, "true")
    if probe.exit_status != 0:
        pytest.skip(probe.stderr)
    result = run_harness(
        "--suites", suite, *options, "--libraries", "libra", "--cases", "delay:pingpong:8@*", *SHORT_RUN
    )
    assert result.exit_status == 0, result.stdout + result.stderr
    [case] = read_cases(tmp_path, suite)
    assert case["medians"]["libra"] >= 500


def test_baseline_is_compared_with_libra(run_harness, tmp_path):
    result = run_harness(
        "--suites", "halo", "--libraries", "libra", "--baseline", BUILD_DIRECTORY, "--ranks", 2, *SHORT_RUN
    )
    assert "against baseline: geometric mean" in result.stdout
    assert all(case["medians"]["baseline"] > 0 for case in read_cases(tmp_path, "halo"))


def test_exported_results_are_rendered(run_harness, tmp_path):
    result = run_harness("--suites", "halo", "--libraries", "libra", "--ranks", 2, "--export", *SHORT_RUN)
    (tmp_path / "export").write_text(result.stdout)
    table = (tmp_path / "results" / "halo.txt").read_text()
    for path in (tmp_path / "export", tmp_path / "results" / "results.json"):
        assert run_harness("--render", path).stdout.strip() == table.strip()


def test_missing_micromamba_is_reported(run_harness):
    result = run_harness("--libraries", "mpich", environment={"PATH": ""})
    assert result.exit_status == 2
    assert "micromamba is not on PATH to install mpich=" in result.stderr


@pytest.mark.parametrize(
    ("specification", "message"),
    [
        ("unknown", "unknown name"),
        ("pingpong:12", "byte count 12 is not a multiple of 8"),
        ("pingpong:-8", "parameter '-8' is not an integer"),
        ("halo:large", "parameter 'large' is not one of: juno small datatype"),
        ("solver:1", "unused parameter '1'"),
    ],
)
def test_invalid_case_is_reported_once(runner, specification, message):
    result = runner.run_mpiexec("-n", 2, PROGRAM_DIRECTORY / "mpi_benchmark", specification)
    assert result.exit_status == 2
    assert result.stderr.count(f"case '{specification}': {message}") == 1


@pytest.mark.parametrize("specification", ["halo:small", "halo:datatype", "pingpong:8", "typed:64", "alltoall:64"])
def test_wrong_data_is_detected(runner, specification):
    """Ranks with different seeds disagree on every word."""
    program = [PROGRAM_DIRECTORY / "mpi_benchmark", specification, "--seconds", "0.00001", "--seed"]
    result = runner.run_mpiexec("-n", 1, *program, 1, ":", "-n", 1, *program, 2)
    assert result.exit_status != 0
    assert json.loads(result.stdout)["error_count"] > 0


def test_alltoall_divides_dense_nodes_of_unequal_sizes(runner):
    """Blocks of 256 B among 131 ranks exceed the limit of one leader per node."""
    program = [PROGRAM_DIRECTORY / "mpi_benchmark", "alltoall:256", "--seconds", "0.00001"]
    result = runner.run_mpiexec("-n", 131, "--virtual-nodes", 2, *program)
    assert result.exit_status == 0, result.stderr
    assert json.loads(result.stdout)["error_count"] == 0


def test_steps_that_compute_run_through_saves(runner, tmp_path):
    options = ["-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / "checkpoints"]
    cases = ["compute:500", "save:80000:small:columns:500"]
    result = runner.run_mpiexec(*options, PROGRAM_DIRECTORY / "mpi_benchmark", *cases, "--seconds", "0.01")
    assert result.exit_status == 0, result.stderr
    compute, save = map(json.loads, result.stdout.splitlines())
    assert compute["error_count"] == save["error_count"] == 0
    assert min(compute["mean_us"], save["mean_us"], save["saving_mean_us"]) >= 500
    assert "step_delay_ms" in save


def test_scale_benchmark_checks_its_transfers(runner):
    cases = ["incast:65536", "gatherv:100000", "scatterv:100000", "alltoall:4", "sum:2", "constructors"]
    result = runner.run_mpiexec("-n", 6, "--virtual-nodes", 3, PROGRAM_DIRECTORY / "scale_benchmark", *cases)
    assert result.exit_status == 0, result.stderr
    assert [json.loads(line)["error_count"] for line in result.stdout.splitlines()] == [0] * len(cases)


@pytest.fixture
def start_floor(runner):
    """Starts the given hosts of a grid on reserved loopback ports."""
    with ExitStack() as reservations:

        def start(host_count, indices, *options):
            ports = [reservations.enter_context(reserve_port()).getsockname()[1] for _ in range(host_count)]
            hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
            command = [PROGRAM_DIRECTORY / "network_floor", "--hosts", hosts, "--listen-address", "127.0.0.1", *options]
            return [runner.start_command(*command, "--index", index) for index in indices]

        yield start


def test_network_floor_runs_each_schedule(start_floor):
    schedules = ["x6", "t6", "x2,x3", "t3,x2", "x2,t3"]
    jobs = start_floor(
        6, range(6), "--grid", "2x3", "--face-bytes", "2048,4000000", "--steps", 3, "--schedule", *schedules
    )
    results = [job.wait() for job in jobs]
    assert [(result.exit_status, result.stderr) for result in results] == [(0, "")] * 6
    assert [json.loads(line)["schedule"] for line in results[0].stdout.splitlines()] == schedules


def test_network_floor_times_a_star(start_floor):
    options = ["--face-bytes", 0, "--steps", 1, "--schedule", "t4", "--star-bytes", 300000, "--star-senders", 2]
    results = [job.wait() for job in start_floor(4, range(4), "--grid", 4, *options)]
    assert [(result.exit_status, result.stderr) for result in results] == [(0, "")] * 4
    stars = [
        (record["star"], record["hosts_at_a_time"]) for record in map(json.loads, results[0].stdout.splitlines()[1:])
    ]
    assert stars == [("inward", 3), ("inward", 2), ("outward", 3)]


@pytest.mark.parametrize(
    ("index", "schedule", "message"),
    [
        (0, "x3", "the radices multiply to 3, but there are 2 hosts"),
        (0, "2", "stage '2' is not tRADIX or xRADIX"),
        (2, "x2", "--index 2 is not below the host count 2"),
        (0, "x2", "a peer did not connect within --timeout 1"),
        (1, "x2", "no connection to 127.0.0.1"),
    ],
)
def test_network_floor_reports_errors(start_floor, index, schedule, message):
    [job] = start_floor(2, [index], "--grid", 2, "--face-bytes", 8, "--schedule", schedule, "--timeout", 1)
    result = job.wait()
    assert result.exit_status == 1
    assert message in result.stderr
