"""Usage: python3 -m bindgen API_DIRECTORY OUTPUT_DIRECTORY"""

import argparse
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path

import jinja2

from bindgen import fortran_entry_point, fortran_interface, fortran_model, fortran_sections
from bindgen.c_signature import format_signature
from bindgen.entry_point import plan_entry_point
from bindgen.model import Chapter
from bindgen.table_parser import TableError, read_chapters, read_constants

FORTRAN_MODULES = ("libra_mpi_types", "libra_mpi_callbacks", "mpi", "mpi_f08", "mpix")


def create_environment() -> jinja2.Environment:
    environment = jinja2.Environment(
        loader=jinja2.FileSystemLoader(Path(__file__).parent / "templates"),
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
        keep_trailing_newline=True,
    )
    environment.filters.update(format_signature=format_signature, plan_entry_point=plan_entry_point)
    environment.globals.update(model=fortran_model, interface=fortran_interface, conversion=fortran_entry_point)
    environment.globals.update(sections=fortran_sections)
    return environment


def write_if_changed(path: Path, text: str) -> None:
    """An unchanged file keeps its modification time, so that nothing is recompiled."""
    if not path.exists() or path.read_text() != text:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)


def select_c_functions(chapter: Chapter) -> Chapter:
    return replace(chapter, functions=[item for item in chapter.functions if "removed" not in item.attributes])


def generate_files(api_directory: Path, output_directory: Path) -> None:
    environment = create_environment()

    def render_file(path: str, template_name: str = "", **values: object) -> None:
        template = environment.get_template(template_name or f"{Path(path).name}.j2")
        write_if_changed(output_directory / path, template.render(values))

    chapters = read_chapters(api_directory)
    c_chapters = [select_c_functions(chapter) for chapter in chapters]
    constant_groups = read_constants(api_directory)
    for path in "include/mpi.h", "include/mpix.h", "generated/functions.md":
        render_file(path, chapters=c_chapters, constant_groups=constant_groups)
    procedures = [procedure for chapter in chapters for procedure in fortran_model.list_procedures(chapter)]
    nonblocking_procedures = fortran_model.select_adapted_procedures(procedures, is_promoted=False)
    buffer_procedures = fortran_model.select_adapted_procedures(procedures, is_promoted=True)
    render_fortran_file = partial(
        render_file, procedures=procedures, constant_groups=fortran_model.list_constant_groups(constant_groups)
    )
    render_fortran_file("include/mpif.h", adapted_procedures=nonblocking_procedures)
    for name in FORTRAN_MODULES:
        render_fortran_file(f"generated/{name}.f90", adapted_procedures=nonblocking_procedures)
    # src/wrappers/f951.sh selects among these variants.
    adapted_procedures = [item for item in procedures if item.has_adapter]
    render_fortran_file("generated/all_buffers/mpi.f90", adapted_procedures=adapted_procedures, is_promoted=True)
    render_fortran_file("include/libra/all_buffers/mpif.h", adapted_procedures=buffer_procedures)
    render_fortran_file("include/libra/plain/mpif.h", adapted_procedures=[])
    render_fortran_file("include/libra/external/mpif.h", adapted_procedures=[], externals=nonblocking_procedures)
    render_fortran_file("generated/plain_module/mpi.f90", adapted_procedures=[])
    render_fortran_file("generated/all_buffers/mpi_f08.f90", is_promoted=True)
    for path in "generated/descriptors/mpi.f90", "include/libra/descriptors/mpif.h":
        render_fortran_file(path, adapted_procedures=adapted_procedures)
    render_fortran_file("lib/libra-gfortran/procedures.txt")
    for chapter, c_chapter in zip(chapters, c_chapters, strict=True):
        render_file(f"generated/{chapter.name}.cpp", "entry_points.cpp.j2", chapter=c_chapter)
        render_file(f"generated/{chapter.name}_fortran.cpp", "fortran_entry_points.cpp.j2", chapter=chapter)


def main() -> None:
    parser = argparse.ArgumentParser(description="Generates the MPI bindings from the API table.")
    parser.add_argument("api_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    try:
        generate_files(arguments.api_directory, arguments.output_directory)
    except TableError as error:
        sys.exit(f"bindgen: {error}")


main()
