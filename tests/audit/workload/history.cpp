#include "history.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cinttypes>

#include "record_log.h"

namespace audit {

History::History(const std::filesystem::path& directory, const Model& model)
    : model_(model),
      path_(directory / ("history-" + std::to_string(model.grid.rank) + ".txt")),
      header_descriptor_(open(path_.c_str(), O_WRONLY | O_CREAT, 0600)),
      stream_(std::fopen(path_.c_str(), "a")) {
  if (header_descriptor_ < 0 || stream_ == nullptr) exit_with_system_error(path_);
  if (model.step == 0) write_step_count();
}

History::~History() {
  if (std::fclose(stream_) != 0 || close(header_descriptor_) != 0) exit_with_system_error(path_);
}

void History::write_step() const {
  constexpr std::int64_t snapshot_interval = 50;
  if (std::fprintf(stream_, "%" PRId64 " %" PRIu64 "\n", model_.step, model_.state) < 0) exit_with_system_error(path_);
  write_step_count();
  if (model_.step % snapshot_interval != 0 || model_.grid.rank != 0) return;
  const std::filesystem::path path = path_.parent_path() / ("snapshot-" + std::to_string(model_.step));
  if (close(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600)) != 0) exit_with_system_error(path);
}

void History::write_step_count() const {
  std::array<char, 32> line{};
  const int size = std::snprintf(line.data(), line.size(), "%20" PRId64 "\n", model_.step);
  if (pwrite(header_descriptor_, line.data(), size, 0) != size) exit_with_system_error(path_);
}

}  // namespace audit
