"""Hosts as network namespaces on a private bridge, inside a user namespace, so that no privilege is needed."""

import os
import shutil
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from support.job import JobRunner
from support.processes import ProcessInfo, read_process_info, read_sessions

ADMINISTRATION_PATH = "/usr/sbin:/sbin:/usr/bin:/bin"


def get_host_address(host: int) -> str:
    return f"192.168.77.{host + 1}"


def format_address_set(hosts: Iterable[int]) -> str:
    return "{ " + ", ".join(map(get_host_address, hosts)) + " }"


def read_network_namespace(pid: int) -> str | None:
    try:
        return os.readlink(f"/proc/{pid}/ns/net")
    except OSError:
        return None


def find_namespace_error() -> str | None:
    """Returns why this machine cannot create the hosts, if it cannot."""
    for tool in ("unshare", "nsenter", "ip", "nft"):
        if shutil.which(tool, path=ADMINISTRATION_PATH) is None:
            return f"{tool} is not installed"
    script = "ip link add name probe0 type bridge && ip link add type veth && nft add table ip probe"
    command = ["unshare", "-Urn", "sh", "-c", script]
    probe = subprocess.run(command, env={"PATH": ADMINISTRATION_PATH}, capture_output=True, text=True)
    return f"network namespaces are unavailable: {probe.stderr.strip()}" if probe.returncode != 0 else None


class PortSwitch:
    """Disconnects a host from the bridge without starting a process."""

    def __init__(self, runner: JobRunner, prefix: list[str], host: int) -> None:
        self.host = host
        ip_path = shutil.which("ip", path=ADMINISTRATION_PATH)
        self.job = runner.start_command(*prefix, ip_path, "-batch", "-", stdin=subprocess.PIPE)

    def disconnect(self) -> None:
        self.run_command(f"link set port{self.host} nomaster")

    def connect(self) -> None:
        self.run_command(f"link set port{self.host} master bridge0")

    def run_command(self, command: str) -> None:
        assert self.job.process.stdin is not None
        os.write(self.job.process.stdin.fileno(), f"{command}\n".encode())


class NamespaceNetwork:
    """Host I has the name hostI. The namespaces end with the processes of `runner`."""

    def __init__(self, runner: JobRunner, host_count: int) -> None:
        self.runner = runner
        self.expiry_time: float | None = None
        self.holder_pids: set[int] = set()
        self.bridge_pid = self.start_namespace("unshare", "-Urnu")
        self.run_script(self.bridge_pid, "ip link add name bridge0 up type bridge")
        self.host_pids = [self.create_host(host) for host in range(host_count)]

    def start_namespace(self, *command: object) -> int:
        holder = self.runner.start_command(*command, "sh", "-c", "echo ready; exec cat", stdin=subprocess.PIPE)
        holder.wait_for_output("ready")
        self.holder_pids.add(holder.process.pid)
        return holder.process.pid

    def create_host(self, host: int) -> int:
        pid = self.start_namespace(*self.create_prefix(self.bridge_pid), "unshare", "-nu")
        self.run_script(self.bridge_pid, f"ip link add port{host} up master bridge0 type veth peer eth0 netns {pid}")
        self.run_script(
            pid,
            f"""hostname host{host}
            ip link set lo up
            ip address add {get_host_address(host)}/24 dev eth0
            ip link set eth0 up
            nft add table ip faults
            nft 'add chain ip faults input {{ type filter hook input priority 0; }}'""",
        )
        return pid

    @staticmethod
    def create_prefix(pid: int) -> list[str]:
        return ["nsenter", "--target", str(pid), "--user", "--net", "--uts", "--preserve-credentials"]

    def list_processes(self, host: int) -> list[ProcessInfo]:
        """Unlike a job's marker, the namespace is also right for a rank that was restored from another host's image."""
        namespace = read_network_namespace(self.host_pids[host])
        pids = [pid for pid in read_sessions() if read_network_namespace(pid) == namespace]
        return [process for process in map(read_process_info, pids) if process and process.pid not in self.holder_pids]

    def run_script(self, pid: int, script: str) -> None:
        subprocess.run([*self.create_prefix(pid), "sh", "-ec", script], env={"PATH": ADMINISTRATION_PATH}, check=True)

    def add_rule(self, destination: int, rule: str) -> None:
        commands = []
        if self.expiry_time is not None:
            timeout_ms = max(round(1000 * (self.expiry_time - time.monotonic())), 1)  # 0 would mean no timeout.
            commands = [
                "add set ip faults unexpired { type ipv4_addr; flags timeout; }",
                f"add element ip faults unexpired {{ {get_host_address(destination)} timeout {timeout_ms}ms }}",
            ]
            rule = f"ip daddr @unexpired {rule}"
        commands.append(f"add rule ip faults input {rule}")
        self.run_script(self.host_pids[destination], f"nft '{'; '.join(commands)}'")

    @contextmanager
    def expire_rules_after(self, duration_s: float) -> Iterator[None]:
        """The kernel disables the rules of the block, so a slow heal() cannot prolong them. Returns after that."""
        self.expiry_time = time.monotonic() + duration_s
        yield
        time.sleep(max(self.expiry_time - time.monotonic(), 0))
        self.expiry_time = None

    def cut_one_way(self, sources: Iterable[int], destinations: Iterable[int], action: str = "drop") -> None:
        rule = f"ip saddr {format_address_set(sources)} {action}"
        for destination in destinations:
            self.add_rule(destination, rule)

    def isolate_hosts(self, hosts: list[int], action: str = "drop") -> None:
        others = [host for host in range(len(self.host_pids)) if host not in hosts]
        self.cut_one_way(hosts, others, action)
        self.cut_one_way(others, hosts, action)

    def create_port_switch(self, host: int) -> PortSwitch:
        return PortSwitch(self.runner, self.create_prefix(self.bridge_pid), host)

    def lose_packets(self, percent: int) -> None:
        for host in range(len(self.host_pids)):
            self.add_rule(host, f"iifname eth0 numgen random mod 100 < {percent} drop")

    def heal(self) -> None:
        for pid in self.host_pids:
            self.run_script(pid, "nft flush chain ip faults input")
