"""MPI calls and mpiexec leave the program's registers and process settings as they are without MPI."""

import os
import platform
import re
import shutil

import pytest

from support.paths import BUILD_DIRECTORY, get_program_path, get_tool_path
from support.toolchain import requires_fortran, run_checked

RANK_COUNT = 4
UNSUPPORTED_STATUS = 77
each_route = pytest.mark.parametrize(
    "route",
    [[], ["--virtual-nodes", 2, "--network", "agent"], ["--virtual-nodes", 2, "--network", "direct"]],
    ids=["one_node", "agent", "direct"],
)
each_register_mode = pytest.mark.parametrize("mode", ["default", "flags", "traps", "modes"])


def run_register_program(runner, options, name, mode):
    if platform.machine() != "x86_64":
        pytest.skip("the registers are those of x86-64")
    result = runner.run_mpiexec("-n", RANK_COUNT, "--max-restarts", 0, *options, get_program_path(name), mode)
    if result.exit_status == UNSUPPORTED_STATUS:
        pytest.skip("the processor does not report the use of the YMM registers")
    assert result.exit_status == 0, result.stderr
    return result.stdout


@each_route
@each_register_mode
def test_calls_keep_the_register_state(runner, tmp_path, route, mode):
    options = [*route, "--checkpoint-dir", tmp_path / "checkpoints"]
    assert run_register_program(runner, options, "register_calls", mode) == "found=0\n" * RANK_COUNT
    assert run_register_program(runner, [*options, "--resume"], "register_calls", mode) == "found=1\n" * RANK_COUNT


@requires_fortran
@each_route
@each_register_mode
def test_fortran_calls_keep_the_register_state(runner, route, mode):
    assert run_register_program(runner, route, "fortran_register_calls", mode) == "done\n" * RANK_COUNT


def read_settings(path):
    """Omits the environment."""
    settings = dict(line.partition("=")[::2] for line in path.read_text().partition("\nvariable_")[0].splitlines())
    assert "signal_13" in settings
    return settings


@each_route
def test_ranks_have_the_settings_of_a_directly_started_program(runner, tmp_path, route):
    """With at most two cores the ranks have home cores, to which they move."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    # A shell ignores SIGINT and SIGQUIT in background commands; ranks always start with the default actions.
    prefix = ["sh", "-c", f'ulimit -Sn 500; umask 027; exec env --default-signal taskset -c {cores} "$@"', "sh"]
    program = [get_program_path("process_settings"), tmp_path / "settings"]
    run_checked(runner, *prefix, *program)
    run_checked(runner, *prefix, get_tool_path("mpiexec"), "-n", RANK_COUNT, *route, *program)
    expected = read_settings(tmp_path / "settings.start")
    for rank in ("", *range(RANK_COUNT)):
        for phase in ("running", "finalized"):
            assert read_settings(tmp_path / f"settings{rank}.{phase}") == expected


def test_ranks_can_be_interrupted_when_the_caller_ignores_the_signal(runner, tmp_path):
    launcher = ["env", "--ignore-signal=INT", get_tool_path("mpiexec"), "-n", 1]
    run_checked(runner, *launcher, get_program_path("process_settings"), tmp_path / "settings")
    assert read_settings(tmp_path / "settings0.running")["signal_2"] == "default"


@pytest.mark.parametrize("core_count", [2, 2 * RANK_COUNT], ids=["home_cores", "spare_cores"])
def test_affinity_that_the_program_sets_is_kept(runner, tmp_path, core_count):
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    launcher = ["taskset", "-c", ",".join(map(str, cores)), get_tool_path("mpiexec"), "-n", RANK_COUNT]
    run_checked(runner, *launcher, get_program_path("process_settings"), tmp_path / "settings", "bind")
    for rank in range(RANK_COUNT):
        assert read_settings(tmp_path / f"settings{rank}.finalized")["cores"] == f"{cores[0]},"


def test_other_libraries_of_the_installation_prefix_are_not_selected(runner, tmp_path):
    prefix = tmp_path / "prefix"
    for name in ("bin", "lib"):
        shutil.copytree(BUILD_DIRECTORY / name, prefix / name, symlinks=True)
    (tmp_path / "version.c").write_text("int get_version(void) { return VERSION; }")
    (tmp_path / "main.c").write_text(
        "#include <mpi.h>\n#include <stdio.h>\nint get_version(void);\n"
        'int main() { MPI_Init(0, 0); printf("version=%d\\n", get_version()); return MPI_Finalize(); }'
    )
    for command in (
        ["cc", "-shared", "-fPIC", "-DVERSION=1", "version.c", "-o", prefix / "lib" / "libversion.so"],
        ["cc", "-shared", "-fPIC", "-DVERSION=2", "version.c", "-o", "libversion.so"],
        [get_tool_path("mpicc"), "main.c", "-L.", "-lversion", f"-Wl,--enable-new-dtags,-rpath,{tmp_path}"],
    ):
        run_checked(runner, *command, cwd=tmp_path)
    assert run_checked(runner, prefix / "bin" / "mpiexec", "-n", 1, tmp_path / "a.out") == "version=2\n"


@pytest.mark.parametrize("wrapper", [[], ["env"]], ids=["executable", "wrapper"])
@pytest.mark.parametrize("environment", [{}, {"LD_LIBRARY_PATH": "/opt/a:/opt/b", "GLIBC_TUNABLES": "glibc.a.b=1"}])
def test_children_of_a_rank_get_the_users_loader_variables(runner, tmp_path, wrapper, environment):
    program = [get_program_path("process_settings"), tmp_path / "settings"]
    run_checked(runner, *program, environment=environment)
    run_checked(runner, get_tool_path("mpiexec"), "-n", 1, *wrapper, *program, environment=environment)
    expected, actual = (
        sorted(re.findall(r"^variable_(?:LD_|GLIBC_|LIBRA_ADDED_).*", (tmp_path / name).read_text(), re.MULTILINE))
        for name in ("settings.start", "settings0.running")
    )
    assert actual == expected
