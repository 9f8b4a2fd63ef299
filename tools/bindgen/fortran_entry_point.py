"""Decides how the entry point of a Fortran procedure converts each argument for the C function.

The helpers named here are in src/bindings/fortran. One that writes back does so when the C call has returned.
"""

import re

from bindgen.fortran_model import Procedure, is_choice, is_command_line
from bindgen.fortran_sections import format_section, format_use_test
from bindgen.kinds import KINDS
from bindgen.model import Function, Parameter

# The forms with arrays of any rank: that of mpi_f08, and the one that passes its arguments on to the form "integers".
DESCRIPTOR_FORMS = ("descriptors", "adapter")
SPECIAL_BUFFERS = {"in_place": "SpecialArgument::kInPlace", "automatic": "SpecialArgument::kBufferAutomatic"}


def is_string(parameter: Parameter) -> bool:
    return parameter.kind == "string"


def format_address_type(function: Function, parameter: Parameter) -> str:
    """Returns the C++ type of an argument that Fortran passes by address."""
    if parameter.kind == "attribute":
        return "int*" if "legacy" in function.attributes else "MPI_Aint*"
    kind = KINDS.get(parameter.kind)
    if kind is None:
        return "void*"
    return "int*" if kind.is_handle else f"{kind.get_c_type(function.is_large)}*"


def format_return_type(function: Function) -> str:
    return KINDS[function.return_kind].c_type if function.return_kind else "void"


def list_string_lengths(procedure: Procedure) -> list[str]:
    """Returns the hidden arguments, which follow all others."""
    return [f"{item.name}_length" for item in procedure.parameters if is_string(item)]


def list_entry_parameters(procedure: Procedure, form: str) -> list[str]:
    """`form` is "integers" (mpif.h), "f08", "conversion" or one of DESCRIPTOR_FORMS."""
    declarations = []
    for item in procedure.parameters:
        if form in DESCRIPTOR_FORMS and is_choice(item):
            declarations.append(f"const NativeDescriptor* {item.name}")
        else:
            declarations.append(f"{format_address_type(procedure.function, item)} {item.name}")
    declarations += ["int* ierror"] * (procedure.has_error_argument and form != "conversion")
    return declarations + [f"std::size_t {name}" for name in list_string_lengths(procedure)]


def format_forwarded_argument(procedure: Procedure, parameter: Parameter, form: str) -> str:
    if form == "integers" and "f08_only" in parameter.modifiers:
        return "DiscardedPointer()"
    return format_section(procedure, parameter) if form in DESCRIPTOR_FORMS and is_choice(parameter) else parameter.name


def format_call(procedure: Procedure, form: str, callee: str) -> str:
    """Returns an entry point's call of `callee`, which converts the arguments, or of the integer form."""
    arguments = [format_forwarded_argument(procedure, item, form) for item in procedure.parameters]
    arguments += ["code"] * (form == "adapter") + list_string_lengths(procedure)
    if form == "adapter":
        return f"call_integer_form([&](int* code) {{ integer_form({', '.join(arguments)}); }})"
    call = f"{callee}({', '.join(arguments)})"
    if form != "integers" or procedure.request is None or not procedure.has_descriptors:
        return call
    buffers = ", ".join(
        f"{format_use_test(procedure.function, item, '')} ? {item.name} : nullptr"
        for item in procedure.parameters
        if is_choice(item)
    )
    list_buffers = f"[&] {{ return BufferAddresses{{{buffers}}}; }}"
    return f'record_started_call({call}, "{procedure.function.name}", {procedure.request.name}, {list_buffers})'


def format_array_length(function: Function, parameter: Parameter) -> str:
    call = re.fullmatch(r"(\w+)\((\w+)\)", parameter.length or "")
    if call is None:
        return f"*{parameter.length}"
    buffer = next(item for item in function.parameters if parameter.name in item.arguments)
    return f"count_blocks({call[1]}, *{call[2]}, {buffer.name})"


def convert_handle(function: Function, parameter: Parameter) -> str:
    name, c_type = parameter.name, KINDS[parameter.kind].c_type
    if parameter.length is not None:
        constness = "const " if parameter.direction == "in" else ""
        return f"HandleArray<{c_type}, {constness}int>({name}, {format_array_length(function, parameter)})"
    if "unchanged" in parameter.modifiers:
        return f"HandleArray<{c_type}, const int>({name}, 1)"
    if parameter.direction == "in":
        return f"to_handle<{c_type}>(*{name})"
    return f"{'to_handle_output' if parameter.direction == 'out' else 'HandleReference'}<{c_type}>({name})"


def convert_string(function: Function, parameter: Parameter) -> str:
    arguments = [parameter.name, f"{parameter.name}_length"]
    if parameter.direction == "in":
        return f"{'strip' if function.name.startswith('MPI_Info_') else 'trim'}_string({', '.join(arguments)}).c_str()"
    lengths = [item.name for item in function.parameters if item.kind == "string_length"]
    return f"StringOutput({', '.join([*arguments, *parameter.arguments, *lengths])})"


def convert_buffer(parameter: Parameter) -> str:
    special_buffers = ", ".join(value for key, value in SPECIAL_BUFFERS.items() if key in parameter.modifiers)
    datatype = f", *{parameter.arguments[1]}" if parameter.kind == "buffer" else ""
    return f"to_buffer({parameter.name}, {{{special_buffers}}}{datatype})"


def convert_argument(parameter: Parameter, function: Function) -> str:
    """Returns the expression of the C argument."""
    name, kind = parameter.name, parameter.kind
    if is_command_line(parameter):
        return "{}"
    if is_choice(parameter):
        return name if kind == "double" else convert_buffer(parameter)
    if KINDS[kind].is_handle:
        return convert_handle(function, parameter)
    if is_string(parameter):
        return convert_string(function, parameter)
    if kind == "index" and parameter.length is None:
        return f"IndexOutput({name})"
    if kind == "callback":
        return f"to_callback<{parameter.arguments[0]}>({name})"
    if kind in ("status", "weight", "rank_range"):
        return f"to_{kind}({name})"
    is_by_value = parameter.direction == "in" and parameter.length is None
    return f"*{name}" if is_by_value else name
