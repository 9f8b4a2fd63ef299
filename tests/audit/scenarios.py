"""The names of all fault scenarios, and their selection by a seed."""

import random
import signal
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from audit import disk_failure_scenarios as disk_failure
from audit import fencing_scenarios as fencing
from audit import image_scenarios as images
from audit import layouts
from audit import network_scenarios as network
from audit import process_scenarios as process
from audit import recovery_scenarios as recovery
from audit import resume_scenarios as resume
from audit import storage_scenarios as storage
from audit.disks import DAMAGE_KINDS
from audit.injector import Duration
from support.job import AGENT_PROCESS_NAME

# Those of images need an ImageInjector.
Scenario = Callable[[Any], None]

DEFINITE_DURATIONS = (Duration.SHORT, Duration.LONG)


def vary_duration(
    name: str, scenario: Callable[..., None], durations: Iterable[Duration] = Duration
) -> dict[str, Scenario]:
    return {f"{name}_{duration.value}": partial(scenario, duration=duration) for duration in durations}


GENERAL_SCENARIOS: dict[str, Scenario] = {
    "kill_rank": partial(process.crash_rank, signal_number=signal.SIGKILL),
    "exit_rank": partial(process.crash_rank, signal_number=signal.SIGUSR2),
    "kill_rank_twice": process.crash_rank_twice,
    "kill_agent": partial(process.crash_host, process_name=AGENT_PROCESS_NAME),
    "kill_mpiexec": partial(process.crash_host, process_name="mpiexec"),
    "kill_host": partial(process.crash_host, process_name=None),
    "suspend_job": process.suspend_job,
    "compute": process.compute_without_calls,
    "deadlock": process.deadlock_ranks,
    **vary_duration("pause_rank", process.pause_rank),
    **vary_duration("pause_agent", partial(process.pause_host, process_name=AGENT_PROCESS_NAME)),
    **vary_duration("pause_host", partial(process.pause_host, process_name=None)),
    **vary_duration("cut_host", network.cut_host),
    **vary_duration("cut_pair", network.cut_pair),
    # No promise says which ranks to name if one of these cuts ends while it is being detected.
    **vary_duration("cut_minority", network.cut_minority, DEFINITE_DURATIONS),
    **vary_duration("cut_half", network.cut_half, DEFINITE_DURATIONS),
    **vary_duration("cut_one_way", network.cut_one_way, DEFINITE_DURATIONS),
    **vary_duration("cut_all", network.cut_all, DEFINITE_DURATIONS),
    "cut_host_repeatedly": network.cut_host_repeatedly,
    "reset_connections": network.reset_connections,
    "lose_packets": network.lose_packets,
    **{f"lose_host_{damage}_disk": partial(storage.lose_host, damage=damage) for damage in ("intact", *DAMAGE_KINDS)},
    "lose_several_hosts": storage.lose_several_hosts,
    "lose_host_in_recovery": storage.lose_host_in_recovery,
    "corrupt_live_disk": storage.corrupt_live_disk,
    "lose_spare": storage.lose_spare,
    "lose_all_hosts": storage.lose_all_hosts,
    "lose_disks_in_turn": storage.lose_disks_in_turn,
    "fill_disk": partial(storage.fill_disk, next_event="none"),
    "crash_ranks_without_progress": resume.crash_ranks_without_progress,
    "resume_finished_job": resume.resume_finished_job,
    "resume_other_command": resume.resume_other_command,
    "resume_from_previous_checkpoint": resume.resume_from_previous_checkpoint,
    "kill_rank_with_slow_survivors": fencing.crash_rank_with_slow_survivors,
}

IMAGE_SCENARIOS: dict[str, Scenario] = {
    "image_kill_rank": images.crash_rank,
    "image_lose_host": partial(images.lose_hosts, count=1),
    "image_lose_host_in_recovery": partial(images.lose_hosts, count=2),
    "image_lose_all_hosts": images.lose_all_hosts,
    **{f"image_{kind}_host_short": partial(images.silence_host_briefly, kind=kind) for kind in ("pause", "cut")},
    **{f"image_replace_{kind}_host": partial(images.replace_silent_host, kind=kind) for kind in ("pause", "cut")},
    "image_reset_connections": network.reset_connections,
    "image_stop_and_resume": images.stop_and_resume,
    "drain_host": partial(images.drain_hosts, method="command", count=1),
    "drain_host_by_signal": partial(images.drain_hosts, method="signal", count=1),
    "drain_two_hosts": partial(images.drain_hosts, method="signal", count=2),
    **{f"{kind}_in_move": partial(images.fail_during_move, kind=kind) for kind in ("pause", "cut", "power_loss")},
    "hold_up_job": images.hold_up_job,
    "slow_host": images.slow_host,
}

# A job has one layout, and can run its scenarios and the general ones, or with images those of IMAGE_SCENARIOS.
SCENARIOS_BY_LAYOUT: dict[layouts.Layout, dict[str, Scenario]] = {
    layouts.IMAGES: IMAGE_SCENARIOS,
    layouts.IMAGES_WITH_SPARES: {
        "leave_faulty_host": images.crash_ranks_of_host,
        "drain_three_hosts": partial(images.drain_hosts, method="command", count=3),
    },
    layouts.DEFAULT: GENERAL_SCENARIOS,
    layouts.ONE_SPARE: {
        "replace_paused_host": partial(fencing.replace_paused_host, process_name=None),
        "replace_paused_agent": partial(fencing.replace_paused_host, process_name=AGENT_PROCESS_NAME),
        "replace_cut_host": fencing.replace_cut_host,
        "replace_host_by_rerun": fencing.replace_host_by_rerun,
    },
    layouts.FIVE_NODES: {
        "lose_two_disks": partial(recovery.lose_any_disks, count=2),
        "lose_two_disks_in_turn": recovery.lose_two_disks_in_turn,
        "change_node_count": recovery.change_node_count,
    },
    layouts.REDUNDANCY_3: {"lose_three_disks": partial(recovery.lose_any_disks, count=3)},
    layouts.THIRTY_NODES: {"lose_rack": recovery.lose_rack},
    layouts.THREE_SPARES: {
        **{
            f"lose_{count}_hosts_in_takeover": partial(recovery.lose_hosts_in_takeover, count=count)
            for count in (2, 3, 4)
        },
        "return_lost_hosts_late": recovery.return_lost_hosts_late,
        "return_lost_hosts_after_exit": recovery.return_lost_hosts_after_exit,
        **{f"replace_disk_{effect}": partial(disk_failure.fail_disk, effect=effect) for effect in ("error", "stall")},
        "stall_disk_briefly": disk_failure.stall_disk_briefly,
        "stall_most_disks": disk_failure.stall_most_disks,
        "lose_host_with_unusable_spare": disk_failure.lose_host_with_unusable_spare,
    },
    layouts.TWO_NODES: {"lose_both_nodes": recovery.lose_both_nodes, "lose_both_disks": recovery.lose_both_disks},
    layouts.NO_SURVIVOR_RESTART: {
        "lose_host_without_replacement": recovery.lose_host_without_replacement,
        "exhaust_restarts": resume.exhaust_restarts,
    },
    layouts.NO_SPARE: {
        "wake_host_after_restart_on_survivors": fencing.wake_host_after_restart_on_survivors,
        "fill_disk_then_crash": partial(storage.fill_disk, next_event="crash"),
        "fill_disk_then_lose_power": partial(storage.fill_disk, next_event="power_loss"),
        "survive_full_disk": storage.replace_full_disk,
        "lose_host_for_good": partial(recovery.lose_host_for_good, count=1),
        "lose_two_hosts_for_good": partial(recovery.lose_host_for_good, count=2),
        **{f"survive_disk_{effect}": partial(disk_failure.fail_disk, effect=effect) for effect in ("error", "stall")},
    },
    layouts.ARCHIVE: {
        "resume_from_sealed_archive": resume.resume_from_sealed_archive,
        "resume_from_unsealed_archive": resume.resume_from_unsealed_archive,
        "fail_archive_temporarily": resume.fail_archive_temporarily,
        "fail_last_archive_copy": resume.fail_last_archive_copy,
    },
}
LAYOUTS = {name: layout for layout, scenarios in SCENARIOS_BY_LAYOUT.items() for name in scenarios}
# It ends the job, so it comes last.
FINAL_SCENARIO = "lose_checkpoint"
SCENARIOS = {name: SCENARIOS_BY_LAYOUT[layout][name] for name, layout in LAYOUTS.items()}
SCENARIOS[FINAL_SCENARIO] = storage.lose_checkpoint


def get_base_layout(layout: layouts.Layout) -> layouts.Layout:
    """Returns the layout whose scenarios `layout` can run too."""
    return layouts.IMAGES if layout.takes_images else layouts.DEFAULT


def find_layout(names: list[str]) -> layouts.Layout:
    all_layouts = {LAYOUTS.get(name, layouts.DEFAULT) for name in names}
    base_layouts = set(map(get_base_layout, all_layouts))
    if len(base_layouts) > 1 or len(all_layouts - base_layouts) > 1:
        raise ValueError(f"scenarios={names} need different layouts")
    return (all_layouts - base_layouts or base_layouts).pop()


def draw_scenarios(seed: int, scenario_count: int) -> list[str]:
    """Consecutive seeds start with consecutive scenarios, from the end of LAYOUTS, since the others recur at random."""
    generator = random.Random(f"scenarios {seed}")
    first_name = list(LAYOUTS)[-seed % len(LAYOUTS)]
    layout = LAYOUTS[first_name]
    groups = [layout] if layout.has_two_nodes() else [get_base_layout(layout), layout]
    name_lists = generator.choices([list(SCENARIOS_BY_LAYOUT[group]) for group in groups], k=scenario_count - 1)
    names = [first_name, *(generator.choice(candidates) for candidates in name_lists)]
    return [*names, FINAL_SCENARIO] if seed % 8 == 0 and not (layout.has_archive or layout.takes_images) else names
