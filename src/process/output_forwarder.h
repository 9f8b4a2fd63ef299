// Copies several pipes to one descriptor on its own thread, by whole lines.
//
// Without a label, bytes are never changed, dropped or reordered within a source. An incomplete line is written when
// its source has been silent for a short time, has ended, or exceeds the memory limit; the tail of a full stdio buffer
// waits for the next. Writes block, so a slow reader throttles the sources through their pipes and never the caller. A
// write that fails loses its bytes, but later ones are tried, since a full disk may have space again.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "network/event_loop.h"

namespace libra {

class OutputForwarder {
 public:
  static constexpr int kAnonymousSource = -1;

  // Runs once, on the forwarder's thread, with the errno of the first failed write.
  using ErrorHandler = std::function<void(int error_number)>;

  // `label`, with the source's id for each "%r", starts every line of a source that has an id.
  explicit OutputForwarder(int destination, ErrorHandler on_error = {}, std::string label = {});
  ~OutputForwarder();

  // These are thread-safe and never block.
  // `partial_line` precedes the bytes of the pipe.
  void add_source(FileDescriptor pipe, int source_id = kAnonymousSource, std::string partial_line = {});
  // Reads what the sources hold now. `handler` runs on the forwarder's thread, with their incomplete lines by id.
  void copy_partial_lines(std::function<void(std::map<int, std::string>)> handler);
  // While the present sources are held, neither their silence nor their end writes an incomplete line: a process that
  // moves continues its line elsewhere.
  void hold_partial_lines(bool are_held);
  // Writes `line` on a line of its own, after the output that the sources hold now.
  void write_line(std::string line);
  // Writes all that the sources hold now and checks for deferred errors, then runs `on_flushed` on the forwarder's
  // thread.
  void flush(std::function<void()> on_flushed);
  // Writes the complete lines that the sources hold now, and syncs a destination that is a regular file. `on_synced`
  // runs on the forwarder's thread, and learns whether anything was written since the previous call.
  void sync_lines(std::function<void(bool has_written)> on_synced);
  // Makes the next flush wait until a destination that is a regular file is on its disk.
  void request_sync();
  bool is_writing() const { return is_writing_; }

 private:
  struct Source;

  void read_source(Source& source);
  void read_all_sources();
  void drain_sources();
  void append_bytes(Source& source, std::string_view bytes);
  void finish_long_line(Source& source);
  void write_partial_line(Source& source);
  void write_source_bytes(const Source& source, std::string_view bytes);
  void write_bytes(std::string_view bytes);
  void report_error();

  int destination_;
  ErrorHandler on_error_;
  std::string label_;
  EventLoop loop_;
  std::map<Source*, std::shared_ptr<Source>> sources_;
  std::vector<char> read_buffer_;
  std::size_t partial_byte_count_ = 0;
  bool is_at_line_start_ = true;
  int last_source_id_ = kAnonymousSource;
  bool has_failed_ = false;
  bool has_unsynced_bytes_ = false;
  bool should_sync_ = false;
  std::atomic<bool> is_writing_ = false;
  std::thread thread_;
};

}  // namespace libra
