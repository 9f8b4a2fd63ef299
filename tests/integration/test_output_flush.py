"""A save flushes and syncs the files outside the rank's directory, and stdout, or fails with the file's name."""

import sys

import pytest

from support.buffered_files import IDLE_THREAD, build_cpp_program, query_package_options
from support.paths import get_tool_path, is_sanitized_build
from support.remote_shell import create_remote_shell, format_hosts
from support.toolchain import requires_fortran, run_checked
from support.waiting import wait_until

# No exit handler flushes what the save has left.
SAVE_AND_EXIT = "MPIX_Checkpoint_save(1); MPI_Finalize(); _exit(0);"
BLOCKED_THREAD = """
    sem_init(&semaphore, 0, 0);
    std::thread([] { write_file(NC_64BIT_OFFSET); is_written = true; sem_wait(&semaphore); }).detach();"""
WRITING_THREAD = "std::thread([] { write_file(NC_64BIT_OFFSET); is_written = true; for (;;) sleep(1); }).detach();"
PARALLEL_REGION = '\n#pragma omp parallel num_threads(3)\nassert(write(2, "", 0) == 0);\n'
# A sanitizer replaces the start routine by which a spinning worker is recognized.
WAIT_POLICY = "passive" if is_sanitized_build() else "active"
NETCDF_SOURCE = """
#include <netcdf.h>
#include <atomic>
#include <semaphore.h>
sem_t semaphore;
std::atomic<bool> is_written;
int file, variable, dimension;
void write_file(int mode) {
  const size_t start = 0, count = 5;
  assert(nc_create("data", mode, &file) == 0);
  nc_def_dim(file, "time", NC_UNLIMITED, &dimension);
  nc_def_var(file, "x", NC_CHAR, 1, &dimension, &variable);
  nc_enddef(file);
  nc_put_vara_text(file, variable, &start, &count, "saved");
}
void print_file() {
  char text[6] = "";
  assert(nc_open("data", NC_NOWRITE, &file) == 0 && nc_get_var_text(file, 0, text) == 0);
  printf("%s", text);
  if (nc_get_att_text(file, NC_GLOBAL, "title", text) == 0) printf(" %s", text);
  exit(MPI_Finalize());
}
"""
HDF5_STATEMENTS = """
    const hsize_t size = 5;
    const hid_t file = H5Fcreate("data", H5F_ACC_TRUNC, 0, 0);
    const hid_t set = H5Dcreate2(file, "x", H5T_NATIVE_CHAR, H5Screate_simple(1, &size, nullptr), 0, 0, 0);
    H5Dwrite(set, H5T_NATIVE_CHAR, H5S_ALL, H5S_ALL, 0, "saved");"""
PYTHON_SOURCE = """
import ctypes, os, sys
mpi = ctypes.CDLL(sys.argv[1])
mpi.MPI_Init(None, None)
file = open("data", "w")
file.write("saved")
print("printed")
mpi.MPIX_Checkpoint_save(ctypes.c_int64(1))
mpi.MPI_Finalize()
os._exit(0)
"""
FORTRAN_SOURCE = """
use mpix
use, intrinsic :: iso_fortran_env, only: int64
interface
  subroutine exit_at_once(status) bind(c, name='_exit')
    integer, value :: status
  end subroutine
end interface
call MPI_Init(ierror)
open(newunit=number, file='data')
write(number, '(a)') 'saved'
print '(a)', 'printed'
call MPIX_Checkpoint_save(1_int64, ierror)
call MPI_Finalize(ierror)
call exit_at_once(0)
end
"""


class Model:
    """A C++ program whose working directory is `directory`."""

    def __init__(self, runner, directory):
        self.runner = runner
        self.directory = directory

    def build_program(self, statements, *options, includes=""):
        prefix = f'assert(chdir("{self.directory}") == 0); MPIX_Checkpoint_register("level", &level, sizeof level);'
        build_cpp_program(self.runner, self.directory, prefix + statements, *options, includes=includes)

    def start_job(self, *options, command=("./model",), **popen_options):
        arguments = ["--checkpoint-dir", self.directory / "saves", *options, *command]
        return self.runner.start_mpiexec(*arguments, cwd=self.directory, **popen_options)

    def collect_output(self, *options, **keywords):
        result = self.start_job(*options, **keywords).wait()
        assert result.exit_status == 0 and "warning: rank" not in result.stderr, result
        return result.stdout

    def check_refusal(self, name, obstacle):
        result = self.start_job().wait()
        assert result.exit_status == 1 and "--checkpoint-mode image" in result.stderr, result
        assert f"{name} because {obstacle}" in result.stderr

    def read_data(self):
        return (self.directory / "data").read_bytes()

    def build_netcdf_program(self, statements, *options):
        options = [*query_package_options(self.runner, "netcdf"), "-fopenmp", *options]
        self.build_program('if (getenv("PRINT")) print_file();' + statements, *options, includes=NETCDF_SOURCE)

    def read_netcdf_file(self):
        return self.collect_output("--discard-checkpoints", environment={"PRINT": "1"})


@pytest.fixture
def model(runner, tmp_path):
    return Model(runner, tmp_path)


def test_a_save_flushes_c_and_cpp_streams(model):
    statements = """
        std::ios::sync_with_stdio(false);
        fputs("c ", fopen("data", "a"));
        std::ofstream file("data", std::ios::app);
        file << "cpp";
        printf("c ");
        std::cout << "cpp\\n";"""
    model.build_program(PARALLEL_REGION + statements + SAVE_AND_EXIT, "-fopenmp")
    assert model.collect_output(environment={"OMP_WAIT_POLICY": WAIT_POLICY}) == "c cpp\n"
    assert model.read_data() == b"c cpp"


@requires_fortran
def test_a_save_flushes_fortran_units(model, runner, tmp_path):
    (tmp_path / "model.f90").write_text(FORTRAN_SOURCE)
    run_checked(runner, get_tool_path("mpifort"), "model.f90", "-o", "model", cwd=tmp_path)
    model.collect_output(command=["sh", "-c", "exec ./model >redirected"])
    assert (model.read_data(), (tmp_path / "redirected").read_text()) == (b"saved\n", "printed\n")


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
def test_a_save_flushes_python_files(model):
    library = get_tool_path("mpiexec").parent.parent / "lib/libmpi_abi.so.1"
    assert model.collect_output(command=[sys.executable, "-c", PYTHON_SOURCE, library]) == "printed\n"
    assert model.read_data() == b"saved"


@pytest.mark.parametrize(
    "statements",
    [
        IDLE_THREAD + "write_file(NC_64BIT_OFFSET);" + SAVE_AND_EXIT,
        BLOCKED_THREAD + "while (!is_written) usleep(1000);" + SAVE_AND_EXIT,
        PARALLEL_REGION + 'write_file(NC_64BIT_OFFSET); assert(chdir("/") == 0);' + SAVE_AND_EXIT,
        PARALLEL_REGION + "write_file(NC_NETCDF4);" + SAVE_AND_EXIT,
    ],
    ids=["unrelated_thread", "blocked_writer", "spinning_workers", "netcdf4"],
)
def test_idle_threads_do_not_prevent_the_flush_of_netcdf(model, statements):
    model.build_netcdf_program(statements)
    model.collect_output(environment={"OMP_WAIT_POLICY": WAIT_POLICY})
    assert model.read_netcdf_file() == "saved"


def test_a_save_inside_a_parallel_region_waits_for_the_team(model):
    region = "\n#pragma omp parallel num_threads(3)\n{\n#pragma omp master\n{" + SAVE_AND_EXIT + "}\nusleep(100000);}"
    model.build_netcdf_program("write_file(NC_64BIT_OFFSET);" + region)
    model.collect_output(environment={"OMP_WAIT_POLICY": "passive"})
    assert model.read_netcdf_file() == "saved"


def test_a_save_flushes_a_new_attribute_of_netcdf4(model):
    model.build_netcdf_program(
        'write_file(NC_NETCDF4); nc_put_att_text(file, NC_GLOBAL, "title", 5, "first");' + SAVE_AND_EXIT
    )
    model.collect_output()
    assert model.read_netcdf_file() == "saved first"


@pytest.mark.parametrize(
    ("statements", "obstacle"),
    [
        (WRITING_THREAD + "while (!is_written) usleep(1000);", "its library is not thread-safe"),
        ("write_file(NC_64BIT_OFFSET); nc_redef(file);", "it is in NetCDF's define mode"),
        ('nc_create("data", NC_64BIT_OFFSET, &file);', "it is in NetCDF's define mode"),
    ],
    ids=["other_thread", "redefinition", "new_file"],
)
def test_a_netcdf_file_that_cannot_be_flushed_fails_the_save(model, statements, obstacle):
    model.build_netcdf_program(statements + SAVE_AND_EXIT)
    model.check_refusal("data", obstacle)


@pytest.mark.parametrize("is_stripped", [False, True])
def test_a_static_hdf5_is_flushed_or_fails_the_save(model, runner, is_stripped):
    options = [option.replace("-lhdf5", "-l:libhdf5.a") for option in query_package_options(runner, "hdf5")]
    options += ["-lsz", "-lz", *(["-s"] if is_stripped else [])]
    model.build_program(HDF5_STATEMENTS + SAVE_AND_EXIT, *options, includes="#include <hdf5.h>")
    if is_stripped:
        model.check_refusal("data", "its HDF5 library is static and stripped")
    else:
        model.collect_output()
        assert b"saved" in model.read_data()


def test_an_open_compressed_file_fails_the_save(model):
    model.build_program('gzputs(gzopen("log.gz", "w"), "line");' + SAVE_AND_EXIT, "-lz", includes="#include <zlib.h>")
    model.check_refusal("log.gz", "its compressor holds data")


@pytest.mark.parametrize("mode", ["out", "app"])
def test_a_restart_adds_the_cpp_buffer_that_was_copied_beside_a_busy_thread(model, mode):
    statements = f"""
        int64_t step;
        int found;
        MPIX_Checkpoint_restore(&step, &found);
        if (found) exit(MPI_Finalize());
        std::ofstream file("data", std::ios::{mode});
        file << "one " << std::flush << "two";
        MPIX_Checkpoint_save(1);
        file << " three" << std::flush;
        raise(SIGKILL);"""
    model.build_program(IDLE_THREAD + statements, includes="#include <csignal>")
    model.collect_output()
    assert model.read_data() == b"one two"


def test_a_restart_can_open_an_hdf5_file_that_was_marked_as_open(model, runner):
    statements = """
        int64_t step;
        int found;
        MPIX_Checkpoint_restore(&step, &found);
        const hid_t access = H5Pcreate(H5P_FILE_ACCESS);
        H5Pset_libver_bounds(access, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST);
        const hid_t file = found ? H5Fopen("data", H5F_ACC_RDWR, access) : H5Fcreate("data", H5F_ACC_EXCL, 0, access);
        if (!found) {
          H5Gclose(H5Gcreate2(file, "saved", 0, 0, 0));
          MPIX_Checkpoint_save(1);
          H5Gclose(H5Gcreate2(file, "later", 0, 0, 0));
          H5Fflush(file, H5F_SCOPE_LOCAL);
        }
        if (atoi(getenv("LIBRA_RESTART_COUNT")) < 2) raise(SIGKILL);
        printf("%d %d", H5Lexists(file, "saved", 0), H5Lexists(file, "later", 0));"""
    model.build_program(
        statements, *query_package_options(runner, "hdf5"), includes="#include <hdf5.h>\n#include <csignal>"
    )
    assert model.collect_output().strip() == "1 0"


def test_a_file_without_a_buffer_gets_no_message_and_keeps_its_lock(model):
    statements = """
        const int descriptor = open("data", O_RDWR | O_CREAT, 0600);
        assert(write(descriptor, "CDF\\1 by hand", 12) == 12 && lockf(descriptor, F_LOCK, 0) == 0);
        assert(creat((directory + std::string("/bare")).c_str(), 0600) >= 0);
        MPIX_Checkpoint_save(1);
        struct flock lock{F_WRLCK};
        assert(fcntl(open("data", O_RDWR), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_WRLCK);"""
    model.build_program(IDLE_THREAD + statements, includes="#include <fcntl.h>")
    result = model.start_job().wait()
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.parametrize("name", ["results/data", "results/closed", "results", "results/mapping", "log"])
def test_a_save_is_confirmed_only_after_the_sync(model, disk_faults, tmp_path, name):
    statements = """
        fputs("saved", fopen("results/data", "w"));
        const int descriptor = open("results/mapping", O_RDWR | O_CREAT, 0600);
        assert(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, descriptor, 0) != MAP_FAILED && close(descriptor) == 0);
        std::ofstream("results/closed") << "saved";
        puts("printed");
        MPI_Request request;
        MPIX_Checkpoint_isave(1, &request);
        dprintf(2, "returned");
        MPI_Wait(&request, MPI_STATUS_IGNORE);"""
    model.build_program(statements, includes="#include <fcntl.h>\n#include <sys/mman.h>")
    (tmp_path / "results").mkdir()
    disk_faults.hang_calls("fsync", name)
    with (tmp_path / "log").open("w") as log:
        job = model.start_job(stdout=log)
    job.wait_for_output("returned")
    disk_faults.wait_for_injection(name)
    wait_until(lambda: list(tmp_path.glob("saves/*/*/checkpoint-*/*")), "the shard")
    assert not list(tmp_path.glob("saves/**/commit"))
    disk_faults.clear_rules()
    assert job.wait().exit_status == 0 and list(tmp_path.glob("saves/**/commit"))


def test_a_failed_sync_fails_the_save_and_not_the_node(model, disk_faults):
    model.build_program('fputs("saved", fopen("data", "w"));' + SAVE_AND_EXIT)
    disk_faults.fail_calls("fsync", "data")
    result = model.start_job().wait()
    assert result.exit_status == 1 and "/data: Input/output error" in result.stderr, result
    assert "restarting" not in result.stderr


@pytest.mark.parametrize("is_remote", [False, True])
def test_the_launcher_has_written_every_line_before_a_confirmation(model, tmp_path, is_remote):
    statements = """
        for (int step = 1; step <= 5; ++step) {
          for (int line = 0; line < 20000; ++line) puts("fourteen bytes");
          MPIX_Checkpoint_save(step);
          assert(std::filesystem::file_size("log") >= 2u * step * 20000 * 15);
        }"""
    model.build_program(statements, includes="#include <filesystem>")
    options = [*create_remote_shell(tmp_path), "--hosts", format_hosts(2)] if is_remote else ["--virtual-nodes", 2]
    with (tmp_path / "log").open("w") as log:
        model.collect_output("-n", 2, "--max-restarts", 0, *options, stdout=log)
