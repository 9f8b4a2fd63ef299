#include "image/capture/interrupted_call.h"

#include <linux/futex.h>
#include <poll.h>

#include <algorithm>
#include <cstring>

#include "image/capture/clock_redirection.h"
#include "image/capture/deadline_translation.h"
#include "image/capture/proc_files.h"
#include "image/image_format.h"
#include "image/kernel_signals.h"

// A system call with its number last. A further freeze finds a thread at libra_continued_call_end, and has it repeated.
extern "C" [[gnu::visibility("hidden")]] long libra_continue_call(long, long, long, long, long, long, long number);
extern "C" [[gnu::visibility("hidden")]] const char libra_continued_call_end[];
asm(R"(
  .pushsection .text
libra_continue_call:
  .cfi_startproc
  mov 8(%rsp), %rax
  mov %rcx, %r10
  syscall
libra_continued_call_end:
  ret
  .cfi_endproc
  .popsection
)");

namespace libra::image {
namespace {

constexpr long kRepeatResult = -512;
constexpr int kSyscallInstructionSize = 2;
// The calls on descriptors fail this way only for a socket with a timeout.
constexpr long kRestartedCalls[] = {SYS_futex,   SYS_rt_sigtimedwait, SYS_semop,  SYS_semtimedop, SYS_msgrcv,
                                    SYS_msgsnd,  SYS_io_getevents,    SYS_read,   SYS_readv,      SYS_recvfrom,
                                    SYS_recvmsg, SYS_write,           SYS_writev, SYS_sendto,     SYS_sendmsg,
                                    SYS_accept,  SYS_accept4};
constexpr long kContinuedCalls[] = {SYS_nanosleep,  SYS_clock_nanosleep, SYS_pause,  SYS_rt_sigsuspend,
                                    SYS_poll,       SYS_ppoll,           SYS_select, SYS_pselect6,
                                    SYS_epoll_wait, SYS_epoll_pwait};

bool is_restarted(long number) { return std::ranges::count(kRestartedCalls, number) != 0; }
bool needs_help(long number) { return is_restarted(number) || std::ranges::count(kContinuedCalls, number) != 0; }

// Looks for "mov $number, %eax" shortly before the call, within the page. 0 and 1 are too common to be taken for one.
long decode_call_number(std::uintptr_t call_address) {
  constexpr std::uintptr_t kMaxDistance = 24;
  constexpr std::uint8_t kMoveOpcode = 0xb8;
  for (std::uintptr_t distance = 5; distance <= std::min(kMaxDistance, call_address % kPageSize); ++distance) {
    const auto* const code = reinterpret_cast<const std::uint8_t*>(call_address - distance);
    std::uint32_t number = 0;
    std::memcpy(&number, code + 1, sizeof number);
    if (code[0] == kMoveOpcode && number < 1024) return number > 1 ? number : -1L;
  }
  return -1;
}

// About 100 years, which is as good as none and cannot overflow.
Duration convert_timeout(std::int64_t seconds, std::int64_t nanoseconds) {
  return std::chrono::seconds(std::min(seconds, std::int64_t{3'000'000'000})) + std::chrono::nanoseconds(nanoseconds);
}

std::optional<Duration> read_timespec(long address) {
  if (address == 0) return std::nullopt;
  const auto& time = *reinterpret_cast<const timespec*>(address);
  return convert_timeout(time.tv_sec, time.tv_nsec);
}

std::optional<Duration> convert_milliseconds(long argument) {
  if (static_cast<int>(argument) < 0) return std::nullopt;
  return std::chrono::milliseconds(static_cast<int>(argument));
}

timespec compute_remaining_time(TimePoint deadline) {
  const std::int64_t count_ns = std::max(deadline - Clock::now(), Duration::zero()).count();
  return {count_ns / 1'000'000'000, count_ns % 1'000'000'000};
}

}  // namespace

BlockedCall read_blocked_call(pid_t thread_id) {
  LineReader reader(format_short_path("/proc/self/task/%d/syscall", thread_id).data());
  std::string_view line = reader.read_line().value_or("");
  std::array<std::string_view, 9> words;  // the number, six arguments and the two pointers; or "running"
  for (std::string_view& word : words) word = take_word(line);
  if (words[8].empty()) return {};
  return {static_cast<long>(parse_leading_number(words[0])), parse_leading_number(words[1], 16),
          parse_leading_number(words[7], 16), parse_leading_number(words[8], 16)};
}

InterruptedCall::InterruptedCall(ucontext_t& context, const BlockedCall& blocked_call) : context_(context) {
  greg_t* const registers = context.uc_mcontext.gregs;
  const auto address = static_cast<std::uintptr_t>(registers[REG_RIP]);
  // The instruction leaves its return address in RCX.
  if (registers[REG_RAX] != -EINTR || registers[REG_RCX] != registers[REG_RIP]) return;
  if (address == reinterpret_cast<std::uintptr_t>(libra_continued_call_end)) {
    registers[REG_RAX] = kRepeatResult;
    continued_number_ = reinterpret_cast<const long*>(registers[REG_RSP])[1];
    return;
  }
  const bool is_known = blocked_call.instruction_pointer == address && blocked_call.number != SYS_restart_syscall &&
                        blocked_call.stack_pointer == static_cast<std::uintptr_t>(registers[REG_RSP]);
  const long number = is_known ? blocked_call.number : decode_call_number(address - kSyscallInstructionSize);
  if (!needs_help(number)) return;
  number_ = number;
  clock_offset_ns_ = get_monotonic_offset_ns();
  if (const std::optional<Duration> timeout = read_timeout()) deadline_ = Clock::now() + *timeout;
}

long InterruptedCall::get_argument(int index) const {
  constexpr int kRegisters[] = {REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9};
  return context_.uc_mcontext.gregs[kRegisters[index]];
}

std::optional<int> InterruptedCall::find_polled_descriptor() const {
  const long number = continued_number_ >= 0 ? continued_number_ : number_;
  if ((number != SYS_poll && number != SYS_ppoll) || get_argument(1) != 1) return std::nullopt;
  return reinterpret_cast<const pollfd*>(get_argument(0))->fd;
}

// Where the kernel reports no remaining time, the whole timeout starts again, but only once.
std::optional<Duration> InterruptedCall::read_timeout() const {
  switch (number_) {
    case SYS_nanosleep:
      return read_timespec(get_argument(get_argument(1) != 0 ? 1 : 0));
    case SYS_clock_nanosleep: {
      if ((get_argument(1) & TIMER_ABSTIME) == 0) return read_timespec(get_argument(get_argument(3) != 0 ? 3 : 2));
      timespec now{};
      invoke_system_call(SYS_clock_gettime, get_argument(0), &now);
      return read_timespec(get_argument(2)).value_or(Duration::zero()) - convert_timeout(now.tv_sec, now.tv_nsec);
    }
    case SYS_poll:
      return convert_milliseconds(get_argument(2));
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return convert_milliseconds(get_argument(3));
    case SYS_ppoll:
      return read_timespec(get_argument(2));
    case SYS_pselect6:
      return read_timespec(get_argument(4));
    case SYS_select: {
      const auto* const time = reinterpret_cast<const timeval*>(get_argument(4));
      return time == nullptr ? std::nullopt : std::optional(convert_timeout(time->tv_sec, 1000 * time->tv_usec));
    }
    default:
      return std::nullopt;
  }
}

// Each call sets the program's mask only while it waits, so a signal that came during the freeze still interrupts it.
long InterruptedCall::wait_once(const timespec* timeout) const {
  constexpr long kMaskSize = sizeof(SignalSet);
  const auto select_mask = [&](long own_mask) {
    return own_mask != 0 ? own_mask : reinterpret_cast<long>(&context_.uc_sigmask);
  };
  const long time = reinterpret_cast<long>(timeout);
  const auto [first, second, third] = std::array{get_argument(0), get_argument(1), get_argument(2)};
  switch (number_) {
    case SYS_poll:
    case SYS_ppoll:
      return libra_continue_call(first, second, time, select_mask(number_ == SYS_ppoll ? get_argument(3) : 0),
                                 kMaskSize, 0, SYS_ppoll);
    case SYS_select:
    case SYS_pselect6: {
      const auto* const own_mask = reinterpret_cast<const long*>(number_ == SYS_pselect6 ? get_argument(5) : 0);
      const long mask[] = {select_mask(own_mask != nullptr ? *own_mask : 0), kMaskSize};
      return libra_continue_call(first, second, third, get_argument(3), time, reinterpret_cast<long>(mask),
                                 SYS_pselect6);
    }
    case SYS_epoll_wait:
    case SYS_epoll_pwait: {
      const long timeout_ms =
          timeout == nullptr ? -1 : 1000 * timeout->tv_sec + (timeout->tv_nsec + 999'999) / 1'000'000;
      return libra_continue_call(first, second, third, timeout_ms,
                                 select_mask(number_ == SYS_epoll_pwait ? get_argument(4) : 0), kMaskSize,
                                 SYS_epoll_pwait);
    }
    default:
      return libra_continue_call(0, 0, time, select_mask(number_ == SYS_rt_sigsuspend ? first : 0), kMaskSize, 0,
                                 SYS_ppoll);
  }
}

void InterruptedCall::write_remaining_time() const {
  if (!deadline_) return;
  const timespec time = compute_remaining_time(*deadline_);
  if (number_ == SYS_select) {
    *reinterpret_cast<timeval*>(get_argument(4)) = {time.tv_sec, time.tv_nsec / 1000};
    return;
  }
  const bool is_relative_sleep = number_ == SYS_clock_nanosleep && (get_argument(1) & TIMER_ABSTIME) == 0;
  const long address = number_ == SYS_nanosleep ? get_argument(1) : is_relative_sleep ? get_argument(3) : 0;
  if (address != 0) *reinterpret_cast<timespec*>(address) = time;
}

void InterruptedCall::restart() {
  greg_t* const registers = context_.uc_mcontext.gregs;
  if (number_ == SYS_futex) {
    // Whoever waits with a relative timeout expects to be woken early.
    if ((get_argument(1) & FUTEX_CMD_MASK) != FUTEX_WAIT_BITSET) return;
    // The deadline is on the clock of another host.
    if ((get_argument(1) & FUTEX_CLOCK_REALTIME) == 0 &&
        !is_translated_deadline(reinterpret_cast<const timespec*>(get_argument(3))) &&
        get_monotonic_offset_ns() != clock_offset_ns_) {
      registers[REG_RAX] = -ETIMEDOUT;
      return;
    }
  }
  SignalSet program_mask = 0;
  std::memcpy(&program_mask, &context_.uc_sigmask, sizeof program_mask);
  const SignalSet own_signals = get_signal_bit(__SIGRTMIN) | get_signal_bit(kSetxidSignal);
  if ((read_pending_signals() & ~program_mask & ~own_signals) != 0) return;
  registers[REG_RAX] = number_;
  registers[REG_RIP] -= kSyscallInstructionSize;
}

void InterruptedCall::finish() {
  if (number_ < 0) return;
  if (is_restarted(number_)) return restart();
  long result = kRepeatResult;
  while (result == kRepeatResult) {
    // A lease timer that expired during the freeze must not end the wait.
    set_signal_mask(~get_signal_bit(kSetxidSignal));
    set_signal_mask(kAllSignals);
    timespec timeout = compute_remaining_time(deadline_.value_or(TimePoint()));
    result = wait_once(deadline_ ? &timeout : nullptr);
  }
  write_remaining_time();
  context_.uc_mcontext.gregs[REG_RAX] = result;
}

}  // namespace libra::image
