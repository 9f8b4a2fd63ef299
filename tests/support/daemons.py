"""Starts private instances of sshd and Slurm on this machine, as the current user."""

import contextlib
import getpass
import os
import pwd
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.join_mode import reserve_port
from support.waiting import wait_until

SLURM_NODE_COUNT = 3
SLURM_CORE_COUNT = 4
# From tools/unpack_current_slurm.sh. Without it the tests use the system's Slurm.
SLURM_PREFIX = os.environ.get("LIBRA_SLURM_PREFIX")
REAPER = [sys.executable, "-S", Path(__file__).with_name("reaper.py")]


def find_daemon(name: str) -> str:
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    if path is None:
        pytest.skip(f"{name} is missing; run tools/install_packages.sh launchers")
    return path


@contextlib.contextmanager
def run_daemon(command: list[object], log_path: Path, environment: dict[str, str] | None = None) -> Iterator[None]:
    with log_path.open("wb") as log:
        process = subprocess.Popen(
            [str(argument) for argument in command],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={**os.environ, **(environment or {})},
        )
    try:
        yield
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
        process.kill()
        process.wait()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_sshd(directory: Path) -> Iterator[str]:
    """Yields an ssh command that reaches the server under every host name except 127.0.0.99, which refuses."""
    sshd = find_daemon("sshd")
    if Path(pwd.getpwuid(os.geteuid()).pw_shell).name in ("nologin", "false"):
        pytest.skip("sshd cannot run commands for a user without a login shell")
    if os.geteuid() == 0:
        Path("/run/sshd").mkdir(exist_ok=True)
    for name in ("host_key", "user_key"):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / name], check=True)
    with reserve_port() as reservation, reserve_port() as closed_port:
        port = reservation.getsockname()[1]
        (directory / "sshd_config").write_text(
            f"ListenAddress 127.0.0.1:{port}\nHostKey {directory}/host_key\nPidFile none\nUsePAM no\nStrictModes no\n"
            f"AuthorizedKeysFile {directory}/user_key.pub\nAuthenticationMethods publickey\nMaxStartups 100\n"
        )
        (directory / "known_hosts").write_text(f"server {(directory / 'host_key.pub').read_text()}")
        (directory / "ssh_config").write_text(
            f"Host 127.0.0.99\nPort {closed_port.getsockname()[1]}\n"
            f"Host *\nHostName 127.0.0.1\nPort {port}\nIdentityFile {directory}/user_key\nIdentitiesOnly yes\n"
            f"HostKeyAlias server\nUserKnownHostsFile {directory}/known_hosts\nBatchMode yes\n"
            "KexAlgorithms curve25519-sha256\n"
        )
        with run_daemon([sshd, "-D", "-e", "-f", directory / "sshd_config"], directory / "sshd.log"):
            wait_until(lambda: is_listening(port), "sshd to listen")
            yield f"ssh -F {directory}/ssh_config"


def write_slurm_configuration(directory: Path, ports: list[int], extra_settings: dict[str, str]) -> Path:
    host = socket.gethostname().partition(".")[0]
    settings = {
        "ClusterName": "test",
        "SlurmctldHost": host,
        "SlurmctldPort": ports[0],
        "CommunicationParameters": "NoInAddrAny,NoCtldInAddrAny",
        "SlurmUser": getpass.getuser(),
        "SlurmdUser": getpass.getuser(),
        "AuthInfo": f"socket={directory}/munge.socket",
        "StateSaveLocation": directory,
        "SlurmdSpoolDir": f"{directory}/%n",
        "SlurmctldPidFile": f"{directory}/slurmctld.pid",
        "SlurmdPidFile": f"{directory}/%n.pid",
        "ProctrackType": "proctrack/pgid",
        "SlurmdParameters": "config_overrides",
        "MailProg": "/bin/true",
        "MpiDefault": "none",
        **({"PluginDir": f"{SLURM_PREFIX}/plugins"} if SLURM_PREFIX else {}),
        **extra_settings,
    }
    lines = [f"{name}={value}" for name, value in settings.items()]
    for index, port in enumerate(ports[1:], 1):
        (directory / f"node{index}").mkdir()
        lines.append(f"NodeName=node{index} NodeHostname={host} Port={port} CPUs={SLURM_CORE_COUNT}")
    lines.append("PartitionName=test Nodes=ALL Default=YES")
    if SLURM_PREFIX:
        (directory / "cgroup.conf").write_text("CgroupPlugin=disabled\n")
    path = directory / "slurm.conf"
    path.write_text("\n".join(lines) + "\n")
    return path


def count_idle_nodes(environment: dict[str, str]) -> int:
    command = ["sinfo", "--noheader", "--Node", "--format=%t"]
    result = subprocess.run(command, env={**os.environ, **environment}, capture_output=True, text=True, check=False)
    return result.stdout.split().count("idle")


@contextlib.contextmanager
def run_slurm(directory: Path, node_count: int = SLURM_NODE_COUNT, **settings: str) -> Iterator[dict[str, str]]:
    """Yields the environment that selects the cluster. `settings` go to slurm.conf."""
    munged, slurmctld, slurmd = map(find_daemon, ("munged", "slurmctld", "slurmd"))
    environment = {"PATH": os.environ["PATH"]}
    slurmd_options = []
    if SLURM_PREFIX:
        environment["PATH"] = f"{SLURM_PREFIX}/bin:{os.environ['PATH']}"
        slurmctld, slurmd = f"{SLURM_PREFIX}/bin/slurmctld", f"{SLURM_PREFIX}/bin/slurmd"
        slurmd_options = ["-d", f"{SLURM_PREFIX}/bin/slurmstepd"]
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port()).getsockname()[1] for _ in range(node_count + 1)]
        environment["SLURM_CONF"] = str(write_slurm_configuration(directory, ports, settings))
        (directory / "munge.key").touch(mode=0o600)
        (directory / "munge.key").write_bytes(os.urandom(128))
        paths = {"socket": "socket", "key-file": "key", "pid-file": "pid", "seed-file": "seed"}
        munge_options = [f"--{option}={directory}/munge.{suffix}" for option, suffix in paths.items()]
        stack.enter_context(run_daemon([munged, "--foreground", "--force", *munge_options], directory / "munged.log"))
        wait_until((directory / "munge.socket").exists, "munged to listen")
        stack.enter_context(run_daemon([slurmctld, "-D", "-c"], directory / "slurmctld.log", environment))
        for name in (f"node{index + 1}" for index in range(node_count)):
            command = [*REAPER, slurmd, "-D", "-N", name, *slurmd_options]
            stack.enter_context(run_daemon(command, directory / f"{name}.log", environment))
        wait_until(lambda: count_idle_nodes(environment) == node_count, "the Slurm nodes to register")
        yield environment


def kill_slurm_node(environment: dict[str, str], name: str) -> None:
    """Kills the node's slurmd, and with it every process of its jobs."""
    os.kill(int(Path(environment["SLURM_CONF"]).with_name(f"{name}.pid").read_text()), signal.SIGKILL)
