"""The API table as data. src/bindings/README.md describes its syntax."""

from dataclasses import dataclass, field, replace


@dataclass(frozen=True)
class Parameter:
    name: str
    kind: str  # a key of kinds.KINDS, or a C type in double quotes
    direction: str = "in"  # in, out or inout
    arguments: tuple[str, ...] = ()  # the words in parentheses after the kind
    length: str | None = None  # the expression in brackets, for an array
    modifiers: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Function:
    name: str
    parameters: tuple[Parameter, ...]
    attributes: frozenset[str] = frozenset()
    return_kind: str | None = None  # None: the function returns an error code
    glue: str | None = None  # None: the function is unsupported
    fortran_glue: str | None = None  # takes the Fortran arguments, in place of the generated conversion
    is_large: bool = False  # the _c form of a function with the attribute `large`
    executor: str | None = None  # the function that receives the result of a collective's glue

    @property
    def is_extension(self) -> bool:
        return self.name.startswith("MPIX_")

    def find_input(self, kind: str) -> Parameter | None:
        """Returns the first scalar parameter of `kind` that is passed by value."""
        inputs = (item for item in self.parameters if item.direction == "in" and item.length is None)
        return next((item for item in inputs if item.kind == kind), None)

    def find_handler_object(self) -> Parameter | None:
        """Returns the file, window or communicator whose error handler gets the errors."""
        if "file_handler" in self.attributes:
            return None
        return self.find_input("file") or self.find_input("win") or self.find_input("comm")

    @property
    def default_handler_object(self) -> str:
        """The handle that selects the error handler if there is no such parameter."""
        if "file_handler" in self.attributes:
            return "MPI_FILE_NULL"
        return "MPI_COMM_WORLD" if "world" in self.attributes else "MPI_COMM_NULL"


@dataclass
class Chapter:
    """One .api file, with the nonblocking, persistent and large-count forms expanded."""

    name: str
    title: str = ""
    includes: list[str] = field(default_factory=list)
    functions: list[Function] = field(default_factory=list)


@dataclass(frozen=True)
class ConstantGroup:
    c_type: str
    title: str
    values: dict[str, str]


def expand_collective(function: Function) -> list[Function]:
    """Returns the blocking, nonblocking and persistent forms of a collective, or else the function itself."""
    if "collective" not in function.attributes:
        return [function]
    base = replace(function, attributes=function.attributes | {"communicates"})
    nonblocking = (Parameter("request", "request", "out"),)
    persistent = (
        Parameter("info", "info", modifiers=frozenset({"unused"})),
        Parameter("request", "persistent_request", "out"),
    )
    return [
        replace(base, executor="run_collective"),
        replace(
            base,
            name="MPI_I" + base.name.removeprefix("MPI_").lower(),
            parameters=base.parameters + nonblocking,
            executor="start_collective",
        ),
        replace(base, name=base.name + "_init", parameters=base.parameters + persistent, executor="prepare_collective"),
    ]


def expand_function(function: Function) -> list[Function]:
    """Returns every function that one table entry stands for."""
    forms = []
    for form in expand_collective(function):
        forms.append(form)
        if "large" in form.attributes:
            forms.append(replace(form, name=form.name + "_c", is_large=True))
    return forms
