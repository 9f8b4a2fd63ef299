// Where a relay writes its node's output while the launcher is unreachable. When a file cannot be written, the log
// continues in the next: D/node-I/output.log, libra-node-I.log in the working directory, then a new temporary file.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "agent/job_description.h"
#include "base/file_descriptor.h"

namespace libra {

class FallbackLog {
 public:
  // The location of the bytes of one append.
  struct Extent {
    std::size_t file_index;
    std::uint64_t offset;
    std::size_t size;
  };

  // `on_loss` runs once, with the cause, when bytes cannot be written to any file or cannot be read again.
  FallbackLog(const JobDescription& job, int slot, std::function<void(const std::string&)> on_loss);

  // Both return nothing if the bytes are lost.
  std::optional<Extent> append_bytes(std::string_view bytes);
  std::optional<std::string> read_extent(const Extent& extent);

  // Writes each line of `text` as "mpiexec: LINE". A failure is no loss, since a launcher that returns prints its own.
  void append_message(const std::string& text);

  // Waits until the appended bytes are on their disks.
  void sync_files();

  bool has_lost_bytes() const { return has_lost_bytes_; }

 private:
  struct File {
    std::string path;
    bool is_name_template = false;
    FileDescriptor descriptor;
  };

  std::optional<Extent> append_to_any_file(std::string_view bytes, std::string& failure_causes);
  Extent append_to_current_file(std::string_view bytes);
  void report_loss(const std::string& cause);

  std::vector<File> files_;
  std::size_t file_index_ = 0;
  std::function<void(const std::string&)> on_loss_;
  bool has_lost_bytes_ = false;
};

}  // namespace libra
