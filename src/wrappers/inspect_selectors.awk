# Reads gfortran's -fdump-fortran-original of a source file and then the findings of inspect_calls.awk. Prints
# "<unproven_associate_name> CALL PROCEDURE" for each ASSOCIATE name that is passed by address and not proven contiguous.
# The proof is a whole allocatable array, or a first stride of 1 and a selector that is a whole array or has the form
# (:, :, lower:upper, index, index). A CONTIGUOUS variable has that stride.
# Scopes are not told apart, so the proof must hold for all entities of that name.
$1 == "symtree:" { split($0, parts, "'"); symbol = parts[4] }
$1 == "attributes:" { unallocatable_counts[symbol] += !/ALLOCATABLE/; noncontiguous_counts[symbol] += !/CONTIGUOUS/ }
# A component of a derived type.
/^ *\([^ ]+ \([A-Z]/ { unallocatable_counts[substr($1, 2)] += !/ALLOCATABLE/ }
$1 == "ASSOCIATE" { inspect_statement($0) }

$1 == "<alias>" && (may_have_gaps[$2] || ($2 in needs_unit_stride && $3 != "unit_stride")) {
  sub(/^[^ ]+ [^ ]+ [^ ]+/, "<unproven_associate_name>")
  if (!is_reported[$0]++) print
}

# The form is "ASSOCIATE  name = scope:array(: , scope:index) name = ...".
function inspect_statement(text,    name) {
  while (match(text, / [a-z][a-z0-9_$]* = /)) {
    name = substr(text, RSTART + 1, RLENGTH - 4)
    text = substr(text, RSTART + RLENGTH)
    inspect_selector(name, match(text, / [a-z][a-z0-9_$]* = /) ? substr(text, 1, RSTART - 1) : text)
  }
}

function inspect_selector(name, selector,    array) {
  if (match(selector, /[a-z0-9_$]+\(FULL\) *$/)) {
    array = substr(selector, RSTART)
    sub(/\(.*/, "", array)
    if (array in unallocatable_counts && unallocatable_counts[array] == 0) return
  }
  array = selector
  sub(/^[^:]*:/, "", array)
  sub(/\(.*/, "", array)
  # Replaces each variable, and then each simple index expression, with V.
  gsub(/[A-Za-z_][A-Za-z0-9_@$]*:[a-z][a-z0-9_$]*/, "V", selector)
  gsub(/\([-+] V [0-9_]+\)/, "V", selector)
  gsub(/__convert_i[0-9]+_i[0-9]+\[\[\(\(V\)\)\]\]/, "V", selector)
  if (selector !~ /^V\([^()]*\) *$/ || !(array in noncontiguous_counts) || noncontiguous_counts[array] > 0) needs_unit_stride[name] = 1
  may_have_gaps[name] += selector !~ /\((FULL|(: , )*[^,:()]*:[^,:()]*( , [^,:()]+)*)\) *$/
}
