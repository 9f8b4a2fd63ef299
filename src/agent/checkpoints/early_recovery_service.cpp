#include "agent/checkpoints/early_recovery_service.h"

#include <filesystem>

#include "base/usable_cores.h"

namespace libra {
namespace {

// Polls arrive twice a second.
constexpr Duration kSuspicionLifetime = std::chrono::seconds(4);
// If the suspicion is wrong, a save must still fit.
constexpr std::uint64_t kFreeBytesPerFetchedByte = 4;

bool has_space(const std::string& directory, std::uint64_t byte_count) {
  std::error_code error;
  return std::filesystem::space(directory, error).available >= kFreeBytesPerFetchedByte * byte_count && !error;
}

}  // namespace

EarlyRecoveryService::EarlyRecoveryService(EventLoop& loop, storage::Disk& disk, storage::NodeOptions options,
                                           LinkSetConfig links, storage::AgentCache& cache,
                                           std::function<std::optional<storage::CommitRecord>()> get_checkpoint)
    : transport_(
          loop, std::move(links), static_cast<int>(count_usable_cores()),
          {[this](int source, ByteView message) { recovery_.handle_peer_message(source, message); }, [](int) {}}),
      recovery_({disk, transport_, transport_, std::move(options)}, cache,
                {std::move(get_checkpoint), std::bind_front(has_space, cache.early_directory)}),
      end_timer_(loop, [this] { recovery_.end_suspicion(); }) {}

void EarlyRecoveryService::handle_suspicion(const storage::SuspectedLoss& loss) {
  end_timer_.start_after(kSuspicionLifetime);
  recovery_.handle_suspicion(loss);
}

}  // namespace libra
