"""Reads the events that agents append to the file of LIBRA_EVENT_LOG."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from support.waiting import wait_until


@dataclass(frozen=True)
class AgentEvents:
    path: Path

    def list_events(self, name: str) -> list[tuple[int, str]]:
        """Returns the agent's pid and the value of each event of that name."""
        lines = [line.split(" ", 2) for line in self.path.read_text().split("\n")[:-1]]
        return [(int(pid), value) for pid, event, value in lines if event == name]

    def wait_for_connections(self, node_count: int, spare_count: int) -> None:
        """Waits until each node has heard every other agent, and each spare every node.

        Only a connection that has carried a message proves an agent's exit. Up to 3 nodes, all these are neighbors.
        """

        def are_connected() -> bool:
            counts = sorted(Counter(pid for pid, _ in self.list_events("heard")).values())
            expected_counts = [node_count] * spare_count + [node_count + spare_count - 1] * node_count
            return len(counts) == len(expected_counts) and all(map(int.__ge__, counts, expected_counts))

        wait_until(are_connected, f"the connections of {node_count} nodes and {spare_count} spares")

    def wait_for_members(self, agent_count: int) -> None:
        """Waits until `agent_count` agents, spares included, know their job."""
        wait_until(lambda: len(dict(self.list_events("epoch"))) >= agent_count, f"{agent_count} agents to join")

    def wait_for_signal(self, agent_count: int, signal_number: int) -> None:
        """Waits until `agent_count` agents have passed a signal of the launcher on to their ranks."""

        def count_agents() -> int:
            return len({pid for pid, number in self.list_events("signal") if int(number) == signal_number})

        wait_until(lambda: count_agents() >= agent_count, f"{agent_count} agents to forward signal {signal_number}")

    def wait_for_checkpoint(self, agent_count: int, min_step: int) -> None:
        """Waits until `agent_count` agents, spares included, know of a checkpoint of `min_step` or later."""

        def count_agents() -> int:
            return len({pid for pid, step in self.list_events("checkpoint") if int(step) >= min_step})

        wait_until(lambda: count_agents() >= agent_count, f"{agent_count} agents to know of step {min_step}")
