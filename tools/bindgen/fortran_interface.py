"""The declarations of dummy arguments in the Fortran modules."""

from bindgen.fortran_model import Procedure, is_choice
from bindgen.kinds import KINDS
from bindgen.model import Function, Parameter

# Of a buffer whose address outlives the call. Only TARGET tells gfortran's optimizer that later calls may access it.
RETAINED_ATTRIBUTES = ", asynchronous, target"

TYPES = {
    "int": "integer",
    "int64_t": "integer(int64)",
    # DOUBLE PRECISION has 16 bytes in a program that includes mpif.h under -fdefault-real-8.
    "double": "real(kind=8)",
    "MPI_Aint": "integer(MPI_ADDRESS_KIND)",
    "MPI_Count": "integer(MPI_COUNT_KIND)",
    "MPI_Offset": "integer(MPI_OFFSET_KIND)",
    "char": "character(len=*)",
}
STRING_ARRAY_SHAPES = {'"char**"': "(*)", '"char***"': "(count, *)"}


def format_type(function: Function, kind_name: str, has_typed_handles: bool) -> str:
    if kind_name == "logical":
        return "logical"
    if kind_name == "attribute":
        return "integer" if "legacy" in function.attributes else TYPES["MPI_Aint"]
    kind = KINDS[kind_name]
    if kind.is_handle or kind_name == "status":
        return f"type({kind.c_type})" if has_typed_handles else "integer"
    return TYPES[kind.get_c_type(function.is_large)]


def format_shape(parameter: Parameter, has_typed_handles: bool) -> str:
    dimensions = ["*"] if parameter.length is not None else []
    if parameter.kind == "rank_range":
        dimensions.insert(0, "3")
    if parameter.kind == "status" and not has_typed_handles:
        dimensions.insert(0, "MPI_STATUS_SIZE")
    return f"({', '.join(dimensions)})" if dimensions else ""


def format_intent(parameter: Parameter) -> str:
    """INTENT(OUT) lets the compiler discard the old value, so it is only for outputs that every call writes."""
    is_conditional = "raw" in parameter.modifiers or parameter.kind in ("attribute", "status", "weight")
    if parameter.direction == "out" and (is_conditional or parameter.length is not None or is_choice(parameter)):
        return ""
    return ", intent(in)" if "unchanged" in parameter.modifiers else f", intent({parameter.direction})"


def format_input_intent(parameter: Parameter) -> str:
    """gfortran needs INTENT(IN) for vector subscripts.

    Without an intent, a program may also pass a constant that is insignificant on its rank.
    """
    return ", intent(in)" if parameter.direction == "in" and "location" not in parameter.modifiers else ""


def format_adapter_attributes(parameter: Parameter, procedure: Procedure) -> str:
    """Returns the attributes of a buffer that mpif.h or the module mpi passes as a descriptor."""
    return f"type(*), dimension(..){format_input_intent(parameter)}{', target' * procedure.retains_address}"


def declare_integer_form(parameter: Parameter, procedure: Procedure, uses_adapter: bool = False) -> list[str]:
    """Returns the lines that declare `parameter` in the module mpi."""
    name = parameter.name
    if is_choice(parameter) and uses_adapter:
        return [f"{format_adapter_attributes(parameter, procedure)} :: {name}"]
    if is_choice(parameter) or parameter.kind == "pointer":
        # Without an intent, gfortran 12 copies a section back even into a constant. The library needs that copy back
        # to notice a request that outlives the section.
        is_blocking_buffer = parameter.kind in ("buffer", "blocks") and not procedure.retains_address
        intent = format_input_intent(parameter) * is_blocking_buffer
        return [f"!GCC$ ATTRIBUTES NO_ARG_CHECK :: {name}", f"type(*), dimension(*){intent} :: {name}"]
    if parameter.kind == "callback":
        return [f"external :: {name}"]
    if parameter.kind in STRING_ARRAY_SHAPES:
        return [f"character(len=*) :: {name}{STRING_ARRAY_SHAPES[parameter.kind]}"]
    return [f"{format_type(procedure.function, parameter.kind, False)} :: {name}{format_shape(parameter, False)}"]


def declare_f08_form(parameter: Parameter, procedure: Procedure, has_typed_handles: bool) -> str:
    """Returns the line that declares `parameter` in the modules mpi_f08 and mpix."""
    name = parameter.name
    if is_choice(parameter):
        element_type = TYPES["double"] if parameter.kind == "double" else "type(*)"
        attributes = format_input_intent(parameter) + RETAINED_ATTRIBUTES * procedure.retains_address
        return f"{element_type}, dimension(..){attributes} :: {name}"
    if parameter.kind == "callback":
        return f"procedure({parameter.arguments[0]}) :: {name}"
    if parameter.kind == "pointer":
        return f"type(c_ptr), intent(out) :: {name}"
    if parameter.kind in STRING_ARRAY_SHAPES:
        return declare_integer_form(parameter, procedure)[0]
    type_name = format_type(procedure.function, parameter.kind, has_typed_handles)
    return f"{type_name}{format_intent(parameter)} :: {name}{format_shape(parameter, has_typed_handles)}"


def is_distinguishable(function: Function) -> bool:
    """A large-count form that only widens addresses has the same Fortran kinds as its base, and so is no overload."""
    kinds = [KINDS[item.kind] for item in function.parameters if item.kind in KINDS]
    return not function.is_large or any(kind.c_type == "int" and kind.large_type for kind in kinds)


def list_adapter_symbols(procedure: Procedure) -> list[str]:
    """Returns the symbols through which mpif.h and the module mpi pass descriptors, except those for profiling."""
    if not procedure.has_adapter:
        return []
    names = [name for item in procedure.list_adapters() for name in (item.adapter_name, item.short_adapter_name)]
    return [f"{name.lower()}_" for name in names] + [procedure.format_module_symbol()]


def list_descriptor_symbols(procedure: Procedure) -> list[str]:
    """Returns the symbols of all procedures that read descriptors, except those for profiling."""
    symbols = list_adapter_symbols(procedure)
    function = procedure.function
    if function.glue and procedure.has_descriptors and procedure.has_f08_form and is_distinguishable(function):
        symbols += [f"{name.lower()}_" for name in procedure.list_specific_names()]
    return symbols
