"""Builds join-mode options for several agents on the loopback interface."""

import os
import socket
from pathlib import Path


def create_key_file(directory: Path, name: str = "job.key") -> Path:
    path = directory / name
    path.touch(mode=0o600)
    path.write_text(os.urandom(32).hex())
    return path


def reserve_port() -> socket.socket:
    """Returns a socket that is bound but not listening: an agent can share its port, and no other test receives it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


def create_join_options(node_count: int, node_index: int, rendezvous: str, key_file: Path) -> list[object]:
    return ["--nodes", node_count, "--node-index", node_index, "--rendezvous", rendezvous, "--key-file", key_file]
