"""make install and the Debian package, used outside the checkout by a user other than root."""

import os
import re
import shlex
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.coastal_model import compute_reference_checksum, parse_checksum
from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY, get_tool_path, is_sanitized_build

NOBODY_ID = 65534
USER_OPTIONS = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": []} if os.geteuid() == 0 else {}
MODEL_OPTIONS = ["--grid", "32x16x4", "--steps", 20]

SOURCES = {
    "program.c": """#include <mpi.h>
#include <stdio.h>
int main(void) {
  int size = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("size=%d\\n", size);
  return MPI_Finalize();
}
""",
    "program.f90": """use mpi_f08
integer :: size
call MPI_Init()
call MPI_Comm_size(MPI_COMM_WORLD, size)
if (MPI_COMM_WORLD /= MPI_COMM_SELF) print '("size=", i0)', size
call MPI_Finalize()
end
""",
    "CMakeLists.txt": """cmake_minimum_required(VERSION 3.22)
project(Example ${LANGUAGE})
find_package(MPI 5.0 REQUIRED)
add_executable(program ${SOURCE})
target_link_libraries(program MPI::MPI_${LANGUAGE})
file(WRITE ${PROJECT_BINARY_DIR}/mpiexec_path ${MPIEXEC_EXECUTABLE})
""",
}
NEEDS_FORTRAN = pytest.mark.skipif(not get_tool_path("mpifort").exists(), reason="built without Fortran")


def run_checked(*command: object, **options) -> str:
    return subprocess.check_output([str(word) for word in command], text=True, timeout=300, **options)


def create_public_directory():
    """Unlike pytest's temporary directories, every user can enter and write it."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        yield Path(name)


work_directory = pytest.fixture(create_public_directory, name="work_directory")
staging_directory = pytest.fixture(create_public_directory, name="staging_directory", scope="module")


@pytest.fixture(scope="module")
def prefix(staging_directory):
    """The result of `make install` under a restrictive umask."""
    variables = [f"BUILD_DIR={BUILD_DIRECTORY}", f"DESTDIR={staging_directory}", "PREFIX=/opt/libra"]
    run_checked("make", "--assume-old=all", "install", *variables, cwd=SOURCE_DIRECTORY, umask=0o077)
    return staging_directory / "opt/libra"


@pytest.fixture
def run_as_user(runner, work_directory):
    for name, text in SOURCES.items():
        (work_directory / name).write_text(text)
        (work_directory / name).chmod(0o644)

    def run(*command, **options):
        result = runner.run_command(*command, cwd=work_directory, **USER_OPTIONS, **options)
        assert result.exit_status == 0, result.stdout + result.stderr
        return result

    return run


def assert_model_runs(runner, run_as_user, mpiexec, model):
    options = ["-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", "checkpoints"]
    result = run_as_user(mpiexec, *options, model, *MODEL_OPTIONS, "--checkpoint-interval", 10)
    assert parse_checksum(result) == compute_reference_checksum(runner, *MODEL_OPTIONS)


def test_installed_tree_runs_the_model(runner, run_as_user, prefix):
    assert_model_runs(runner, run_as_user, prefix / "bin/mpiexec", prefix / "bin/coastal_model")
    assert "step 20" in run_as_user(prefix / "bin/libra", "checkpoints", "checkpoints").stdout


@pytest.mark.skipif(is_sanitized_build(), reason="the sanitizers add libraries")
def test_installed_tree_needs_only_the_c_and_cxx_runtimes(prefix):
    for path in "bin/mpiexec", "bin/libra", "bin/coastal_model", "lib/libmpi_abi.so.1":
        section = run_checked("readelf", "--dynamic", prefix / path)
        libraries = set(re.findall(r"Shared library: \[(lib[^.]+)", section))
        assert "libc" in libraries
        run_paths = re.findall(r"Library r\w+path: \[(.*)\]", section)
        if path in ("bin/mpiexec", "bin/libra"):
            own_directory = "$ORIGIN:" if path == "bin/mpiexec" else ""  # for the copy in a checkpoint directory
            assert run_paths == [own_directory + "$ORIGIN/../lib/libra-private"]
            assert f"libisal.so.2 => {prefix}/" in run_checked("ldd", prefix / path)
            libraries.remove("libisal")
        else:
            assert run_paths in ([], ["$ORIGIN/../lib"])
        assert libraries <= {"libc", "libm", "libgcc_s", "libstdc++", "libmpi_abi"}


def test_every_command_has_help_and_version(run_as_user, prefix):
    for command in (prefix / "bin").iterdir():
        assert "Usage: " in run_as_user(command, "--help").stdout
        assert re.search(r"Libra\)? \d+\.\d+\.\d+", run_as_user(command, "--version").stdout)


def test_wrapper_version_starts_with_that_of_the_compiler(run_as_user, prefix):
    assert run_as_user(prefix / "bin/mpicc", "--version").stdout.startswith(run_checked("cc", "--version"))


@pytest.mark.parametrize(
    ("source", "compiler", "module"),
    [("program.c", "cc", "libra"), pytest.param("program.f90", "gfortran", "libra-fortran", marks=NEEDS_FORTRAN)],
)
def test_pkg_config(run_as_user, prefix, source, compiler, module):
    environment = {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")}
    options = run_as_user("pkg-config", "--cflags", "--libs", module, environment=environment).stdout
    run_as_user(compiler, source, *shlex.split(options), "-o", "program")
    assert run_as_user("./program").stdout == "size=1\n"


@pytest.mark.skipif(is_sanitized_build(), reason="FindMPI drops the sanitizers' link options")
@pytest.mark.parametrize(
    ("language", "source"), [("C", "program.c"), pytest.param("Fortran", "program.f90", marks=NEEDS_FORTRAN)]
)
def test_cmake_finds_the_installation(run_as_user, work_directory, prefix, language, source):
    run_as_user(
        "cmake", "-B", "build", "-G", "Ninja", f"-DMPI_HOME={prefix}", f"-DLANGUAGE={language}", f"-DSOURCE={source}"
    )
    run_as_user("cmake", "--build", "build")
    mpiexec = (work_directory / "build/mpiexec_path").read_text()
    assert run_as_user(mpiexec, "-n", 2, "build/program").stdout == "size=2\n" * 2


def test_debian_package(runner, run_as_user, work_directory, tmp_path):
    run_checked("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path, umask=0o022)
    (package,) = tmp_path.glob("libra-mpi_*.deb")
    assert "libstdc++6" in run_checked("dpkg-deb", "--field", package, "Depends")
    root = work_directory / "root"
    run_checked("dpkg-deb", "--extract", package, root)
    paths = [path for path in root.rglob("*") if path.is_symlink() or path.is_file()]
    # No other MPI package has such a file, and no link dangles.
    assert all("libra" in str(path.relative_to(root)) and path.exists() for path in paths)
    assert_model_runs(runner, run_as_user, root / "usr/bin/mpiexec.libra", root / "usr/lib/libra/bin/coastal_model")
    run_as_user(root / "usr/bin/mpicc.libra", "program.c", "-o", "program")
    assert run_as_user(root / "usr/bin/mpirun.libra", "-n", 2, "./program").stdout == "size=2\n" * 2


def test_pkg_config_links_a_program_under_a_prefix_with_a_comma(tmp_path):
    prefix = tmp_path / "a,b"
    run_checked("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    (tmp_path / "program.c").write_text(SOURCES["program.c"])
    script = 'eval cc program.c "$(pkg-config --cflags --libs libra)" && ldd a.out'
    environment = {"PATH": os.environ["PATH"], "PKG_CONFIG_PATH": str(prefix / "lib" / "pkgconfig")}
    assert f"libmpi_abi.so.1 => {prefix}/" in run_checked("sh", "-c", script, env=environment, cwd=tmp_path)
