"""Usage: python3 -m bindgen API_DIRECTORY OUTPUT_DIRECTORY"""

import argparse
import sys
from dataclasses import replace
from pathlib import Path

import jinja2

from bindgen.c_signature import format_signature
from bindgen.entry_point import plan_entry_point
from bindgen.model import Chapter
from bindgen.table_parser import TableError, read_chapters, read_constants


def create_environment() -> jinja2.Environment:
    environment = jinja2.Environment(
        loader=jinja2.FileSystemLoader(Path(__file__).parent / "templates"),
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
        keep_trailing_newline=True,
    )
    environment.filters.update(format_signature=format_signature, plan_entry_point=plan_entry_point)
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
    chapters = [select_c_functions(chapter) for chapter in read_chapters(api_directory)]
    constant_groups = read_constants(api_directory)
    for path in map(Path, ["include/mpi.h", "include/mpix.h", "generated/functions.md"]):
        text = environment.get_template(f"{path.name}.j2").render(chapters=chapters, constant_groups=constant_groups)
        write_if_changed(output_directory / path, text)
    for chapter in chapters:
        text = environment.get_template("entry_points.cpp.j2").render(chapter=chapter)
        write_if_changed(output_directory / "generated" / f"{chapter.name}.cpp", text)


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
