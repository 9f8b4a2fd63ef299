"""Entry point. The exit status is 1 if a run of Libra failed, and 2 if the benchmarks could not start."""

import dataclasses
import json
import platform
import signal
import sys
from argparse import Namespace
from collections.abc import Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from .errors import HarnessError
from .installation import build_programs, ensure_installed
from .jobs import JobSettings, Launcher
from .libraries import BASELINE, LIBRA, LIBRARIES, count_cores
from .options import parse_options
from .plot import draw_plot
from .records import describe_row, format_export, merge_results
from .results import Row, compute_geometric_mean, list_ratios, sort_by_gap
from .schedule import run_suite
from .suites import SUITES, SWEEP_SUITES, Case, Scale, Transport, add_delay
from .tables import format_compact_table, format_full_table

DEFAULT_DURATION_S = 0.5
SUITE_DURATIONS_S = {"sweep": 0.02, "fortran": 0.1}


def is_selected(case: Case, options: Namespace) -> bool:
    return any(fnmatchcase(case.name, pattern) for pattern in options.cases.split(","))


def select_cases(options: Namespace) -> dict[str, list[Case]]:
    scale = Scale(options.ranks, options.state_mb * 1_000_000)

    def list_cases(suite: str) -> list[Case]:
        cases = list(SUITES[suite](scale))
        return add_delay(cases) if options.delay else cases

    selection = {suite: [case for case in list_cases(suite) if is_selected(case, options)] for suite in options.suites}
    if not any(selection.values()):
        raise HarnessError(f"--cases '{options.cases}' matches no case of {','.join(options.suites)}; see --list")
    return {suite: cases for suite, cases in selection.items() if cases}


def prepare_launchers(options: Namespace, needs_fortran: bool) -> list[Launcher]:
    def prepare_prefix(installation: str) -> Path:
        prefix: Path = {LIBRA: options.build, BASELINE: options.baseline}.get(
            installation, options.peers / installation
        )
        ensure_installed(installation, prefix)
        return prefix

    program_directories = {LIBRA: options.programs} if options.programs else {}
    launchers = []
    for library in (LIBRARIES[name] for name in options.libraries):
        compiler = library.compiler_installation
        if compiler not in program_directories:
            build_directory = options.build / "benchmark-programs" / compiler
            program_directories[compiler] = build_programs(prepare_prefix(compiler), build_directory, needs_fortran)
        prefix = prepare_prefix(library.installation)
        launchers.append(Launcher(library, prefix, program_directories[compiler], options.output))
    return launchers


def report_suite(suite: str, rows: Sequence[Row], options: Namespace) -> None:
    rows = sort_by_gap(rows) if suite in SWEEP_SUITES else rows
    full_table = format_full_table(suite, rows, list(LIBRARIES))
    if options.export:
        print(format_export(suite, rows), flush=True)
    else:
        print(format_compact_table(suite, rows) if options.compact else full_table + "\n", flush=True)
    (options.output / f"{suite}.txt").write_text(full_table + "\n")
    if list_ratios(rows):
        (options.output / f"{suite}.svg").write_text(draw_plot(suite, rows))


def drop_unavailable_cases(selection: dict[str, list[Case]], launcher: Launcher) -> dict[str, list[Case]]:
    undelayed_selection = {
        suite: [case for case in cases if case.transport is not Transport.DELAYED_TCP]
        for suite, cases in selection.items()
    }
    if undelayed_selection == selection or not (error := launcher.find_delay_error()):
        return selection
    if not any(undelayed_selection.values()):
        raise HarnessError(f"the cases with a delay cannot run: {error}")
    print(f"benchmark: skipping the cases with a delay: {error}", file=sys.stderr)
    return {suite: cases for suite, cases in undelayed_selection.items() if cases}


def run_benchmarks(selection: dict[str, list[Case]], options: Namespace) -> bool:
    """Returns whether all runs of Libra succeeded."""
    launchers = prepare_launchers(options, any(case.is_fortran for cases in selection.values() for case in cases))
    selection = drop_unavailable_cases(selection, launchers[0])
    versions = {launcher.library.name: launcher.read_version() for launcher in launchers}
    suites: dict[str, object] = {}
    document = {"platform": platform.platform(), "core_count": count_cores(), "versions": versions, "suites": suites}
    has_failure = False
    with (options.output / "jobs.log").open("w") as log:
        for suite, cases in selection.items():
            duration_s = options.seconds or SUITE_DURATIONS_S.get(suite, DEFAULT_DURATION_S)
            settings = JobSettings(duration_s, options.seed, options.timeout)
            rows = [Row(case) for case in cases]
            try:
                run_suite(rows, launchers, options.repeats, settings, log, skips_slow_peers=suite in SWEEP_SUITES)
            finally:  # An interrupted suite reports the runs so far.
                report_suite(suite, rows, options)
                summary = dataclasses.asdict(settings) | {"geometric_mean": compute_geometric_mean(rows)}
                suites[suite] = summary | {"cases": [describe_row(row) for row in rows]}
                (options.output / "results.json").write_text(json.dumps(document, indent=1) + "\n")
            has_failure |= any(row.get_failure(LIBRA) for row in rows)
    return not has_failure


def render_results(options: Namespace) -> None:
    for suite, rows in merge_results(options.render).items():
        if selected_rows := [row for row in rows if is_selected(row.case, options)]:
            report_suite(suite, selected_rows, options)


def main() -> int:
    options = parse_options()
    # The jobs have their own sessions, so only an exception in this process ends them.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if not options.list:
            options.output.mkdir(parents=True, exist_ok=True)
        if options.render:
            render_results(options)
            return 0
        selection = select_cases(options)
        if options.list:
            print("\n".join(case.name for cases in selection.values() for case in cases))
            return 0
        return 0 if run_benchmarks(selection, options) else 1
    except (HarnessError, OSError) as error:
        print(f"benchmark: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


if __name__ == "__main__":
    sys.exit(main())
