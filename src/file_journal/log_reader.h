#pragma once

#include <string>
#include <vector>

#include "file_journal/record.h"

namespace libra::file_journal {

struct LoggedRecord {
  RecordHeader header;
  std::string path;
  std::string text;               // the data, except that of kBytes
  std::uint64_t data_offset = 0;  // in the log
};

// Returns the intact records of a log in order. It skips the fragments that interrupted appends have left: the changes
// that those were to precede have not happened.
std::vector<LoggedRecord> read_log(const std::string& path, std::size_t max_record_count = SIZE_MAX);

}  // namespace libra::file_journal
