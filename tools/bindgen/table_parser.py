"""Reads the .api files and constants.txt."""

import re
from pathlib import Path

from bindgen.kinds import KINDS
from bindgen.model import Chapter, ConstantGroup, Function, Parameter, expand_function

ATTRIBUTES = frozenset(
    [
        "anytime",
        "c_only",
        "collective",
        "communicates",
        "file_handler",
        "large",
        "legacy",
        "local",
        "no_handler",
        "removed",
        "variadic",
        "with_is_large",
        "world",
    ]
)
MODIFIERS = frozenset(
    [
        "after_first",
        "at_leaf",
        "at_participant",
        "at_root",
        "automatic",
        "f08_only",
        "unchanged",
        "from_sources",
        "in_place",
        "location",
        "raw",
        "fetched",
        "operand",
        "retained",
        "scattered",
        "to_destinations",
        "unused",
    ]
)

FUNCTION_PATTERN = re.compile(
    r"(?P<name>\w+)\((?P<parameters>.*?)\)(?: returns\((?P<return_kind>\w+)\))?"
    r"(?P<attributes>(?: \w+)*)(?: -> (?P<glue>[\w:<>]+))?(?: fortran -> (?P<fortran_glue>[\w<>]+))?"
)
PARAMETER_PATTERN = re.compile(
    r'(?P<name>\w+)(?:: (?:(?P<direction>out|inout) )?(?P<kind>\w+|"[^"]+")'
    r"(?:\((?P<arguments>[\w ]+)\))?(?:\[(?P<length>[^]]+)\])?(?P<modifiers>(?: \w+)*))?"
)


class TableError(Exception):
    pass


def parse_words(text: str | None, allowed_words: frozenset[str]) -> frozenset[str]:
    words = frozenset((text or "").split())
    if not words <= allowed_words:
        raise TableError(f"unknown words {sorted(words - allowed_words)}; expected one of {sorted(allowed_words)}")
    return words


def parse_parameter(text: str) -> Parameter:
    match = PARAMETER_PATTERN.fullmatch(text)
    if match is None:
        raise TableError(f"malformed parameter {text!r}")
    kind = match["kind"] or match["name"]
    if kind not in KINDS and not kind.startswith('"'):
        raise TableError(f"unknown kind {kind!r} in parameter {text!r}")
    arguments = tuple((match["arguments"] or "").split())
    modifiers = parse_words(match["modifiers"], MODIFIERS)
    return Parameter(match["name"], kind, match["direction"] or "in", arguments, match["length"], modifiers)


def parse_function(text: str) -> Function:
    match = FUNCTION_PATTERN.fullmatch(text)
    if match is None:
        raise TableError("malformed function")
    parameters = tuple(parse_parameter(item) for item in match["parameters"].split(", ") if item)
    attributes = parse_words(match["attributes"], ATTRIBUTES)
    return Function(match["name"], parameters, attributes, match["return_kind"], match["glue"], match["fortran_glue"])


def read_entries(path: Path) -> list[str]:
    """Returns the lines without comments. An indented line continues the previous one."""
    text = re.sub(r"\n +", " ", re.sub(r"#.*", "", path.read_text()))
    return [line.strip() for line in text.splitlines() if line.strip()]


def read_chapter(path: Path) -> Chapter:
    chapter = Chapter(path.stem)
    for entry in read_entries(path):
        key, _, value = entry.partition(": ")
        if key == "title":
            chapter.title = value
        elif key == "include":
            chapter.includes += value.split()
        else:
            try:
                chapter.functions += expand_function(parse_function(entry))
            except TableError as error:
                raise TableError(f"{path}: {entry.partition('(')[0]}: {error}") from None
    return chapter


def read_chapters(directory: Path) -> list[Chapter]:
    return [read_chapter(path) for path in sorted(directory.glob("*.api"))]


def read_constants(directory: Path) -> list[ConstantGroup]:
    groups = []
    for entry in read_entries(directory / "constants.txt"):
        if heading := re.fullmatch(r"\[(.+)\] (.+)", entry):
            groups.append(ConstantGroup(heading[1], heading[2], {}))
        else:
            groups[-1].values.update(re.findall(r"(\w+)=(\S+)", entry))
    return groups
