"""Seeded random programs on real ranks agree with a reference model on deadlock or none (P5).

Each message has its own tag, and no operation depends on which request MPI_Waitany completes. The operation at which
a rank stops is therefore the same for every interleaving.
"""

import itertools
import os
import random
import re
from typing import NamedTuple

import pytest

from support.paths import get_program_path

SEED_COUNT = 300 if os.environ.get("LIBRA_LARGE_TESTS") == "1" else 12
ANY_SOURCE = -1


class Operation(NamedTuple):
    name: str
    peer: int = 0
    tag: int = 0


def create_scripts(generator):
    """The scripts follow one global order, so they cannot deadlock until operations are moved."""
    scripts = [[] for _ in range(generator.randint(2, 8))]
    for tag in range(generator.randint(4, 24)):
        sender, receiver = generator.sample(range(len(scripts)), 2)
        source = generator.choice([sender, sender, ANY_SOURCE])
        names = generator.choice([["recv"], ["probe", "recv"], ["irecv"], ["irecv"]])
        scripts[sender].append(Operation(generator.choice(["send", "ssend"]), receiver, tag))
        scripts[receiver] += [Operation(name, source, tag) for name in names]
        if generator.random() < 0.4:
            scripts[receiver].append(Operation(generator.choice(["waitany", "waitany", "waitall"])))
        if generator.random() < 0.1:
            for script in scripts:
                script.append(Operation("barrier"))
    for script in generator.choices(scripts, k=generator.randint(0, 3)):
        script.append(Operation("waitany"))
        operation = script.pop(generator.randrange(len(script)))
        script.insert(generator.randint(0, len(script)), operation)
    # The other ranks then wait for long enough that the detector examines them.
    script = generator.choice(scripts)
    script.insert(generator.randint(0, len(script)), Operation("sleep"))
    return [[*script, Operation("waitall")] for script in scripts]


def compute_stop_indices(scripts):
    """Returns the index of the operation that blocks each rank forever, or the length of its script."""
    indices = [0] * len(scripts)
    completed_request_counts = [0] * len(scripts)

    def list_started_tags(ranks, *names):
        return [op.tag for rank in ranks for op in scripts[rank][: indices[rank] + 1] if op.name in names]

    def try_operation(rank, operation):
        sent_tags = list_started_tags(range(len(scripts)), "send", "ssend")
        request_tags = list_started_tags([rank], "irecv")
        if operation.name == "ssend":
            return operation.tag in list_started_tags([operation.peer], "recv", "irecv")
        if operation.name == "recv":
            return operation.tag in sent_tags
        if operation.name == "probe":
            return operation.tag in sent_tags and operation.tag not in list_started_tags([rank], "recv")
        if operation.name == "barrier":
            counts = [len(list_started_tags([member], "barrier")) for member in range(len(scripts))]
            return counts[rank] == min(counts)
        if operation.name in ("waitany", "waitall"):
            count = len(request_tags)
            if operation.name == "waitany":
                count = min(count, completed_request_counts[rank] + 1)
            if sum(tag in sent_tags for tag in request_tags) < count:
                return False
            completed_request_counts[rank] = count
        return True

    previous_indices = None
    while indices != previous_indices:
        previous_indices = list(indices)
        for rank, script in enumerate(scripts):
            while indices[rank] < len(script) and try_operation(rank, script[indices[rank]]):
                indices[rank] += 1
    return indices


def has_deadlock(scripts):
    return compute_stop_indices(scripts) != list(map(len, scripts))


def draw_scripts(generator, should_deadlock):
    candidates = (create_scripts(generator) for _ in itertools.count())
    return next(scripts for scripts in candidates if has_deadlock(scripts) == should_deadlock)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_verdict_agrees_with_the_reference_model(runner, seed):
    generator = random.Random(seed)
    should_deadlock = seed % 2 == 1
    scripts = draw_scripts(generator, should_deadlock)
    options = ["-n", len(scripts), "--virtual-nodes", generator.randint(1, len(scripts))]
    options += ["--network", generator.choice(["agent", "direct"])]
    arguments = [" ".join(":".join(map(str, operation)) for operation in script) for script in scripts]
    result = runner.run_mpiexec(*options, get_program_path("scripted_waits"), *arguments, timeout_s=30)
    if not should_deadlock:
        assert (result.exit_status, result.stdout, result.stderr) == (0, "", ""), arguments
        return

    errors = re.findall(r"^error rank=(\d+) index=(\d+) text=(.*)$", result.stdout, re.MULTILINE)
    error_indices = {int(rank): int(index) for rank, index, _ in errors}
    assert sorted(error_indices) == list(range(len(scripts))), (arguments, result)
    cycles = re.findall(r"text=deadlock: ((?:rank \d+ -> )+)", result.stdout)
    assert cycles and result.exit_status != 0, (arguments, result)
    stop_indices = compute_stop_indices(scripts)
    for rank in map(int, re.findall(r"\d+", cycles[0])):
        assert error_indices[rank] == stop_indices[rank], (rank, arguments, result)
