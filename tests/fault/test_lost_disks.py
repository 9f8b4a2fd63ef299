"""Which losses of disks a checkpoint survives, and what that costs in traffic (P6)."""

import itertools
import shutil
from dataclasses import replace
from pathlib import Path

import pytest

from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_tool_path

SHARD_SIZE = 3001
# Ranks 0 and 1 share node 0, and rank 4 is alone on a node from 4 nodes on.
UNEVEN_SHARDS = f"resize=0@0 resize={100 * SHARD_SIZE}@1 resize={100 * SHARD_SIZE}@2 resize=0@4"
VARIANTS = ["even", "uneven", "other_node_count"]


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, byte_count=SHARD_SIZE)


def list_pairs(node_count):
    return list(itertools.combinations(range(node_count), 2))


def list_runs(node_count):
    return [[(first + offset) % node_count for offset in range(node_count // 10)] for first in range(node_count)]


def copy_without_disks(client, lost_nodes):
    copy = replace(client, directory=client.directory.with_name("copy"))
    shutil.rmtree(copy.directory, ignore_errors=True)
    shutil.copytree(client.directory, copy.directory)
    copy.erase_disks(*lost_nodes)
    return copy


def check_losses(client, node_count, variant, losses, *options):
    client = replace(client, rank_count=node_count + 2, node_count=node_count)
    prefix = "random" if variant == "even" else f"random {UNEVEN_SHARDS}"
    client.collect_results(f"{prefix} save=1 save=2", *options)
    for index, lost_nodes in enumerate(losses):
        copy = copy_without_disks(client, lost_nodes)
        if variant == "other_node_count":
            copy.node_count = [node_count - 1, node_count + 2, node_count // 2][index % 3]
        assert copy.collect_results(f"{prefix} restore", "--resume") == ["restore 2 intact"], lost_nodes


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize(("node_count", "stride"), [(3, 1), (11, 27), (21, 151)])
def test_resumes_without_two_disks(client, node_count, stride, variant):
    check_losses(client, node_count, variant, list_pairs(node_count)[::stride])


def test_resumes_without_a_tenth_of_the_disks(client):
    check_losses(client, 40, "uneven", list_runs(40)[::38])


@pytest.mark.large
@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("node_count", [*range(3, 25), 29])
def test_resumes_without_every_pair_of_disks(client, node_count, variant):
    check_losses(client, node_count, variant, list_pairs(node_count))


@pytest.mark.large
@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("node_count", [40, 100])
def test_resumes_without_every_tenth_of_the_disks(client, node_count, variant):
    check_losses(client, node_count, variant, list_runs(node_count))


def test_hosts_with_private_disks_resume_without_two(client, join_job):
    join_job.start_hosts(5, 0, *client.create_program_arguments("random files save=1"))
    join_job.wait_for_success()
    for lost_hosts in [(0, 1), (2, 4), (0, 3)]:
        for host in lost_hosts:
            join_job.erase_disk(host)
        join_job.start_hosts(5, 0, "--resume", *client.create_program_arguments("random files restore"))
        join_job.wait_for_success()
        assert join_job.read_stdout().count("restore 1 intact") == 5


@pytest.mark.parametrize(
    ("redundancy", "lost_nodes", "expected"),
    [(0, [1], "rank 1"), (1, [1, 2], "ranks 1-2"), (2, [0, 1, 4], "ranks 0-1,4"), (3, [0, 2, 3, 5], "ranks 0,2-3,5")],
)
def test_survives_as_many_losses_as_the_redundancy_and_names_the_ranks_beyond(client, redundancy, lost_nodes, expected):
    client = replace(client, rank_count=6, node_count=6)
    client.collect_results("random save=1 save=2", "--checkpoint-redundancy", redundancy)
    description = f"survives the loss of {redundancy} disk" if redundancy else "no redundancy"
    assert client.list_checkpoints().stdout.count(f"complete, {description}") == 2
    copy = copy_without_disks(client, lost_nodes[1:])
    assert copy.collect_results("random restore", "--resume") == ["restore 2 intact"]
    for node_index in lost_nodes:
        shutil.rmtree(client.find_files(node_index, "checkpoint-1-2")[0])
    for _ in range(2):
        assert f"step 2 is missing {expected}" in client.get_refusal("--resume")


def test_a_resume_raises_the_redundancy(client):
    client.collect_results("random save=1", "--checkpoint-redundancy", 0)
    client.collect_results("barrier", "--resume")
    client.erase_disks(0, 1)
    assert client.collect_results("random restore", "--resume") == ["restore 1 intact"]


@pytest.mark.parametrize("value", ["-1", "3", "129", "two", "1.5", "", "99999999999999999999"])
def test_refuses_an_invalid_redundancy(client, value):
    refusal = client.get_refusal("--checkpoint-redundancy", value)
    assert "--checkpoint-redundancy" in refusal and value in refusal and "unknown" not in refusal
    assert not client.directory.exists()


def read_sent_byte_count(pid):
    """Returns the counter of the network namespace of `pid`, which includes packet headers."""
    (line,) = (line for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines() if "eth0:" in line)
    return int(line.partition(":")[2].split()[8])


@pytest.mark.parametrize("node_count", [10, *(pytest.param(count, marks=pytest.mark.large) for count in (19, 20, 29))])
def test_a_node_sends_at_most_130_percent_of_its_state(client, runner, tmp_path, key_file, node_count):
    if namespace_error := find_namespace_error():
        pytest.skip(namespace_error)
    client.byte_count = 8_000_000
    network = NamespaceNetwork(runner, node_count)
    jobs = [
        runner.start_command(
            *network.create_prefix(pid),
            get_tool_path("mpiexec"),
            *create_join_options(node_count, host, f"{get_host_address(0)}:7000", key_file),
            *("--checkpoint-dir", tmp_path / f"disk{host}", *client.create_program_arguments("random save=1")),
        )
        for host, pid in enumerate(network.host_pids)
    ]
    assert all("save 1 ok" in job.wait().stdout for job in jobs)
    ratios = [read_sent_byte_count(pid) / client.byte_count for pid in network.host_pids]
    assert min(ratios) > 1.125 and max(ratios) <= 1.3, ratios
