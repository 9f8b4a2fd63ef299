#include "process/standard_output.h"

#include <sstream>

#include "process/descriptors.h"

namespace libra {

bool is_output_merged() { return is_same_file(STDOUT_FILENO, STDERR_FILENO); }

OutputPipes create_output_pipes(bool is_merged) {
  Pipe output = create_pipe();
  Pipe error = is_merged ? Pipe() : create_pipe();
  return {{std::move(output.read_end), std::move(error.read_end)},
          {std::move(output.write_end), std::move(error.write_end)}};
}

StandardOutput::StandardOutput(const ErrorHandler& on_error, const std::string& label)
    : error_forwarder_(STDERR_FILENO, std::bind_front(on_error, is_output_merged() ? STDOUT_FILENO : STDERR_FILENO),
                       label) {
  if (!is_output_merged()) output_forwarder_.emplace(STDOUT_FILENO, std::bind_front(on_error, STDOUT_FILENO), label);
}

OutputForwarder& StandardOutput::get_forwarder(int descriptor) {
  return descriptor == STDOUT_FILENO && output_forwarder_ ? *output_forwarder_ : error_forwarder_;
}

void StandardOutput::add_child(OutputDescriptors read_ends, int child_id, PartialLines lines) {
  if (!read_ends.error) lines.output += lines.error;
  get_forwarder(STDOUT_FILENO).add_source(std::move(read_ends.output), child_id, std::move(lines.output));
  if (read_ends.error) error_forwarder_.add_source(std::move(read_ends.error), child_id, std::move(lines.error));
}

void StandardOutput::copy_partial_lines(std::function<void(std::map<int, PartialLines>)> handler) {
  get_forwarder(STDOUT_FILENO).copy_partial_lines([this, handler = std::move(handler)](const auto& output_lines) {
    std::map<int, PartialLines> lines;
    for (const auto& [child_id, line] : output_lines) lines[child_id].output = line;
    if (!output_forwarder_) return handler(std::move(lines));
    error_forwarder_.copy_partial_lines([handler, lines](const auto& error_lines) mutable {
      for (const auto& [child_id, line] : error_lines) lines[child_id].error = line;
      handler(std::move(lines));
    });
  });
}

void StandardOutput::hold_partial_lines(bool are_held) {
  error_forwarder_.hold_partial_lines(are_held);
  if (output_forwarder_) output_forwarder_->hold_partial_lines(are_held);
}

void StandardOutput::print_message(const std::string& text, int descriptor) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) print_line("mpiexec: " + line, descriptor);
}

void StandardOutput::flush(std::function<void()> on_flushed) {
  if (!output_forwarder_) return error_forwarder_.flush(std::move(on_flushed));
  output_forwarder_->flush([this, on_flushed = std::move(on_flushed)] { error_forwarder_.flush(on_flushed); });
}

void StandardOutput::sync_lines(std::function<void(bool)> on_synced) {
  if (!output_forwarder_) return error_forwarder_.sync_lines(std::move(on_synced));
  output_forwarder_->sync_lines([this, on_synced = std::move(on_synced)](bool has_output) {
    error_forwarder_.sync_lines([=](bool has_error_output) { on_synced(has_output || has_error_output); });
  });
}

void StandardOutput::request_sync() {
  if (output_forwarder_) output_forwarder_->request_sync();
  error_forwarder_.request_sync();
}

}  // namespace libra
