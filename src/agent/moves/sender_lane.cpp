#include "agent/moves/sender_lane.h"

#include "storage/failure.h"

namespace libra {
namespace {

// It stays in the cache between its read, its checksums and its write to the socket.
constexpr std::size_t kChunkSize = 64 * PageHistory::kPageSize;
// The slowest lane delays the end of a transfer by the time for this much.
constexpr std::uint64_t kWindowSize = 2 * kMiB;
constexpr std::uint64_t kTotalWindowSize = kMaxTransferLaneCount * kWindowSize;
constexpr Duration kRateMeasurementTime = std::chrono::seconds(3);
// About twice the time for which rebuilding a node's files prolongs the pause.
constexpr double kMaxOptionalTransferTimeS = 10;

std::int64_t read_thread_time_ns() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * std::nano::den + time.tv_nsec;
}

}  // namespace

ChunkQueue::ChunkQueue(std::vector<TransferSource> sources, bool are_checkpoint_files_optional)
    : sources_(std::move(sources)), are_checkpoint_files_optional_(are_checkpoint_files_optional) {
  for (int index = 0; index < std::ssize(sources_); ++index) {
    const std::uint64_t byte_count = sources_[index].description.byte_count;
    if (byte_count > 0 && is_optional(next_chunks_.emplace_back(FileRange{index})))
      remaining_optional_byte_count_ += byte_count;
  }
}

bool ChunkQueue::is_optional(const FileRange& chunk) const {
  return are_checkpoint_files_optional_ && sources_[chunk.file_index].description.kind == TransferFileKind::kCheckpoint;
}

void ChunkQueue::omit_files_if_slow() {
  const Duration elapsed_time = Clock::now() - start_time_;
  const double arrived_byte_count = static_cast<double>(taken_optional_byte_count_) - kTotalWindowSize;
  const double bytes_per_second = arrived_byte_count / convert_to_seconds(elapsed_time);
  if (elapsed_time < kRateMeasurementTime || remaining_optional_byte_count_ < kTotalWindowSize / 2 ||
      static_cast<double>(remaining_optional_byte_count_) <= bytes_per_second * kMaxOptionalTransferTimeS)
    return;
  std::erase_if(next_chunks_, std::bind_front(&ChunkQueue::is_optional, this));
  remaining_optional_byte_count_ = 0;
  has_omitted_files_ = true;
}

void ChunkQueue::drop_remaining_pages() {
  const std::lock_guard lock(mutex_);
  std::erase_if(next_chunks_, [this](const FileRange& chunk) {
    return sources_[chunk.file_index].description.kind == TransferFileKind::kProcess;
  });
}

// The first few files take turns, because the kernel serializes the writes to one file.
std::optional<FileRange> ChunkQueue::take_chunk() {
  const std::lock_guard lock(mutex_);
  omit_files_if_slow();
  if (next_chunks_.empty()) return std::nullopt;
  FileRange chunk = next_chunks_.front();
  next_chunks_.pop_front();
  const std::uint64_t remaining_count = sources_[chunk.file_index].description.byte_count - chunk.offset;
  chunk.byte_count = std::min<std::uint64_t>(kChunkSize, remaining_count);
  if (is_optional(chunk)) {
    taken_optional_byte_count_ += chunk.byte_count;
    remaining_optional_byte_count_ -= chunk.byte_count;
  }
  if (remaining_count > kChunkSize) {
    next_chunks_.insert(
        next_chunks_.begin() + std::min<std::ptrdiff_t>(kMaxTransferLaneCount, std::ssize(next_chunks_)),
        {chunk.file_index, chunk.offset + kChunkSize});
  }
  return chunk;
}

SenderLane::SenderLane(EventLoop& loop, Options options)
    : options_(std::move(options)),
      link_(loop, options_.link, [this](int, ByteView message) { run_step([&] { handle_message(message); }); }),
      chunk_timer_(loop, [this] { run_step([this] { send_next_chunk(); }); }) {
  chunk_timer_.start_after({});
}

void SenderLane::handle_message(ByteView message) {
  const auto value = decode<TransferMessage>(message);
  if (const auto* result = std::get_if<TransferResult>(&value))
    return std::exchange(options_.on_finished, nullptr)(result->error_text, true);
  unconfirmed_byte_count_ -= std::get<PieceReceipt>(value).byte_count;
  chunk_timer_.start_after({});
}

void SenderLane::send_next_chunk() {
  if (unconfirmed_byte_count_ >= kWindowSize) return;
  if (options_.progress->should_skip_pages) options_.chunks->drop_remaining_pages();
  const std::optional<FileRange> chunk = options_.chunks->take_chunk();
  if (options_.chunks->has_omitted_files()) options_.progress->has_omitted_files = true;
  if (!chunk) return unconfirmed_byte_count_ == 0 ? std::exchange(options_.on_finished, nullptr)("", false) : void();
  const TransferSource& source = options_.chunks->get_sources()[chunk->file_index];
  const bool is_blank = source.description.kind == TransferFileKind::kProcess && options_.pass == TransferPass::kScan;
  if (is_blank) send_piece(BlankPiece{*chunk}, *chunk);
  chunk_timer_.start_after({});
  if (is_blank && !source.history) return;
  buffer_.resize(chunk->byte_count);
  source.file.read_bytes(source.start_offset + chunk->offset, buffer_);
  source.history ? send_new_pages(*source.history, *chunk) : send_data_piece(*chunk, buffer_);
}

// A run is a sequence of pages that one message covers, or that none does.
void SenderLane::send_new_pages(PageHistory& history, const FileRange& chunk) {
  struct Run {
    std::size_t start = 0;
    bool has_bytes = false;
    std::optional<std::uint64_t> ahead_offset;
  };
  Run run;
  const auto end_run = [&](std::size_t end) {
    const ByteView bytes = ByteView(buffer_).subspan(run.start, end - run.start);
    const FileRange range{chunk.file_index, chunk.offset + run.start, static_cast<std::uint32_t>(bytes.size())};
    if (run.has_bytes) send_data_piece(range, bytes);
    if (run.ahead_offset)
      send_piece(KnownPiece{range, *run.ahead_offset, compute_checksum(bytes, kKnownPieceSeed)}, range);
  };
  for (std::size_t start = 0; start < buffer_.size(); start += PageHistory::kPageSize) {
    const ByteView page = ByteView(buffer_).subspan(start, std::min(PageHistory::kPageSize, buffer_.size() - start));
    const std::uint64_t next_offset = run.ahead_offset.value_or(chunk.offset + run.start) + start - run.start;
    Run next{start};
    if (options_.pass == TransferPass::kFinal) {
      next.ahead_offset = history.find_page(page, next_offset);
      next.has_bytes = !next.ahead_offset;
    } else {
      next.has_bytes = options_.pass == TransferPass::kAhead && history.find_page(page, next_offset);
      if (next.has_bytes || options_.pass == TransferPass::kScan) history.add_page(chunk.offset + start, page);
    }
    const bool is_adjacent = run.ahead_offset ? next.ahead_offset == next_offset : !next.ahead_offset;
    if (is_adjacent && next.has_bytes == run.has_bytes) continue;
    end_run(start);
    run = next;
  }
  end_run(buffer_.size());
}

// Compression pays while the network leaves this thread idle.
void SenderLane::send_data_piece(const FileRange& range, ByteView bytes) {
  storage::EncodedBlock block{.payload = bytes};
  data_byte_count_ += bytes.size();
  options_.progress->sent_byte_count += bytes.size();
  if (storage::is_compression_worthwhile(data_byte_count_ * options_.thread_lane_count, Clock::now() - start_time_))
    block = storage::compress_block(bytes, compression_buffer_);
  send_piece(DataPiece{range, block.encoding}, range, block.payload);
}

void SenderLane::send_piece(const TransferMessage& message, const FileRange& range, ByteView payload) {
  link_.send(kTransferReceiverIndex, encode(message), payload);
  unconfirmed_byte_count_ += range.byte_count;
  options_.progress->compressed_byte_count += payload.size();
}

void SenderLane::run_step(const std::function<void()>& step) {
  if (!options_.on_finished) return;
  const std::int64_t start_time_ns = read_thread_time_ns();
  if (const storage::Outcome failure = storage::capture_failure(step))
    return std::exchange(options_.on_finished, nullptr)(failure->text, false);
  ++options_.progress->event_count;
  link_.flush();
  options_.progress->processor_time_ns += read_thread_time_ns() - start_time_ns;
}

}  // namespace libra
