#include "agent/moves/range_file.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "storage/posix_disk.h"

namespace libra {
namespace {

void copy_range(const RangeFile& file, decltype(::preadv2) copy, const char* verb, std::uint64_t offset,
                ByteView bytes) {
  for (int flags = storage::kUncachedFlag; !bytes.empty();) {
    const iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
    errno = EIO;  // for a file that has become shorter
    const ssize_t byte_count = copy(file.descriptor.get(), &vector, 1, static_cast<off_t>(offset), flags);
    if (byte_count < 0 && (errno == EOPNOTSUPP || errno == EINVAL) && std::exchange(flags, 0) != 0) continue;
    if (byte_count <= 0) storage::throw_file_error(verb, file.name);
    offset += byte_count;
    bytes = bytes.subspan(byte_count);
  }
}

}  // namespace

void RangeFile::read_bytes(std::uint64_t offset, MutableByteView bytes) const {
  copy_range(*this, ::preadv2, "read", offset, bytes);
}

void RangeFile::write_bytes(std::uint64_t offset, ByteView bytes) const {
  copy_range(*this, ::pwritev2, "write", offset, bytes);
}

bool RangeFile::is_in_memory() const { return ::fcntl(descriptor.get(), F_GET_SEALS) >= 0; }

}  // namespace libra
