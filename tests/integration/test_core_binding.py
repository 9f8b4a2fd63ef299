"""mpiexec --bind-to, inside an inherited mask of two CPUs."""

import os

import pytest

from support.paths import get_tool_path
from support.supervised import SUPERVISED, assert_identities

CPUS = sorted(os.sched_getaffinity(0))[-2:]
FIRST, SECOND, BOTH = set(CPUS[:1]), set(CPUS[1:]), set(CPUS)
# Makes each CPU a core of its own, whatever the machine.
TOPOLOGY = {"HWLOC_SYNTHETIC": f"package:1 l3:1 core:{CPUS[-1] + 1} pu:1"}
PRINT_AFFINITY = "import os; print(os.environ['LIBRA_RANK'], *os.sched_getaffinity(0))"

pytestmark = pytest.mark.skipif(len(CPUS) < 2, reason="needs two CPUs")


def run_in_mask(runner, options, *program, environment=TOPOLOGY):
    command = ["taskset", "-c", ",".join(map(str, CPUS)), get_tool_path("mpiexec"), *options.split()]
    return runner.run_command(*command, *(program or ["python3", "-c", PRINT_AFFINITY]), environment=environment)


def parse_affinities(result):
    assert result.exit_status == 0, result.stderr
    rows = sorted([int(word) for word in line.split()] for line in result.stdout.splitlines())
    return [set(row[1:]) for row in rows]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("-n 2", [BOTH, BOTH]),
        ("-n 2 --bind-to none", [BOTH, BOTH]),
        ("-n 2 --bind-to core", [FIRST, SECOND]),
        ("-n 2 --bind-to-core", [FIRST, SECOND]),
        ("-n 2 -bind-to hwthread --virtual-nodes 2", [FIRST, SECOND]),
        ("-n 4 --bind-to core:overload-allowed", [FIRST, FIRST, SECOND, SECOND]),
        ("-n 6 --bind-to core --virtual-nodes 3", [FIRST] * 3 + [SECOND] * 3),
        ("-n 2 --bind-to socket", [BOTH, BOTH]),
        ("-n 2 --bind-to L3cache", [BOTH, BOTH]),
        ("-n 1 -bind-to core:2", [BOTH]),
        ("-n 2 --map-by slot:PE=1", [FIRST, SECOND]),
        ("--map-by ppr:2:socket:PE=1", [FIRST, SECOND]),
        ("--map-by ppr:1:socket:PE=2 --virtual-nodes 2", [BOTH, BOTH]),
        ("--map-by ppr:2:core", [FIRST, FIRST, SECOND, SECOND]),
    ],
)
def test_affinity_of_each_rank(runner, options, expected):
    assert parse_affinities(run_in_mask(runner, options)) == expected


def test_real_topology(runner):
    first, second = parse_affinities(run_in_mask(runner, "-n 2 --bind-to hwthread", environment={}))
    assert (len(first), len(second), first | second) == (1, 1, BOTH)


def test_bound_ranks_communicate_and_are_listed(runner):
    result = run_in_mask(runner, "-n 4 --virtual-nodes 2 --bind-to core --report-bindings", SUPERVISED, "identity")
    assert_identities(result, [2, 2])
    assert f"mpiexec: rank 3 is bound to CPU {CPUS[1]} of " in result.stderr


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--bind-to rack", "--bind-to=rack is not one of none, hwthread, core"),
        ("--bind-to=:", "--bind-to=: is not one of"),
        ("--bind-to core:0", "--bind-to=core:0: count=0"),
        ("--bind-to core:3", "--bind-to=core needs 3 per rank, but the host's affinity mask has 2"),
        ("--bind-to l2cache", "--bind-to=l2cache needs 1 per rank, but the host's affinity mask has 0"),
        ("--map-by ppr:2:socket:PE=2", "ppr:2:package needs 4 of unit core in each, but one has 2"),
        ("--map-by ppr:1:l2cache", "ppr:1:l2cache gives 0 ranks per node"),
        ("--bind-to numa --map-by slot:PE=2", "--map-by PE=2 contradicts --bind-to=numa"),
    ],
)
def test_invalid_binding_is_named(runner, options, expected):
    result = run_in_mask(runner, options)
    assert (result.exit_status != 0, result.stdout) == (True, "")
    assert expected in result.stderr


def test_only_a_binding_needs_hwloc(runner, tmp_path):
    (tmp_path / "libhwloc.so.15").touch()
    environment = {"LD_LIBRARY_PATH": str(tmp_path)}
    assert parse_affinities(run_in_mask(runner, "-n 1", environment=environment)) == [BOTH]
    result = run_in_mask(runner, "-n 4 --bind-to core", environment=environment)
    assert (result.exit_status != 0, result.stderr.count("--bind-to needs hwloc 2")) == (True, 1), result.stderr
