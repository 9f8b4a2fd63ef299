#include "network/tcp_stall_detector.h"

#include <linux/tcp.h>  // The tcp_info of glibc lacks tcpi_bytes_acked.
#include <netinet/in.h>
#include <sys/socket.h>

namespace libra {
namespace {

constexpr Duration kAcknowledgementTimeout = std::chrono::seconds(2);
constexpr int kStalledBackoffCount = 2;

}  // namespace

// tcpi_last_ack_recv does not show progress, because every segment of the opposite direction resets it.
bool TcpStallDetector::detect_stall(const FileDescriptor& socket, TimePoint now) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  if (info.tcpi_unacked == 0) {
    wait_start_time_.reset();
  } else if (!wait_start_time_ || info.tcpi_bytes_acked != acknowledged_byte_count_) {
    wait_start_time_ = now;
  }
  acknowledged_byte_count_ = info.tcpi_bytes_acked;
  return info.tcpi_backoff >= kStalledBackoffCount || info.tcpi_retransmits >= kStalledBackoffCount ||
         (wait_start_time_ && now - *wait_start_time_ >= kAcknowledgementTimeout);
}

}  // namespace libra
