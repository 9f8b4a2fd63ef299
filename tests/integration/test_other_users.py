"""Another local user cannot reach a job's memory, status socket or checkpoints."""

import os
import re
import shutil
import socket
import tempfile
from pathlib import Path

import pytest

from support.checkpoint_client import CheckpointClient
from support.job import AGENT_PROCESS_NAME

NOBODY_ID = 65534

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")


@pytest.fixture
def client(runner):
    """Every user can enter the checkpoint directory, and the job runs under umask 0."""
    directory = Path(tempfile.mkdtemp())
    directory.chmod(0o755)
    previous_umask = os.umask(0)
    yield CheckpointClient(runner, directory, rank_count=4, node_count=2)
    os.umask(previous_umask)
    runner.kill_jobs()
    shutil.rmtree(directory)


@pytest.fixture
def job(client):
    job = client.start_script("files save=1 sleep")
    job.wait_for_output("save 1 ok", client.rank_count)
    return job


def list_readable_paths(runner, paths, user_id):
    command = ["sh", "-c", 'for path; do (: < "$path") 2> /dev/null && echo "$path"; done', "sh", *paths]
    return runner.run_command(*command, user=user_id, group=user_id, extra_groups=[], cwd="/").stdout.splitlines()


def check_only_the_owner_reads(runner, paths):
    assert paths and list_readable_paths(runner, paths, os.geteuid()) == list(map(str, paths))
    assert list_readable_paths(runner, paths, NOBODY_ID) == []


def map_descriptors(pid):
    targets = {}
    for path in Path(f"/proc/{pid}/fd").iterdir():
        try:
            targets[path] = os.readlink(path)
        except FileNotFoundError:
            continue
    return targets


def find_status_address(agent_pid):
    targets = map_descriptors(agent_pid).values()
    listeners = re.findall(r"(\d+) @(libra-status/\S+)", Path("/proc/net/unix").read_text(errors="replace"))
    return next(f"\0{name}" for inode, name in listeners if f"socket:[{inode}]" in targets)


def connect_as_user(address, user_id):
    """The agent sees the effective user id at the time of the connect call."""
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.settimeout(30)
    os.seteuid(user_id)
    try:
        connection.connect(address)
    finally:
        os.seteuid(0)
    return connection


def test_checkpoints_are_private(runner, client, job):
    check_only_the_owner_reads(runner, [*client.directory.glob("node-*"), *client.find_files(0, "checkpoint-*/*")])


def test_shared_memory_is_private(runner, job):
    targets = {
        path: target for process in job.list_processes() for path, target in map_descriptors(process.pid).items()
    }
    check_only_the_owner_reads(runner, [path for path, target in targets.items() if target.startswith("/memfd:")])


def test_status_socket_answers_only_its_owner(job):
    agents = [process for process in job.list_processes() if process.name == AGENT_PROCESS_NAME]
    assert len(agents) == 2
    for agent in agents:
        address = find_status_address(agent.pid)
        with connect_as_user(address, NOBODY_ID) as connection:
            assert connection.recv(4096) == b""
        with connect_as_user(address, 0) as connection:
            assert connection.recv(4096) != b""
