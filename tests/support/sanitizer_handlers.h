#pragma once

#include <signal.h>

// Sanitizers install signal handlers, and a rank with a handler never counts as idle. Other builds keep their signal
// dispositions, so that a test notices a handler that the library installs.
static inline void reset_sanitizer_handlers(void) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  for (int number = 1; number < NSIG; ++number) signal(number, SIG_DFL);
#endif
}
