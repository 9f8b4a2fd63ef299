// The reports of many ranks, in which equal sets of ranks exist once: in memory, and in the encoded form.
#pragma once

#include "deadlock/wait_report.h"

namespace libra {

class ReportBatch {
 public:
  void add_reports(std::vector<WaitReport> reports);
  // `bytes` is a result of encode_reports.
  void add_encoded_reports(ByteView bytes);
  std::vector<WaitReport> take_reports() { return std::move(reports_); }

 private:
  void share_set(RankSet& ranks) { ranks = *sets_.insert(ranks).first; }

  std::set<RankSet> sets_;
  std::vector<WaitReport> reports_;
};

Bytes encode_reports(std::vector<WaitReport> reports);

}  // namespace libra
