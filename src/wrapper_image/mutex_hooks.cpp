// The kernel looks up the owner of a mutex with priority inheritance by the thread id in it, which a restore makes
// stale, and the C library then blocks for good. Without real-time priorities, an ordinary mutex behaves the same.
#include <pthread.h>

#include "journal_preload/interposition.h"

namespace libra::file_journal {

LIBRA_INTERPOSE(int, pthread_mutexattr_setprotocol, (pthread_mutexattr_t * attributes, int protocol)) {
  const bool is_replaced = protocol == PTHREAD_PRIO_INHERIT && is_journal_attached();
  return get_next_pthread_mutexattr_setprotocol()(attributes, is_replaced ? PTHREAD_PRIO_NONE : protocol);
}

}  // namespace libra::file_journal
