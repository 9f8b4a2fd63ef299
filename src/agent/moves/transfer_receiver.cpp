#include "agent/moves/transfer_receiver.h"

#include <fcntl.h>

#include <filesystem>

#include "agent/build_identity.h"
#include "agent/images/capture_files.h"
#include "agent/resources/memory_headroom.h"
#include "agent/resources/memory_reserve.h"
#include "base/memory_mapping.h"
#include "storage/directory_owner.h"
#include "storage/layout.h"
#include "storage/program_file_store.h"

namespace libra {
namespace {

constexpr std::string_view kIncomingPrefix = "incoming-";

void check_compatibility(const TransferOffer& offer) {
  if (offer.build_identity != get_build_identity())
    throw_error(ErrorClass::kOther, "it has Libra {} instead of {}", get_build_identity(), offer.build_identity);
  std::optional<std::string> obstacle = find_image_obstacle();
  if (!obstacle) obstacle = find_host_mismatch(offer.fingerprint, read_host_fingerprint());
  if (obstacle) throw_error(ErrorClass::kOther, "{}", *obstacle);
}

}  // namespace

TransferReceiver::TransferReceiver(EventLoop& loop, Options options)
    : options_(std::move(options)),
      link_(loop, options_.link, std::bind_front(&TransferReceiver::handle_message, this)) {}

TransferReceiver::~TransferReceiver() {
  if (!temporary_directory_.empty()) storage::capture_failure([this] { disk_.remove_path(temporary_directory_); });
}

TransferMessage TransferReceiver::handle_message(const TransferMessage& message, ByteView) {
  if (const auto* offer = std::get_if<TransferOffer>(&message)) return handle_offer(*offer);
  end_transfer();
  return TransferResult();
}

TransferReply TransferReceiver::handle_offer(const TransferOffer& offer) {
  check_compatibility(offer);
  pass_ = offer.pass;
  destinations_ = std::make_shared<TransferDestinations>(offer.files.size());
  TransferReply reply;
  for (int index = 0; index < std::ssize(offer.files); ++index) {
    TransferDestination& destination = (*destinations_)[index];
    const TransferFile& file = destination.description = offer.files[index];
    if (file.kind == TransferFileKind::kCheckpoint || file.kind == TransferFileKind::kProgram) {
      has_stored_file(file) ? void(reply.present_files.insert(index)) : open_stored_file(destination);
    } else if (file.kind == TransferFileKind::kHostFile) {
      disk_.create_directory(options_.checkpoint_directory);
      destination.file =
          create_range_file(create_unnamed_file(options_.checkpoint_directory), "the copy of " + file.original_path);
    } else if (file.kind == TransferFileKind::kNodeRecord) {
      destination.file =
          create_range_file(create_memory_file("libra-node", 0), format_text("the node of rank {}", file.rank));
    } else if (pass_ == TransferPass::kScan) {
      options_.prepared_files->ahead_files.erase(file.rank);
    } else if (pass_ == TransferPass::kFinal) {
      // The lanes of a cancelled transfer may still write, so no later one gets these files.
      destination.file = std::move(options_.prepared_files->blank_files[file.rank]);
      destination.ahead_file = options_.prepared_files->ahead_files[file.rank];
      if (destination.ahead_file) reply.present_files.insert(index);
    }
  }
  open_process_files();
  for (int index = 0; index < offer.lane_count; ++index) {
    lanes_.push_back(options_.threads->create_object<ReceiverLane>(index, select_transfer_lane(options_.link, index),
                                                                   destinations_));
  }
  return reply;
}

// Hosts that share the directory have the checkpoint files already.
bool TransferReceiver::has_stored_file(const TransferFile& file) const {
  if (std::error_code error; std::filesystem::file_size(get_path(file), error) == file.byte_count) return true;
  if (file.kind != TransferFileKind::kProgram) return false;
  std::set<std::string>& intact_paths = options_.prepared_files->intact_program_paths;
  if (!intact_paths.contains(file.path) &&
      !storage::is_intact_program_file(file.original_path, std::filesystem::path(file.path).filename()))
    return false;
  intact_paths.insert(file.path);
  return true;
}

void TransferReceiver::open_stored_file(TransferDestination& destination) {
  const TransferFile& file = destination.description;
  if (temporary_directory_.empty()) {
    const std::string node_name = file.path.substr(0, file.path.find('/'));
    storage::check_directory_owner(options_.checkpoint_directory, node_name);
    const std::string node_directory = storage::join_path(options_.checkpoint_directory, node_name);
    // An agent that was killed during a transfer has left its directory.
    for (const std::string& name : disk_.list_directory(node_directory)) {
      if (name.starts_with(kIncomingPrefix)) disk_.remove_path(storage::join_path(node_directory, name));
    }
    temporary_directory_ = format_text("{}/{}{:x}", node_directory, kIncomingPrefix, options_.link.channel.epoch);
    disk_.create_directory(temporary_directory_);
  }
  std::string path = storage::join_path(temporary_directory_, std::to_string(&destination - destinations_->data()));
  FileDescriptor descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, storage::kPrivateFileMode));
  if (!descriptor) storage::throw_file_error("create", path);
  destination.file = create_range_file(std::move(descriptor), std::move(path));
  destination.is_durable = true;
}

void TransferReceiver::open_process_files() {
  std::vector<TransferDestination*> unopened_files;
  std::vector<CaptureSource> sources;
  std::uint64_t total_byte_count = 0;
  for (TransferDestination& destination : *destinations_) {
    if (destination.description.kind != TransferFileKind::kProcess) continue;
    total_byte_count += destination.description.byte_count;
    if (destination.file) continue;
    unopened_files.push_back(&destination);
    sources.push_back({destination.description.byte_count});
  }
  const std::uint64_t available_byte_count = measure_available_memory();
  const std::uint64_t usable_byte_count = available_byte_count + MemoryReserve::get_total_held_size();
  if (usable_byte_count < total_byte_count) {
    throw_error(ErrorClass::kNoMemory, "it has {} MiB of available memory, and the ranks need {} MiB",
                usable_byte_count / kMiB, total_byte_count / kMiB);
  }
  if (sources.empty()) return;
  disk_.create_directory(options_.checkpoint_directory);
  // The images leave the ranks their memory, or a later pass would be refused.
  CaptureFiles capture_files(std::min(
      1.0, static_cast<double>(usable_byte_count - total_byte_count) / static_cast<double>(available_byte_count + 1)));
  capture_files.set_directory(options_.checkpoint_directory);
  std::vector<FileDescriptor> files = capture_files.open_files(sources);
  for (std::size_t index = 0; index < files.size(); ++index) {
    unopened_files[index]->file = create_range_file(
        std::move(files[index]), format_text("the image of rank {}", unopened_files[index]->description.rank));
  }
  if (pass_ == TransferPass::kScan) options_.on_announced(total_byte_count);
}

void TransferReceiver::end_transfer() {
  lanes_.clear();
  publish_checkpoint_files();
  PreparedFiles& prepared = *options_.prepared_files;
  for (const TransferDestination& destination : *destinations_) {
    if (destination.description.kind != TransferFileKind::kProcess || pass_ == TransferPass::kFinal) continue;
    (pass_ == TransferPass::kScan ? prepared.blank_files : prepared.ahead_files)[destination.description.rank] =
        destination.file;
  }
  if (pass_ == TransferPass::kFinal) options_.on_received(collect_nodes());
  destinations_.reset();
}

// The complete files get their names in order. A record is durable before the files that it describes appear.
void TransferReceiver::publish_checkpoint_files() {
  std::string unsynced_directory;
  const auto sync_directory = [&] {
    if (!unsynced_directory.empty()) disk_.sync_directory(std::exchange(unsynced_directory, {}));
  };
  for (const TransferDestination& destination : *destinations_) {
    if (!destination.is_durable || destination.received_byte_count < destination.description.byte_count) continue;
    const std::filesystem::path path = get_path(destination.description);
    if (path.parent_path() != unsynced_directory) {
      sync_directory();
      disk_.create_directory(unsynced_directory = path.parent_path());
    }
    if (destination.description.kind == TransferFileKind::kProgram &&
        !storage::is_intact_program_file(destination.file->name, path.filename()))
      throw_error(ErrorClass::kOther, "{} has changed during its transfer", destination.description.original_path);
    disk_.rename_file(destination.file->name, path);
    if (path.filename() == storage::kCommitFileName) sync_directory();
  }
  sync_directory();
  if (!temporary_directory_.empty()) disk_.remove_path(std::exchange(temporary_directory_, {}));
}

MovedNodes TransferReceiver::collect_nodes() const {
  std::map<int, const TransferDestination*> processes;
  std::map<std::string, std::shared_ptr<const RangeFile>> large_files;
  MovedNodes nodes;
  for (const TransferDestination& destination : *destinations_) {
    const TransferFile& file = destination.description;
    if (file.kind == TransferFileKind::kProcess) processes[file.rank] = &destination;
    if (file.kind == TransferFileKind::kHostFile) large_files[file.original_path] = destination.file;
    if (file.kind != TransferFileKind::kNodeRecord) continue;
    Bytes bytes(file.byte_count);
    destination.file->read_bytes(0, bytes);
    MovedNode& node = nodes[file.rank];
    node.large_files = large_files;
    node.record = std::make_shared<NodeRecord>(decode<NodeRecord>(bytes));
    for (int rank = file.rank; rank < file.rank + std::ssize(node.record->outputs); ++rank) {
      const TransferDestination& process = *processes.at(rank);
      node.processes.push_back(duplicate_process_file(process.file->descriptor, 0, process.description.byte_count));
    }
  }
  return nodes;
}

std::string TransferReceiver::get_path(const TransferFile& file) const {
  return storage::join_path(options_.checkpoint_directory, file.path);
}

}  // namespace libra
