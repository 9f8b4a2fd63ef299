#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "process/output_forwarder.h"
#include "process/partial_lines.h"

namespace libra {

// The read ends or the write ends of a child's output pipes.
struct OutputDescriptors {
  FileDescriptor output;
  FileDescriptor error;  // empty if both streams share `output`

  int get_error_descriptor() const { return error ? error.get() : output.get(); }
};

struct OutputPipes {
  OutputDescriptors read_ends;
  OutputDescriptors write_ends;
};

// Returns whether stdout and stderr are the same file, such as a terminal. Each child then gets a single pipe, which
// keeps the order of its writes.
bool is_output_merged();

OutputPipes create_output_pipes(bool is_merged = is_output_merged());

// Forwards the stdout and stderr of children to those of this process. No method blocks.
class StandardOutput {
 public:
  // Runs on another thread, once for each of STDOUT_FILENO and STDERR_FILENO that cannot be written. Merged streams
  // count as stdout.
  using ErrorHandler = std::function<void(int descriptor, int error_number)>;

  // `label` is as in OutputForwarder.
  explicit StandardOutput(
      const ErrorHandler& on_error = [](int, int) {}, const std::string& label = {});

  void add_child(OutputDescriptors read_ends, int child_id = OutputForwarder::kAnonymousSource,
                 PartialLines lines = {});
  // Runs `handler` on another thread, with the lines by child id.
  void copy_partial_lines(std::function<void(std::map<int, PartialLines>)> handler);
  // As in OutputForwarder, for both streams.
  void hold_partial_lines(bool are_held);
  void print_line(std::string line, int descriptor) { get_forwarder(descriptor).write_line(std::move(line)); }
  // Writes each line of `text` as "mpiexec: LINE".
  void print_message(const std::string& text, int descriptor = STDERR_FILENO);
  // Runs `on_flushed` on another thread once the output that children have produced so far is written.
  void flush(std::function<void()> on_flushed);
  // As in OutputForwarder, for both streams.
  void sync_lines(std::function<void(bool has_written)> on_synced);
  // Makes the next flush wait until the streams that are regular files are on their disks.
  void request_sync();
  bool is_blocked() const {
    return error_forwarder_.is_writing() || (output_forwarder_ && output_forwarder_->is_writing());
  }

 private:
  OutputForwarder& get_forwarder(int descriptor);

  OutputForwarder error_forwarder_;
  std::optional<OutputForwarder> output_forwarder_;
};

}  // namespace libra
