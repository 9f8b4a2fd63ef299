# Reads procedures.txt and then gfortran's -fdump-fortran-original of a source file with promoted reals. A scope that gets
# the module mpi through modules with and without promoted reals has the declarations of the first, and those without
# do not notice MPI_REAL for a promoted REAL. If the file reads the promoted module at all, this prints
# "<mixed_variants> CALL PROCEDURE" for each such call, unless its buffers or its datatypes prove it right.
$1 == "#datatype" { is_default_real[$2] = 1; next }
$1 == "#procedure" { procedures[$2] = $0; next }

# The variable is in a common block, which neither an ONLY list nor PRIVATE hides.
/symbol: 'libra_promoted_module_marker'/ { has_promoted_module = 1 }

$1 == "procedure" && $2 == "name" { scope_names[index($0, "p")] = $4 }
$1 == "code:" { procedure = scope_names[index($0, "c") - 2] }
$1 == "symtree:" { split($0, parts, "'"); symbol = parts[4] }
$1 == "type" && $2 == "spec" { record_type(symbol, $4 " " $5) }
# A component of a derived type.
/^ *\([^ ]+ \([A-Z]/ { record_type(substr($1, 2), $2 " " $3) }
# The promoted module declares module procedures instead.
$1 == "attributes:" && / EXTERNAL .*USE-ASSOC\((mpi|libra_mpi_adapters)\)/ { is_unchecked[symbol] = 1 }
$1 == "Formal" && $2 == "arglist:" && symbol in is_unchecked { dummy_arguments[symbol] = $0 }
match($0, /CALL p?mpi_[a-z0-9_]+ /) { inspect_call(substr($0, RSTART + 5, RLENGTH - 6), substr($0, RSTART + RLENGTH)) }

END { if (has_promoted_module) printf "%s", findings }

# Scopes are not told apart, so a name counts as narrow only if all its declarations so far are.
function record_type(name, type) {
  if (!(name in is_narrow)) is_narrow[name] = 1
  if (type !~ /^\((INTEGER|LOGICAL|CHARACTER|(REAL|COMPLEX) 4)/) is_narrow[name] = 0
}

# Fills `arguments` from "((first) (name = second))", without keywords, strings and anything in inner parentheses.
function split_arguments(text, arguments,    position, character, depth, count) {
  gsub(/'[^']*'/, "", text)
  for (position = 1; position <= length(text); position++) {
    character = substr(text, position, 1)
    if (character == "(" && ++depth == 2) arguments[++count] = ""
    else if (character == ")") depth--
    else if (depth == 2) arguments[count] = arguments[count] character
  }
  for (; count > 0; count--) sub(/^[a-z_]+ = /, "", arguments[count])
}

# The argument is a variable, as in "scope:cells % depth", whose type is no wider than that of MPI_REAL.
function is_narrow_variable(argument) {
  if (argument !~ /^[^ :[]+:[a-z0-9_$]+( % [a-z0-9_$]+)*$/) return 0
  sub(/.*[ :]/, "", argument)
  return argument in is_narrow && is_narrow[argument]
}

function inspect_call(name, text,    key, arguments, fields, names, position, has_wide_buffer, has_default_datatype) {
  key = name "_"
  sub(/^p/, "", key)
  if (!(name in dummy_arguments && key in procedures)) return
  split_arguments(text, arguments)
  for (position = split(procedures[key], fields, " "); position >= 6; position--) {
    if (!is_narrow_variable(arguments[fields[position]])) has_wide_buffer = 1
  }
  for (position = split(dummy_arguments[name], names, " ") - 2; position > 0; position--) {
    if (names[position + 2] !~ /types?$/) continue
    if (arguments[position] !~ /^[0-9]+$/ || arguments[position] in is_default_real) has_default_datatype = 1
  }
  if (has_wide_buffer && has_default_datatype) {
    findings = findings "<mixed_variants> " toupper(fields[3]) " " (procedure == "MAIN__" ? "the main program" : procedure) "\n"
  }
}
