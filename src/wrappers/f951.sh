#!/bin/sh
# gfortran runs this in place of its compiler f951, because Libra's options name this directory with -B. It thus sees
# the program's options in builds without mpifort too. For each source file, it selects the variant of mpif.h and the
# modules under which the file compiles and passes its buffers correctly (journal/bug-fortran-interface-selection.md).
directory=${0%/*}
variants_directory=$directory/../../include/libra
compiler=$("$COLLECT_GCC" -print-prog-name=f951)
if [ "$compiler" -ef "$0" ]; then compiler=$(unset COMPILER_PATH; "$COLLECT_GCC" -print-prog-name=f951); fi
source_file=$1
# Build systems get only -B from mpifort, or drop some of these options. The program's own options take precedence.
set -- @LIBRA_FORTRAN_COMPILE_OPTIONS@ "$@"

output_file=
module_directory=
private_module_directory=
unexpanded_file=
standard=
is_promoted=false
promotion_option=
has_default_double=false
points_to_option=
module_search_path=".
$(dirname -- "$source_file")"
is_plain=false
is_preprocessing=false
has_tree_dump=false
has_lto=false
is_pic=false
extra_options=
previous_argument=
for argument; do
  case $argument in
    -fdefault-real-* | -freal-[48]-real-*) is_promoted=true promotion_option=$argument ;;
    -fdefault-double-8) has_default_double=true ;;
    -ftree-pta | -fno-tree-pta) points_to_option=$argument ;;
    -std=*) standard=${argument#*=} ;;
    */libra/plain | */libra/plain/) is_plain=true ;;
    -E) is_preprocessing=true ;;
    -fdump-tree-*) has_tree_dump=true ;;
    -flto | -flto=*) has_lto=true ;;
    -fpic | -fPIC) is_pic=true ;;
    # It would give the program a private copy of the common block of MPI_IN_PLACE.
    -fwhole-program) extra_options=-fno-whole-program ;;
  esac
  case $previous_argument in -I | -J | -fintrinsic-modules-path) module_search_path="$module_search_path
${argument#-I}" ;; esac
  shift
  case $previous_argument,$argument in
    -o,*) output_file=$argument ;;
    -J,*) module_directory=$argument ;;
    # These come from Meson (compiler_wrapper.sh.in), and gfortran would warn that the directory does not exist.
    -I,-I) argument= ;;
    -I,-I*) set -- "$@" -I "${argument#-I}" ;;
    -I,*) set -- "$@" -I "$argument" ;;
    *) case $argument in -o | -J | -I) ;; *) set -- "$@" "$argument" ;; esac ;;
  esac
  previous_argument=$argument
done

# The subdirectories of include/libra that override the default bindings, in ascending precedence.
variants=
if $is_promoted; then variants=all_buffers; fi
has_old_standard=false
case $standard in f95 | f2003 | f2008) has_old_standard=true is_plain=true ;; esac
if $is_plain; then
  variants="$variants plain"
  extra_options="$extra_options -fno-inline-arg-packing"
fi

# Arguments: the variants, then those of f951.
run_compiler() {
  selected_variants=$1
  shift
  if [ -n "$unexpanded_file" ] && [ -n "$selected_variants" ]; then
    for argument; do
      shift
      if [ "$argument" = "$source_file" ]; then argument=$unexpanded_file; fi
      set -- "$@" "$argument"
    done
    set -- -I "$(dirname "$source_file")" "$@"
  fi
  if [ -n "$private_module_directory" ]; then
    set -- "$@" -I "${module_directory:-.}" -J "$private_module_directory" -MF /dev/null
  elif [ -n "$module_directory" ]; then
    set -- "$@" -J "$module_directory"
  fi
  for variant in $selected_variants; do set -- -I "$variants_directory/$variant" "$@"; done
  "$compiler" "$@" $extra_options
}

# A pipe can be read only once.
if $is_preprocessing || { [ "$source_file" != - ] && [ ! -f "$source_file" ]; }; then
  run_compiler "$variants" "$@" ${output_file:+-o "$output_file"}
  exit
fi

work_directory=$(mktemp -d 2>/dev/null || mktemp -d -p /tmp 2>/dev/null || mktemp -d -p .) || exit
trap 'rm -rf "$work_directory"' EXIT
trap 'exit 1' HUP INT PIPE TERM
if [ -t 2 ] && [ "${TERM:-dumb}" != dumb ]; then set -- -fdiagnostics-color=always "$@"; fi

input_file=/dev/null
if [ "$source_file" = - ] || [ "$source_file" -ef /dev/stdin ]; then
  input_file=$work_directory/input
  cat >"$input_file" || exit
elif grep -q "^! Libra's Fortran include file" "$source_file" 2>/dev/null; then
  # A separate preprocessor has expanded #include "mpif.h". Its line markers show where a variant must be included.
  unexpanded_file=$work_directory/${source_file##*/}
  LC_ALL=C awk '/^# [0-9]+ "/ { was_header = is_header; is_header = /[\/"]mpif\.h"/ }
    /^# 1 "/ && is_header && !was_header { print "      Include \"mpif.h\"" }
    !is_header' <"$source_file" >"$unexpanded_file" || exit
fi

# Like run_compiler, but writes only the .mod files and the requested dump.
run_front_end() {
  run_compiler "$@" -w -fsyntax-only -o /dev/null -dumpdir "$work_directory/" -dumpbase unused <"$input_file" \
    >"$work_directory/front_end.stdout" 2>/dev/null
}

. "$directory/retention.sh"

# Like run_compiler, after a name for the files that get the compiler's streams. Sets findings: see inspect_calls.awk.
compile_source() {
  log=$work_directory/$1
  shift
  dump=$work_directory/dump
  : >"$dump"
  dump_option=-fdump-tree-original-asmname=$dump
  if $has_tree_dump; then run_front_end "$@" "$dump_option"; else set -- "$@" "$dump_option"; fi
  run_compiler "$@" ${output_file:+-o "$output_file"} <"$input_file" >"$log.stdout" 2>"$log.stderr" || return
  findings=
  if grep -Eq 'mpix?_' "$dump"; then
    findings=$(cat "$directory/procedures.txt" "$dump" | LC_ALL=C awk -f "$directory/inspect_calls.awk") || exit
  fi
  is_outdated=false
  if may_retain_addresses; then inspect_retention "$@"; fi
  if has_finding retained_variable && [ -z "$points_to_option" ]; then
    is_outdated=true points_to_option=-fno-tree-pta
    # Without that analysis, a loop is vectorized only if it may test enough pairs of arrays for overlap at run time.
    extra_options="$extra_options -fno-tree-pta --param=vect-max-version-for-alias-checks=100"
  fi
  # The linker would ignore the edits in an object for link-time optimization.
  if $has_lto && needs_assembly_edits; then
    is_outdated=true has_lto=false
    extra_options="$extra_options -fno-lto"
    # With -flto, the link could still have asked for position-independent code.
    if ! $is_pic; then extra_options="$extra_options -fPIC -fno-semantic-interposition"; fi
  fi
  if $is_outdated; then
    run_compiler "$@" ${output_file:+-o "$output_file"} <"$input_file" >"$log.stdout" 2>"$log.stderr"
  fi
}

needs_assembly_edits() {
  has_finding unused_span || has_finding replaceable_symbol || [ -n "$(list_link_guards)" ]
}

has_finding() {
  case $findings in *"<$1>"*) return 0 ;; esac
  return 1
}

# Exits with an error for each call with the finding $1. $2 is the rest of the message.
reject_finding() {
  has_finding "$1" || return 0
  printf '%s\n' "$findings" | while read -r finding call procedure; do
    if [ "$finding" = "<$1>" ]; then printf '%s\n' "$source_file: Error: in $procedure, a buffer of $call $2" >&2; fi
  done
  exit 1
}

# gfortran rejects some valid buffers for a dummy argument with a descriptor, so this tries the variants with fewer.
# Those cannot notice MPI_REAL for a promoted REAL.
compile_with_fewer_descriptors() {
  if $is_promoted && ! $is_plain && compile_source fallback "" "$@"; then
    variants=
  elif $is_promoted && $is_plain && compile_source fallback plain "$@"; then
    variants=plain
  elif grep -q GENERIC "$work_directory/first.stderr" && compile_source fallback "external plain_module" "$@"; then
    # A generic name cannot be an actual argument, and under the plain mpif.h an undeclared name is a variable.
    variants="external plain_module"
  else
    variants="plain plain_module"
    compile_source fallback "$variants" "$@" || return
  fi
  ! has_finding missing_argument && ! { $is_promoted && has_finding default_real; }
}

# Compiles with the variants $1 if the result has none of the findings $2. The .mod files stay those of $variants, since
# a name that two modules export from different variants is ambiguous.
try_variants() {
  candidate=$1
  excluded_findings=$2
  shift 2
  is_accepted=true
  compile_source candidate "$candidate" "$@" -w || is_accepted=false
  for finding in $excluded_findings; do
    if has_finding "$finding"; then is_accepted=false; fi
  done
  if $is_accepted; then run_front_end "$variants" "$@"; else compile_source candidate "$variants" "$@"; fi
}

needs_descriptors() {
  has_finding associate_name || has_finding packed_pointer
}

has_unchecked_promoted_real() {
  $is_promoted && has_finding default_real && has_finding unchecked_real
}

list_symbols() {
  printf '%s\n' "$findings" | LC_ALL=C awk -v finding="<$1>" '$1 == finding { print $2 }'
}

# Does not rewrite the .mod files, and so fails if a scope gets the bindings from another module of the same file.
try_descriptors_privately() {
  private_module_directory=$work_directory
  compile_source candidate "$@" -w && ! needs_descriptors
  status=$?
  private_module_directory=
  return $status
}

# Arguments: a variant with descriptors in all calls, then those of f951.
try_descriptors() {
  descriptor_variant=$1
  shift
  try_descriptors_privately "$descriptor_variant" "$@" || try_variants "$descriptor_variant" "" "$@"
}

# Leaves out the numbers of temporaries, the constant that names the standard, and strings such as __TIME__ with their lengths.
hash_dump() {
  LC_ALL=C sed -E -e '/^ *static integer.* options\.[0-9]+\[/d; s/\<([A-Z])\.[0-9]+/\1/g' \
    -e '/&"/ { s/"([^"\\]|\\.)*"//g; s/, [0-9]+//g; }' <"$1" | cksum
}

# Sets new_standard to one with assumed rank under which the file compiles to the same code. Fortran 2018 has deleted some
# features and finalizations, and new intrinsics would replace external procedures of the same names.
find_equivalent_standard() {
  private_module_directory=$work_directory
  for new_standard in f2018 gnu ""; do
    if [ -n "$new_standard" ] && run_front_end "$variants" "$@" "-std=$new_standard" "$dump_option.new" &&
      [ "$(hash_dump "$dump")" = "$(hash_dump "$dump.new")" ]; then break; fi
  done
  private_module_directory=
  [ -n "$new_standard" ]
}

# Arguments: an awk script that reads the front end's dump, then those of f951. Appends its output to findings.
inspect_front_end() {
  script=$directory/$1
  shift
  run_front_end "$variants" "$@" -fdump-fortran-original
  findings="$findings
$(printf '%s\n' "$findings" | cat "$directory/procedures.txt" "$work_directory/front_end.stdout" - |
    LC_ALL=C awk -f "$script")" || exit
}

exit_with_log() {
  cat "$work_directory/$1.stderr" >&2
  exit "$2"
}

compile_source first "$variants" "$@"
status=$?
if [ $status != 0 ]; then compile_with_fewer_descriptors "$@" || exit_with_log first $status; fi
cat "$log.stderr" >&2
case $has_default_double,$promotion_option in
  false,-fdefault-* | *,-freal-8-*) is_double_promoted=true ;;
  *) is_double_promoted=false ;;
esac
if { $is_promoted && has_finding default_real; } || { $is_double_promoted && has_finding double_precision; }; then
  echo "$source_file: Warning: under $promotion_option, MPI_REAL still has 4 bytes and MPI_DOUBLE_PRECISION 8;" \
    "pass the datatype of each buffer's actual size, such as MPI_REAL8" >&2
fi
reject_conflicting_link_guards

# A scope that gets the module mpi through modules with and without promoted reals has the interfaces of the first.
if has_unchecked_promoted_real; then
  inspect_front_end inspect_promoted_calls.awk "$@"
  reject_finding mixed_variants "cannot be checked for a promoted REAL, because its scope first gets the module mpi \
from a module without promoted reals; put the other USE statement first, or replace MPI_REAL, MPI_COMPLEX and \
MPI_2REAL in this file with datatypes such as MPI_REAL4 or MPI_REAL8"
fi

if has_finding inline_copy || has_finding temporary; then
  # The library notices a request on the copy of an array section when libgfortran unpacks that copy.
  extra_options="$extra_options -fno-inline-arg-packing"
  compile_source packed "$variants" "$@" -w || exit_with_log packed $?
  reject_finding temporary "is a temporary copy that gfortran frees when the call returns, as it is for an expression \
or a component section such as cells%depth; pass an array of its own, or the first element, such as cells(1)%depth, \
with a derived datatype"
fi

# mpif.h can pass descriptors only under Fortran 2018. The file has already been checked against its own standard.
if $has_old_standard && { needs_descriptors || has_unchecked_promoted_real; } && find_equivalent_standard "$@"; then
  has_old_standard=false
  set -- "$@" "-std=$new_standard" -w
  if $is_promoted; then try_descriptors all_buffers "$@" || exit_with_log candidate $?; fi
fi

if needs_descriptors && ! $is_promoted; then
  try_descriptors descriptors "$@" || exit_with_log candidate $?
elif has_finding address_by_value && ! $is_promoted; then
  try_variants "plain plain_module" "associate_name inline_copy packed_copy temporary" "$@" || exit_with_log candidate $?
fi
reject_finding strided_associate_name "is the ASSOCIATE name of a strided section, of which gfortran passes the wrong \
elements; pass the section itself"
if $has_old_standard && has_finding associate_name; then
  inspect_front_end inspect_selectors.awk "$@"
  reject_finding unproven_associate_name "is an ASSOCIATE name that may be noncontiguous, of which gfortran would pass \
the wrong elements under -std=$standard; pass its selector, use the module mpi, or compile with -std=f2018"
fi

# Arguments: a regular file with the compiler's assembly output.
edit_assembly() {
  # gfortran 14 passes the undefined span of an array that an intrinsic allocated. These entry points ignore it.
  if has_finding unused_span; then
    script=$(for symbol in $(list_symbols unused_span); do printf '%s\n' "s/\\b$symbol\\b/${symbol%_}_dense_/g"; done)
    LC_ALL=C sed -e '/^[[:blank:]]*\.\(ascii\|string\)/b' -e "$script" <"$1" >"$work_directory/assembly" || return
    cat "$work_directory/assembly" >"$1" || return
  fi
  # Without a reference to one of its symbols, the linker omits a profiling library.
  for symbol in $(list_symbols unused_span) $(list_symbols replaceable_symbol); do printf '\t.globl %s\n' "$symbol"; done >>"$1"
  append_link_guards "$1"
}

assembly_file=$output_file
case $output_file in - | /dev/stdout) assembly_file=$log.stdout ;; esac
if needs_assembly_edits && [ -f "$assembly_file" ]; then
  edit_assembly "$assembly_file" || exit
fi
append_imported_records && append_module_records || exit
cat "$log.stdout"
