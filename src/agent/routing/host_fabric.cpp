#include "agent/routing/host_fabric.h"

#include <glob.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "agent/launcher_protocol.h"
#include "fabric/provider_trial.h"
#include "process/descriptors.h"

namespace libra {
namespace {

constexpr Duration kTrialTimeout = std::chrono::seconds(30);

struct NativeProvider {
  const char* name;
  const char* device_pattern;
};

// A provider that runs over the kernel's IP stack is slower than Libra's own sockets.
constexpr NativeProvider kAutomaticProvider{"verbs;ofi_rxm", "/dev/infiniband/uverbs*"};
// They would give the speed of Slingshot and EFA, but have never run, and the trial cannot show that they survive
// images, forks and dead peers. Select one automatically once it has passed the fault tests (journal/fabric.md).
constexpr NativeProvider kUntestedProviders[] = {{"cxi", "/dev/cxi[0-9]*"},
                                                 {"efa", "/sys/bus/pci/drivers/efa/*/infiniband_verbs"}};

bool has_matching_path(const char* pattern) {
  glob_t matches{};
  const bool has_match = ::glob(pattern, GLOB_NOSORT, nullptr, &matches) == 0;
  ::globfree(&matches);
  return has_match;
}

bool allows_fabric(const JobDescription& job) {
  return job.fabric != kNoFabric && job.network_mode != NetworkMode::kAgent && job.placement.get_node_count() > 1;
}

// Returns an empty name if there is no provider to try.
std::string select_provider(const std::string& option) {
  if (option != kAutomaticFabric) return option;
  return has_matching_path(kAutomaticProvider.device_pattern) ? kAutomaticProvider.name : "";
}

std::optional<std::string> describe_untested_device() {
  for (const auto& [name, device_pattern] : kUntestedProviders) {
    if (has_matching_path(device_pattern))
      return format_text("its device needs the provider {0}, which is untested; --fabric {0} selects it", name);
  }
  return std::nullopt;
}

// The result is one line, which is empty after a success.
[[noreturn]] void run_trial_process(const fabric::EndpointSettings& settings, bool takes_images, int result_pipe) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  close_other_descriptors({STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO, result_pipe});
  std::string result;
  try {
    fabric::try_provider(settings, /*must_unload=*/takes_images);
  } catch (const std::exception& error) {
    result = error.what();
  }
  write_blocking(result_pipe, result + '\n');
  std::_Exit(0);
}

// Returns the obstacle, or nothing.
std::optional<std::string> run_trial(const fabric::EndpointSettings& settings, bool takes_images,
                                     const std::function<void()>& on_waiting) {
  Pipe pipe = create_pipe();
  const pid_t pid = ::fork();
  if (pid < 0) return "no process can be created for its trial";
  if (pid == 0) run_trial_process(settings, takes_images, pipe.write_end.get());
  pipe.write_end.reset();
  const TimePoint deadline = Clock::now() + kTrialTimeout;
  while (!wait_until_readable(pipe.read_end.get(), Clock::now() + kLauncherHeartbeatInterval)) {
    on_waiting();
    if (Clock::now() < deadline) continue;
    ::kill(pid, SIGKILL);  // A process that hangs in the driver cannot be waited for.
    return format_text("it did not start within {:g} s", convert_to_seconds(kTrialTimeout));
  }
  std::array<char, PIPE_BUF> result{};
  const ssize_t size = ::read(pipe.read_end.get(), result.data(), result.size());
  ::waitpid(pid, nullptr, 0);
  if (size <= 0) return "it crashed at its start";
  return size == 1 ? std::nullopt : std::optional(std::string(result.data(), size - 1));
}

}  // namespace

bool may_use_fabric(const JobDescription& job) { return allows_fabric(job) && !select_provider(job.fabric).empty(); }

FabricChoice choose_fabric(const JobDescription& job, const Address& host_address,
                           const std::function<void()>& on_waiting) {
  if (!allows_fabric(job)) return {};
  const bool takes_images = !job.checkpoint_directory.empty() && job.checkpoint_mode != CheckpointMode::kApplication;
  const fabric::EndpointSettings settings{select_provider(job.fabric), host_address};
  FabricChoice choice{.obstacle = "it has no RDMA device", .is_expected = !settings.provider.empty()};
  if (choice.is_expected) {
    const std::optional<std::string> obstacle = run_trial(settings, takes_images, on_waiting);
    if (!obstacle) return {settings};
    choice.obstacle = format_text("the provider {} is not usable: {}", settings.provider, *obstacle);
  }
  const std::optional<std::string> device = job.fabric == kAutomaticFabric ? describe_untested_device() : std::nullopt;
  return device ? FabricChoice{.obstacle = *device, .is_expected = true} : choice;
}

HostFabric::HostFabric(FabricChoice choice, int slot, std::function<void(const std::string&)> print_diagnostic)
    : choice_(std::move(choice)), slot_(slot), print_diagnostic_(std::move(print_diagnostic)) {
  if (slot == 0 && choice_.is_expected) report_error("");
}

void HostFabric::report_error(const std::string& text) {
  if ((text.empty() && choice_.obstacle.empty()) || std::exchange(has_warned_, true)) return;
  print_diagnostic_(format_text(
      "warning: direct links of --node-index {} ({}) use TCP instead of libfabric: {}; --fabric none hides this", slot_,
      get_host_name(),
      text.empty() ? choice_.obstacle : format_text("the provider {} fails: {}", choice_.settings.provider, text)));
}

}  // namespace libra
