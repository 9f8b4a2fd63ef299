// The layout of a process image: an ImageHeader in the first page, the images of the other processes of a rank, the
// data pages, the contents of deleted files, and the tables. Offsets count from the header. docs/image-format.md
// describes the fields.
//
// An image holds what the restorer needs to rebuild the address space and the descriptors. All other state, such as
// threads, signal handlers and timers, is in the saved memory, and the code at `entry_address` gives it to the kernel.
#pragma once

#include <linux/prctl.h>
#include <sys/resource.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "image/host_fingerprint.h"

namespace libra::image {

inline constexpr std::uint64_t kImageMagic = 0x474d'4961'7262'694c;  // "LibraIMG"
// It also covers Handover.
inline constexpr std::uint64_t kImageVersion = 1;
inline constexpr std::uint64_t kPageSize = 4096;
// The image restores RLIMIT_NOFILE itself. The other limits belong to the allocation in which the image is restored.
inline constexpr std::array kSavedResources{RLIMIT_STACK, RLIMIT_CORE, RLIMIT_FSIZE};

// With "INDEX-DESCRIPTOR", it names an inherited file that a process shares with an earlier member of its tree.
inline constexpr std::string_view kMemberFilePrefix = "member-";
// With an inode number, it names a memory file of kScratchFileName. The record's `value` is its size.
inline constexpr std::string_view kScratchFilePrefix = "scratch-";

struct Extent {
  std::uint64_t offset;
  std::uint64_t byte_count;
};

// The position of a null-terminated string in the text table.
using TextOffset = std::uint32_t;

// A file that the image refers to by its path and its contents.
struct MappedFileRecord {
  TextOffset path;
  std::uint32_t is_writable;  // It is then output, which the file journal rolls back, and has no digest.
  std::uint64_t byte_count;
  std::uint64_t digest;  // see compute_file_digest
};

enum class MappingSource : std::uint32_t { kZeros, kMappedFile, kInheritedFile };

struct MappingRecord {
  std::uint64_t address;
  std::uint64_t byte_count;
  std::uint64_t file_offset;
  MappingSource source;        // of the pages that no PageRun covers
  std::uint32_t source_index;  // of a MappedFileRecord, or the TextOffset of an inherited file's name
  std::int32_t protection;     // the argument of mmap
  std::int32_t flags;          // likewise
  std::uint64_t advice_bits;   // 1 << advice for each advice of madvise
};

// Consecutive pages of one mapping. The table is in the order of addresses.
struct PageRun {
  std::uint64_t address;
  Extent data;
};

enum class DescriptorKind : std::uint32_t {
  kDuplicate,     // `value` is an earlier descriptor of the same open file description
  kInherited,     // `path` is the name
  kPath,          // `value` is the least size of the file
  kDeletedFile,   // `contents`; `value` is an earlier descriptor of the same file, or -1
  kEventCounter,  // `value` is the count, and `position` the flags of eventfd
  kEpoll,
  kLibrarySocket,  // `value` is the socket type
  kPipe,           // `value` identifies it, `position` is its capacity, and `contents` lies in the text table
  kUnusable        // only in the restorer: an optional inherited file that it lacks
};

// The table is in the order of descriptors.
struct DescriptorRecord {
  std::int32_t descriptor;
  DescriptorKind kind;
  std::int32_t flags;  // of open, with O_CLOEXEC
  TextOffset path;
  std::int64_t position;
  std::int64_t value;
  Extent contents;
  std::uint64_t digest;  // of a file that must not change, such as the script of a wrapper; otherwise 0
};

enum class LockKind : std::uint32_t { kWholeFile, kProcessRange, kDescriptionRange };

struct FileLockRecord {
  std::int32_t descriptor;
  LockKind kind;
  std::uint64_t is_exclusive;
  Extent range;  // to the end of the file if byte_count is 0
};

struct EpollWatchRecord {
  std::int32_t epoll_descriptor;
  std::int32_t descriptor;
  std::uint64_t events;
  std::uint64_t data;
};

struct ImageHeader {
  std::uint64_t magic = kImageMagic;
  std::uint64_t version = kImageVersion;
  HostFingerprint host;
  std::uint64_t entry_address;   // of a function that takes a Handover
  std::uint64_t thread_pointer;  // of the main thread
  prctl_mm_map memory_bounds;
  std::array<std::uint64_t, kSavedResources.size()> soft_limits;
  std::uint64_t working_directory;  // a TextOffset
  Extent wrapper_image;             // a ProcessTree and the images of its other members; empty if there is none
  Extent text, mapped_files, mappings, page_runs, descriptors, file_locks, epoll_watches;
  Extent lock_owner_ids;  // the thread ids that the C library writes into locks, as 32-bit integers
};

}  // namespace libra::image
