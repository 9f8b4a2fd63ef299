#!/bin/bash
# Checks formatting, lint rules and Python types. It needs the compilation database of `make test-build`.
set -euo pipefail
cd "$(dirname "$0")/.."

tools/install_packages.sh lint
# Debian 12 has no ruff package.
export PATH=$PATH:$PWD/.cache/ruff/bin
command -v ruff >/dev/null || micromamba create --quiet --yes --prefix "$PWD/.cache/ruff" --channel conda-forge ruff=0.16

git ls-files '*.c' '*.cpp' '*.h' | xargs clang-format --dry-run --Werror
ruff check .
ruff format --check .
git ls-files '*.py' ':!tests' | xargs mypy
mypy tests/audit/*.py
git ls-files '*.c' '*.cpp' | xargs --max-procs "$(nproc)" --max-args 1 clang-tidy --quiet -p build 2> >(grep -v 'warnings\? generated' >&2)
