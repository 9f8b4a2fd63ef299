// Usage: delayed_loopback ONE_WAY_US COMMAND... Runs the command in a new network namespace in which every packet to
// 127.0.0.0/8 passes through this process, which delays it. One thread copies all packets, so it models latency and
// not bandwidth. It needs /dev/net/tun, iproute2 and, without root, user namespaces.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <string>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr int kSetupFailureStatus = 125;
constexpr int kMaxReadCount = 16;
// The first rule sends local packets to the device. When they return from it, the second delivers them.
constexpr const char* kSetupScript =
    "ip link set lo up && ip link set delay0 mtu 60000 txqueuelen 10000 up && "
    "echo 1 > /proc/sys/net/ipv4/conf/delay0/route_localnet && echo 1 > /proc/sys/net/ipv4/conf/delay0/accept_local && "
    "echo 0 > /proc/sys/net/ipv4/conf/delay0/rp_filter && echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter && "
    "ip route add 127.0.0.0/8 dev delay0 src 127.0.0.1 table 100 && ip rule add pref 1 iif lo to 127.0.0.0/8 table 100 "
    "&& "
    "ip rule add pref 2 table local && ip rule delete pref 0";

struct Packet {
  Clock::time_point due_time;
  std::vector<char> bytes;
};

void require(bool has_succeeded, const char* step) {
  if (has_succeeded) return;
  std::perror(("delayed_loopback: " + std::string(step)).c_str());
  std::exit(kSetupFailureStatus);
}

void write_file(const char* path, const std::string& text) {
  require(static_cast<bool>(std::ofstream(path) << text << std::flush), path);
}

void enter_namespace() {
  const uid_t user_id = ::getuid();
  const gid_t group_id = ::getgid();
  require(::unshare(CLONE_NEWNET | (user_id == 0 ? 0 : CLONE_NEWUSER)) == 0, "unshare");
  if (user_id == 0) return;
  write_file("/proc/self/setgroups", "deny");
  write_file("/proc/self/uid_map", "0 " + std::to_string(user_id) + " 1");
  write_file("/proc/self/gid_map", "0 " + std::to_string(group_id) + " 1");
}

int create_device() {
  const int descriptor = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  require(descriptor >= 0, "/dev/net/tun");
  ifreq request{};
  std::snprintf(request.ifr_name, sizeof request.ifr_name, "delay0");
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  require(::ioctl(descriptor, TUNSETIFF, &request) == 0, "TUNSETIFF");
  if (std::system(kSetupScript) != 0) std::exit(kSetupFailureStatus);
  return descriptor;
}

// Returns when `exit_descriptor` becomes readable.
void forward_packets(int device, int exit_descriptor, Clock::duration delay) {
  std::deque<Packet> packets;
  std::vector<char> buffer(1 << 16);
  ::prctl(PR_SET_TIMERSLACK, 1);
  for (std::array<pollfd, 2> descriptors{{{device, POLLIN}, {exit_descriptor, POLLIN}}}; descriptors[1].revents == 0;) {
    const std::chrono::nanoseconds wait_time = packets.empty() ? delay : packets.front().due_time - Clock::now();
    const auto [seconds, nanoseconds] = std::ldiv(std::max<long>(wait_time.count(), 0), 1'000'000'000);
    const timespec timeout{seconds, nanoseconds};
    ::ppoll(descriptors.data(), descriptors.size(), packets.empty() ? nullptr : &timeout, nullptr);
    for (int count = 0; count < kMaxReadCount; ++count) {
      const ssize_t size = ::read(device, buffer.data(), buffer.size());
      if (size <= 0) break;
      packets.push_back({Clock::now() + delay, {buffer.begin(), buffer.begin() + size}});
    }
    for (; !packets.empty() && packets.front().due_time <= Clock::now(); packets.pop_front()) {
      require(::write(device, packets.front().bytes.data(), packets.front().bytes.size()) > 0, "write a packet");
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::chrono::microseconds delay(argc > 2 ? std::atol(argv[1]) : 0);
  if (delay.count() <= 0) {
    std::fputs("usage: delayed_loopback ONE_WAY_US COMMAND..., with ONE_WAY_US > 0\n", stderr);
    return kSetupFailureStatus;
  }
  enter_namespace();
  const int device = create_device();
  const pid_t pid = ::fork();
  require(pid >= 0, "fork");
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGTERM);
    ::execvp(argv[2], argv + 2);
    require(false, argv[2]);
  }
  const auto exit_descriptor = static_cast<int>(::syscall(SYS_pidfd_open, pid, 0));
  require(exit_descriptor >= 0, "pidfd_open");
  forward_packets(device, exit_descriptor, delay);
  int status = 0;
  ::waitpid(pid, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}
