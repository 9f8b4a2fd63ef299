"""A stand-in for ssh that runs every host's command on this machine."""

from pathlib import Path


def create_remote_shell(directory: Path, login_script: str = "") -> list[str]:
    """Returns the options that select it. `login_script` runs first, with the host's name in $1."""
    path = directory / "remote_shell"
    path.write_text(f'#!/bin/sh\ncd /\n{login_script}\nexec sh -c "exec $2"\n')
    path.chmod(0o755)
    return ["--ssh-command", str(path)]


def format_hosts(count: int) -> str:
    return ",".join(f"127.0.0.{index + 2}" for index in range(count))
