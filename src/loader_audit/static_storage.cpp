// Under LD_AUDIT, glibc sizes static thread-local storage before it loads the program's libraries. If theirs exceeds
// the size in GLIBC_TUNABLES, the program is executed again with a larger one, before any of its code has run.
#include <link.h>
#include <linux/fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "loader_audit/static_storage_tunable.h"
#include "loader_audit/text.h"

namespace libra {
namespace {

constexpr char kDigits[] = "0123456789abcdef";
constexpr unsigned kDigitBitCount = 4;
constexpr size_t kSpareSize = 8192;  // for libraries from dlopen
constexpr char kProgramLink[] = "/proc/self/exe";

char** program_arguments = nullptr;
char** program_environment = nullptr;
bool can_execute = false;
size_t configured_size = 0;
size_t required_size = 0;

long call_kernel(long number, long first, long second, long third, long fourth = 0) {
#if defined(__x86_64__)
  asm volatile("mov %4, %%r10; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth)
               : "rcx", "r10", "r11", "memory");
  return number;
#elif defined(__aarch64__)
  asm volatile("mov x8, %0; mov x0, %1; mov x1, %2; mov x2, %3; mov x3, %4; svc 0; mov %0, x0"
               : "+r"(number)
               : "r"(first), "r"(second), "r"(third), "r"(fourth)
               : "x0", "x1", "x2", "x3", "x8", "memory");
  return number;
#else
  return -1;
#endif
}

char* find_size_digits(const char* variable_prefix) {
  char* element = find_text(find_value(program_environment, variable_prefix), kStaticStoragePrefix);
  if (element == nullptr) return nullptr;
  char* digits = element + sizeof kStaticStoragePrefix - 1;
  for (int index = 0; index < kStaticStorageDigitCount; ++index) {
    if (digits[index] == '\0' || digits[index] == ':') return nullptr;
  }
  return digits;
}

void write_size(const char* variable_prefix, size_t size) {
  char* digits = find_size_digits(variable_prefix);
  for (int index = kStaticStorageDigitCount - 1; digits != nullptr && index >= 0; --index, size >>= kDigitBitCount)
    digits[index] = kDigits[size % (1 << kDigitBitCount)];
}

long get_auxiliary_value(unsigned type) {
  char** environment = program_environment;
  while (*environment != nullptr) ++environment;
  for (auto* entry = reinterpret_cast<ElfW(auxv_t)*>(environment + 1); entry->a_type != AT_NULL; ++entry) {
    if (entry->a_type == type) return static_cast<long>(entry->a_un.a_val);
  }
  return 0;
}

// /proc/self/exe is not the program if the loader or valgrind was run as a command.
bool is_started_by_kernel() {
  return find_text(find_value(program_environment, "LD_PRELOAD="), "vgpreload") == nullptr &&
         get_auxiliary_value(AT_BASE) != 0;
}

bool is_same_file(long first_path, long second_path) {
  static struct stat first, second;
  return call_kernel(SYS_newfstatat, AT_FDCWD, first_path, reinterpret_cast<long>(&first)) == 0 &&
         call_kernel(SYS_newfstatat, AT_FDCWD, second_path, reinterpret_cast<long>(&second)) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

// The path gives the process its name, so it is that of the first execution, unless that was a script.
long find_program_path() {
  static char target[PATH_MAX];
  const auto link_path = reinterpret_cast<long>(kProgramLink);
  if (const long path = get_auxiliary_value(AT_EXECFN); is_same_file(path, link_path)) return path;
  call_kernel(SYS_readlinkat, AT_FDCWD, link_path, reinterpret_cast<long>(target), sizeof target - 1);
  return reinterpret_cast<long>(target);
}

[[gnu::constructor]] void read_configured_size(int /*argument_count*/, char** arguments, char** environment) {
  program_arguments = arguments;
  program_environment = environment;
  const char* digits = find_size_digits("GLIBC_TUNABLES=");
  can_execute = digits != nullptr && is_started_by_kernel();
  for (int index = 0; can_execute && index < kStaticStorageDigitCount; ++index)
    configured_size = (configured_size << kDigitBitCount) + digits[index] - (digits[index] <= '9' ? '0' : 'a' - 10);
}

// A library that is linked for address 0 has its ELF header at l_addr. The kernel tests that the address is mapped.
size_t get_storage_size(const link_map& library) {
  unsigned char is_resident = 0;
  if (call_kernel(SYS_mincore, static_cast<long>(library.l_addr), 1, reinterpret_cast<long>(&is_resident)) != 0 ||
      !has_prefix(reinterpret_cast<const char*>(library.l_addr), ELFMAG))
    return 0;
  const auto* header = reinterpret_cast<const ElfW(Ehdr)*>(library.l_addr);
  const auto* segments = reinterpret_cast<const ElfW(Phdr)*>(library.l_addr + header->e_phoff);
  for (int index = 0; index < header->e_phnum; ++index) {
    if (segments[index].p_type == PT_TLS) return segments[index].p_memsz + segments[index].p_align;
  }
  return 0;
}

// After a failure the loader continues, and reports its own error if the storage is too small.
void execute_program(size_t size) {
  can_execute = false;
  if (size >> (kDigitBitCount * kStaticStorageDigitCount) != 0) return;
  write_size("GLIBC_TUNABLES=", size);
  write_size("LIBRA_ADDED_GLIBC_TUNABLES=", size);
  call_kernel(SYS_execve, find_program_path(), reinterpret_cast<long>(program_arguments),
              reinterpret_cast<long>(program_environment));
}

}  // namespace

extern "C" {

// The executable has an empty name. Its own storage is counted already.
[[gnu::visibility("default")]] unsigned int la_objopen(link_map* map, Lmid_t /*lmid*/, uintptr_t* /*cookie*/) {
  if (!can_execute || map->l_name[0] == '\0') return 0;
  required_size += get_storage_size(*map);
  if (required_size > configured_size) execute_program(required_size + kSpareSize);
  return 0;
}

// The first consistent state precedes all constructors.
[[gnu::visibility("default")]] void la_activity(uintptr_t* /*cookie*/, unsigned int flag) {
  if (flag == LA_ACT_CONSISTENT) can_execute = false;
}

}  // extern "C"
}  // namespace libra
