#!/bin/bash
# Checks formatting, lint rules and Python types.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=build-lint

tools/install_packages.sh build test lint
# Debian 12 has no ruff package.
ruff_prefix=${XDG_CACHE_HOME:-$HOME/.cache}/libra/ruff-0.16
export PATH=$PATH:$ruff_prefix/bin
command -v ruff >/dev/null || micromamba create --quiet --yes --prefix "$ruff_prefix" --channel conda-forge ruff=0.16

status=0
git ls-files '*.c' '*.cpp' '*.h' | xargs clang-format --dry-run --Werror || status=1
ruff check . || status=1
ruff format --check . || status=1
git ls-files '*.py' ':!tests' | xargs mypy || status=1
mypy tests/audit/*.py || status=1

# clang-tidy needs the compilation database and the generated headers, but no object file.
cmake -S . -B "$build_directory" -G Ninja -DLIBRA_BUILD_TESTS=ON --log-level=WARNING
cmake --build "$build_directory" --target generated_bindings
git ls-files '*.c' '*.cpp' | xargs python3 tools/run_clang_tidy.py --build-directory "$build_directory" \
  --jobs "${BUILD_JOBS:-$(tools/count_build_jobs.sh)}" || status=1
exit $status
