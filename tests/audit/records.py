"""Reads the logs of audit_workload. A line is `KIND UNIX_TIME FIELD...`."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

LOG_PATTERN = "attempt-*.log"
OUTPUT_PATTERN = "output-*.txt"
HISTORY_PATTERN = "history-*.txt"


class AttemptKey(NamedTuple):
    run_index: int
    restart_count: int

    def __str__(self) -> str:
        return f"attempt {self.run_index}-{self.restart_count}"


class Record(NamedTuple):
    time: float
    text: str

    def get_fields(self) -> list[str]:
        return self.text.split(" ")


class OutputLine(NamedTuple):
    key: AttemptKey
    time: float


class RankError(NamedTuple):
    time: float
    function_name: str
    class_name: str
    failed_ranks: set[int]
    text: str


def parse_ranks(text: str) -> list[int]:
    """Parses a list such as 3,16-23, or - for none."""
    bounds = [item.split("-") for item in text.split(",") if item != "-"]
    return [rank for pair in bounds for rank in range(int(pair[0]), int(pair[-1]) + 1)]


def parse_error(time: float, fields: str) -> RankError:
    function_name, class_name, ranks, text = fields.split(" ", 3)
    return RankError(time, function_name, class_name, set(parse_ranks(ranks)), text)


def read_complete_lines(path: Path, offset: int = 0) -> bytes:
    """Stops before an incomplete line, and before the zeros that a power loss can leave."""
    with path.open("rb") as file:
        file.seek(offset)
        data = file.read().partition(b"\0")[0]
    return data[: data.rfind(b"\n") + 1]


def read_output(path: Path) -> list[OutputLine]:
    """Reads the file that all attempts of a rank append to."""
    rows = map(bytes.split, read_complete_lines(path).splitlines())
    return [OutputLine(AttemptKey(int(run_index), int(count)), float(time)) for run_index, count, time in rows]


class RankLog:
    """The records of one process. `sends` and `receives` list `STEP TAG SIZE HASH` by communicator and peer block."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.offset = 0
        self.records: defaultdict[str, list[Record]] = defaultdict(list)
        self.sends: defaultdict[tuple[str, int], list[str]] = defaultdict(list)
        self.receives: defaultdict[tuple[str, int], list[str]] = defaultdict(list)
        self.read_new_records()

    def read_new_records(self) -> None:
        data = read_complete_lines(self.path, self.offset)
        self.offset += len(data)
        for line in data.decode(errors="replace").splitlines():
            try:
                self.add_record(line)
            except ValueError as error:
                raise ValueError(f"{self.path} has the invalid record {line!r}") from error

    def add_record(self, line: str) -> None:
        kind, time, *text = line.split(" ", 2)
        if kind in ("send", "receive"):
            step, communicator, peer, message = "".join(text).split(" ", 3)
            (self.sends if kind == "send" else self.receives)[communicator, int(peer)].append(f"{step} {message}")
        else:
            self.records[kind].append(Record(float(time), "".join(text)))

    def index_by_step(self, kind: str) -> dict[int, str]:
        """Maps the first field of each record of `kind` to its other fields."""
        return {int(step): rest for step, _, rest in (record.text.partition(" ") for record in self.records[kind])}

    def get_last_step(self) -> int:
        return int(self.records["step"][-1].get_fields()[0]) if self.records["step"] else 0

    def get_block(self) -> int | None:
        return int(self.records["block"][0].text) if self.records["block"] else None

    def get_error(self) -> RankError | None:
        if not self.records["error"]:
            return None
        return parse_error(*self.records["error"][0])


@dataclass(frozen=True)
class Rank:
    """One rank in one attempt."""

    log: RankLog
    key: AttemptKey
    index: int
    rank_count: int
    node_index: int
    host: str
    pid: int
    seed: int
    field_byte_count: int

    def __str__(self) -> str:
        return f"rank {self.index} of {self.key}"


def identify_rank(log: RankLog) -> Rank:
    run_index, restart_count, rank, rank_count, node_index, host, *numbers = log.records["start"][0].get_fields()
    key = AttemptKey(int(run_index), int(restart_count))
    return Rank(log, key, int(rank), int(rank_count), int(node_index), host, *map(int, numbers))


@dataclass
class Attempt:
    key: AttemptKey
    rank_count: int
    ranks: list[Rank] = field(default_factory=list)

    def get_start_time(self) -> float:
        return min(rank.log.records["start"][0].time for rank in self.ranks)

    def list_records(self, kind: str) -> list[Record]:
        return [record for rank in self.ranks for record in rank.log.records[kind]]

    def count_ranks_with(self, kind: str) -> int:
        return sum(bool(rank.log.records[kind]) for rank in self.ranks)

    def map_hosts(self) -> dict[int, str]:
        """Maps ranks to host names, including the ranks whose logs are lost."""
        records = self.list_records("hosts")
        return dict(enumerate(records[0].get_fields())) if records else {rank.index: rank.host for rank in self.ranks}


class LogDirectory:
    """The logs anywhere below `path`, which may still grow."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.ranks: dict[Path, Rank] = {}

    def read_attempts(self) -> list[Attempt]:
        """Returns the attempts in order."""
        for rank in self.ranks.values():
            rank.log.read_new_records()
        for path in self.path.rglob(LOG_PATTERN):
            if path not in self.ranks and (log := RankLog(path)).records["start"]:
                self.ranks[path] = identify_rank(log)
        attempts: dict[AttemptKey, Attempt] = {}
        for rank in sorted(self.ranks.values(), key=lambda rank: (rank.key, rank.index)):
            attempts.setdefault(rank.key, Attempt(rank.key, rank.rank_count)).ranks.append(rank)
        return list(attempts.values())
