#include "output_writer.h"

#include <chrono>
#include <csignal>

#include "record_log.h"

namespace audit {

std::jthread start_output_writer(const std::filesystem::path& path, const std::string& attempt) {
  const RecordFile file(path);
  file.append_record(attempt, "");
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &old_signals);
  std::jthread writer([file, attempt](const std::stop_token& token) {
    while (!token.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      file.append_record(attempt, "");
    }
  });
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  return writer;
}

}  // namespace audit
