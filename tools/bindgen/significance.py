"""The conditions under which a call uses an argument on this rank, as C++ expressions."""

from bindgen.model import Function, Parameter

ROLE_TESTS = {
    "at_root": "is_root({communicator}, {root})",
    "at_leaf": "is_leaf({communicator}, {root})",
    "at_participant": "is_participant({communicator}, {root})",
    "from_sources": "count_sources({communicator}) > 0",
    "to_destinations": "count_destinations({communicator}) > 0",
}
PEER_KINDS = {"in": ("destination",), "out": ("source", "message"), "inout": ("destination", "source")}
NULL_PEERS = {"destination": "MPI_PROC_NULL", "source": "MPI_PROC_NULL", "message": "MPI_MESSAGE_NO_PROC"}


def format_role_test(parameter: Parameter, communicator: str, root: str) -> str | None:
    """Returns the test of whether this rank's role in a collective makes `parameter` significant."""
    tests = (ROLE_TESTS[modifier] for modifier in parameter.modifiers if modifier in ROLE_TESTS)
    return next((test.format(communicator=communicator, root=root) for test in tests), None)


def list_peers(function: Function, buffer: Parameter) -> list[Parameter]:
    """Returns the parameters that name the other end of a point-to-point buffer."""
    return [item for item in function.parameters if item.kind in PEER_KINDS[buffer.direction]]
