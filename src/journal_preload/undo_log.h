#pragma once

#include "file_journal/record.h"
#include "journal_preload/system_calls.h"

namespace libra::file_journal {

// One log of file_journal/record.h, which is created if it is missing. Use it only during a Recording. The methods
// return a negated error number, or 0.
class UndoLog {
 public:
  // `directory` outlives the object.
  UndoLog(const char* directory, const char* prefix, std::uint64_t key);

  // Returns false unless the log starts with an intact record, which has the path `path` if that is not empty.
  bool read_first_record(RecordHeader& header, std::string_view path = {}) const;
  long append_record(RecordHeader header, std::string_view path, ByteView data = {}) const;
  // Makes the records of all processes and the entries of the directory durable.
  long sync_records() const;
  // The same for a log whose entry is durable.
  long sync_data() const { return invoke_system_call(SYS_fdatasync, file_.get()); }

 private:
  const char* directory_;
  RawFile file_;
};

}  // namespace libra::file_journal
