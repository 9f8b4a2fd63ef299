"""The forecast of docs/rehearsal.md, and its search for false reports."""

import os

import pytest

from rehearsal.forecast import DEFAULT_EVENTS, SPARE_COUNT, rehearse_forecast
from rehearsal.hosts import MODEL_PATH, Shape
from rehearsal.reports import find_false_reports
from support.image_job import needs_images
from support.namespaces import find_namespace_error

pytestmark = [
    needs_images,
    pytest.mark.skipif(not MODEL_PATH.exists(), reason="needs gfortran"),
    pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable"),
]


def test_remaining_hosts_resume_under_new_indices(runner, tmp_path):
    shape = Shape(4, 2, 3, mpiexec_options=["--checkpoint-interval", 1, "--slow-hosts", "ignore"])
    assert rehearse_forecast(runner, tmp_path, shape, ["image", "drain", "stop"], seed=3) == []
    assert "number the remaining ones from --node-index 0" in (tmp_path / "stderr.txt").read_text()


@pytest.mark.large
@pytest.mark.exclusive
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="needs four CPUs")
def test_a_forecast_of_1024_ranks_survives_all_events(runner, tmp_path):
    assert rehearse_forecast(runner, tmp_path, Shape(8, 128, SPARE_COUNT), DEFAULT_EVENTS, seed=1) == []


@pytest.mark.parametrize(
    ("line", "is_false"),
    [
        ("ranks 2-3 failed: node 1 (host1) unreachable for 10.2 s", False),
        ("ranks 2-5 failed: nodes 1-2 (host1, host12) unreachable for 10.2 s", True),
        ("restarting the job (restart 1)", False),
        ("restarting the job (restart 2)", True),
        ("warning: the host of node 2 (host2) has 50% of the others' speed, and the job waits for it", False),
        ("warning: the host of node 3 (host3) has 50% of the others' speed, and the job waits for it", True),
        ("warning: images are postponed: rank 3: descriptor 7 is a socket", True),
    ],
)
def test_only_reports_of_the_victims_are_expected(line, is_false):
    assert bool(find_false_reports(f"mpiexec: {line}\n", lost_hosts={1}, slow_hosts={2})) == is_false
