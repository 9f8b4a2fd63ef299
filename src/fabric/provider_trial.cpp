#include "fabric/provider_trial.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "fabric/provider_library.h"

namespace libra::fabric {
namespace {

constexpr Duration kPacketTimeout = std::chrono::seconds(10);
constexpr Duration kThreadExitTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::microseconds(200);

struct PacketCounter final : Endpoint::Handler {
  void handle_packet(ByteView /*packet*/) override { ++packet_count; }
  void handle_send_completion(std::uint64_t /*send_id*/, bool has_succeeded) override {
    if (!has_succeeded) throw_error(ErrorClass::kOther, "a send to the own endpoint fails");
  }

  int packet_count = 0;
};

void send_packet_to_self(Endpoint& endpoint, const std::function<bool()>& should_cancel) {
  const std::optional<Endpoint::PeerHandle> self = endpoint.add_peer(endpoint.get_address());
  if (!self) throw_error(ErrorClass::kOther, "fi_av_insert rejects the own address");
  PacketCounter counter;
  bool has_sent = false;
  for (const TimePoint deadline = Clock::now() + kPacketTimeout; counter.packet_count == 0 && !should_cancel();) {
    if (Clock::now() > deadline)
      throw_error(ErrorClass::kOther, "a packet to the own endpoint does not arrive (see ulimit -l and ulimit -n)");
    if (!has_sent) {
      const Endpoint::SendStatus status = endpoint.send_packet(*self, endpoint.get_send_buffer().size(), 0);
      if (status == Endpoint::SendStatus::kFailed) counter.handle_send_completion(0, false);
      has_sent = status == Endpoint::SendStatus::kAccepted;
    }
    if (!endpoint.poll(counter)) std::this_thread::sleep_for(kPollInterval);
  }
}

// Describes each descriptor, thread, and shared or device mapping of this process.
std::set<std::string> list_resources() {
  namespace fs = std::filesystem;
  std::set<std::string> resources;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    const std::string target = fs::read_symlink(entry);
    if (!target.starts_with("/proc/")) resources.insert("a descriptor for " + target);
  }
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/task"))
    resources.insert("thread " + entry.path().filename().string());
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const bool is_shared = line.find(" rw-s ") != std::string::npos;
    if (is_shared || line.find(" /dev/") != std::string::npos) resources.insert("the mapping " + line);
  }
  return resources;
}

// A joined thread stays in /proc for a moment.
void check_resources(const std::set<std::string>& initial_resources) {
  for (const TimePoint deadline = Clock::now() + kThreadExitTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    std::set<std::string> resources = list_resources();
    std::erase_if(resources, [&](const std::string& resource) { return initial_resources.contains(resource); });
    if (resources.empty()) return;
    if (Clock::now() > deadline)
      throw_error(ErrorClass::kOther, "it leaves {} behind, which would prevent images and moves", *resources.begin());
  }
}

}  // namespace

std::unique_ptr<Endpoint> open_checked_endpoint(const EndpointSettings& settings,
                                                const std::function<bool()>& should_cancel) {
  std::unique_ptr<Endpoint> endpoint = open_endpoint(settings);
  send_packet_to_self(*endpoint, should_cancel);
  return endpoint;
}

void try_provider(const EndpointSettings& settings, bool must_unload) {
  set_provider_variables();
  if (!must_unload) return open_checked_endpoint(settings).reset();
  const std::set<std::string> initial_resources = list_resources();
  // A rank opens the provider again after each save.
  for (int index = 0; index < 2; ++index) {
    open_checked_endpoint(settings);
    check_resources(initial_resources);
  }
}

}  // namespace libra::fabric
