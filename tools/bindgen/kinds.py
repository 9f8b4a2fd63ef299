"""The parameter kinds: their C types, and the functions of src/bindings/arguments.h that convert them."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Kind:
    c_type: str
    large_type: str | None = None  # the type in a _c form, if it differs
    reader: str | None = None  # checks and converts an input; None passes it unchanged
    writer: str = "write_value"  # stores an output
    array_reader: str = "read_array"
    needs_communicator: bool = False  # the reader also takes the call's communicator
    is_handle: bool = False
    is_address: bool = False  # the C type is a pointer in every direction

    def get_c_type(self, is_large: bool) -> str:
        return self.large_type if is_large and self.large_type else self.c_type


def create_handle_kind(c_type: str, noun: str | None = None, array_reader: str = "read_array") -> Kind:
    reader = noun and f"read_{noun}"
    return Kind(c_type, reader=reader, writer=f"write_{noun}", array_reader=array_reader, is_handle=True)


KINDS = {
    "int": Kind("int"),
    "index": Kind("int"),  # 1-based in Fortran
    "logical": Kind("int", reader="read_logical"),
    "length": Kind("int", reader="read_length"),
    "dimension_count": Kind("int", reader="read_dimension_count"),
    "string_length": Kind("int"),
    "int64": Kind("int64_t"),
    "double": Kind("double"),
    "aint": Kind("MPI_Aint"),
    "offset": Kind("MPI_Offset"),
    "count": Kind("int", "MPI_Count", "read_count", "write_count", "read_counts"),
    "large_count": Kind("MPI_Count", reader="read_count"),
    "stride": Kind("int", "MPI_Count", array_reader="read_wide_array"),
    "displacement": Kind("int", "MPI_Aint", array_reader="read_wide_array"),
    "byte_offset": Kind("MPI_Aint", "MPI_Count", array_reader="read_wide_array"),
    "destination": Kind("int", reader="read_destination", needs_communicator=True),
    "source": Kind("int", reader="read_source", needs_communicator=True),
    "root": Kind("int", reader="read_root", needs_communicator=True),
    "tag": Kind("int", reader="read_tag"),
    "receive_tag": Kind("int", reader="read_receive_tag"),
    "weight": Kind("int", array_reader="read_weights"),
    "rank_range": Kind("int"),
    "status": Kind("MPI_Status", reader="read_status", is_address=True),
    "string": Kind("char", reader="read_string", is_address=True),
    "address": Kind("void", is_address=True),
    "buffer": Kind("void", is_address=True),
    "blocks": Kind("void", is_address=True),
    "pointer": Kind("void", writer="write_pointer", is_address=True),
    "attribute": Kind("void", is_address=True),
    "callback": Kind("void", is_address=True),
    "comm": create_handle_kind("MPI_Comm", "communicator"),
    "datatype": create_handle_kind("MPI_Datatype", "datatype", "read_datatypes"),
    "errhandler": create_handle_kind("MPI_Errhandler", "error_handler"),
    "group": create_handle_kind("MPI_Group", "group"),
    "info": create_handle_kind("MPI_Info", "info"),
    "op": create_handle_kind("MPI_Op", "operation"),
    "request": create_handle_kind("MPI_Request", "request"),
    "persistent_request": create_handle_kind("MPI_Request", "request"),
    "message": create_handle_kind("MPI_Message"),
    "file": create_handle_kind("MPI_File", "file"),
    "session": create_handle_kind("MPI_Session"),
    "win": create_handle_kind("MPI_Win", "window"),
}
