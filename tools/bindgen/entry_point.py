"""Decides what the C entry point of a function does with each parameter. The template lays out the result."""

import re
from dataclasses import dataclass, field

from bindgen.kinds import KINDS
from bindgen.model import Function, Parameter
from bindgen.significance import NULL_PEERS, format_role_test, list_peers

BUFFER_KINDS = ("buffer", "blocks")
UNCHECKED_KINDS = ("address", "attribute", "callback")
# How mpiexec --report counts the communicating calls of each .api file. Those of other files are point-to-point.
CHAPTER_ACTIVITIES = {
    "checkpoint": "kCheckpoint",
    "collective": "kCollective",
    "communicator": "kCollective",
    "file": "kCollective",
    "topology": "kCollective",
}


@dataclass
class EntryPoint:
    """The C++ fragments of one entry point. The converted value of the parameter NAME is the local NAME_value."""

    function: Function
    conversions: dict[str, str] = field(default_factory=dict)  # parameter name to initializer, in evaluation order
    checked_outputs: list[str] = field(default_factory=list)
    glue_arguments: list[str] = field(default_factory=list)
    results: list[str] = field(default_factory=list)  # the parameters whose values the glue returns
    stores: list[str] = field(default_factory=list)

    @property
    def handler_source(self) -> str:
        """The handle that selects the error handler."""
        parameter = self.function.find_handler_object() or self.function.find_input("errhandler")
        return parameter.name if parameter else self.function.default_handler_object

    @property
    def new_communicators(self) -> list[str]:
        """The outputs that are MPI_COMM_NULL after an error."""
        return [item.name for item in self.function.parameters if item.kind == "comm" and item.direction == "out"]

    def select_activity(self, chapter_name: str) -> str:
        """Returns the enumerator of Activity under which the call is timed."""
        has_request = any(item.kind == "request" for item in self.function.parameters)
        if has_request or chapter_name == "buffering" or "communicates" in self.function.attributes:
            return CHAPTER_ACTIVITIES.get(chapter_name, "kPointToPoint")
        return "kComputing"

    @property
    def glue_call(self) -> str:
        call = f"{self.function.glue}({', '.join(self.glue_arguments)})"
        return f"{self.function.executor}({call})" if self.function.executor else call


def quote_argument(name: str) -> str:
    return f'{name}, "{name}"'


def is_result(parameter: Parameter) -> bool:
    """Whether the glue returns the parameter's value."""
    if parameter.direction == "in" or parameter.length is not None or "raw" in parameter.modifiers:
        return False
    if parameter.kind in (*BUFFER_KINDS, *UNCHECKED_KINDS, "status", "string_length"):
        return False
    return parameter.direction == "out" or not KINDS[parameter.kind].is_handle


def get_communicator_value(function: Function) -> str:
    if owner := function.find_input("file") or function.find_input("win"):
        return f"{owner.name}_value.get_communicator()"
    communicator = function.find_input("comm")
    return f"{communicator.name}_value" if communicator else "get_runtime().get_world()"


def format_length(function: Function, parameter: Parameter) -> str:
    """Returns the length of an array in terms of converted values."""
    names = {item.name for item in function.parameters}
    return re.sub(r"\w+", lambda word: f"{word[0]}_value" if word[0] in names else word[0], parameter.length or "")


def convert_buffer(function: Function, parameter: Parameter) -> str:
    arguments = [quote_argument(name) for name in (parameter.name, *parameter.arguments)]
    insignificant_value = "create_empty_buffer()"
    if parameter.kind == "blocks":
        counts = next(item for item in function.parameters if item.name == parameter.arguments[0])
        arguments.append(format_length(function, counts))
        insignificant_value = "BlockBuffer(BlockForm::kVaryingCounts)"
    reader = "read_nullable_buffer" if "after_first" in parameter.modifiers else f"read_{parameter.kind}"
    value = f"{reader}({', '.join(arguments)})"
    if "in_place" in parameter.modifiers:
        is_allowed = f"!{get_communicator_value(function)}.is_intercommunicator()"
        if function.find_input("root"):
            is_allowed += f" && is_root({get_communicator_value(function)}, root)"
        value = f"is_in_place({quote_argument(parameter.name)}, {is_allowed}) ? std::nullopt : std::optional({value})"
    if is_significant := format_role_test(parameter, get_communicator_value(function), "root"):
        value = f"{is_significant} ? ({value}) : {insignificant_value}"
    if "operand" in parameter.modifiers:
        value = f"op == MPI_NO_OP ? {insignificant_value} : {value}"
    if peers := list_peers(function, parameter):
        null_tests = [f"{'*' * (item.kind == 'message')}{item.name} == {NULL_PEERS[item.kind]}" for item in peers]
        value = f"{parameter.name} == nullptr && {' && '.join(null_tests)} ? {insignificant_value} : {value}"
    return value


def convert_input(function: Function, parameter: Parameter) -> str:
    """Returns the expression of the value that the glue gets."""
    name, kind = parameter.name, KINDS.get(parameter.kind)
    is_ignorable_status = parameter.kind == "status" and parameter.direction == "out"
    is_raw = "raw" in parameter.modifiers
    if kind is None or parameter.kind in UNCHECKED_KINDS or is_ignorable_status or (is_raw and kind.is_address):
        return name
    if parameter.kind in BUFFER_KINDS:
        return convert_buffer(function, parameter)
    if parameter.length is not None:
        is_converted = parameter.direction == "in" or parameter.kind == "weight"
        reader = kind.array_reader if is_converted else "read_array"
        return f"{reader}({quote_argument(name)}, {format_length(function, parameter)})"
    value = name if parameter.direction == "in" or kind.is_address else f"dereference({quote_argument(name)})"
    if is_raw or kind.reader is None:
        return value
    if parameter.kind == "op" and (role_test := format_role_test(parameter, get_communicator_value(function), "root")):
        value = f"{role_test} ? {value} : MPI_SUM"
    if parameter.kind == "comm" and "local" in function.attributes:
        return f"read_local_communicator({quote_argument(name)})"
    communicator = f", {get_communicator_value(function)}" if kind.needs_communicator else ""
    return f'{kind.reader}({value}, "{name}"{communicator})'


def format_store(function: Function, parameter: Parameter) -> str:
    arguments = [parameter.name, f"std::move({parameter.name}_result)"]
    if parameter.kind == "string":
        lengths = [item.name for item in function.parameters if item.kind == "string_length"]
        return f"write_string({', '.join([*arguments, *parameter.arguments, *lengths])})"
    if parameter.kind == "comm":
        handler = function.find_input("errhandler")
        communicator = get_communicator_value(function)
        arguments.append(f"{handler.name}_value" if handler else f"get_error_handler({communicator})")
    elif KINDS[parameter.kind].c_type == "MPI_Request":
        arguments.append(get_communicator_value(function))
    originals = [f"&{name}_value" for name in parameter.arguments]
    return f"{KINDS[parameter.kind].writer}({', '.join(arguments + originals)})"


def get_conversion_stage(parameter: Parameter) -> int:
    """A conversion may use the values of earlier stages."""
    if parameter.kind in BUFFER_KINDS:
        return 3
    if parameter.length is not None:
        return 2
    return 0 if parameter.kind == "comm" else 1


def plan_entry_point(function: Function) -> EntryPoint:
    entry = EntryPoint(function)
    if function.glue is None:
        return entry
    parameters = function.parameters
    buffer_parts = {name for item in parameters if item.kind in BUFFER_KINDS for name in item.arguments}
    array_lengths = {item.length for item in parameters}
    inputs = []
    for parameter in parameters:
        if is_result(parameter):
            entry.results.append(parameter.name)
            entry.stores.append(format_store(function, parameter))
        if parameter.kind == "string_length" or (is_result(parameter) and parameter.direction == "out"):
            entry.checked_outputs.append(parameter.name)
        elif parameter.name not in buffer_parts:
            inputs.append(parameter)
    for parameter in sorted(inputs, key=get_conversion_stage):
        entry.conversions[parameter.name] = convert_input(function, parameter)
    for parameter in inputs:
        if parameter.name not in array_lengths and "unused" not in parameter.modifiers:
            value = f"{parameter.name}_value"
            entry.glue_arguments.append(f"std::move({value})" if parameter.kind == "blocks" else value)
    if "with_is_large" in function.attributes:
        entry.glue_arguments.append(str(function.is_large).lower())
    return entry
