#include "checkpoint/cpp_streams.h"

#include <link.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <fstream>
#include <iostream>

#include "checkpoint/stream_flush.h"

namespace libra {
namespace {

constexpr std::size_t kMaxBufferSize = std::size_t{4} << 30;
// Marks a C stream that has no file buffer. glibc does not use this bit, and clears it for a new stream at that
// address.
constexpr int kSearchedFlag = 1 << 30;
constexpr std::size_t kMaxInspectedSize = 64 * kMiB;
constexpr std::string_view kLibraryName = "libstdc++.so";
constexpr std::string_view kTemplateName = "St13basic_filebufI";
constexpr std::string_view kNarrowType = "St13basic_filebufIcSt11char_traits";
constexpr std::string_view kWideType = "St13basic_filebufIwSt11char_traits";
constexpr std::string_view kDescriptorType = "N9__gnu_cxx13stdio_filebufIcSt11char_traits";
constexpr std::string_view kWideDescriptorType = "N9__gnu_cxx13stdio_filebufIwSt11char_traits";

// The ABI of libstdc++ fixes these offsets, so they also hold for a statically linked copy.
class BufferLayout : std::filebuf {
 public:
  static const BufferLayout& get_instance() {
    static const auto* const layout = new BufferLayout;
    return *layout;
  }

  const std::size_t stream_offset = get_offset(&_M_file);
  const std::size_t begin_offset = get_offset(&_M_out_beg);
  const std::size_t end_offset = get_offset(&_M_out_cur);
  const std::size_t converter_offset = get_offset(&_M_codecvt);

 private:
  std::size_t get_offset(const void* member) const {
    return reinterpret_cast<std::uintptr_t>(member) - reinterpret_cast<std::uintptr_t>(this);
  }
};

bool may_contain_library_name(std::uintptr_t address, std::size_t byte_count) {
  std::string text(byte_count, '\0');
  return !MemorySearch().read_bytes(address, std::as_writable_bytes(std::span(text))) ||
         text.find(kLibraryName) != std::string::npos || text.find(kTemplateName) != std::string::npos;
}

// An object that uses libstdc++ holds its name, or the type name of a static copy. This library's own use does not
// count.
int inspect_loaded_object(dl_phdr_info* object, std::size_t /*size*/, void* inspected_size) {
  if (std::string_view(object->dlpi_name).find(kLibraryName) != std::string_view::npos) return 0;
  bool may_use_library = false;
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const std::uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    if (reinterpret_cast<std::uintptr_t>(&inspect_loaded_object) - address < segment.p_memsz) return 0;
    may_use_library = may_use_library ||
                      (*static_cast<std::size_t*>(inspected_size) += segment.p_filesz) > kMaxInspectedSize ||
                      may_contain_library_name(address, segment.p_filesz);
  }
  return may_use_library ? 1 : 0;
}

bool may_program_have_file_buffers() {
  std::size_t inspected_size = 0;
  return ::dl_iterate_phdr(inspect_loaded_object, &inspected_size) != 0;
}

}  // namespace

CppStreams::CppStreams(const std::set<FILE*>& streams) {
  // Earlier results spare most saves the search.
  static auto& previous_addresses = *new std::map<FILE*, std::uintptr_t>;
  std::set<std::uintptr_t> unknown_streams;
  visit_c_streams([&](FILE* stream) {
    if (!streams.contains(stream) || (stream->_flags2 & kSearchedFlag) != 0) return;
    const auto previous = previous_addresses.find(stream);
    if (previous != previous_addresses.end() &&
        is_buffer_of(previous->second, reinterpret_cast<std::uintptr_t>(stream))) {
      addresses_.insert(*previous);
    } else {
      unknown_streams.insert(reinterpret_cast<std::uintptr_t>(stream));
    }
  });
  if (unknown_streams.empty()) return;
  if (!may_program_have_file_buffers()) unknown_streams.clear();
  memory_.find_pointers(std::move(unknown_streams), [this](std::uintptr_t stream, std::uintptr_t member_address) {
    const std::uintptr_t address = member_address - BufferLayout::get_instance().stream_offset;
    return is_buffer_of(address, stream) && addresses_.emplace(reinterpret_cast<FILE*>(stream), address).second;
  });
  for (const auto& [stream, address] : addresses_) previous_addresses[stream] = address;
  visit_c_streams([&](FILE* stream) {
    if (!streams.contains(stream) || addresses_.contains(stream) || ::ftrylockfile(stream) != 0) return;
    stream->_flags2 |= kSearchedFlag;
    ::funlockfile(stream);
  });
}

std::vector<CppBuffer> CppStreams::list_buffers(FILE* stream, int descriptor) const {
  std::set<std::uintptr_t> addresses;
  if (const auto found = addresses_.find(stream); found != addresses_.end()) addresses.insert(found->second);
  for (const void* buffer : std::initializer_list<const void*>{std::cout.rdbuf(), std::clog.rdbuf(), std::wcout.rdbuf(),
                                                               std::wclog.rdbuf()}) {
    const auto address = reinterpret_cast<std::uintptr_t>(buffer);
    if (is_buffer_of(address, reinterpret_cast<std::uintptr_t>(stream))) addresses.insert(address);
  }
  std::vector<CppBuffer> buffers;
  buffers.reserve(addresses.size());
  for (const std::uintptr_t address : addresses) buffers.push_back({address, stream, descriptor});
  return buffers;
}

// By the Itanium C++ ABI, the type_info precedes the virtual functions, and its second member is the name.
bool CppStreams::has_type(std::uintptr_t address, std::initializer_list<std::string_view> mangled_prefixes) const {
  const std::uintptr_t type = memory_.read_pointer(memory_.read_pointer(address) - sizeof(void*));
  const std::uintptr_t name_address = memory_.read_pointer(type + sizeof(void*));
  return std::ranges::any_of(mangled_prefixes, [&](std::string_view prefix) {
    std::string name(prefix.size(), '\0');
    return memory_.read_bytes(name_address, std::as_writable_bytes(std::span(name))) && name == prefix;
  });
}

bool CppStreams::is_buffer_of(std::uintptr_t address, std::uintptr_t stream) const {
  return memory_.read_pointer(address + BufferLayout::get_instance().stream_offset) == stream &&
         has_type(address, {kNarrowType, kWideType, kDescriptorType, kWideDescriptorType});
}

bool CppStreams::is_open(const CppBuffer& buffer) const {
  const auto stream = reinterpret_cast<std::uintptr_t>(buffer.stream);
  int descriptor = -1;
  memory_.read_bytes(stream + offsetof(FILE, _fileno), std::as_writable_bytes(std::span(&descriptor, 1)));
  return descriptor == buffer.descriptor && is_buffer_of(buffer.address, stream);
}

bool CppStreams::flush_buffer(const CppBuffer& buffer) const {
  const std::uintptr_t address = buffer.address;
  try {
    return (has_type(address, {kWideType, kWideDescriptorType})
                ? reinterpret_cast<std::wstreambuf*>(address)->pubsync()
                : reinterpret_cast<std::streambuf*>(address)->pubsync()) == 0;
  } catch (const std::exception&) {
    errno = EILSEQ;
    return false;
  }
}

std::optional<Bytes> CppStreams::copy_pending_bytes(const CppBuffer& buffer) const {
  const BufferLayout& layout = BufferLayout::get_instance();
  const std::uintptr_t begin = memory_.read_pointer(buffer.address + layout.begin_offset);
  const std::size_t byte_count = memory_.read_pointer(buffer.address + layout.end_offset) - begin;
  const std::uintptr_t converter = memory_.read_pointer(buffer.address + layout.converter_offset);
  if (byte_count > (begin == 0 ? 0 : kMaxBufferSize)) return std::nullopt;
  if (byte_count > 0 && !has_type(converter, {"St7codecvtIcc", "St14codecvt_bynameIcc"})) return std::nullopt;
  Bytes bytes(byte_count);
  if (!memory_.read_bytes(begin, bytes) || !is_open(buffer)) return std::nullopt;
  return bytes;
}

}  // namespace libra
