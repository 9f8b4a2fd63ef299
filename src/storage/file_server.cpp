#include "storage/file_server.h"

namespace libra::storage {

void FileServer::clear() {
  paths_.clear();
  open_files_.clear();
}

std::pair<ReadReply, ByteView> FileServer::read_range(int reader_node, const ReadRequest& request) {
  ReadReply reply{request.stripe_id, request.piece_index};
  EncodedBlock block;
  reply.failure = environment_.run_locally([&] {
    // A prefetch asks for files that may since have failed their verification.
    if (!has_file(request.file)) throw DamageError(format_text("a file of rank {} is damaged", request.file.rank));
    auto& files = open_files_[reader_node];
    if (!files.contains(request.file)) {
      std::erase_if(files, [&](const auto& entry) { return entry.first.rank != request.file.rank; });
      files.emplace(request.file, environment_.disk.open_file(paths_.at(request.file)));
    }
    buffer_.resize(request.range.byte_count);
    files[request.file]->read_bytes(request.range.offset, buffer_);
    // Fragments are compressed already.
    const bool should_compress = request.file.is_shard() && reader_node != environment_.options.node_index;
    block = should_compress ? compress_block(buffer_, compression_buffer_) : EncodedBlock{std::nullopt, buffer_};
  });
  reply.encoding = block.encoding;
  return {std::move(reply), block.payload};
}

}  // namespace libra::storage
