#include "agent/event_log.h"

#include <fcntl.h>

#include <cstdlib>

#include "base/file_descriptor.h"
#include "base/format.h"

namespace libra {

EventLog::EventLog() {
  if (const char* path = std::getenv("LIBRA_EVENT_LOG")) path_ = path;
}

// A single write keeps the lines of several agents apart. The job does not depend on its success.
void EventLog::record_event(const char* event, const std::string& value) const {
  if (path_.empty()) return;
  const FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  const std::string line = format_text("{} {} {}\n", ::getpid(), event, value);
  if (file) [[maybe_unused]]
    const ssize_t byte_count = ::write(file.get(), line.data(), line.size());
}

void EventLog::record_message(const Address& source, const Address& own_address) {
  if (!path_.empty() && source != own_address && heard_addresses_.insert(source).second)
    record_event("heard", format_address(source));
}

}  // namespace libra
