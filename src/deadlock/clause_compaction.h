// Keeps the report of a wait for thousands of ranks small without changing its verdict: beyond the first
// kMaxListedEdgeCount, the edges that differ only in their peers become one edge with ranges of ranks.
#pragma once

#include "deadlock/wait_report.h"

namespace libra {

inline constexpr std::size_t kMaxListedEdgeCount = 16;

// Merges edges within the clause.
void compact_clause(WaitClause& clause);
// Merges clauses of one edge, of which the call needs any one.
void compact_call_clauses(std::vector<WaitClause>& clauses);

}  // namespace libra
