"""Every command has a manual page, which is converted from docs/."""

import re
import shutil

import pytest

from support.paths import BUILD_DIRECTORY, get_tool_path
from support.toolchain import run_checked

PAGE_DIRECTORY = BUILD_DIRECTORY / "share" / "man" / "man1"


def read_page(name):
    return (PAGE_DIRECTORY / f"{name}.1").read_text().replace("\\-", "-")


@pytest.mark.parametrize("name", ["mpiexec", "mpirun", "libra", "mpicc", "mpicxx", "mpifort"])
def test_page_is_formatted_without_warnings(runner, name):
    if shutil.which("groff") is None:
        pytest.skip("groff is missing")
    result = runner.run_command(
        "groff", "-k", "-man", "-Tutf8", "-P-cbu", "-wmac", "-rLL=200n", PAGE_DIRECTORY / f"{name}.1"
    )
    assert (result.exit_status, result.stderr) == (0, "")
    assert re.search(r"^NAME\n.*^SYNOPSIS\n.*^DESCRIPTION\n", result.stdout, re.MULTILINE | re.DOTALL)
    assert "](" not in result.stdout and "|---" not in result.stdout


def test_page_of_mpiexec_has_its_options(runner):
    page = read_page("mpiexec")
    for option in ("--time-limit", "--interface", "--port-range", "--checkpoint-dir"):
        assert option in run_checked(runner, get_tool_path("mpiexec"), "--help")
        assert f".TP\n\\&\\fB{option}" in page
