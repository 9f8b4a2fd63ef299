#include "base/phase_log.h"

#include <fcntl.h>

#include <chrono>
#include <cstdlib>

#include "base/file_descriptor.h"
#include "base/format.h"

namespace libra {

// A single write keeps the lines of several agents apart. The job does not depend on its success.
void record_phase(const char* name) {
  const char* path = std::getenv("LIBRA_PHASE_LOG");
  if (path == nullptr) return;
  const std::chrono::duration<double> time = std::chrono::system_clock::now().time_since_epoch();
  const FileDescriptor file(::open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  const std::string line = format_text("{:.3f} {} {}\n", time.count(), ::getpid(), name);
  if (file) [[maybe_unused]]
    const ssize_t byte_count = ::write(file.get(), line.data(), line.size());
}

}  // namespace libra
