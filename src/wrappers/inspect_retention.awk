# Finds out whether the optimizer may keep a stale value of a variable whose address a procedure retains
# (journal/fortran-points-to-analysis.md). gfortran assumes that no procedure keeps the address of an argument without
# TARGET, which matters only for the automatic variables of the caller.
#
# Reads procedures.txt, the records of the visible modules, and then gfortran's -fdump-tree-cfg-asmname of a source file.
# A record is one of:
#   #retains SYMBOL INDEX registration|request    the procedure returns while the library has the address of that argument
#   #saves SYMBOL                                 the procedure can save or restore a checkpoint
# Prints:
#   <retained_variable>         the file must be compiled without the points-to analysis
#   <record> MODULE RECORD      a record for that module's .mod file
#   <external_registration>     a procedure outside modules registers an argument, which its callers cannot know
#   <external_save>             a procedure outside modules saves or restores, which its callers cannot know
#
# The nodes of the graph are variables and parameters. An edge leads to each node that an address may have come from.
BEGIN { name_pattern = "[A-Za-z_][A-Za-z0-9_$]*(\\.[0-9]+(_[0-9]+)?)?" }

$1 ~ /^#.*datatype$/ { next }
$1 == "#procedure" {
  mpi_calls[$2] = $0
  if ($4 == "retained" && $3 !~ /send(_init)?$|_address$|_free_mem$|attach/) is_nonblocking_receive[$3] = 1
  next
}
$1 == "#retains" { add_root($4, $2 " #" $3, 1); next }
$1 == "#saves" { saves[$2] = 1; next }

/^;; Function / {
  procedure = $4
  gsub(/[(,]/, "", procedure)
  is_defined[procedure] = 1
  next
}
/^[a-z].* \(.*\)$/ { read_parameters(); next }
!/^  [^ ]/ || /^  (if|switch|goto|return|else|<|\/\/)/ { next }
{
  gsub(/"([^"\\]|\\.)*"/, "\"\"")
  statement = substr($0, 3)
  target = ""
  if (separator = index(statement, " = ")) {
    target = substr(statement, 1, separator - 1)
    statement = substr(statement, separator + 3)
  }
  if (statement ~ "^" name_pattern " \\(.*\\);") read_call(statement)
  else if (target == "") read_declaration(statement)
  else if (target !~ /^static |\.(dim\[|span$|offset$|dtype)/) add_edge(get_node(target), get_node(statement))
}

END {
  propagate_to_callers(saves)
  propagate_to_callers(completes)
  for (root in roots) visit_root(root)
  # A call through a binding or a pointer can reach any procedure that registers an argument.
  if (has_registering_procedure) for (node in indirect_parameters) visit_node("indirect", node, 1)
  for (symbol in saves) {
    if (!(symbol in is_defined)) continue
    has_save = 1
    report_procedure(symbol, "#saves " symbol, "external_save")
  }
  # So can a call of a procedure that has no module.
  if (has_save) for (node in unknown_parameters) if (!(unknown_parameters[node] in is_defined)) visit_node("unknown", node, 1)
}

function report_finding(line) {
  if (!is_reported[line]++) print line
}

function add_root(kind, node, is_behind_procedure) {
  roots[kind SUBSEP node SUBSEP is_behind_procedure] = 1
  if (kind == "registration" && is_behind_procedure) has_registering_procedure = 1
}

function add_edge(node, source) {
  if (node != "" && source != "" && !has_edge[node, source]++) sources[node, ++source_counts[node]] = source
}

# Returns the node of the variable that `expression` is a part of, or points into.
function get_node(expression) {
  sub(/MEM( <[^>]*>)? ?\[\([^ ]*( [^ )]*)*\)/, "", expression)
  sub(/^\(.*\) /, "", expression)
  # An internal procedure reaches the variables of its host through a structure.
  if (sub(/(FRAME|CHAIN)\.[0-9]+(\.|->)/, "", expression) && match(expression, name_pattern))
    return "frame " substr(expression, RSTART, RLENGTH)
  if (expression ~ /^(&?"|[0-9{])/ || !match(expression, name_pattern)) return ""
  return procedure " " substr(expression, RSTART, RLENGTH)
}

# Fills `items` with the comma-separated items in the parentheses that follow the first " (" of `text`.
function split_list(text, items,    parts, part_count, part_index, count, depth) {
  text = substr(text, index(text, " (") + 2)
  sub(/\);.*|\)$/, "", text)
  part_count = split(text, parts, ", ")
  for (part_index = 1; part_index <= part_count; part_index++) {
    text = parts[part_index]
    if (depth == 0) items[++count] = text
    else items[count] = items[count] ", " text
    depth += gsub(/[(<]/, "", text) - gsub(/\)|[^-]>/, "", text)
  }
  return count
}

function read_parameters(    parameters, parameter_index, name) {
  for (parameter_index = split_list($0, parameters); parameter_index > 0; parameter_index--) {
    name = parameters[parameter_index]
    sub(/.* /, "", name)
    parameter_indices[procedure " " name] = parameter_index
  }
}

function read_declaration(text,    scope) {
  if (text ~ /^static /) return
  scope = sub(/ \[value-expr: FRAME.*/, "", text) ? "frame" : procedure
  sub(/(\[[^]]*\])*;?$/, "", text)
  sub(/.* /, "", text)
  # The names of temporaries have a number.
  if (text !~ /\./) is_automatic[scope " " text] = 1
}

function read_call(text,    symbol, arguments, argument_index, node) {
  symbol = substr(text, 1, index(text, " (") - 1)
  argument_index = split_list(text, arguments)
  if (sub(/^pmpi/, "mpi", symbol) + (symbol in mpi_calls) || symbol ~ /^mpix?_(wait|test|checkpoint_)/)
    return read_mpi_call(symbol, arguments)
  if (symbol ~ /^(_gfortran_internal_pack|realloc)$/) return add_edge(get_node(target), get_node(arguments[1]))
  if (symbol ~ /^(_gfortran|__builtin|__[a-z]*san_|GOMP_|free$|mem(cpy|set|move|cmp)$|mpix?_)/) return
  if (symbol ~ /^_[0-9]+$|\.[0-9]+_[0-9]+$/ || (procedure " " symbol) in parameter_indices) symbol = "*"
  calls[procedure, symbol] = 1
  for (; argument_index > 0; argument_index--) {
    node = symbol " #" argument_index
    add_edge(node, get_node(arguments[argument_index]))
    if (symbol == "*") indirect_parameters[node] = 1
    if (symbol !~ /_MOD_/) unknown_parameters[node] = symbol
  }
}

function read_mpi_call(symbol, arguments,    fields, field_index) {
  if (symbol ~ /^mpix_checkpoint_(i?save|restore)/) saves[procedure] = 1
  if (symbol ~ /^mpi_(wait|test)/) completes[procedure] = 1
  if (symbol ~ /^mpix_checkpoint_register/) add_root("registration", get_node(arguments[2]), symbol !~ /_f08ts_$/)
  if (!(symbol in mpi_calls)) return
  field_index = split(mpi_calls[symbol], fields, " ")
  sub(/_c$/, "", fields[3])
  if (!(fields[3] in is_nonblocking_receive)) return
  # The plain mpif.h has no interface with TARGET.
  for (; field_index >= 6; field_index--) add_root("request", get_node(arguments[fields[field_index]]), fields[4] == "retained")
}

# Adds to the set `procedures` every procedure of this file that can call one of them.
function propagate_to_callers(procedures,    has_changed, call, ends) {
  do {
    has_changed = 0
    for (call in calls) {
      split(call, ends, SUBSEP)
      if (ends[2] in procedures && !(ends[1] in procedures)) has_changed = procedures[ends[1]] = 1
    }
  } while (has_changed)
}

function visit_root(root,    parts) {
  split(root, parts, SUBSEP)
  visit_node(parts[1], parts[2], parts[3] + 0)
}

# `is_behind_procedure` tells whether the address reaches the library through an argument without TARGET.
function visit_node(kind, node, is_behind_procedure,    source_index, symbol) {
  if (node == "" || is_visited[kind, node, is_behind_procedure]++) return
  if (is_behind_procedure && node in is_automatic) report_finding("<retained_variable>")
  for (source_index = source_counts[node]; source_index > 0; source_index--)
    visit_node(kind, sources[node, source_index], is_behind_procedure)
  if (!(node in parameter_indices)) return
  symbol = substr(node, 1, index(node, " ") - 1)
  if (kind == "request" && symbol in completes) return
  if (kind == "registration") has_registering_procedure = 1
  if (kind != "unknown")
    report_procedure(symbol, "#retains " symbol " " parameter_indices[node] " " (kind == "request" ? kind : "registration"),
                     kind == "registration" ? "external_registration" : "")
  visit_node(kind, symbol " #" parameter_indices[node], 1)
}

# A file with the main program is taken to have all callers of its external procedures. The module of a submodule's
# procedure has been written before.
function report_procedure(symbol, record, external_finding) {
  if (symbol ~ /\.[0-9]+$/) return
  if (!is_submodule && match(symbol, /_MOD_/)) report_finding("<record> " substr(symbol, 3, RSTART - 3) " " record)
  else if (external_finding != "" && !("MAIN__" in is_defined)) report_finding("<" external_finding ">")
}
