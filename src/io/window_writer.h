// The windows that an aggregator fills and writes. While the I/O thread writes one, it fills the other. A write may
// outlast its batch, so that the file system stays busy while the ranks agree on the next one.
#pragma once

#include <array>
#include <optional>

#include "io/coverage_map.h"
#include "io/transfer.h"

namespace libra::io {

// As a phase it is done once all writes have ended.
class WindowWriter final : public TransferPhase {
 public:
  WindowWriter(Transfer& transfer, std::int64_t window_size) : transfer_(transfer), window_size_(window_size) {}

  // Returns false while the next window is still being written.
  bool try_open_window();
  // These require an open window. `messages` are those of block_message.h, one after the other.
  void scatter_messages(MutableByteView messages);
  // Writes only the bytes that the messages had.
  void write_window(std::int64_t window_offset, JobThread thread);

  bool advance() override;
  bool is_done() const override;

 private:
  struct Window {
    explicit Window(std::int64_t size) : data(size), coverage(size) {}

    IoBuffer data;
    CoverageMap coverage;
    std::shared_ptr<const IoJob> job;
  };

  Transfer& transfer_;
  const std::int64_t window_size_;
  std::array<std::optional<Window>, 2> windows_;
  int open_index_ = 0;
};

}  // namespace libra::io
