"""Decides what an entry point that gets array descriptors does with each of them before the call."""

from bindgen.fortran_model import Procedure
from bindgen.model import Function, Parameter
from bindgen.significance import NULL_PEERS, format_role_test, list_peers

# The receive buffers that are the input under MPI_IN_PLACE, and otherwise unused on some ranks.
OUTPUT_TESTS = {
    "after_first": "communicator.get_rank() > 0",
    "scattered": "recvcounts[communicator.get_rank()] != 0",
}


def format_communicator_test(test: str) -> str:
    return f"query_communicator(*comm, [&]([[maybe_unused]] const Communicator& communicator) {{ return {test}; }})"


def format_peer_test(peer: Parameter) -> str:
    value = f"to_handle<MPI_Message>(*{peer.name})" if peer.kind == "message" else f"*{peer.name}"
    return f"{value} != {NULL_PEERS[peer.kind]}"


def format_use_test(function: Function, parameter: Parameter) -> str:
    """Returns the test of whether the call accesses an array. It reads an argument only where that is significant."""
    tests = []
    if role_test := format_role_test(parameter, "communicator", "*root"):
        tests.append(format_communicator_test(role_test))
    for modifier in parameter.modifiers & OUTPUT_TESTS.keys():
        output_test = format_communicator_test(OUTPUT_TESTS[modifier])
        tests.append(f"(is_in_place_argument(sendbuf->base) || {output_test})")
    if peers := list_peers(function, parameter):
        tests.append(f"({' || '.join(map(format_peer_test, peers))})")
    if "in_place" in parameter.modifiers:
        tests.append(f"!is_in_place_argument({parameter.name}->base)")
    if parameter.kind == "blocks":
        counts = next(item for item in function.parameters if item.name == parameter.arguments[0])
        block_count = (counts.length or "").replace("(comm)", "(communicator)")
        tests.append(format_communicator_test(f"has_elements({counts.name}, {block_count})"))
    elif count := parameter.arguments[0] if parameter.kind == "buffer" else parameter.length:
        tests.append(f"*{count} != 0")
    return " && ".join([*tests, f"{parameter.name}->base != nullptr"])


def find_datatype(function: Function, parameter: Parameter) -> Parameter | None:
    """Returns the datatype of all elements of an array."""
    if "scattered" in parameter.modifiers:
        return function.find_input("datatype")
    datatypes = (item for item in function.parameters if item.kind == "datatype" and item.length is None)
    return next((item for item in datatypes if item.name in parameter.arguments), None)


def list_bounded_sections(procedure: Procedure) -> list[Parameter]:
    """Returns the buffers that must hold at least their count where the call accesses them."""
    return [item for item in procedure.parameters if item.kind == "buffer" and "retained" not in item.modifiers]


def list_described_sections(procedure: Procedure) -> list[Parameter]:
    """Returns the buffers of a send or receive, whose datatype may be replaced by one with the same signature."""
    is_point_to_point = any(item.kind in ("destination", "source") for item in procedure.parameters)
    return list_bounded_sections(procedure) if is_point_to_point else []


def format_temporary_handling(procedure: Procedure, parameter: Parameter) -> str:
    """Returns the statement for an array that may be a temporary, which the compiler frees when the call returns."""
    name, request = parameter.name, procedure.request
    if request is not None and request.kind == "request" and parameter.direction == "in":
        return f"{name} = sections.copy_if_temporary(*{name}, {name}_storage);"
    return f'reject_temporary(*{name}, "{name}");'


def format_section(procedure: Procedure, parameter: Parameter) -> str:
    """Returns the address that the call gets."""
    name = parameter.name
    if "location" in parameter.modifiers:
        return f"{name}->base"
    if "retained" in parameter.modifiers:
        return f'get_contiguous_address(*{name}, "{name}")'
    address = f"sections.stage(*{name}, {str(parameter.direction != 'in').lower()})"
    if parameter in list_described_sections(procedure):
        return f"{name}_type.is_base_usable() ? {name}->base : {address}"
    return f"static_cast<double*>({address})" if parameter.kind == "double" else address
