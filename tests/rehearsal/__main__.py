"""The command line."""

import argparse
import shlex
import sys
from pathlib import Path

from rehearsal.forecast import DEFAULT_EVENTS, EVENTS, SPARE_COUNT, rehearse_forecast
from rehearsal.hosts import MODEL_PATH, Shape
from support.job import JobRunner
from support.namespaces import find_namespace_error


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m rehearsal", description="Takes ocean_model through faults on this machine."
    )
    parser.add_argument("directory", type=Path, help="a new directory for the hosts' disks and the logs")
    parser.add_argument("--nodes", type=int, default=8, help="(default %(default)s)")
    parser.add_argument("--ranks-per-node", type=int, default=128, help="(default %(default)s)")
    parser.add_argument("--spare-nodes", type=int, default=SPARE_COUNT, help="(default %(default)s)")
    parser.add_argument(
        "--events", nargs="+", choices=EVENTS, default=DEFAULT_EVENTS, metavar="NAME", help="%(choices)s"
    )
    parser.add_argument("--seed", type=int, default=1, help="selects the victims")
    parser.add_argument("--model-options", type=shlex.split, default="", metavar="TEXT")
    parser.add_argument("--mpiexec-options", type=shlex.split, default="", metavar="TEXT")
    return parser


def run_command() -> int:
    parser = create_parser()
    options = parser.parse_args()
    if not MODEL_PATH.exists():
        parser.error(f"{MODEL_PATH} is missing; run make test-build with gfortran installed")
    if namespace_error := find_namespace_error():
        parser.error(namespace_error)
    directory = options.directory.resolve()
    if directory.exists():
        parser.error(f"{directory} exists")
    (directory / "output").mkdir(parents=True)
    shape = Shape(
        options.nodes, options.ranks_per_node, options.spare_nodes, options.model_options, options.mpiexec_options
    )
    runner = JobRunner(directory / "output")
    try:
        differences = rehearse_forecast(runner, directory, shape, options.events, options.seed)
    except AssertionError as error:
        differences = [str(error)]
    finally:
        runner.kill_jobs()
    print("\n".join(differences) or "the checksum, the log and the files equal an undisturbed run's")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(run_command())
