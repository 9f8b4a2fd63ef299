// The means to replace a function of the C library. Each replacement records what its call will change, and then calls
// the next definition of the name.
#pragma once

#include <cerrno>
#include <utility>

#include "image/freeze_hold.h"
#include "journal_preload/attachment.h"
#include "journal_preload/recording.h"

namespace libra::file_journal {

// All of them are looked up at the start, because dlsym is not safe in a signal handler or after a fork.
struct NextFunction {
  const char* name;
  std::atomic<void*> address;
};

void* find_next_function(NextFunction& function);
bool initialize_process();

extern std::atomic<bool> is_process_initialized;

// The constructors of other libraries may run before that of this one.
inline bool is_journal_attached() {
  return is_process_initialized.load(std::memory_order_acquire) ? libra_file_journal_1.state != nullptr
                                                                : initialize_process();
}

// Calls `record`, which takes a Recording and returns a negated error number or 0, and then `call`. No checkpoint
// falls between the two. After an error the result is `failure`.
template <typename Record, typename Call, typename Result = decltype(std::declval<Call>()())>
Result run_recorded(const Record& record, const Call& call, Result failure = -1) {
  const FreezeHold hold;
  const long error = record(Recording());
  if (error == 0) return call();
  errno = static_cast<int>(-error);
  return failure;
}

}  // namespace libra::file_journal

// Starts the definition of the function `name`. It has another name in C++, so no declaration of the C library
// conflicts with it. get_next_<name>() returns the next definition.
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types and parameter lists.
#define LIBRA_INTERPOSE(Result, name, parameters)                                                       \
  extern "C" [[gnu::visibility("default")]] Result interpose_##name parameters asm(#name);              \
  [[gnu::section("libra_next_functions"), gnu::used]] constinit static NextFunction next_##name{#name}; \
  [[maybe_unused]] static auto get_next_##name() {                                                      \
    void* address = next_##name.address.load(std::memory_order_relaxed);                                \
    if (address == nullptr) address = find_next_function(next_##name);                                  \
    return reinterpret_cast<decltype(&interpose_##name)>(address);                                      \
  }                                                                                                     \
  Result interpose_##name parameters

// Defines a second name of an interposed function. With 64-bit pointers, the names for large files are such aliases.
#define LIBRA_INTERPOSE_ALIAS(alias_name, name)                                                                       \
  extern "C" [[gnu::visibility("default"), gnu::alias(#name)]] decltype(interpose_##name) interpose_##alias_name asm( \
      #alias_name)
// NOLINTEND(bugprone-macro-parentheses)
