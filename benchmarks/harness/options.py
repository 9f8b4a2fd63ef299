"""The command line."""

import argparse
from collections.abc import Callable, Collection
from pathlib import Path

from .libraries import BASELINE, LIBRARIES
from .suites import SUITES

DEFAULT_SUITES = "halo,delay"


def create_list_parser(choices: Collection[str]) -> Callable[[str], list[str]]:
    def parse_list(text: str) -> list[str]:
        for name in text.split(","):
            if name not in choices:
                raise argparse.ArgumentTypeError(f"'{name}' is not one of {', '.join(choices)}")
        return list(dict.fromkeys(text.split(",")))

    return parse_list


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"'{text}' is not a positive integer")
    return int(text)


def parse_counts(text: str) -> list[int]:
    return list(dict.fromkeys(map(parse_count, text.split(","))))


def parse_seconds(text: str) -> float:
    if not 0 < float(text) <= 3600:
        raise argparse.ArgumentTypeError(f"'{text}' is not a duration above 0 and up to 3600 s")
    return float(text)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.harness", description="See docs/benchmarks.md.")
    add = parser.add_argument
    add("--suites", type=create_list_parser(SUITES), default=DEFAULT_SUITES, help=f"of {','.join(SUITES)}")
    add("--cases", default="*", metavar="PATTERNS", help="shell patterns for case names, such as 'halo:small@*'")
    add("--libraries", type=create_list_parser(LIBRARIES), help=f"of {','.join(LIBRARIES)} (default: all)")
    add("--ranks", type=parse_counts, default=[], metavar="COUNTS", help="replace the suites' rank counts")
    add("--delay", action="store_true", help="give each rank a node, with 1 ms per round trip between them")
    add("--seconds", type=parse_seconds, help="duration of each timed loop (default: 0.5; less in sweep and fortran)")
    add("--repeats", type=parse_count, default=3, help="runs of each case under each library (default: 3)")
    add("--seed", type=parse_count, default=1, help="seed of the payloads and decompositions (default: 1)")
    add("--state-mb", type=parse_count, default=105, help="checkpoint size per rank (default: 105)")
    add("--timeout", type=parse_seconds, default=120, help="seconds per case, beyond its timed loop (default: 120)")
    add("--compact", action="store_true", help="print at most 2,000 characters per suite")
    add("--export", action="store_true", help="print every library's results in a short form that --render reads")
    add("--render", type=parse_path, nargs="+", metavar="FILE", help="run nothing, and merge and report these results")
    add("--list", action="store_true", help="print the names of the selected cases and exit")
    add("--build", type=parse_path, default="build", help="Libra's build directory (default: build)")
    add("--baseline", type=parse_path, help="build directory of another version of Libra to compare with")
    add("--peers", type=parse_path, default=".cache/peers", help="holds mpich, openmpi, impi (default: .cache/peers)")
    add("--programs", type=parse_path, help="use these executables for Libra instead of building them")
    add("--output", type=parse_path, help="directory for results, plots and the log (default: BUILD/benchmark-results)")
    options = parser.parse_args()
    options.output = options.output or options.build / "benchmark-results"
    options.libraries = options.libraries or [name for name in LIBRARIES if name != BASELINE]
    if options.baseline and BASELINE not in options.libraries:
        options.libraries.insert(1, BASELINE)
    if BASELINE in options.libraries and not options.baseline:
        parser.error(f"--libraries {BASELINE} requires --baseline")
    return options
