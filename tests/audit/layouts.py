"""The hosts and options that some scenarios need."""

from dataclasses import dataclass

# Both are shorter than their defaults, and longer than any fault that must not reach them.
RESTART_TIMEOUT_S = 30
STORAGE_TIMEOUT_S = 10
SHORT_TIMEOUTS = ("--restart-timeout", RESTART_TIMEOUT_S, "--storage-timeout", STORAGE_TIMEOUT_S)


@dataclass(frozen=True)
class Layout:
    """The seed selects the spare count if it is None."""

    min_node_count: int = 3
    spare_count: int | None = None
    options: tuple[object, ...] = ()
    mocks_disks: bool = False
    has_archive: bool = False


DEFAULT = Layout()
ONE_SPARE = Layout(spare_count=1)
FIVE_NODES = Layout(5)
THIRTY_NODES = Layout(30)
NO_SPARE = Layout(5, 0, SHORT_TIMEOUTS, mocks_disks=True)
THREE_SPARES = Layout(7, 3, SHORT_TIMEOUTS, mocks_disks=True)
REDUNDANCY_3 = Layout(7, options=("--checkpoint-redundancy", 3))
ARCHIVE = Layout(has_archive=True)
