#include "journal_preload/stream_hooks.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdio>

#include "journal_preload/recorded_write.h"

namespace libra::file_journal {
namespace {

constexpr std::size_t kTableSize = 21;

ssize_t (*next_write)(FILE*, const void*, ssize_t);
off_t (*next_seek)(FILE*, off_t, int);
int (*next_close)(FILE*);

ssize_t write_stream(FILE* stream, const void* data, ssize_t byte_count) {
  const ssize_t result =
      run_write(stream->_fileno, kCurrentOffset, byte_count, [&] { return next_write(stream, data, byte_count); });
  if (result < 0) stream->_flags |= _IO_ERR_SEEN;
  return std::max<ssize_t>(result, 0);
}

off_t seek_stream(FILE* stream, off_t offset, int origin) {
  const off_t position = next_seek(stream, offset, origin);
  note_seek(stream->_fileno, position);
  return position;
}

int close_stream(FILE* stream) {
  release_descriptor(stream->_fileno);
  return next_close(stream);
}

// The loader has made the whole pages of a PT_GNU_RELRO segment read-only.
bool is_read_only_page(std::uintptr_t page) {
  const auto contains_page = [](dl_phdr_info* object, std::size_t, void* argument) {
    const auto address = reinterpret_cast<std::uintptr_t>(argument);
    const std::uintptr_t page_mask = -::getauxval(AT_PAGESZ);
    return static_cast<int>(std::any_of(object->dlpi_phdr, object->dlpi_phdr + object->dlpi_phnum, [&](auto& segment) {
      const std::uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
      return segment.p_type == PT_GNU_RELRO && (begin & page_mask) <= address &&
             address < ((begin + segment.p_memsz) & page_mask);
    }));
  };
  return ::dl_iterate_phdr(contains_page, reinterpret_cast<void*>(page)) != 0;
}

template <typename Function>
bool replace_entry(void** table, const char* name, Function replacement, Function& original) {
  original = reinterpret_cast<Function>(::dlsym(RTLD_NEXT, name));
  if (table == nullptr || original == nullptr) return false;
  void** entry = std::find(table, table + kTableSize, reinterpret_cast<void*>(original));
  if (entry == table + kTableSize) return false;
  const std::uintptr_t page = reinterpret_cast<std::uintptr_t>(entry) & -::getauxval(AT_PAGESZ);
  const bool is_read_only = is_read_only_page(page);
  if (invoke_system_call(SYS_mprotect, page, 1, PROT_READ | PROT_WRITE) != 0) return false;
  *entry = reinterpret_cast<void*>(replacement);
  if (is_read_only) invoke_system_call(SYS_mprotect, page, 1, PROT_READ);
  return true;
}

bool change_table(const char* name) {
  auto** table = static_cast<void**>(::dlsym(RTLD_NEXT, name));
  return replace_entry(table, "_IO_file_seek", &seek_stream, next_seek) &&
         replace_entry(table, "_IO_file_close", &close_stream, next_close) &&
         replace_entry(table, "_IO_file_write", &write_stream, next_write);
}

}  // namespace

void install_stream_hooks() {
  if (change_table("_IO_file_jumps") && change_table("_IO_wfile_jumps")) return;
  constexpr std::string_view kText =
      "libra: warning: with this C library, a rollback cannot undo writes to C streams\n";
  invoke_system_call(SYS_write, STDERR_FILENO, kText.data(), kText.size());
}

}  // namespace libra::file_journal
