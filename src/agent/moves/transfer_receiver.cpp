#include "agent/moves/transfer_receiver.h"

#include <filesystem>

#include "agent/build_identity.h"
#include "agent/images/capture_files.h"
#include "agent/resources/memory_headroom.h"
#include "base/checksum.h"
#include "storage/directory_owner.h"
#include "storage/layout.h"

namespace libra {
namespace {

void write_range(const FileDescriptor& file, int rank, std::uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (byte_count < 0) storage::throw_file_error("write", format_text("the image of rank {}", rank));
    offset += byte_count;
    bytes = bytes.subspan(byte_count);
  }
}

}  // namespace

TransferReceiver::TransferReceiver(EventLoop& loop, Options options)
    : options_(std::move(options)), link_(loop, options_.link, [this](int, ByteView message) {
        if (has_failed_) return;
        const storage::Outcome failure = storage::capture_failure([&] { handle_message(message); });
        has_failed_ = failure.has_value();
        if (failure) send_message(TransferResult{failure->text});
        link_.flush();
      }) {}

TransferReceiver::~TransferReceiver() {
  if (checkpoint_file_) storage::capture_failure([this] { disk_.remove_path(temporary_path_); });
}

void TransferReceiver::handle_message(ByteView message) {
  const auto value = codec::read_new_value<TransferMessage>(message);
  if (const auto* offer = std::get_if<TransferOffer>(&value)) return handle_offer(*offer);
  if (const auto* piece = std::get_if<TransferPiece>(&value)) {
    write_piece(*piece, message);
    return send_message(PieceReceipt{message.size()});
  }
  if (const auto* known = std::get_if<KnownPiece>(&value)) {
    copy_known_piece(*known);
    return send_message(PieceReceipt{known->byte_count});
  }
  if (pass_ == TransferPass::kAhead) {
    for (auto& [rank, file] : process_files_) (*options_.ahead_files)[rank] = std::move(file);
  }
  options_.on_received(collect_nodes());
  send_message(TransferResult());
}

// Hosts that share the directory have the checkpoint files already.
void TransferReceiver::handle_offer(const TransferOffer& offer) {
  if (offer.build_identity != get_build_identity())
    throw_error(ErrorClass::kOther, "it has Libra {} instead of {}", get_build_identity(), offer.build_identity);
  std::optional<std::string> obstacle = find_image_obstacle();
  if (!obstacle) obstacle = find_host_mismatch(offer.fingerprint, read_host_fingerprint());
  if (obstacle) throw_error(ErrorClass::kOther, "{}", *obstacle);
  files_ = offer.files;
  pass_ = offer.pass;
  TransferReply reply;
  for (int index = 0; index < std::ssize(files_); ++index) {
    const TransferFile& file = files_[index];
    std::error_code error;
    if (file.kind == TransferFileKind::kProcess
            ? pass_ == TransferPass::kFinal && options_.ahead_files->contains(file.rank)
            : file.kind == TransferFileKind::kCheckpoint &&
                  std::filesystem::file_size(get_path(file), error) == file.byte_count) {
      reply.present_files.insert(index);
    } else if (file.kind == TransferFileKind::kCheckpoint && file.byte_count == 0) {
      write_checkpoint_file(file, 0, {});
    }
  }
  open_process_files();
  send_message(reply);
}

void TransferReceiver::open_process_files() {
  std::vector<int> ranks;
  std::vector<CaptureSource> sources;
  std::uint64_t total_byte_count = 0;
  for (const TransferFile& file : files_) {
    if (file.kind != TransferFileKind::kProcess) continue;
    ranks.push_back(file.rank);
    sources.push_back({file.byte_count});
    total_byte_count += file.byte_count;
  }
  if (const std::uint64_t available_byte_count = measure_available_memory(); available_byte_count < total_byte_count) {
    throw_error(ErrorClass::kNoMemory, "it has {} MiB of available memory, and the ranks need {} MiB",
                available_byte_count / kMiB, total_byte_count / kMiB);
  }
  if (pass_ == TransferPass::kScan) return;
  disk_.create_directory(options_.checkpoint_directory);
  CaptureFiles capture_files(1);
  capture_files.set_directory(options_.checkpoint_directory);
  std::vector<FileDescriptor> files = capture_files.open_files(sources);
  for (std::size_t index = 0; index < ranks.size(); ++index) process_files_[ranks[index]] = std::move(files[index]);
}

void TransferReceiver::copy_known_piece(const KnownPiece& known) {
  const int rank = files_.at(known.piece.file_index).rank;
  buffer_.resize(known.byte_count);
  const int ahead_file = options_.ahead_files->at(rank).get();
  if (::pread(ahead_file, buffer_.data(), buffer_.size(), static_cast<off_t>(known.ahead_offset)) !=
          std::ssize(buffer_) ||
      compute_checksum(buffer_, kKnownPieceSeed) != known.checksum)
    throw_error(ErrorClass::kIo, "the pages of rank {} that were sent ahead differ", rank);
  write_piece(known.piece, buffer_);
}

void TransferReceiver::write_piece(const TransferPiece& piece, ByteView bytes) {
  const TransferFile& file = files_.at(piece.file_index);
  if (file.kind == TransferFileKind::kCheckpoint) return write_checkpoint_file(file, piece.offset, bytes);
  if (file.kind == TransferFileKind::kNodeRecord) return codec::write_bytes(node_records_[file.rank], bytes);
  write_range(process_files_.at(file.rank), file.rank, piece.offset, bytes);
}

// A file gets its name once it is complete and durable.
void TransferReceiver::write_checkpoint_file(const TransferFile& file, std::uint64_t offset, ByteView bytes) {
  const std::string path = get_path(file);
  const std::string directory = std::filesystem::path(path).parent_path();
  if (offset == 0) {
    storage::check_directory_owner(options_.checkpoint_directory, file.path.substr(0, file.path.find('/')));
    disk_.create_directory(directory);
    temporary_path_ = path + storage::kTemporarySuffix;
    checkpoint_file_ = disk_.create_file(temporary_path_);
    checkpoint_file_->disable_caching();
  }
  checkpoint_file_->append_bytes(bytes);
  if (offset + bytes.size() < file.byte_count) return;
  checkpoint_file_->close(storage::Durability::kDurable);
  disk_.rename_file(temporary_path_, path);
  checkpoint_file_.reset();
  disk_.sync_directory(directory);
}

MovedNodes TransferReceiver::collect_nodes() {
  std::map<int, std::uint64_t> process_sizes;
  for (const TransferFile& file : files_) {
    if (file.kind == TransferFileKind::kProcess) process_sizes[file.rank] = file.byte_count;
  }
  MovedNodes nodes;
  for (const auto& [first_rank, bytes] : std::exchange(node_records_, {})) {
    MovedNode& node = nodes[first_rank];
    node.record = std::make_shared<NodeRecord>(decode<NodeRecord>(bytes));
    for (int rank = first_rank; rank < first_rank + std::ssize(node.record->outputs); ++rank)
      node.processes.push_back(duplicate_process_file(process_files_.at(rank), 0, process_sizes.at(rank)));
  }
  return nodes;
}

std::string TransferReceiver::get_path(const TransferFile& file) const {
  return storage::join_path(options_.checkpoint_directory, file.path);
}

}  // namespace libra
