#pragma once

#include <sys/mman.h>
#include <sys/resource.h>

#include <memory>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file_descriptor.h"

namespace libra {

// Beyond the file size limit, ftruncate raises SIGXFSZ.
inline void check_memory_file_size(std::size_t byte_count) {
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && byte_count > limit.rlim_cur) {
    throw_error(ErrorClass::kNoMemory,
                "{} bytes of shared memory exceed the file size limit of {} bytes; raise it with ulimit -f", byte_count,
                limit.rlim_cur);
  }
}

// Creates a sparse anonymous file that only holders of its descriptor can reach. It vanishes with its last user.
inline FileDescriptor create_memory_file(const char* name, std::size_t byte_count) {
  check_memory_file_size(byte_count);
  FileDescriptor file(check_system_call(::memfd_create(name, MFD_CLOEXEC), "memfd_create"));
  if (::ftruncate(file.get(), static_cast<off_t>(byte_count)) < 0) {
    throw_system_error(format_text("resize shared memory to {} bytes", byte_count));
  }
  return file;
}

// Owns a shared mapping of a file range.
class MemoryMapping {
 public:
  MemoryMapping() = default;
  MemoryMapping(int descriptor, std::size_t offset, std::size_t byte_count, int protection = PROT_READ | PROT_WRITE) {
    if (byte_count == 0) return;
    void* address = ::mmap(nullptr, byte_count, protection, MAP_SHARED, descriptor, static_cast<off_t>(offset));
    if (address == MAP_FAILED) throw_system_error(format_text("map {} bytes of shared memory", byte_count));
    data_ = {static_cast<std::byte*>(address), Unmapper{byte_count}};
    ::madvise(address, byte_count, MADV_DONTDUMP);
  }

  MutableByteView get_bytes() const { return {data_.get(), data_.get_deleter().byte_count}; }

 private:
  struct Unmapper {
    std::size_t byte_count;
    void operator()(std::byte* address) const { ::munmap(address, byte_count); }
  };

  std::unique_ptr<std::byte, Unmapper> data_{nullptr, Unmapper{0}};
};

}  // namespace libra
