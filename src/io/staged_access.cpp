#include "io/staged_access.h"

#include <deque>

#include "io/direct_access.h"
#include "io/io_buffer.h"

namespace libra::io {
namespace {

constexpr std::int64_t kChunkSize = 1 * kMiB;
constexpr int kMaxChunkCount = 8;

int chunk_count = 0;

class StagedAccess final : public TransferPhase {
 public:
  explicit StagedAccess(Transfer& transfer) : transfer_(transfer) {}

  bool advance() override {
    if (!chunks_.empty() && chunks_.front().job->is_done()) {
      finish_chunk(chunks_.front());
      chunks_.pop_front();
      --chunk_count;
      return true;
    }
    if (!has_more_chunks() || chunk_count >= kMaxChunkCount) return false;
    start_chunk();
    return true;
  }

  bool is_done() const override { return chunks_.empty() && !has_more_chunks(); }

 private:
  struct Chunk {
    std::int64_t start = 0;  // in the buffer's stream
    std::int64_t size = 0;
    IoBuffer data;
    std::int64_t read_size = 0;
    std::shared_ptr<const IoJob> job;
  };

  bool has_more_chunks() const { return started_size_ < transfer_.byte_count && !transfer_.error; }

  void start_chunk() {
    const std::int64_t size = std::min(kChunkSize, transfer_.byte_count - started_size_);
    Chunk& chunk = chunks_.emplace_back(Chunk{started_size_, size, IoBuffer(kChunkSize)});
    if (transfer_.is_write()) transfer_.buffer.pack(chunk.start, MutableByteView(chunk.data.get_data(), size));
    const TypedBuffer bytes = TypedBuffer::from_bytes(chunk.data.get_data(), size);
    chunk.job = IoJob::start(transfer_.communicator->get_engine(), JobThread::kIoThread, [this, &chunk, bytes] {
      const std::int64_t position = transfer_.position + chunk.start;
      if (transfer_.is_write()) return write_directly(*transfer_.file, *transfer_.view, position, bytes);
      chunk.read_size = read_directly(*transfer_.file, *transfer_.view, position, bytes,
                                      transfer_.hints.read_sieving != HintSwitch::kDisable);
    });
    started_size_ += size;
    ++chunk_count;
  }

  void finish_chunk(const Chunk& chunk) {
    transfer_.record_error(chunk.job->get_error());
    if (transfer_.is_write() || chunk.start >= transfer_.byte_count) return;
    transfer_.buffer.unpack(chunk.start, ByteView(chunk.data.get_data(), chunk.read_size));
    if (chunk.read_size < chunk.size) transfer_.record_end(transfer_.position + chunk.start + chunk.read_size);
  }

  Transfer& transfer_;
  std::int64_t started_size_ = 0;
  std::deque<Chunk> chunks_;
};

}  // namespace

std::unique_ptr<TransferPhase> create_staged_access(Transfer& transfer) {
  return std::make_unique<StagedAccess>(transfer);
}

}  // namespace libra::io
