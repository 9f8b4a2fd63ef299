// Keeps the report of a wait for thousands of ranks small without changing its verdict: beyond the first
// kMaxListedEdgeCount, the edges that differ only in their peers become one edge with ranges of ranks.
#pragma once

#include <set>

#include "deadlock/wait_report.h"

namespace libra {

inline constexpr std::size_t kMaxListedEdgeCount = 16;

std::vector<RankRange> create_rank_ranges(const std::set<int>& ranks);
// `rank` must exceed all ranks in `ranges`.
void append_rank(std::vector<RankRange>& ranges, int rank);
// Merges edges within the clause.
void compact_clause(WaitClause& clause);
// Merges clauses of one edge, of which the call needs any one.
void compact_call_clauses(std::vector<WaitClause>& clauses);

}  // namespace libra
