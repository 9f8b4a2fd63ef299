#include "checkpoint/stored_shard.h"

#include <algorithm>

#include "storage/posix_disk.h"

namespace libra {

StoredShard::StoredShard(FileDescriptor descriptor, const storage::ShardLocation& location)
    : file_(storage::adopt_file(std::move(descriptor), location.path)),
      manifest_(storage::read_shard_manifest(*file_)),
      reader_(file_, location.digest, location.block_size) {
  read_data(location.digest.byte_count - manifest_.compute_data_size(), [](ByteView) {});
}

void StoredShard::read_data(std::uint64_t byte_count, const std::function<void(ByteView)>& consumer) {
  while (byte_count > 0) {
    if (unread_bytes_.empty()) unread_bytes_ = reader_.read_block();
    LIBRA_ASSERT(!unread_bytes_.empty());
    const ByteView part = codec::read_bytes(unread_bytes_, std::min<std::uint64_t>(byte_count, unread_bytes_.size()));
    consumer(part);
    byte_count -= part.size();
  }
}

}  // namespace libra
