#include "agent/monitoring/link_statistics.h"

#include <linux/tcp.h>  // The tcp_info of glibc lacks tcpi_min_rtt.

#include <filesystem>

#include "base/parse_number.h"
#include "network/socket_address.h"

namespace libra {
namespace {

// Fewer segments say little about the loss.
constexpr double kMinSegmentCount = 200;
// A connection with less traffic delays no message of the program, and each of its packets may have to wake a route.
constexpr double kMinSegmentsPerSecond = 1;

struct PeerCounters {
  std::uint32_t round_trip_us = UINT32_MAX;
  double segment_count = 0;
  double retransmission_count = 0;
};

// Other threads may close a descriptor meanwhile, which at worst loses its counters.
std::map<Address, PeerCounters> read_peer_counters() {
  std::map<Address, PeerCounters> peers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end; entry != end; entry.increment(error)) {
    const int descriptor = parse_number<int>(entry->path().filename()).value_or(-1);
    tcp_info info{};
    socklen_t size = sizeof info;
    SocketAddress address;
    if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
        ::getpeername(descriptor, &address.storage.generic, &address.size) != 0)
      continue;
    PeerCounters& peer = peers[{convert_to_address(address).host}];
    peer.round_trip_us = std::min(peer.round_trip_us, info.tcpi_min_rtt);
    peer.segment_count += info.tcpi_data_segs_out;
    peer.retransmission_count += info.tcpi_total_retrans;
  }
  return peers;
}

}  // namespace

std::vector<LinkProfile> measure_links(const Roster& roster, int node_index, double elapsed_s) {
  std::map<Address, PeerCounters> peers = read_peer_counters();
  const Member& self = roster.nodes[node_index];
  std::vector<LinkProfile> links;
  for (const Member& member : roster.nodes) {
    if (member.get_ip_address() == self.get_ip_address()) continue;
    const auto entry = peers.extract({resolve_address(member.address).host});
    if (!entry || entry.mapped().round_trip_us == UINT32_MAX) continue;
    const PeerCounters& peer = entry.mapped();
    if (peer.segment_count < kMinSegmentsPerSecond * elapsed_s) continue;
    links.push_back({self.host_name, member.host_name, peer.round_trip_us / 1e6,
                     peer.retransmission_count / std::max(peer.segment_count, kMinSegmentCount)});
  }
  return links;
}

}  // namespace libra
