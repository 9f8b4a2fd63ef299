# The part of f951.sh that keeps the optimizer from holding stale values of variables whose addresses the library
# retains. See inspect_retention.awk. A module's records follow the compressed data of its .mod file, where gfortran
# ignores them.
explicit_points_to_option=$points_to_option
guard_message="procedures outside modules register their arguments and save or restore checkpoints - put them in a \
module or compile all Fortran files with -fno-tree-pta"
module_records=$work_directory/module_records
printf '%s\n' "$module_search_path" | while IFS= read -r search_directory; do
  LC_ALL=C grep -ahsE '^#(retains|saves) ' -- "$search_directory"/*.mod
done >"$module_records"

may_retain_addresses() {
  grep -Eq 'mpix_checkpoint_|mpi_(i[a-z_]*(recv|cast|gather|scatter|toall|reduce|scan)|[a-z_]*_init|d[0-9a-f]{8})' "$dump" && return
  [ -s "$module_records" ] || return
  { cut -d ' ' -f 2 "$module_records"; if grep -q 'registration$' "$module_records"; then echo '_vptr->'; fi; } |
    grep -qFf - "$dump"
}

# Arguments: those of run_compiler. Appends to findings.
inspect_retention() {
  flow_dump=$work_directory/flow_dump
  : >"$flow_dump"
  run_compiler "$@" -w -O0 -fno-lto -o /dev/null -dumpdir "$work_directory/" -dumpbase unused \
    "-fdump-tree-original=/dev/null" "-fdump-tree-cfg-asmname=$flow_dump" <"$input_file" >/dev/null 2>&1
  is_submodule=$(LC_ALL=C grep -cis '^[[:space:]]*submodule[[:space:]]*(' "$source_file" <"$input_file")
  findings="$findings
$(cat "$directory/procedures.txt" "$module_records" "$flow_dump" |
    LC_ALL=C awk -v is_submodule="$is_submodule" -f "$directory/inspect_retention.awk")" || exit
}

append_module_records() {
  has_finding record || return 0
  printf '%s\n' "$findings" | sort | while read -r finding module record; do
    if [ "$finding" = "<record>" ]; then printf '\n%s\n' "$record" >>"${module_directory:-.}/$module.mod" || exit; fi
  done
}

# A caller may see a procedure only through a module that re-exports it, so each module of this file repeats the
# records of the procedures that it names.
append_imported_records() {
  [ -s "$module_records" ] || return 0
  source_text=$source_file
  if [ "$input_file" != /dev/null ]; then source_text=$input_file; fi
  LC_ALL=C tr 'A-Z\r;!' 'a-z   ' <"$source_text" | awk '$1 == "module" && $2 != "procedure" { print $2 }' |
    while read -r module; do
      module_file=${module_directory:-.}/$module.mod
      [ -f "$module_file" ] || continue
      gzip -dcq <"$module_file" >"$work_directory/module_text"
      sort -u "$module_records" | while read -r kind symbol details; do
        origin=${symbol%%_MOD_*}
        if [ "$origin" != "__$module" ] && grep -qF "'${symbol#*_MOD_}'" "$work_directory/module_text"; then
          printf '\n%s\n' "$kind $symbol $details" >>"$module_file" || exit
        fi
      done || exit
    done
}

list_link_guards() {
  [ -z "$explicit_points_to_option" ] || return 0
  for guard in external_registration external_save; do if has_finding $guard; then echo $guard; fi; done
}

reject_conflicting_link_guards() {
  [ "$(list_link_guards | wc -l)" = 2 ] || return 0
  printf '%s\n' "$source_file: Error: $guard_message" >&2
  exit 1
}

# A caller of external procedures of both kinds cannot know that it has a registered variable, so such a program must
# not link. Each kind defines one symbol, the message, in a section group of its own, of which the linker keeps one copy.
# Arguments: a file with assembly code.
append_link_guards() {
  for guard in $(list_link_guards); do
    printf '\t.section .rodata.libra_%s,"aG",%%progbits,libra_%s,comdat\n' "$guard" "$guard"
    printf '\t.globl "%s"\n\t.hidden "%s"\n"%s":\n\t.byte 0\n' "$guard_message" "$guard_message" "$guard_message"
  done >>"$1"
}
