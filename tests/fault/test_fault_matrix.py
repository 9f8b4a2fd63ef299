"""Each kind of failure, on node 0 and on the last node, against the audit's checks and time limits (P4, P6)."""

import pytest

from audit.driver import JobOptions, audit_job
from audit.injector import Injector
from support.namespaces import find_namespace_error

SEED = 1
HOST_COUNT = 5
SCENARIOS = [
    *("kill_rank", "exit_rank", "kill_agent", "kill_mpiexec", "kill_host", "lose_host_empty_disk"),
    *("pause_rank_long", "pause_agent_long", "pause_host_long"),
    *("cut_host_long", "cut_minority_long", "cut_half_long", "cut_one_way_long", "cut_pair_long"),
]

pytestmark = pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable")


def check_scenario(directory, scenario):
    report = audit_job(JobOptions(directory, [scenario], node_count=HOST_COUNT), SEED)
    assert report.violations == []
    assert report.counts["errors"] > 0 and report.counts["final checksums"] == 1


@pytest.mark.large
@pytest.mark.usefixtures("each_network")
@pytest.mark.parametrize("direction", [pytest.param(1, id="node_0"), pytest.param(-1, id="last_node")])
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_failure_is_reported_in_time(tmp_path, monkeypatch, scenario, direction):
    def choose_hosts(injector, count=1):
        return injector.cluster.list_active_hosts()[::direction][:count]

    def choose_rank(injector):
        return sorted(injector.cluster.read_attempt().ranks, key=lambda rank: rank.index)[::direction][0]

    monkeypatch.setattr(Injector, "choose_hosts", choose_hosts)
    monkeypatch.setattr(Injector, "choose_rank", choose_rank)
    check_scenario(tmp_path, scenario)


def test_cut_of_every_link_is_reported_in_time(tmp_path):
    check_scenario(tmp_path, "cut_all_long")
