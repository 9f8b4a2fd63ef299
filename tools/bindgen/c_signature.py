"""The C declaration of a function."""

from bindgen.kinds import KINDS
from bindgen.model import Function, Parameter


def format_parameter(parameter: Parameter, is_large: bool) -> str:
    name = parameter.name
    if parameter.kind.startswith('"'):
        return f"{parameter.kind[1:-1]} {name}"
    if parameter.kind == "callback":
        return f"{parameter.arguments[0]}* {name}"
    if parameter.kind == "rank_range":
        return f"int {name}[][3]"
    kind = KINDS[parameter.kind]
    c_type = kind.get_c_type(is_large)
    is_input = parameter.direction == "in"
    if parameter.length is not None or kind.is_address:
        # A pointer instead of an array: GCC warns when a sentinel such as MPI_UNWEIGHTED is passed as an array.
        return f"{'const ' if is_input and parameter.kind != 'attribute' else ''}{c_type}* {name}"
    return f"{c_type} {name}" if is_input else f"{c_type}* {name}"


def format_signature(function: Function, prefix: str = "") -> str:
    parameters = [format_parameter(parameter, function.is_large) for parameter in function.parameters]
    if "variadic" in function.attributes:
        parameters.append("...")
    return_type = KINDS[function.return_kind or "int"].c_type
    return f"{return_type} {prefix}{function.name}({', '.join(parameters) or 'void'})"
