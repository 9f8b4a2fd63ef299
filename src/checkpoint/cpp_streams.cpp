#include "checkpoint/cpp_streams.h"

#include <algorithm>
#include <cerrno>
#include <fstream>

namespace libra {
namespace {

constexpr std::size_t kMaxBufferSize = std::size_t{4} << 30;
constexpr std::string_view kNarrowType = "St13basic_filebufIcSt11char_traits";
constexpr std::string_view kWideType = "St13basic_filebufIwSt11char_traits";
constexpr std::string_view kDescriptorType = "N9__gnu_cxx13stdio_filebufIcSt11char_traits";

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

}  // namespace

CppStreams::CppStreams(const std::map<FILE*, ino_t>& streams) {
  // The results of the last call, with 0 for a stream without a file buffer, spare most saves the search.
  static std::map<std::pair<FILE*, ino_t>, std::uintptr_t> previous_addresses;
  std::set<std::uintptr_t> unknown_streams;
  for (const auto& entry : streams) {
    const auto previous = previous_addresses.find(entry);
    const auto stream = reinterpret_cast<std::uintptr_t>(entry.first);
    if (previous != previous_addresses.end() && is_buffer_of(previous->second, stream)) {
      addresses_[entry.first] = previous->second;
    } else if (previous == previous_addresses.end() || previous->second != 0) {
      unknown_streams.insert(stream);
    }
  }
  memory_.find_pointers(std::move(unknown_streams), [this](std::uintptr_t stream, std::uintptr_t member_address) {
    const std::uintptr_t address = member_address - BufferLayout::get_instance().stream_offset;
    return is_buffer_of(address, stream) && addresses_.emplace(reinterpret_cast<FILE*>(stream), address).second;
  });
  previous_addresses.clear();
  for (const auto& entry : streams) previous_addresses[entry] = has_buffer(entry.first) ? addresses_[entry.first] : 0;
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
         has_type(address, {kNarrowType, kWideType, kDescriptorType});
}

bool CppStreams::flush_buffer(FILE* stream) const {
  const std::uintptr_t address = addresses_.at(stream);
  try {
    return (has_type(address, {kWideType}) ? reinterpret_cast<std::wstreambuf*>(address)->pubsync()
                                           : reinterpret_cast<std::streambuf*>(address)->pubsync()) == 0;
  } catch (const std::exception&) {
    errno = EILSEQ;
    return false;
  }
}

std::optional<Bytes> CppStreams::copy_pending_bytes(FILE* stream) const {
  const BufferLayout& layout = BufferLayout::get_instance();
  const std::uintptr_t address = addresses_.at(stream);
  const std::uintptr_t converter = memory_.read_pointer(address + layout.converter_offset);
  if (!has_type(converter, {"St7codecvtIcc", "St14codecvt_bynameIcc"})) return std::nullopt;
  const std::uintptr_t begin = memory_.read_pointer(address + layout.begin_offset);
  const std::size_t byte_count = memory_.read_pointer(address + layout.end_offset) - begin;
  if (byte_count > (begin == 0 ? 0 : kMaxBufferSize)) return std::nullopt;
  Bytes bytes(byte_count);
  if (!memory_.read_bytes(begin, bytes)) return std::nullopt;
  return bytes;
}

}  // namespace libra
