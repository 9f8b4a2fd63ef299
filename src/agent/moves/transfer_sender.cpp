#include "agent/moves/transfer_sender.h"

#include <sys/stat.h>

#include "agent/build_identity.h"
#include "base/memory_mapping.h"
#include "image/program_files.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

constexpr std::uint64_t kMinByteCountPerLane = 4 * kMiB;

}  // namespace

TransferSender::TransferSender(EventLoop& loop, Options options)
    : loop_(loop),
      options_(std::move(options)),
      link_(loop, options_.link, [this](int, ByteView message) { run_step([&] { handle_message(message); }); }) {
  run_step([this] { send_offer(); });
}

void TransferSender::send_offer() {
  for (const std::string& path : options_.checkpoint_paths) {
    const std::vector<std::string> names =
        storage::PosixDisk().list_directory(storage::join_path(options_.checkpoint_directory, path));
    if (names.empty()) add_stored_file(path);
    for (const std::string& name : names) add_stored_file(storage::join_path(path, name));
  }
  for (auto& [first_rank, node] : options_.nodes) add_node(first_rank, std::move(node));
  TransferOffer offer{get_build_identity(), read_host_fingerprint(), {}, options_.pass};
  std::uint64_t byte_count = 0;
  for (const TransferSource& source : sources_) byte_count += offer.files.emplace_back(source.description).byte_count;
  offer.lane_count = open_lane_count_ =
      static_cast<int>(std::clamp<std::uint64_t>(byte_count / kMinByteCountPerLane, 1, kMaxTransferLaneCount));
  const Bytes message = encode(TransferMessage(offer));
  if (message.size() > kMaxMessageSize) throw_error(ErrorClass::kOther, "{} files are too many", offer.files.size());
  link_.send(kTransferReceiverIndex, message);
}

// The next recovery rebuilds a checkpoint file that is unreadable here, and the restorer names a missing program file.
void TransferSender::add_stored_file(const std::string& path, const std::string& original_path) {
  if (std::ranges::any_of(sources_, [&](const TransferSource& source) { return source.description.path == path; }))
    return;
  storage::capture_failure([&] {
    const bool is_program = !original_path.empty();
    const std::string source_path =
        is_program ? original_path : storage::join_path(options_.checkpoint_directory, path);
    FileDescriptor file = storage::open_regular_file(source_path);
    struct stat status {};
    check_system_call(::fstat(file.get(), &status), "fstat");
    sources_.push_back({{is_program ? TransferFileKind::kProgram : TransferFileKind::kCheckpoint,
                         static_cast<std::uint64_t>(status.st_size), path, 0, original_path},
                        {std::move(file), source_path}});
  });
}

// Several ranks may have written one file.
void TransferSender::add_large_files(const MovedNode& node) {
  for (const MovedOutput& output : node.record->outputs) {
    for (const storage::SnapshotInsertion& file : output.large_files) {
      if (std::ranges::any_of(sources_, [&](const TransferSource& source) {
            return source.description.kind == TransferFileKind::kHostFile &&
                   source.description.original_path == file.path;
          }))
        continue;
      sources_.push_back({{TransferFileKind::kHostFile, file.byte_count, "", 0, file.path},
                          {duplicate_process_file(node.large_files.at(file.path)->descriptor, 0, 0).file, file.path}});
    }
  }
}

void TransferSender::add_node(int first_rank, MovedNode node) {
  int rank = first_rank;
  for (ProcessImageFile& process : node.processes) {
    for (const auto& [name, path] : list_program_files(process.file, {process.offset, process.byte_count}))
      add_stored_file(storage::join_path(node.record->program_files_path, name), path);
    sources_.push_back({{TransferFileKind::kProcess, process.byte_count, "", rank},
                        {std::move(process.file), format_text("the image of rank {}", rank)},
                        process.offset});
    ++rank;
  }
  if (options_.pass != TransferPass::kFinal) return;
  add_large_files(node);
  const Bytes record = encode(*node.record);
  sources_.push_back({{TransferFileKind::kNodeRecord, record.size(), "", first_rank},
                      {create_memory_file("libra-node", 0), format_text("the node of rank {}", first_rank)}});
  sources_.back().file.write_bytes(0, record);
}

void TransferSender::handle_message(ByteView message) {
  const auto value = decode<TransferMessage>(message);
  if (const auto* result = std::get_if<TransferResult>(&value)) return finish(result->error_text, true);
  apply_reply(std::get<TransferReply>(value));
  start_lanes();
}

void TransferSender::apply_reply(const TransferReply& reply) {
  for (int index = 0; index < std::ssize(sources_); ++index) {
    TransferFile& file = sources_[index].description;
    const bool is_present = reply.present_files.contains(index);
    if (file.kind != TransferFileKind::kProcess && is_present) file.byte_count = 0;
    if (file.kind != TransferFileKind::kProcess) options_.progress->file_byte_count += file.byte_count;
    if (file.kind != TransferFileKind::kProcess || !options_.histories) continue;
    std::shared_ptr<PageHistory>& history = (*options_.histories)[file.rank];
    if (!history || (options_.pass == TransferPass::kFinal && !is_present)) history = std::make_shared<PageHistory>();
    sources_[index].history = history;
    if (options_.pass != TransferPass::kFinal) changing_histories_.emplace_back(history)->start_pass(file.byte_count);
  }
  options_.progress->has_reply = true;
}

void TransferSender::start_lanes() {
  const int thread_count = options_.threads->get_thread_count();
  SenderLane::Options lane{
      .pass = options_.pass,
      .chunks = std::make_shared<ChunkQueue>(std::move(sources_), options_.are_checkpoint_files_optional),
      .progress = options_.progress,
      .thread_lane_count = (open_lane_count_ + thread_count - 1) / thread_count,
      .on_finished = [this, &loop = loop_, lifetime = std::weak_ptr(lifetime_)](const std::string& text,
                                                                                bool is_remote) {
        loop.post([=, this] { lifetime.expired() ? void() : run_step([&] { handle_lane_end(text, is_remote); }); });
      }};
  for (int index = 0; index < open_lane_count_; ++index) {
    lane.link = select_transfer_lane(options_.link, index);
    lanes_.push_back(options_.threads->create_object<SenderLane>(index, lane));
  }
}

void TransferSender::handle_lane_end(const std::string& error_text, bool is_remote) {
  if (!error_text.empty()) return finish(error_text, is_remote);
  if (--open_lane_count_ > 0) return;
  for (const std::shared_ptr<PageHistory>& history : changing_histories_) history->end_pass();
  link_.send(kTransferReceiverIndex, encode(TransferMessage(TransferEnd())));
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
