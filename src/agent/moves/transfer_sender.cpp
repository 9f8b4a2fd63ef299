#include "agent/moves/transfer_sender.h"

#include "agent/build_identity.h"
#include "base/checksum.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

constexpr std::size_t kChunkSize = 128 * PageHistory::kPageSize;
constexpr std::uint64_t kWindowSize = 16 * kMiB;

}  // namespace

TransferSender::TransferSender(EventLoop& loop, Options options)
    : options_(std::move(options)),
      link_(loop, options_.link, [this](int, ByteView message) { run_step([&] { handle_message(message); }); }),
      chunk_timer_(loop, [this] { run_step([this] { send_next_chunk(); }); }) {
  run_step([this] { send_offer(); });
}

void TransferSender::send_offer() {
  for (const std::string& path : options_.checkpoint_paths) {
    const std::vector<std::string> names =
        storage::PosixDisk().list_directory(storage::join_path(options_.checkpoint_directory, path));
    if (names.empty()) add_checkpoint_file(path);
    for (const std::string& name : names) add_checkpoint_file(storage::join_path(path, name));
  }
  for (auto& [first_rank, node] : options_.nodes) add_node(first_rank, std::move(node));
  TransferOffer offer{get_build_identity(), read_host_fingerprint(), {}, options_.pass};
  for (const Source& source : sources_) offer.files.push_back(source.file);
  const Bytes message = encode(TransferMessage(offer));
  if (message.size() > kMaxMessageSize) throw_error(ErrorClass::kOther, "{} files are too many", offer.files.size());
  link_.send(kTransferReceiverIndex, message);
}

// The next recovery rebuilds a file that is missing or unreadable here.
void TransferSender::add_checkpoint_file(const std::string& path) {
  if (std::ranges::any_of(sources_, [&](const Source& source) { return source.file.path == path; })) return;
  storage::capture_failure([&] {
    const std::shared_ptr<const storage::ReadableFile> file =
        storage::PosixDisk().open_file(storage::join_path(options_.checkpoint_directory, path));
    sources_.push_back({{TransferFileKind::kCheckpoint, file->get_byte_count(), path}, {file}});
  });
}

void TransferSender::add_node(int first_rank, MovedNode node) {
  int rank = first_rank;
  for (ProcessImageFile& process : node.processes) {
    sources_.push_back({{TransferFileKind::kProcess, process.byte_count, "", rank},
                        {storage::adopt_file(std::move(process.file), format_text("the image of rank {}", rank),
                                             storage::ReadMode::kCached),
                         process.offset}});
    ++rank;
  }
  if (options_.pass != TransferPass::kFinal) return;
  const storage::FilePart record = storage::create_memory_part(encode(*node.record));
  sources_.push_back({{TransferFileKind::kNodeRecord, record.byte_count, "", first_rank}, record});
}

void TransferSender::handle_message(ByteView message) {
  const auto value = decode<TransferMessage>(message);
  if (const auto* result = std::get_if<TransferResult>(&value)) return finish(result->error_text, true);
  if (const auto* reply = std::get_if<TransferReply>(&value)) handle_reply(*reply);
  if (const auto* receipt = std::get_if<PieceReceipt>(&value)) unconfirmed_byte_count_ -= receipt->byte_count;
  if (is_sending_) chunk_timer_.start_after({});
}

void TransferSender::handle_reply(const TransferReply& reply) {
  options_.progress->has_reply = is_sending_ = true;
  for (int index = 0; index < std::ssize(sources_); ++index) {
    TransferFile& file = sources_[index].file;
    const bool is_present = reply.present_files.contains(index);
    if (file.kind == TransferFileKind::kCheckpoint && is_present) file.byte_count = 0;
    if (file.kind == TransferFileKind::kProcess && !is_present) (*options_.histories)[file.rank].forget_sent_pages();
  }
}

void TransferSender::send_next_chunk() {
  if (unconfirmed_byte_count_ >= kWindowSize) return;
  for (; file_index_ < std::ssize(sources_) && offset_ == sources_[file_index_].file.byte_count; offset_ = 0)
    sources_[file_index_++].part = {};
  if (file_index_ == std::ssize(sources_)) {
    is_sending_ = false;
    return link_.send(kTransferReceiverIndex, encode(TransferMessage(TransferEnd())));
  }
  const auto& [file, part] = sources_[file_index_];
  buffer_.resize(std::min<std::uint64_t>(kChunkSize, file.byte_count - offset_));
  part.file->read_bytes(part.offset + offset_, buffer_);
  file.kind == TransferFileKind::kProcess ? send_pages((*options_.histories)[file.rank], buffer_)
                                          : send_piece(offset_, buffer_);
  offset_ += buffer_.size();
  chunk_timer_.start_after({});
}

// A run is a sequence of pages that one message covers, or that none does.
void TransferSender::send_pages(PageHistory& history, ByteView chunk) {
  struct Run {
    std::size_t start = 0;
    bool has_bytes = false;
    std::optional<std::uint64_t> ahead_offset;
  };
  Run run;
  const auto end_run = [&](std::size_t end) {
    const ByteView bytes = chunk.subspan(run.start, end - run.start);
    if (run.has_bytes) send_piece(offset_ + run.start, bytes);
    if (run.ahead_offset) send_known_piece(offset_ + run.start, bytes, *run.ahead_offset);
  };
  for (std::size_t start = 0; start < chunk.size(); start += PageHistory::kPageSize) {
    const ByteView page = chunk.subspan(start, std::min(PageHistory::kPageSize, chunk.size() - start));
    const std::uint64_t next_offset = run.ahead_offset.value_or(offset_ + run.start) + start - run.start;
    Run next{start};
    if (options_.pass == TransferPass::kScan) {
      history.add_scanned_page(page);
    } else if (options_.pass == TransferPass::kAhead) {
      next.has_bytes = history.select_ahead_page(offset_ + start, page);
    } else {
      next.ahead_offset = history.find_sent_page(page, next_offset);
      next.has_bytes = !next.ahead_offset;
    }
    const bool is_adjacent = run.ahead_offset ? next.ahead_offset == next_offset : !next.ahead_offset;
    if (is_adjacent && next.has_bytes == run.has_bytes) continue;
    end_run(start);
    run = next;
  }
  end_run(chunk.size());
}

void TransferSender::send_known_piece(std::uint64_t offset, ByteView bytes, std::uint64_t ahead_offset) {
  const KnownPiece piece{{file_index_, offset},
                         ahead_offset,
                         static_cast<std::uint32_t>(bytes.size()),
                         compute_checksum(bytes, kKnownPieceSeed)};
  link_.send(kTransferReceiverIndex, encode(TransferMessage(piece)));
  unconfirmed_byte_count_ += bytes.size();
}

void TransferSender::send_piece(std::uint64_t offset, ByteView bytes) {
  link_.send(kTransferReceiverIndex, encode(TransferMessage(TransferPiece{file_index_, offset})), bytes);
  unconfirmed_byte_count_ += bytes.size();
  options_.progress->sent_byte_count += bytes.size();
}

void TransferSender::run_step(const std::function<void()>& step) {
  if (!options_.on_finished) return;
  if (const storage::Outcome failure = storage::capture_failure(step)) return finish(failure->text, false);
  ++options_.progress->event_count;
  link_.flush();
}

void TransferSender::finish(const std::string& error_text, bool is_remote) {
  std::exchange(options_.on_finished, nullptr)(error_text, is_remote);
}

}  // namespace libra
