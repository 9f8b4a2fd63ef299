// Keeps the program files of a series' images (storage/program_file_store.h) on the nodes that need them.
//
// Before a save, a node copies the files that its images map into its own directory, and offers them to the next
// --checkpoint-redundancy nodes. Those request what they lack, which is nothing if all nodes run one program. Before a
// restore, a node requests the files that its host lacks from the other nodes, and then takes them from the archive.
// Cost: each file is written once per node and series. A save with the same files as the last sends no message.
//
// A full or failing disk fails neither a save nor a restore here, since most restores find every file at its path.
// Use the object on the storage thread.
#pragma once

#include <deque>
#include <variant>

#include "agent/images/node_image.h"
#include "image/program_files.h"
#include "network/link_set.h"
#include "storage/program_file_store.h"
#include "storage/storage_node.h"

namespace libra {

class ProgramFileService {
 public:
  ProgramFileService(EventLoop& loop, const LinkSetConfig& links, storage::Disk& disk, storage::StorageNode& node,
                     storage::ArchiveExecutor* archive_executor);

  // One operation runs at a time. Its handler may run within the call, and keeps the image alive.
  void store_files(CapturedImage& image, std::function<void()> on_stored);
  // Also sets the image's program_file_directory.
  void fetch_files(LoadedImage& image, std::function<void()> on_fetched);

 private:
  struct Offer {
    std::vector<std::string> names;
    LIBRA_FIELDS(names)
  };
  struct Receipt {
    storage::Outcome failure;
    LIBRA_FIELDS(failure)
  };
  struct BlockRequest {
    storage::SeriesId series = 0;
    std::string name;
    std::uint64_t offset = 0;
    LIBRA_FIELDS(series, name, offset)
  };
  struct BlockReply {
    std::optional<Bytes> block;  // nothing if the node lacks the file
    LIBRA_FIELDS(block)
  };
  using Message = std::variant<Offer, Receipt, BlockRequest, BlockReply>;

  // Requests each of `names` from `sources` in turn, one block at a time.
  struct Download {
    std::deque<std::string> names;
    std::deque<int> sources;
    std::function<void(const Download&)> on_finished;
    std::size_t failed_source_count = 0;  // for the first name
    std::vector<std::string> missing_names;
    storage::Outcome failure;  // of this node's disk
  };

  // Sets `image_failure`, unless it is null, for a file that has neither a copy nor an original any more.
  void copy_own_files(const ProgramFilePaths& paths, storage::Outcome* image_failure);
  storage::Outcome try_copy_file(const std::string& path, const std::string& name) const;
  void finish_store();
  bool find_local_file(const std::string& name, const std::string& path);
  void fetch_from_archive(std::vector<std::string> names, std::function<void()> on_fetched);
  void start_download(Download download);
  void request_next_block();
  void handle_message(int source, const Offer& offer);
  void handle_message(int source, const Receipt& receipt);
  void handle_message(int source, const BlockRequest& request);
  void handle_message(int source, const BlockReply& reply);
  void send_message(int node_index, const Message& message);
  std::deque<int> list_next_nodes(int max_count) const;
  std::string get_directory() const;
  std::string get_temporary_path(const std::string& name) const;

  storage::Disk& disk_;
  storage::StorageNode& node_;
  storage::ArchiveExecutor* archive_executor_;
  std::vector<std::string> offered_names_;  // the next nodes have them, unless a receipt is pending
  int pending_receipt_count_ = 0;
  storage::Outcome store_failure_;
  bool has_warned_ = false;
  CapturedImage* stored_image_ = nullptr;
  std::function<void()> on_stored_;
  std::deque<Download> downloads_;  // the first one runs
  std::optional<storage::ProgramFileWriter> download_writer_;
  LinkSet links_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace libra
