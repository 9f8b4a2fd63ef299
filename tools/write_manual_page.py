"""Converts a page of docs/ to a manual page. Usage: write_manual_page.py SOURCE DESTINATION SUMMARY VERSION"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path


def escape_text(text: str) -> str:
    return text.replace("\\", r"\e").replace("-", r"\-")


def convert_text(text: str) -> str:
    """Prints code in bold, and a link to another page as that page's name."""
    text = re.sub(r"\[([^\]]+)\]\(#[^)]*\)", r"\1", text)
    text = re.sub(r"\[([^\]]+)\]\(([^)#]+)[^)]*\)", r"\1 (see \2)", text)
    return r"\&" + re.sub(r"`([^`]+)`", r"\\fB\1\\fR", escape_text(text.replace(r"\|", "|")))


def convert_table(lines: list[str]) -> Iterator[str]:
    """A row becomes a paragraph whose tag is its first cell."""
    header, _, *rows = ([cell.strip() for cell in re.split(r"(?<!\\)\|", line)[1:-1]] for line in lines)
    for row in rows:
        yield from (".TP", convert_text(row[0]), convert_text(row[1]))
        for name, cell in zip(header[2:], row[2:], strict=True):
            if cell:
                yield from (".br", convert_text(f"{name}: {cell}"))


def convert_block(lines: list[str]) -> Iterator[str]:
    if heading := re.fullmatch(r"(#+) (.*)", lines[0]):
        yield f".SH {escape_text(heading[2].upper())}" if heading[1] == "##" else f".SS {escape_text(heading[2])}"
    elif lines[0].startswith(("    ", "```")):
        code = [r"\&" + escape_text(line.removeprefix("    ")) for line in lines if not line.startswith("```")]
        yield from (".PP", ".EX", *code, ".EE")
    elif lines[0].startswith("|"):
        yield from convert_table(lines)
    else:
        yield ".PP"
        for line in lines:
            if item := re.match(r"(-|\d+\.) ", line):
                yield ".IP " + item[1].replace("-", r"\(bu") + " 3"
            yield convert_text(line[item.end() if item else 0 :].strip())


def convert_page(markdown: str, name: str, summary: str, version: str) -> Iterator[str]:
    """The page starts with its title, its synopsis and its description."""
    _, synopsis, *blocks = (block.splitlines() for block in re.split(r"\n\n+", markdown.strip()))
    yield from (f'.TH {name.upper()} 1 "" "Libra {version}" "Libra Manual"', ".nh", ".ad l")
    yield from (".SH NAME", rf"{name} \- {summary}", ".SH SYNOPSIS", *convert_block(synopsis), ".SH DESCRIPTION")
    for block in blocks:
        yield from convert_block(block)
    yield from (".SH SEE ALSO", convert_text("The pages that end in .md are in `share/doc/libra` of the installation."))


if __name__ == "__main__":
    source, destination = map(Path, sys.argv[1:3])
    page = convert_page(source.read_text(encoding="utf-8"), destination.stem, *sys.argv[3:])
    destination.write_text("\n".join(page) + "\n", encoding="utf-8")
