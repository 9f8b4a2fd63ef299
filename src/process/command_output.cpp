#include "process/command_output.h"

#include <sys/wait.h>

#include "base/error.h"
#include "process/descriptors.h"
#include "process/environment.h"
#include "process/spawn.h"

namespace libra {
namespace {

constexpr Duration kCommandTimeout = std::chrono::seconds(20);

// Returns nothing on a timeout.
std::optional<std::string> read_until_end(int descriptor, TimePoint deadline) {
  std::string text;
  std::array<char, 4096> buffer{};
  while (wait_until_readable(descriptor, deadline)) {
    const ssize_t size = ::read(descriptor, buffer.data(), buffer.size());
    if (size <= 0) return text;
    text.append(buffer.data(), size);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> read_command_output(const std::vector<std::string>& command) {
  Pipe pipe = create_pipe();
  const FileDescriptor null_device = open_null_device();
  Environment environment = copy_environment();
  // These hold the user's default filters and formats.
  std::erase_if(environment, [](const auto& entry) {
    return entry.first.starts_with("SQUEUE_") || entry.first.starts_with("SINFO_");
  });
  pid_t pid = 0;
  try {
    pid = spawn_process({.executable_path = find_executable(command.front()),
                         .arguments = command,
                         .environment = list_environment_entries(environment),
                         .standard_descriptors = {null_device.get(), pipe.write_end.get(), null_device.get()}});
  } catch (const Error&) {
    return std::nullopt;
  }
  pipe.write_end.reset();
  std::optional<std::string> text = read_until_end(pipe.read_end.get(), Clock::now() + kCommandTimeout);
  if (!text) ::killpg(pid, SIGKILL);
  int wait_status = 0;
  ::waitpid(pid, &wait_status, 0);
  return wait_status == 0 ? text : std::nullopt;
}

}  // namespace libra
