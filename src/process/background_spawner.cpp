#include "process/background_spawner.h"

#include "base/error.h"
#include "base/signal_blocker.h"

namespace libra {

BackgroundSpawner::BackgroundSpawner(EventLoop& loop) : loop_(loop) {
  const SignalBlocker blocker;
  thread_ = std::jthread([this] { thread_loop_.run(); });
}

BackgroundSpawner::~BackgroundSpawner() {
  cancel_request();
  thread_loop_.stop();
}

void BackgroundSpawner::spawn(std::function<SpawnOptions()> create_options, Handler on_done) {
  is_cancelled_ = std::make_shared<std::atomic<bool>>();
  thread_loop_.post([this, is_cancelled = is_cancelled_, create_options = std::move(create_options),
                     on_done = std::move(on_done)]() mutable {
    pid_t pid = 0;
    std::string error_text;
    try {
      const SpawnOptions options = create_options();
      if (!*is_cancelled) pid = spawn_process(options);
    } catch (const Error& error) {
      error_text = error.what();
    }
    if (*is_cancelled && pid > 0) ::kill(pid, SIGKILL);
    loop_.post([this, is_cancelled, pid, error_text, on_done = std::move(on_done)] {
      if (*is_cancelled) return;
      is_cancelled_.reset();
      on_done(pid, error_text);
    });
  });
}

void BackgroundSpawner::cancel_request() {
  if (const auto is_cancelled = std::exchange(is_cancelled_, nullptr)) *is_cancelled = true;
}

}  // namespace libra
