// The kernel looks up the owner of a mutex with priority inheritance by the thread id in it, which a restore makes
// stale, and the C library then blocks for good. Without real-time priorities, an ordinary mutex behaves the same.
#include <pthread.h>

#include "journal_preload/interposition.h"

namespace libra::file_journal {

LIBRA_INTERPOSE(int, pthread_mutexattr_setprotocol, (pthread_mutexattr_t * attributes, int protocol)) {
  if (protocol == PTHREAD_PRIO_INHERIT && is_journal_attached()) protocol = PTHREAD_PRIO_NONE;
  // Before glibc 2.34 it is in a library that the caller may have loaded privately.
  const auto set_protocol = get_next_pthread_mutexattr_setprotocol();
  if (set_protocol == nullptr) return protocol == PTHREAD_PRIO_NONE ? 0 : ENOTSUP;
  return set_protocol(attributes, protocol);
}

}  // namespace libra::file_journal
