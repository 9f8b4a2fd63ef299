#include "image/capture/clock_redirection.h"

#include <elf.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>
#include <ctime>
#include <span>

#include "base/bytes.h"
#include "image/image_format.h"
#include "image/system_call.h"

// NOLINTBEGIN(bugprone-reserved-identifier): the linker defines them.
extern "C" [[gnu::visibility("hidden")]] const char __start_libra_clock[], __stop_libra_clock[];
// NOLINTEND(bugprone-reserved-identifier)

namespace libra::image {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
// Below it, the offset of a clock is taken for unchanged.
constexpr std::int64_t kOffsetToleranceNs = kNanosecondsPerSecond / 10;
constexpr clockid_t kShiftedClocks[] = {CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_PROCESS_CPUTIME_ID};

struct VdsoFunction {
  std::string_view name;
  std::uint32_t system_call_number;
};

// The state that __vdso_getrandom takes belongs to one kernel.
constexpr VdsoFunction kVdsoFunctions[] = {{"__vdso_clock_gettime", SYS_clock_gettime},
                                           {"__vdso_gettimeofday", SYS_gettimeofday},
                                           {"__vdso_time", SYS_time},
                                           {"__vdso_getcpu", SYS_getcpu},
                                           {"__vdso_clock_getres", SYS_clock_getres},
                                           {"__vdso_getrandom", SYS_getrandom}};

class Vdso {
 public:
  Vdso() = default;
  explicit Vdso(std::uintptr_t address) : address_(address) {
    if (address == 0) return;
    const auto& header = *reinterpret_cast<const Elf64_Ehdr*>(address);
    sections_ = {reinterpret_cast<const Elf64_Shdr*>(address + header.e_shoff), header.e_shnum};
    byte_count_ = round_up<std::size_t>(header.e_shoff + sections_.size_bytes(), kPageSize);
  }

  bool contains(std::uintptr_t address) const { return address - address_ < byte_count_; }
  long set_protection(int protection) const {
    return invoke_system_call(SYS_mprotect, address_, byte_count_, protection);
  }

  // Returns 0 if there is none.
  std::uintptr_t find_function(std::string_view name) const {
    const auto table = std::ranges::find(sections_, Elf64_Word{SHT_DYNSYM}, &Elf64_Shdr::sh_type);
    if (table == sections_.end()) return 0;
    const auto* const names = reinterpret_cast<const char*>(address_ + sections_[table->sh_link].sh_offset);
    const auto* const symbols = reinterpret_cast<const Elf64_Sym*>(address_ + table->sh_offset);
    for (const Elf64_Sym& symbol : std::span(symbols, table->sh_size / sizeof(Elf64_Sym))) {
      if (names + symbol.st_name == name) return address_ + symbol.st_value;
    }
    return 0;
  }

 private:
  std::uintptr_t address_ = 0;
  std::size_t byte_count_ = 0;
  std::span<const Elf64_Shdr> sections_;
};

Vdso first_vdso;
Vdso current_vdso;
int (*kernel_clock_gettime)(clockid_t, timespec*) = nullptr;
std::int64_t offsets_ns[CLOCK_MONOTONIC_COARSE + 1];  // by clock
std::int64_t saved_times_ns[CLOCK_MONOTONIC_COARSE + 1];

// It calls nothing but the vDSO, so that is_in_clock_code covers all of it.
[[gnu::section("libra_clock")]] int read_shifted_clock(clockid_t clock, timespec* time) {
  const int result = kernel_clock_gettime != nullptr
                         ? kernel_clock_gettime(clock, time)
                         : static_cast<int>(invoke_system_call(SYS_clock_gettime, clock, time));
  if (result != 0 || clock < 0 || clock > CLOCK_MONOTONIC_COARSE || offsets_ns[clock] == 0) return result;
  const std::int64_t time_ns = time->tv_sec * kNanosecondsPerSecond + time->tv_nsec + offsets_ns[clock];
  *time = {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond};
  return 0;
}

std::int64_t read_kernel_clock_ns(clockid_t clock) {
  timespec time{};
  invoke_system_call(SYS_clock_gettime, clock, &time);
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

// Entries are 16 bytes apart or more. A jump is a single instruction, so no thread is frozen inside it.
void redirect_function(const VdsoFunction& function) {
  auto* const code = reinterpret_cast<char*>(first_vdso.find_function(function.name));
  if (code == nullptr) return;
  std::uintptr_t target = current_vdso.find_function(function.name);
  if (function.system_call_number == SYS_clock_gettime) {
    kernel_clock_gettime = reinterpret_cast<decltype(kernel_clock_gettime)>(target);
    target = reinterpret_cast<std::uintptr_t>(read_shifted_clock);
  }
  if (target != 0 && function.system_call_number != SYS_getrandom) {
    constexpr std::array<std::uint8_t, 6> kJump{0xff, 0x25};  // jmp *0(%rip)
    std::memcpy(std::ranges::copy(kJump, code).out, &target, sizeof target);
  } else {
    constexpr std::array<std::uint8_t, 8> kCall{0xb8, 0, 0, 0, 0, 0x0f, 0x05, 0xc3};  // mov $0, %eax; syscall; ret
    std::ranges::copy(kCall, code);
    std::memcpy(code + 1, &function.system_call_number, sizeof function.system_call_number);
  }
}

}  // namespace

void locate_vdso() { current_vdso = first_vdso = Vdso(::getauxval(AT_SYSINFO_EHDR)); }

bool is_in_clock_code(std::uintptr_t address) {
  const auto* const code = reinterpret_cast<const char*>(address);
  return current_vdso.contains(address) || first_vdso.contains(address) ||
         (code >= __start_libra_clock && code < __stop_libra_clock);
}

void save_clocks() {
  for (const clockid_t clock : kShiftedClocks) saved_times_ns[clock] = read_kernel_clock_ns(clock) + offsets_ns[clock];
  saved_times_ns[CLOCK_REALTIME] = read_kernel_clock_ns(CLOCK_REALTIME);
}

void restore_clocks(std::uintptr_t vdso_address, Refusal& refusal) {
  const std::int64_t elapsed_ns = std::max(read_kernel_clock_ns(CLOCK_REALTIME) - saved_times_ns[CLOCK_REALTIME], 0L);
  for (const clockid_t clock : kShiftedClocks) {
    const std::int64_t min_offset_ns = saved_times_ns[clock] - read_kernel_clock_ns(clock);
    const std::int64_t offset_ns = min_offset_ns + (clock == CLOCK_PROCESS_CPUTIME_ID ? 0 : elapsed_ns);
    const bool is_unchanged =
        offsets_ns[clock] >= min_offset_ns && std::abs(offset_ns - offsets_ns[clock]) < kOffsetToleranceNs;
    if (!is_unchanged) offsets_ns[clock] = offset_ns;
  }
  offsets_ns[CLOCK_MONOTONIC_COARSE] = offsets_ns[CLOCK_MONOTONIC];
  current_vdso = Vdso(vdso_address);
  long result = first_vdso.set_protection(PROT_READ | PROT_WRITE);
  if (result == 0) {
    std::ranges::for_each(kVdsoFunctions, redirect_function);
    result = first_vdso.set_protection(PROT_READ | PROT_EXEC);
  }
  if (result < 0) refusal.record_error("redirect", "the vDSO", -result);
}

std::int64_t get_monotonic_offset_ns() { return offsets_ns[CLOCK_MONOTONIC]; }

}  // namespace libra::image
