"""Decides what an entry point that gets array descriptors does with each of them before the call."""

from bindgen.fortran_model import Procedure
from bindgen.model import Function, Parameter
from bindgen.significance import NULL_PEERS, format_role_test, list_peers

# The receive buffers that are the input under MPI_IN_PLACE, and otherwise unused on some ranks.
OUTPUT_TESTS = {
    "after_first": "communicator.get_rank() > 0",
    "scattered": "recvcounts[communicator.get_rank()] != 0",
}

# By glue function and buffer: how many times the buffer holds its count, or its number of elements if it has no count.
PEERS, MEMBERS = "count_peers(communicator)", "count_members(communicator)"
TOTAL = f"sum_counts(recvcounts, {MEMBERS})"
SOURCES = "require_topology(communicator).get_sources()"
DESTINATIONS = "require_topology(communicator).get_destinations()"
ELEMENT_COUNTS = {
    ("describe_gather", "recvbuf"): PEERS,
    ("describe_scatter", "sendbuf"): PEERS,
    ("describe_allgather", "recvbuf"): PEERS,
    ("describe_alltoall", "sendbuf"): PEERS,
    ("describe_alltoall", "recvbuf"): PEERS,
    ("describe_neighbor_allgather", "recvbuf"): f"count_spanned_blocks({SOURCES})",
    ("describe_neighbor_alltoall", "sendbuf"): f"count_spanned_blocks({DESTINATIONS})",
    ("describe_neighbor_alltoall", "recvbuf"): f"count_spanned_blocks({SOURCES})",
    ("describe_reduce_scatter_block", "sendbuf"): MEMBERS,
    ("describe_reduce_scatter_block", "recvbuf"): f"is_in_place_argument(sendbuf->base) ? {MEMBERS} : 1",
    ("describe_reduce_scatter", "sendbuf"): TOTAL,
    ("describe_reduce_scatter", "recvbuf"): (
        f"is_in_place_argument(sendbuf->base) ? {TOTAL} : recvcounts[communicator.get_rank()]"
    ),
}
# By the length of an array of counts: the ranks that its blocks belong to.
NEIGHBORS = {"count_sources(comm)": SOURCES, "count_destinations(comm)": DESTINATIONS}
# The parameters with the sizes of packed data.
PACKED_SIZES = {"inbuf": "insize", "outbuf": "outsize"}


def format_communicator_test(test: str) -> str:
    return f"query_communicator(*comm, [&]([[maybe_unused]] const Communicator& communicator) {{ return {test}; }})"


def format_peer_test(peer: Parameter) -> str:
    value = f"to_handle<MPI_Message>(*{peer.name})" if peer.kind == "message" else f"*{peer.name}"
    return f"{value} != {NULL_PEERS[peer.kind]}"


def format_use_test(function: Function, parameter: Parameter, address_suffix: str = "->base") -> str:
    """Returns the test of whether the call accesses an array. It reads an argument only where that is significant.

    `address_suffix` turns the name of an array argument into its address.
    """
    tests = []
    if role_test := format_role_test(parameter, "communicator", "*root"):
        tests.append(format_communicator_test(role_test))
    for modifier in parameter.modifiers & OUTPUT_TESTS.keys():
        output_test = format_communicator_test(OUTPUT_TESTS[modifier])
        tests.append(f"(is_in_place_argument(sendbuf{address_suffix}) || {output_test})")
    if peers := list_peers(function, parameter):
        tests.append(f"({' || '.join(map(format_peer_test, peers))})")
    if "operand" in parameter.modifiers:
        tests.append("to_handle<MPI_Op>(*op) != MPI_NO_OP")
    if "in_place" in parameter.modifiers:
        tests.append(f"!is_in_place_argument({parameter.name}{address_suffix})")
    if parameter.kind == "blocks":
        counts = next(item for item in function.parameters if item.name == parameter.arguments[0])
        block_count = (counts.length or "").replace("(comm)", "(communicator)")
        tests.append(format_communicator_test(f"has_elements({counts.name}, {block_count})"))
    elif count := parameter.arguments[0] if parameter.kind == "buffer" else parameter.length:
        tests.append(f"*{count} != 0")
    return " && ".join([*tests, f"{parameter.name}{address_suffix} != nullptr"])


def find_datatype(function: Function, parameter: Parameter) -> Parameter | None:
    """Returns the datatype of all elements of an array."""
    if "scattered" in parameter.modifiers:
        return function.find_input("datatype")
    datatypes = (item for item in function.parameters if item.kind == "datatype" and item.length is None)
    return next((item for item in datatypes if item.name in parameter.arguments), None)


def format_real_check(procedure: Procedure, form: str) -> str:
    """Returns the RealCheck of an entry point, whose `form` is "descriptors" or "adapter"."""
    if form != "adapter":
        return "has_promoted_f08_code() ? RealCheck::kAll : RealCheck::kKnownSize"
    return f"is_promoted ? RealCheck::kAll : RealCheck::{'kKnownShape' if procedure.retains_address else 'kNone'}"


def list_described_sections(procedure: Procedure) -> list[Parameter]:
    """Returns the buffers of a send or receive, whose datatype may be replaced by one with the same signature."""
    if not any(item.kind in ("destination", "source") for item in procedure.parameters):
        return []
    return [item for item in procedure.parameters if item.kind == "buffer" and "retained" not in item.modifiers]


def format_bounds_check(function: Function, parameter: Parameter) -> str:
    """Returns the call that throws if `function` reaches outside the copy of a noncontiguous section, or ""."""
    name = parameter.name
    section = f'SectionBounds(*{name}, "{name}")'
    if parameter.modifiers & {"retained", "location"}:
        return ""
    if parameter.kind == "blocks":
        counts = next(item for item in function.parameters if item.name == parameter.arguments[0])
        block_count = format_communicator_test((counts.length or "").replace("(comm)", "(communicator)"))
        method = "check_blocks" if find_datatype(function, parameter) else "check_typed_blocks"
        neighbors = format_communicator_test(NEIGHBORS[counts.length]) if counts.length in NEIGHBORS else "{}"
        return f"{section}.{method}({block_count}, {neighbors}, {', '.join(parameter.arguments)})"
    if parameter.kind == "double":
        return f"{section}.check_bytes(__int128_t{{*{parameter.length}}} * sizeof(double))"
    if size_name := PACKED_SIZES.get(name) if parameter.kind == "address" else None:
        return f"{section}.check_bytes(*{size_name})"
    key = function.glue or "", name
    count = format_communicator_test(ELEMENT_COUNTS[key]) if key in ELEMENT_COUNTS else "1"
    if parameter.kind == "buffer":
        return f"{section}.check_elements(__int128_t{{*{parameter.arguments[0]}}} * {count}, *{parameter.arguments[1]})"
    return f"{section}.check_elements({count}, *datatype)" if key in ELEMENT_COUNTS else ""


def format_temporary_handling(procedure: Procedure, parameter: Parameter) -> str:
    """Returns the statement for an array that may be a temporary, which the compiler frees when the call returns."""
    name, request = parameter.name, procedure.request
    if request is not None and request.kind == "request" and parameter.direction == "in":
        return f"{name} = sections.copy_if_temporary(*{name}, {name}_storage);"
    is_read_at_once = (
        procedure.function.find_input("win") and parameter.direction == "in" and "location" not in parameter.modifiers
    )
    return "" if is_read_at_once else f'reject_temporary(*{name}, "{name}");'


def format_completion(procedure: Procedure, call: str) -> str:
    """Returns the expression that makes `call` and then updates the sections that it got copies of."""
    if any("fetched" in item.modifiers for item in procedure.parameters):
        call = f"complete_staged_fetch(sections, {call}, win, target_rank)"
    return f"sections.finish({', '.join([call, *([procedure.request.name] if procedure.request else [])])})"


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
