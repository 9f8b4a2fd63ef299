#include "journal_preload/recording.h"

#include <pthread.h>

#include <csignal>
#include <cstring>

#include "journal_preload/attachment.h"
#include "journal_preload/path_buffer.h"
#include "journal_preload/system_calls.h"

namespace libra::file_journal {
namespace {

// Signal 33 stops a rank whose lease has expired (runtime/lease_guard.h).
constexpr std::uint64_t kBlockedSignals = ~(std::uint64_t{1} << (33 - 1));
constexpr int kMaxMessageCount = 3;

pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

// strerror may allocate memory.
PathBuffer& append_error_text(PathBuffer& text, long error) {
  if (error == ENOSPC || error == EDQUOT) return text.append("the disk or the quota is full");
  if (error == EMFILE || error == ENFILE) return text.append("too many open files");
  if (error == EACCES) return text.append("permission denied");
  return text.append("errno ").append_number(error, 10);
}

}  // namespace

Recording::Recording() {
  invoke_system_call(SYS_rt_sigprocmask, SIG_BLOCK, &kBlockedSignals, &previous_signal_mask_, sizeof kBlockedSignals);
  ::pthread_mutex_lock(&mutex);
  interval_ = get_current_interval();
}

Recording::~Recording() {
  ::pthread_mutex_unlock(&mutex);
  invoke_system_call(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signal_mask_, 0, sizeof kBlockedSignals);
}

void Recording::reset_lock() { mutex = PTHREAD_MUTEX_INITIALIZER; }

long Recording::report_error(long error, const char* path) const {
  static int message_count = 0;
  static PathBuffer text;
  if (error == 0 || message_count == kMaxMessageCount) return error;
  ++message_count;
  text.assign("libra: a change to ").append(path).append(" fails, because its undo record cannot be written: ");
  append_error_text(text, -error).append("; --rollback-exclude exempts a file from the rollback\n");
  invoke_system_call(SYS_write, STDERR_FILENO, text.get_text(), text.get_size());
  return error;
}

}  // namespace libra::file_journal
