#pragma once

#include <memory>

#include "communicator/communicator.h"
#include "datatype/typed_buffer.h"
#include "io/file_hints.h"
#include "io/file_view.h"
#include "io/io_job.h"
#include "io/system_file.h"

namespace libra::io {

enum class AccessKind { kRead, kWrite };

// One rank's part of a read or a write, in the bytes of the file's data representation, and its outcome so far.
struct Transfer {
  bool is_write() const { return kind == AccessKind::kWrite; }
  StreamRange get_range() const { return {position, buffer.get_byte_count()}; }
  void record_error(const std::optional<Error>& new_error) {
    if (!error) error = new_error;
  }
  // For a read that has met the end of the file at `end_position`.
  void record_end(std::int64_t end_position) { byte_count = std::min(byte_count, end_position - position); }
  // Returns false while `job` runs. A finished one is recorded and reset.
  bool try_finish_job(std::shared_ptr<const IoJob>& job);
  // Reads or writes everything in the calling thread; see direct_access.h.
  void access_directly();

  AccessKind kind = AccessKind::kRead;
  Ref<Communicator> communicator;
  Ref<const SystemFile> file;
  Ref<const FileView> view;
  FileHints hints;
  std::int64_t position = 0;
  TypedBuffer buffer;
  Ref<const Datatype> type;                     // that of `buffer`
  std::unique_ptr<std::byte[]> converted_data;  // the memory of `buffer`, unless the representation is native
  JobThread job_thread = JobThread::kCaller;

  std::int64_t byte_count = 0;
  std::optional<Error> error;
};

// A part of a transfer that advances by polling. It records the errors of the file system in the transfer, and
// continues, so that no other rank waits for this one.
class TransferPhase {
 public:
  virtual ~TransferPhase() = default;
  // Does a bounded amount of work, and returns whether it progressed.
  virtual bool advance() = 0;
  virtual bool is_done() const = 0;
};

}  // namespace libra::io
