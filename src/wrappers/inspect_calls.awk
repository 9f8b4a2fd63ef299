# Reads procedures.txt and then gfortran's -fdump-tree-original-asmname of a source file, and prints how it passes buffers.
# Each line is "<FINDING> CALL PROCEDURE". A call that keeps a buffer's address and gets no descriptor may have:
#   temporary               a copy that ends with the call
#   inline_copy             a copy if the array is noncontiguous, which the library cannot notice
#   packed_copy             the same through libgfortran, which it can
# Any call that gets no descriptor may have:
#   associate_name          an ASSOCIATE name that may be noncontiguous; gfortran passes only its first address
#   strided_associate_name  one whose selector has a stride in its first dimension
#   packed_pointer          a pointer or CLASS(*) array, whose span gfortran ignores when it packs the array
#   missing_argument        fewer arguments than the procedure has
# The others are:
#   address_by_value        %VAL(address) in place of a descriptor
#   default_real            a use of the value of MPI_REAL or a relative
#   double_precision        the same for MPI_DOUBLE_PRECISION
#   unchecked_real          a call of mpif.h or mpi that may not notice MPI_REAL for a promoted REAL
# These have a symbol in place of CALL:
#   unused_span             a procedure that gets a span which may be undefined, and never a pointer
#   replaceable_symbol      one that the call reaches only through the library, and a profiling library may define
# Each associate_name also has a line "<alias> NAME unit_stride|other_stride CALL PROCEDURE" for inspect_selectors.awk.
BEGIN { name_pattern = "[A-Za-z_][A-Za-z0-9_$]*(\\.[0-9]+)?" }

$1 == "#datatype" { is_default_real[$2 ";"] = is_default_real[$2 "};"] = 1; next }
$1 == "#double_datatype" { is_double_precision[$2 ";"] = is_double_precision[$2 "};"] = 1; next }
# The fields are the symbol, the name of the call, its form, the number of arguments, and the indices of buffers.
# The forms "adapter" and "descriptor" (mpi_f08) pass descriptors; "retained" and "address" do not.
$1 == "#procedure" { procedures[$2] = $0; next }

/^[a-z].* \(/ {
  procedure = $0
  sub(/ \(.*/, "", procedure)
  sub(/.* /, "", procedure)
  needs_span[procedure "_"] = 1
  if (procedure == "MAIN__") procedure = "the main program"
  split("", values)
  split("", is_alias)
  split("", is_strided)
  split("", origins)
  split("", shadows_alias)
  next
}

# A local descriptor belongs to an ASSOCIATE name or a pointer, unless it starts unallocated.
/^ *(static )?struct array[0-9][^ ]* [^ .]+$/ {
  name = remove_suffix($NF, ";")
  # The dump does not show where a BLOCK ends, so a name that shadows an alias stays one.
  if (is_alias[name]) shadows_alias[name] = 1
  is_alias[name] = 1
  is_strided[name] = 0
  origins[name] = name " other_stride"
  delete values[name]
  next
}

$1 ~ /^(__builtin_)?free$/ {
  freed_value = match($0, /D\.[0-9]+/) ? expand_value(substr($0, RSTART, RLENGTH)) : $0
  if (match(freed_value, /atmp\.[0-9]+/)) delete result_findings[substr(freed_value, RSTART, RLENGTH)]
}

{ last_value = $NF; sub(/.*=/, "", last_value) }
last_value in is_default_real { report_finding("default_real") }
last_value in is_double_precision { report_finding("double_precision") }
$2 == "=" { record_assignment($1, remove_suffix(substr($0, index($0, " = ") + 3), ";")); next }
{ symbol = $1; is_profiling_call = sub(/pmpi_/, "mpi_", symbol) }
symbol in procedures { inspect_call() }

END {
  for (name in result_findings) printf "%s", result_findings[name]
  for (symbol in copies_span) if (!(symbol in needs_span)) print "<unused_span> " symbol
  for (symbol in is_replaceable) print "<replaceable_symbol> " symbol
}

function remove_suffix(text, pattern) {
  sub(pattern "$", "", text)
  return text
}

function report_finding(finding,    line) {
  line = "<" finding "> " toupper(call) " " procedure
  if (!is_reported[line]++) print line
}

function format_alias_findings(name,    location) {
  location = toupper(call) " " procedure "\n"
  return "<associate_name> " location "<alias> " origins[name] " " location
}

# Returns the local descriptor whose address field `expression` reads, or "".
function find_descriptor(expression) {
  if (!match(" " expression, " " name_pattern "\\.data")) return ""
  return remove_suffix(substr(expression, RSTART, RLENGTH - 1), "\\.data")
}

function expand_value(expression) {
  if (sub(/^NON_LVALUE_EXPR </, "", expression)) sub(/>$/, "", expression)
  return expression in values ? values[expression] : expression
}

function record_assignment(variable, value,    name, parent) {
  if (variable ~ /^D\.[0-9]+$/ || variable in is_alias) {
    if (values[variable] !~ /_gfortran_internal_pack/) values[variable] = expand_value(value)
  } else if (variable ~ /^parm\.[0-9]+\.(span|dtype)$/) {
    values[variable] = value
  } else if (variable ~ /^arg_ptr\.[0-9]+$/) {
    # An optimizing gfortran packs inline, and assigns the address of the array or that of its copy.
    if (value !~ /atmp\./ && is_packed_pointer(value)) is_pointer_copy[variable] = 1
  } else if (variable ~ /\.dim\[0\]\.stride$/) {
    name = remove_suffix(variable, "\\.dim.*")
    value = expand_value(value)
    if (name ~ /\./) return
    origins[name] = name (value == "1" ? " unit_stride" : " other_stride")
    is_strided[name] = value != "1" && value ~ /^-|(^| \* )-?[0-9]+$|\.dim\[[1-9]\]\.stride/
  } else if (variable ~ /\.data$/) {
    name = remove_suffix(variable, "\\.data")
    if (value == "0B") is_alias[name] = name in shadows_alias
    if (value == "0B" && name ~ /^atmp\./) is_function_result[name] = 1
    if (name !~ /^parm\./) return
    values[variable] = value
    parent = find_descriptor(value)
    is_alias[name] = is_alias[parent]
    is_strided[name] = is_strided[parent]
    origins[name] = origins[parent]
  }
}

# Fills `arguments` from the current line, and returns their number.
function split_arguments(arguments,    text, parts, part_count, part_index, count, depth) {
  text = remove_suffix(substr($0, index($0, "(") + 1), "\\);")
  part_count = split(text, parts, ", ")
  for (part_index = 1; part_index <= part_count; part_index++) {
    text = parts[part_index]
    if (depth == 0) arguments[++count] = text
    else arguments[count] = arguments[count] ", " text
    depth += gsub(/\(/, "", text) - gsub(/\)/, "", text)
  }
  return count
}

function inspect_call(    fields, field_count, field_index, arguments) {
  field_count = split(procedures[symbol], fields, " ")
  call = fields[3]
  if (split_arguments(arguments) < fields[5] + 0) return report_finding("missing_argument")
  if (fields[4] == "adapter" && !is_profiling_call) is_replaceable[call "_"] = 1
  if (symbol == call "_" || symbol == call "_fts_") report_finding("unchecked_real")
  for (field_index = 6; field_index <= field_count; field_index++) inspect_buffer(arguments[fields[field_index]], fields[4])
}

# gfortran computes the address of a section of a pointer in bytes, and that of any other array with an index.
function is_pointer_section(name) {
  return values[name ".data"] ~ /(\.|->)data/ && values[name ".data"] !~ /^\(void \*\) &/
}

function inspect_descriptor(value,    name, span) {
  if (value !~ /^&|struct array/) report_finding("address_by_value")
  if (value ~ /^&(atmp|desc)\.[0-9]+$/) return
  name = substr(value, 2)
  span = values[name ".span"]
  if (span == "" || is_alias[name] || is_pointer_section(name)) needs_span[symbol] = 1
  else if (span ~ /span$/ && span !~ /_data\.span$/ && values[name ".data"] !~ /character/) copies_span[symbol] = 1
  else if (!index(values[name ".dtype"], ".elem_len=" span ",")) needs_span[symbol] = 1
}

function is_packed_pointer(value,    name) {
  if (value ~ /&atmp\./) return 0
  if (match(value, /parm\.[0-9]+/)) name = substr(value, RSTART, RLENGTH)
  return name == "" || is_pointer_section(name) || values[name ".dtype"] ~ /\.type=10/
}

function inspect_buffer(argument, form,    value, name) {
  value = expand_value(argument)
  if (form == "adapter" || form == "descriptor") return inspect_descriptor(value)
  if (value ~ /_gfortran_internal_pack/ && is_packed_pointer(value)) report_finding("packed_pointer")
  if (match(value, /arg_ptr\.[0-9]+/) && substr(value, RSTART, RLENGTH) in is_pointer_copy) report_finding("packed_pointer")
  name = value ~ /\.data$/ ? find_descriptor(value) : ""
  # A copy of a whole descriptor that nothing may alias is that of an allocatable array.
  if (is_alias[name] && !(values[name] != "" && !is_alias[values[name]] && value ~ /restrict\)/)) {
    printf "%s", format_alias_findings(name)
    if (is_strided[name]) report_finding("strided_associate_name")
  } else if (is_alias[name] && values[name] in is_function_result) {
    # gfortran 12 treats a function's pointer result in the same way, except that it does not free it afterwards.
    result_findings[values[name]] = result_findings[values[name]] format_alias_findings(name)
  }
  if (form != "retained") return
  if (name ~ /^atmp\./) report_finding("temporary")
  if (value ~ /arg_ptr\./) report_finding("inline_copy")
  if (value ~ /_gfortran_internal_pack| \? /) report_finding("packed_copy")
}
