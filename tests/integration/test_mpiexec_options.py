"""The command line of mpiexec: placement, spellings and errors."""

import os
import re
import resource
import shlex
import shutil
import socket
import subprocess
import sys

import pytest

from support.paths import BUILD_DIRECTORY, get_program_path, get_tool_path
from support.supervised import SUPERVISED, assert_identities


@pytest.mark.parametrize(
    ("options", "local_counts"),
    [
        ("", [1]),
        ("-n 4", [4]),
        ("-np 3 --oversubscribe --allow-run-as-root", [3]),
        ("--np=2 --", [2]),
        ("-n 7 --virtual-nodes 3", [3, 2, 2]),
        ("-ppn 2 --virtual-nodes 3 --spare-nodes 2", [2, 2, 2]),
        ("--map-by ppr:2:node --mca btl self --mca pml ob1 --virtual-nodes 2", [2, 2]),
        ("-hosts localhost:2,localhost", [3]),
        ("--ssh-command false -hosts LOCALHOST:2,LocalHost", [3]),
    ],
)
def test_placement(runner, options, local_counts):
    result = runner.run_mpiexec(*options.split(), SUPERVISED, "identity")
    assert_identities(result, local_counts)
    assert result.stderr == ""


def test_own_host_name_in_another_letter_case_needs_no_ssh(runner, tmp_path):
    (tmp_path / "hosts").write_text(f"{socket.gethostname().upper()} 2\n{socket.gethostname().lower()} SLOTS=1\n")
    result = runner.run_mpiexec("--ssh-command", "false", "-f", tmp_path / "hosts", SUPERVISED, "identity")
    assert_identities(result, [3])


def test_mpirun_runs_a_program_without_mpi(runner):
    script = "echo $LIBRA_RANK $LIBRA_NODE_INDEX $LIBRA_RESTART_COUNT"
    result = runner.run_command(get_tool_path("mpirun"), "-n", 4, "--virtual-nodes", 2, "sh", "-c", script)
    assert (result.exit_status, result.stderr) == (0, "")
    assert sorted(result.stdout.splitlines()) == ["0 0 0", "1 0 0", "2 1 0", "3 1 0"]


def test_coupled_programs_share_one_world(runner):
    result = runner.run_mpiexec("--virtual-nodes", 2, SUPERVISED, "identity", ":", "-n", 3, SUPERVISED, "identity")
    expected = [f"rank={rank} size=4 program={min(rank, 1)} sum=6 local=2" for rank in range(4)]
    assert sorted(result.stdout.splitlines()) == expected


def test_environment_and_working_directory(runner, tmp_path):
    script = tmp_path / "print.sh"
    script.write_text('echo "$LIBRA_RANK $A $B $C $D $(pwd -P) $1"')
    script.chmod(0o700)
    first = ["-x", "A=a=1", "-x", "D", "-genv", "B", "-b", "-env", "C", "c", "-wdir", tmp_path, "./print.sh", "-n"]
    result = runner.run_mpiexec(*first, ":", "-env", "B=other", script, environment={"D": "d"}, cwd="/")
    assert sorted(result.stdout.splitlines()) == [f"0 a=1 -b c d {tmp_path.resolve()} -n", "1 a=1 other  d / "]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("", "no program is given"),
        ("true :", "no program is given"),
        ("-n 2 ./missing", "program=./missing was not found"),
        ("/etc/passwd", "program=/etc/passwd is not an executable file"),
        ("--bogus true", "unknown option --bogus"),
        ("--map-by node true", "--map-by=node is not supported"),
        ("-n", "-n needs a value"),
        ("-genv A --report true", "-genv A needs a value, but is followed by the option --report"),
        ("-env A /bin/sh true", "-env A needs a value, but is followed by the program /bin/sh"),
        ("--mca a -n 2 true", "--mca a needs a value, but is followed by the option -n"),
        ("--bind-to core: true", "--bind-to=core: has an empty count"),
        ("--nodes 2 --node-index 0 --rendezvous :7000 --key-file /etc/passwd true", "':7000'"),
        ("-n 0 true", "-n=0 is not an integer"),
        ("-n 4x true", "-n=4x is not an integer"),
        ("-n 99999999999 true", "-n=99999999999 is not an integer"),
        ("-n 20000 true", "-n=20000 exceeds the limit"),
        ("-n 2 -n 3 true", "--np"),
        ("--resume=no true", "--resume=no takes no value"),
        ("--failure-timeout -1 true", "--failure-timeout=-1 is not"),
        ("--grace-period nan true", "--grace-period=nan is not"),
        ("-n 2 --virtual-nodes 3 true", "-n=2 is less than --virtual-nodes=3"),
        ("-n 5 -ppn 2 --virtual-nodes 2 true", "-n=5 exceeds --ranks-per-node=2 on 2 nodes"),
        ("--virtual-nodes 2 --hosts localhost true", "--hosts contradicts --virtual-nodes"),
        ("--nodes 2 --node-index 0 true", "--nodes needs --rendezvous"),
        ("--nodes 2 --node-index 2 --rendezvous 127.0.0.1:1 --key-file k true", "--node-index=2 is not below"),
        ("--nodes 2 --node-index 0 --rendezvous 127.0.0.1:1 --key-file /missing true", "/missing"),
        ("--nodes 2 --node-index 0 --rendezvous 127.0.0.1 --key-file /etc/passwd true", "'127.0.0.1'"),
        ("--checkpoint-dir=~/x true", "--checkpoint-dir=~/x starts with a ~ that the shell has not expanded"),
        ("--report-json=~/x true", "--report-json=~/x starts with a ~"),
        ("--hostfile=~/x true", "--hostfile=~/x starts with a ~"),
        ("--key-file=~/x true", "--key-file=~/x starts with a ~"),
        ("-wdir ~ true", "--wdir=~ starts with a ~"),
        ("--resume-or-start true", "--resume-or-start needs --checkpoint-dir"),
        ("--resume-or-start --resume true", "--resume contradicts --resume-or-start"),
        ("--resume true", "--resume needs --checkpoint-dir"),
        ("--checkpoint-dir d --resume --discard-checkpoints true", "--resume contradicts --discard-checkpoints"),
        ("--checkpoint-dir /dev/null/d true", "/dev/null"),
        ("--hostfile /missing true", "cannot read --hostfile=/missing"),
        ("--hosts localhost --spare-nodes 1 true", "--spare-nodes=1 leaves none"),
        ("-wdir /missing true", "--wdir=/missing is not a directory"),
    ],
)
def test_invalid_command_line_gets_one_line(runner, tmp_path, arguments, expected):
    result = runner.run_mpiexec(*arguments.split(), cwd=tmp_path)
    assert result.exit_status != 0
    assert result.stdout == ""
    assert result.stderr.startswith("mpiexec: ")
    assert result.stderr.count("\n") == 1
    assert expected in result.stderr


def list_options_with_values(runner):
    documented = re.findall(r"^  (-[-\w,]+) [A-Z]", runner.run_mpiexec("--help").stdout, re.MULTILINE)
    assert len(documented) > 20
    return [names.split(",")[0] for names in documented] + ["--map-by", "--mca", "-genvlist", "-envlist"]


@pytest.mark.parametrize(
    ("ending", "expected"),
    [
        (" --report", "needs a value, but is followed by the option --report"),
        (" --", "needs a value, but is followed by the option --"),
        (" ''", "has an empty value"),
        (" ' '", "has an empty value"),
        ("=", "has an empty value"),
    ],
)
def test_option_without_its_value_is_refused(runner, tmp_path, ending, expected):
    for option in list_options_with_values(runner):
        result = runner.run_mpiexec(*shlex.split(option + ending), "echo", "started", cwd=tmp_path)
        assert (result.exit_status, result.stdout) == (2, ""), option
        assert result.stderr.startswith(f"mpiexec: {option} {expected}")
    assert not list(tmp_path.glob("-*"))


@pytest.mark.parametrize("program", ["./wrapper", "env"])
@pytest.mark.parametrize("option", ["--checkpoint-dir", "--report-json", "--key-file", "-f", "-wdir", "-x", "-envlist"])
def test_option_without_its_value_does_not_take_the_program(runner, tmp_path, option, program):
    (tmp_path / "wrapper").write_text('#!/bin/sh\nexec "$@"\n')
    (tmp_path / "wrapper").chmod(0o700)
    result = runner.run_mpiexec(option, program, "echo", "started", cwd=tmp_path)
    assert (result.exit_status, result.stdout) == (2, "")
    assert f"{option} needs a value, but is followed by the program {program}" in result.stderr


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--checkpoint-dir=env", ""),
        ("--checkpoint-dir=--resume", ""),
        ("-wdir test", ""),
        ("--hostfile hosts", ""),
        ("-genv A true", "true"),
        ("-genv A=/bin/sh", "/bin/sh"),
        ("-genv A ''", ""),
    ],
)
def test_unambiguous_value_may_resemble_an_option_or_a_program(runner, tmp_path, options, expected):
    (tmp_path / "test").mkdir()
    (tmp_path / "hosts").write_text("localhost\n")
    (tmp_path / "hosts").chmod(0o700)
    result = runner.run_mpiexec(*shlex.split(options), "sh", "-c", 'echo "started $A"', cwd=tmp_path)
    assert (result.exit_status, result.stdout) == (0, f"started {expected}\n"), result.stderr


@pytest.mark.parametrize(("option", "expected"), [("--help", "--virtual-nodes"), ("-version", "mpiexec (Libra) ")])
def test_information(runner, option, expected):
    result = runner.run_mpiexec(option)
    assert result.exit_status == 0
    assert expected in result.stdout


def test_ranks_start_under_a_low_descriptor_limit_and_inherit_it(runner):
    def lower_limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))

    result = runner.run_mpiexec("-n", 200, "sh", "-c", "ulimit -n", preexec_fn=lower_limit)
    assert (result.exit_status, result.stdout) == (0, "64\n" * 200)


def test_wrapper_script_may_redirect_descriptors_3_to_9(runner):
    script = f"exec {' '.join(f'{number}</dev/null' for number in range(3, 10))}; {SUPERVISED} identity"
    result = runner.run_mpiexec("--virtual-nodes", 4, "sh", "-c", script, stderr=subprocess.STDOUT)
    assert_identities(result, [1] * 4)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ("close_fds=True", "is not an open descriptor"),
        ("close_fds=True, env={}", "LIBRA_SEGMENT_FD is missing"),
        ("close_fds=False, env={'LIBRA_RANK': os.environ['LIBRA_RANK']}", "LIBRA_SEGMENT_FD is missing"),
    ],
)
def test_wrapper_that_drops_the_inheritance_starts_no_one_rank_jobs(runner, settings, expected):
    script = f"import os, subprocess, sys; sys.exit(subprocess.call(sys.argv[1:], {settings}))"
    result = runner.run_mpiexec("-n", 2, sys.executable, "-c", script, SUPERVISED, "identity")
    assert (result.exit_status, result.stdout) == (1, "")
    assert expected in result.stderr


def test_mpi_program_that_a_rank_starts_is_a_one_rank_job(runner):
    arguments = ["-n", 2, get_program_path("child_processes"), f"{SUPERVISED} identity && exit 3"]
    result = runner.run_mpiexec(*arguments, environment={"LSAN_OPTIONS": "detect_leaks=0"})
    assert (result.exit_status, result.stdout.count("rank=0 size=1")) == (0, 6), result.stderr


def test_copied_tree_runs_programs_on_its_own_library(runner, tmp_path):
    for name in ("bin", "lib"):
        shutil.copytree(BUILD_DIRECTORY / name, tmp_path / name, symlinks=True)
    mpirun = tmp_path / "bin" / "mpirun"
    job = runner.start_command(mpirun, "-n", 2, "--virtual-nodes", 2, SUPERVISED, "run", 0, tmp_path / "stop")
    job.wait_for_output("ready", 2)
    with open(f"/proc/{job.find_rank(1).pid}/maps") as maps:
        libraries = {os.path.dirname(line.split()[-1]) for line in maps if "libmpi_abi" in line}
    (tmp_path / "stop").touch()
    assert job.wait().exit_status == 0
    assert libraries == {str(tmp_path.resolve() / "lib")}


def build_linked_program(runner, directory, library_name, tag_option="--disable-new-dtags"):
    """Returns a program whose run path selects another implementation, which exits with status 9 in MPI_Init."""
    declarations = "#include <unistd.h>\nint MPI_Init(void*, void*), MPI_Finalize(void);\n"
    definitions = "int MPI_Init(void* a, void* b) { _exit(9); } int MPI_Finalize(void) { return 0; }"
    (directory / "other.c").write_text(declarations + definitions)
    (directory / "main.c").write_text(declarations + "int main() { return MPI_Init(0, 0) || MPI_Finalize(); }")
    for arguments in (
        ["-shared", "-fPIC", "other.c", f"-Wl,-soname,{library_name}", "-o", library_name],
        ["main.c", library_name, f"-Wl,{tag_option},-rpath,{directory}", "-o", "program"],
    ):
        assert runner.run_command("cc", *arguments, cwd=directory).exit_status == 0
    assert runner.run_command(directory / "program").exit_status == 9
    return directory / "program"


@pytest.mark.parametrize("wrapper", [[], ["env", "LD_LIBRARY_PATH=/"]])
@pytest.mark.parametrize("tag_option", ["--disable-new-dtags", "--enable-new-dtags"])
def test_run_path_of_another_abi_library_is_overridden(runner, tmp_path, tag_option, wrapper):
    program = build_linked_program(runner, tmp_path, "libmpi_abi.so.1", tag_option)
    # In a sanitized build the program is not instrumented, so the sanitizer's run time loads after libc.
    environment = {"ASAN_OPTIONS": "verify_asan_link_order=0:detect_leaks=0"}
    result = runner.run_mpiexec("-n", 2, *wrapper, program, environment=environment)
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.parametrize(("wrapper", "byte_count"), [([], 1_000_000), (["env"], 4096)])
def test_library_with_static_thread_local_storage_loads(runner, tmp_path, wrapper, byte_count):
    (tmp_path / "block.c").write_text(f"__thread char block[{byte_count}]; char* get_block(void) {{ return block; }}")
    (tmp_path / "main.c").write_text(
        "#include <mpi.h>\nchar* get_block(void);\n"
        "int main() { return MPI_Init(0, 0) || *get_block() || MPI_Finalize(); }"
    )
    for command in (
        ["cc", "-shared", "-fPIC", "-ftls-model=initial-exec", "block.c", "-o", "block.so"],
        [get_tool_path("mpicc"), "main.c", "./block.so", "-o", "program"],
    ):
        assert runner.run_command(*command, cwd=tmp_path).exit_status == 0
    result = runner.run_mpiexec("-n", 2, *wrapper, "./program", cwd=tmp_path)
    assert (result.exit_status, result.stderr) == (0, "")


def test_program_of_an_incompatible_library_does_not_run(runner, tmp_path):
    result = runner.run_mpiexec("-n", 2, build_linked_program(runner, tmp_path, "libmpi.so.40"))
    assert result.exit_status == 127
    assert "rebuild it with Libra's mpicc" in result.stderr


@pytest.mark.parametrize("library_name", ["libmpi.so.40", "libmpich.so.12"])
@pytest.mark.parametrize("is_direct", [False, True])
def test_program_with_a_second_mpi_library_does_not_run(runner, tmp_path, library_name, is_direct):
    build_linked_program(runner, tmp_path, library_name)
    (tmp_path / "io.c").write_text("int write_output(void) { return 0; }")
    link_options = ["-Wl,--no-as-needed", f"-Wl,-rpath,{tmp_path}"]
    for command in (
        ["cc", "-shared", "-fPIC", "io.c", *link_options, library_name, "-o", "libio.so"],
        [get_tool_path("mpicc"), "main.c", *link_options, library_name if is_direct else "libio.so", "-o", "program"],
    ):
        assert runner.run_command(*command, cwd=tmp_path).exit_status == 0
    result = runner.run_mpiexec("-n", 2, tmp_path / "program")
    assert result.exit_status != 0
    assert "another MPI library" in result.stderr and "with Libra's mpicc" in result.stderr
    assert is_direct or str(tmp_path / library_name) in result.stderr


@pytest.mark.parametrize("variable", ["OMPI_COMM_WORLD_SIZE", "SLURM_STEP_NUM_TASKS", "PMI_SIZE", "PMIX_RANK"])
def test_rank_of_an_unsupported_launcher_is_not_a_one_rank_job(runner, variable):
    result = runner.run_command(SUPERVISED, "identity", environment={variable: "2"})
    assert result.exit_status != 0
    assert result.stdout == ""
    assert f"{variable}=2 comes from a launcher that Libra does not support" in result.stderr


@pytest.mark.large
def test_4096_ranks_on_512_nodes(runner):
    result = runner.run_mpiexec("-n", 4096, "--virtual-nodes", 512, SUPERVISED, "identity", timeout_s=600)
    assert_identities(result, [8] * 512)
