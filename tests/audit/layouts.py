"""The hosts and options that some scenarios need."""

from dataclasses import dataclass

# Both are shorter than their defaults, and longer than any fault that must not reach them.
RESTART_TIMEOUT_S = 30
STORAGE_TIMEOUT_S = 10
SHORT_TIMEOUTS = ("--restart-timeout", RESTART_TIMEOUT_S, "--storage-timeout", STORAGE_TIMEOUT_S)


@dataclass(frozen=True)
class Layout:
    """The seed selects the spare count if it is None. The general scenarios need three nodes."""

    min_node_count: int = 3
    spare_count: int | None = None
    options: tuple[object, ...] = ()
    # The mock applies to the archive if there is one.
    mocks_disks: bool = False
    has_archive: bool = False
    # The workload makes no checkpoint call, and only the scenarios of images apply.
    takes_images: bool = False

    def has_two_nodes(self) -> bool:
        return self.min_node_count == 2


DEFAULT = Layout()
ONE_SPARE = Layout(spare_count=1)
FIVE_NODES = Layout(5)
THIRTY_NODES = Layout(30)
NO_SPARE = Layout(5, 0, SHORT_TIMEOUTS, mocks_disks=True)
THREE_SPARES = Layout(7, 3, SHORT_TIMEOUTS, mocks_disks=True)
REDUNDANCY_3 = Layout(7, options=("--checkpoint-redundancy", 3))
NO_SURVIVOR_RESTART = Layout(3, 0, (*SHORT_TIMEOUTS, "--restart-on-survivors", "no"))
TWO_NODES = Layout(2, 2, SHORT_TIMEOUTS)
ARCHIVE = Layout(options=SHORT_TIMEOUTS, mocks_disks=True, has_archive=True)
IMAGES = Layout(5, options=("--checkpoint-interval", 1), takes_images=True)
IMAGES_WITH_SPARES = Layout(5, 2, ("--checkpoint-interval", 1), takes_images=True)
