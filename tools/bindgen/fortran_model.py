"""Which functions and parameters Fortran has, and the names of its specific procedures."""

import zlib
from dataclasses import dataclass, field, replace

from bindgen.kinds import KINDS
from bindgen.model import Chapter, ConstantGroup, Function, Parameter

CHOICE_KINDS = ("address", "blocks", "buffer")
REQUEST_KINDS = ("request", "persistent_request")
HANDLE_TYPES = ["Comm", "Datatype", "Errhandler", "File", "Group", "Info", "Message", "Op", "Request", "Session", "Win"]
C_ONLY_CONSTANT_PREFIXES = ("MPI_T_", "MPI_F_")


@dataclass(frozen=True)
class Procedure:
    """The Fortran view of a function."""

    function: Function
    # Selects the adapter that only code with promoted real kinds calls.
    is_promoted: bool = field(default=False, compare=False)

    @property
    def parameters(self) -> list[Parameter]:
        return [item for item in self.function.parameters if not is_command_line(item)]

    @property
    def has_error_argument(self) -> bool:
        return self.function.return_kind is None and "variadic" not in self.function.attributes

    @property
    def argument_names(self) -> list[str]:
        return [item.name for item in self.parameters] + ["ierror"] * self.has_error_argument

    @property
    def is_large_overload(self) -> bool:
        """Whether this is a large-count form that mpi_f08 offers under the name of the base function."""
        return self.function.name.endswith("_c") and all(item.kind != "callback" for item in self.parameters)

    @property
    def generic_name(self) -> str:
        return self.function.name.removesuffix("_c") if self.is_large_overload else self.function.name

    @property
    def has_integer_form(self) -> bool:
        """Whether mpif.h and the module mpi have the function."""
        return not self.function.name.endswith("_c")

    @property
    def has_f08_form(self) -> bool:
        return not self.function.attributes & {"legacy", "removed"}

    @property
    def has_descriptors(self) -> bool:
        return any(is_choice(item) for item in self.parameters)

    def list_specific_names(self) -> list[str]:
        """Returns the procedure of mpi_f08. An extension with handles has a second one that takes them as integers."""
        has_overload = self.function.is_extension and any(KINDS[item.kind].is_handle for item in self.parameters)
        suffixes = ["_f08", "_f"] if has_overload else ["_f08"]
        return [self.function.name + suffix + "ts" * self.has_descriptors for suffix in suffixes]

    @property
    def request(self) -> Parameter | None:
        """The request that the call creates."""
        return next((item for item in self.parameters if item.kind in REQUEST_KINDS and item.direction == "out"), None)

    @property
    def retains_address(self) -> bool:
        """Whether the address of a buffer outlives the call."""
        choices = [item for item in self.parameters if is_choice(item)]
        retains_address = self.request or any(item.modifiers & {"retained", "location", "fetched"} for item in choices)
        return bool(self.function.glue and choices and retains_address)

    @property
    def has_adapter(self) -> bool:
        """Whether mpif.h and the module mpi can pass descriptors to a procedure that then calls the integer form."""
        is_standard = self.has_integer_form and self.has_f08_form and not self.function.is_extension
        return bool(self.function.glue and is_standard and self.has_descriptors)

    def list_adapters(self) -> list["Procedure"]:
        return [self, replace(self, is_promoted=True)]

    @property
    def adapter_name(self) -> str:
        """The specific procedure of the module mpi."""
        return f"{self.function.name}{'_promoted' * self.is_promoted}_fts"

    def format_module_symbol(self, prefix: str = "") -> str:
        """Returns the symbol of the adapter under promoted real kinds, where it is a module procedure (mpi.f90.j2)."""
        name = prefix + self.function.name.lower()
        return f"__libra_mpi_adapters_MOD_{name}_fts" if self.retains_address else f"__mpi_MOD_{name}"

    @property
    def short_adapter_name(self) -> str:
        """The same for mpif.h, where it must fit on one line of 72 columns with all arguments."""
        return f"MPI_D{zlib.crc32(self.adapter_name.encode()):08x}"


def is_command_line(parameter: Parameter) -> bool:
    return parameter.name in ("argc", "argv") and "unused" in parameter.modifiers


def is_choice(parameter: Parameter) -> bool:
    """Whether mpi_f08 passes the parameter as the descriptor of an array of any rank."""
    return parameter.kind in CHOICE_KINDS or (parameter.kind == "double" and parameter.length is not None)


def list_procedures(chapter: Chapter) -> list[Procedure]:
    return [
        Procedure(function)
        for function in chapter.functions
        if "c_only" not in function.attributes and not function.name.startswith("MPI_T_")
    ]


def select_adapted_procedures(procedures: list[Procedure], is_promoted: bool) -> list[Procedure]:
    """Under promoted real kinds, the blocking calls pass descriptors too."""
    selected = (item for item in procedures if item.has_adapter and (is_promoted or item.retains_address))
    return [replace(item, is_promoted=is_promoted) for item in selected]


def convert_constant(name: str, value: str) -> str:
    """A Fortran string has no terminator, so its capacity is one less than in C."""
    return str(int(value, 0) - name.startswith("MPI_MAX_"))


def list_constant_groups(groups: list[ConstantGroup]) -> list[ConstantGroup]:
    """Returns the integer and handle constants, with decimal values."""
    results = []
    for group in groups:
        if group.c_type == "int" or group.c_type.removeprefix("MPI_") in HANDLE_TYPES:
            names = [name for name in group.values if not name.startswith(C_ONLY_CONSTANT_PREFIXES)]
            results.append(replace(group, values={name: convert_constant(name, group.values[name]) for name in names}))
    return [group for group in results if group.values]
