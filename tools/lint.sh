#!/bin/bash
# Checks formatting, lint rules and Python types.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=build-lint

tools/install_packages.sh build test lint

# Installs the conda-forge packages $2... unless they have been, and prints the path of their program $1.
install_program() {
  local prefix=${XDG_CACHE_HOME:-$HOME/.cache}/libra/${2/=/-}
  [ -x "$prefix/bin/$1" ] || micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "${@:2}" >&2
  echo "$prefix/bin/$1"
}
# Debian 12 has no ruff, and its clang-tidy takes five times as long, since it also analyzes system headers.
ruff=$(command -v ruff || install_program ruff ruff=0.16)
clang_tidy=$(install_program clang-tidy clang-tools=22 clang-22)

status=0
git ls-files '*.c' '*.cpp' '*.h' | xargs clang-format --dry-run --Werror || status=1
"$ruff" check . || status=1
"$ruff" format --check . || status=1
git ls-files '*.py' ':!tests' | xargs mypy || status=1
mypy tests/audit/*.py tests/rehearsal/*.py || status=1

# clang-tidy needs the compilation database and the generated headers, but no object file.
cmake -S . -B "$build_directory" -G Ninja -DLIBRA_BUILD_TESTS=ON --log-level=WARNING
cmake --build "$build_directory" --target generated_bindings
git ls-files '*.c' '*.cpp' | xargs python3 tools/run_clang_tidy.py --build-directory "$build_directory" \
  --clang-tidy "$clang_tidy" --jobs "${BUILD_JOBS:-$(tools/count_build_jobs.sh)}" || status=1
exit $status
