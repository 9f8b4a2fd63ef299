#include "agent/images/program_file_service.h"

#include <algorithm>
#include <filesystem>

#include "agent/build_identity.h"
#include "storage/archive_store.h"

namespace libra {
namespace {

using storage::capture_failure;
using storage::join_path;

// After a resume from the archive, no node has any file, and each would ask all others.
constexpr int kMaxSourceCountBeforeArchive = 8;

// An image that cannot be read fails in its save or its restore.
ProgramFilePaths list_node_program_files(std::vector<ProcessImageFile>& processes) {
  ProgramFilePaths paths;
  for (ProcessImageFile& process : processes)
    capture_failure([&] { paths.merge(list_program_files(process.file, {process.offset, process.byte_count})); });
  return paths;
}

}  // namespace

ProgramFileService::ProgramFileService(EventLoop& loop, const LinkSetConfig& links, storage::Disk& disk,
                                       storage::StorageNode& node, storage::ArchiveExecutor* archive_executor)
    : disk_(disk),
      node_(node),
      archive_executor_(archive_executor),
      links_(loop, links.select_plane(Plane::kProgramFiles), [this](int source, ByteView bytes) {
        std::visit([&](const auto& message) { handle_message(source, message); }, decode<Message>(bytes));
      }) {}

void ProgramFileService::store_files(CapturedImage& image, std::function<void()> on_stored) {
  if (image.failure) return on_stored();
  stored_image_ = &image;
  on_stored_ = std::move(on_stored);
  ProgramFilePaths paths = list_node_program_files(image.processes);
  store_failure_ = capture_failure([&] { copy_own_files(list_agent_files(), nullptr); });
  storage::merge(store_failure_, capture_failure([&] { copy_own_files(paths, &image.failure); }));
  std::vector<std::string> names;
  for (const auto& [name, path] : paths) names.push_back(name);
  if (store_failure_ || image.failure || std::exchange(offered_names_, names) == names) return finish_store();
  for (const int node_index : list_next_nodes(node_.get_options().redundancy)) {
    ++pending_receipt_count_;
    send_message(node_index, Offer{names});
  }
  if (pending_receipt_count_ == 0) finish_store();
}

void ProgramFileService::copy_own_files(const ProgramFilePaths& paths, storage::Outcome* image_failure) {
  const std::vector<std::string> stored_names = disk_.list_directory(get_directory());
  for (const auto& [name, path] : paths) {
    if (std::ranges::count(stored_names, name) != 0) continue;
    const storage::Outcome failure = try_copy_file(path, name);
    if (!failure) continue;
    if (image_failure == nullptr || storage::is_intact_program_file(path, name)) failure->rethrow();
    // The next image contains the pages of such a file.
    *image_failure = {ErrorClass::kOther, format_text("the mapped file {} has changed during the save", path)};
  }
}

storage::Outcome ProgramFileService::try_copy_file(const std::string& path, const std::string& name) const {
  return capture_failure([&] {
    const auto source = storage::open_program_file(path);
    storage::ProgramFileWriter writer(disk_, get_temporary_path(name));
    writer.append_file(*source);
    writer.publish_file(get_directory(), name);
  });
}

void ProgramFileService::finish_store() {
  if (store_failure_) offered_names_.clear();
  if (store_failure_ && !std::exchange(has_warned_, true)) {
    stored_image_->warning = format_text("node {} cannot store its program files, so a restore needs the originals: {}",
                                         node_.get_options().get_node_number(), store_failure_->text);
  }
  std::exchange(on_stored_, nullptr)();
}

void ProgramFileService::fetch_files(LoadedImage& image, std::function<void()> on_fetched) {
  image.program_file_directory = std::filesystem::absolute(get_directory());
  const bool has_archive = archive_executor_ != nullptr && !node_.get_options().archive_directory.empty();
  Download download{.sources = list_next_nodes(has_archive ? kMaxSourceCountBeforeArchive : INT_MAX)};
  for (const auto& [name, path] : list_node_program_files(image.processes)) {
    if (!find_local_file(name, path)) download.names.push_back(name);
  }
  download.on_finished = [this, has_archive, on_fetched = std::move(on_fetched)](const Download& result) {
    has_archive && !result.missing_names.empty() ? fetch_from_archive(result.missing_names, on_fetched) : on_fetched();
  };
  start_download(std::move(download));
}

// The restorer looks at `path` and in this node's own directory.
bool ProgramFileService::find_local_file(const std::string& name, const std::string& path) {
  if (storage::is_intact_program_file(path, name)) return true;
  if (storage::is_intact_program_file(join_path(get_directory(), name), name)) return true;
  const storage::NodeStore& store = node_.get_store();
  return std::ranges::any_of(std::span(store.get_directories()).subspan(1), [&](const std::string& directory) {
    return !try_copy_file(join_path(storage::get_program_files_path(directory, store.get_attempt().series), name),
                          name);
  });
}

void ProgramFileService::fetch_from_archive(std::vector<std::string> names, std::function<void()> on_fetched) {
  const storage::NodeStore& store = node_.get_store();
  archive_executor_->run_task(
      node_.get_options().archive_directory,
      [names = std::move(names), series = store.get_attempt().series, temporary_directory = store.get_attempt_path(),
       directory = get_directory()](storage::ArchiveStore& archive) {
        archive.fetch_program_files(series, names, temporary_directory, directory);
      },
      [lifetime = std::weak_ptr(lifetime_), on_fetched = std::move(on_fetched)](const storage::Outcome&) {
        if (!lifetime.expired()) on_fetched();
      });
}

void ProgramFileService::start_download(Download download) {
  downloads_.push_back(std::move(download));
  if (downloads_.size() == 1) request_next_block();
}

void ProgramFileService::request_next_block() {
  Download& download = downloads_.front();
  while (!download.names.empty() && (download.failure || download.failed_source_count == download.sources.size())) {
    download.missing_names.push_back(download.names.front());
    download.names.pop_front();
    download.failed_source_count = 0;
  }
  if (!download.names.empty()) {
    return send_message(download.sources.front(),
                        BlockRequest{node_.get_store().get_attempt().series, download.names.front(),
                                     download_writer_ ? download_writer_->get_byte_count() : 0});
  }
  const Download result = std::move(download);
  downloads_.pop_front();
  if (!downloads_.empty()) request_next_block();
  result.on_finished(result);
}

void ProgramFileService::handle_message(int source, const Offer& offer) {
  Download download{.sources = {source}};
  download.failure = capture_failure([&] {
    const std::vector<std::string> stored_names = disk_.list_directory(get_directory());
    std::ranges::copy_if(offer.names, std::back_inserter(download.names),
                         [&](const std::string& name) { return std::ranges::count(stored_names, name) == 0; });
  });
  download.on_finished = [this, source](const Download& result) {
    Receipt receipt{storage::name_node(result.failure, node_.get_options().get_node_number())};
    if (!receipt.failure && !result.missing_names.empty())
      receipt.failure = {ErrorClass::kIo, format_text("its copy {} is damaged", result.missing_names.front())};
    send_message(source, receipt);
  };
  start_download(std::move(download));
}

void ProgramFileService::handle_message(int /*source*/, const Receipt& receipt) {
  storage::merge(store_failure_, receipt.failure);
  if (--pending_receipt_count_ == 0) finish_store();
}

void ProgramFileService::handle_message(int source, const BlockRequest& request) {
  BlockReply reply;
  for (const std::string& directory : node_.get_store().get_directories()) {
    const std::string path = join_path(storage::get_program_files_path(directory, request.series), request.name);
    if (!reply.block)
      capture_failure(
          [&] { reply.block = storage::read_program_block(*storage::open_program_file(path), request.offset); });
  }
  send_message(source, reply);
}

// A source that has one file probably has the next, so it stays the first.
void ProgramFileService::handle_message(int /*source*/, const BlockReply& reply) {
  Download& download = downloads_.front();
  const bool is_last = !reply.block || reply.block->size() < storage::kProgramFileBlockSize;
  const storage::Outcome failure = capture_failure([&] {
    if (!reply.block) throw storage::DamageError("the source lacks the file");
    if (!download_writer_) download_writer_.emplace(disk_, get_temporary_path("received"));
    download_writer_->append_block(*reply.block);
    if (is_last) download_writer_->publish_file(get_directory(), download.names.front());
  });
  if (failure || is_last) download_writer_.reset();
  if (failure && failure->is_damage) {
    ++download.failed_source_count;
    std::ranges::rotate(download.sources, download.sources.begin() + 1);
  } else if (failure) {
    download.failure = failure;
  } else if (is_last) {
    download.names.pop_front();
    download.failed_source_count = 0;
  }
  request_next_block();
}

void ProgramFileService::send_message(int node_index, const Message& message) {
  links_.send(node_index, encode(message));
  links_.flush();
}

std::deque<int> ProgramFileService::list_next_nodes(int max_count) const {
  const storage::NodeOptions& options = node_.get_options();
  const int node_count = options.placement.get_node_count();
  std::deque<int> node_indices;
  for (int distance = 1; distance < node_count && distance <= max_count; ++distance)
    node_indices.push_back((options.node_index + distance) % node_count);
  return node_indices;
}

std::string ProgramFileService::get_directory() const {
  return storage::get_program_files_path(node_.get_options().get_node_directory(),
                                         node_.get_store().get_attempt().series);
}

std::string ProgramFileService::get_temporary_path(const std::string& name) const {
  return join_path(node_.get_store().get_attempt_path(), "program-" + name + storage::kTemporarySuffix);
}

}  // namespace libra
