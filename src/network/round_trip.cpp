#include "network/round_trip.h"

#include <linux/tcp.h>  // The tcp_info of glibc lacks tcpi_min_rtt.
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>

namespace libra {
namespace {

// About ten wake-ups.
constexpr std::uint32_t kMinLongRoundTripUs = 400;
constexpr std::uint32_t kUnmeasured = UINT32_MAX;

}  // namespace

bool has_long_round_trip(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_min_rtt >= kMinLongRoundTripUs && info.tcpi_min_rtt != kUnmeasured;
}

}  // namespace libra
