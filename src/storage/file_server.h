// The files of the checkpoint on this node that are not known to be damaged. Nodes that rebuild shards read them
// through it.
#pragma once

#include "storage/peer_messages.h"

namespace libra::storage {

class FileServer {
 public:
  explicit FileServer(const Environment& environment) : environment_(environment) {}

  // The first path of a file counts.
  void add_file(const FileId& file, const std::string& path) { paths_.emplace(file, path); }
  bool has_file(const FileId& file) const { return paths_.contains(file); }
  // Closes and forgets all files.
  void clear();

  // The payload is valid until the next call.
  std::pair<ReadReply, ByteView> read_range(int reader_node, const ReadRequest& request);

 private:
  const Environment& environment_;
  std::map<FileId, std::string> paths_;
  // Each reader has its own, so that its reads are sequential. It keeps at most one shard open.
  std::map<int, std::map<FileId, std::unique_ptr<ReadableFile>>> open_files_;
  Bytes buffer_;
  Bytes compression_buffer_;
};

}  // namespace libra::storage
