// Usage: direct_links SCENARIO [FAULT [ARGUMENT]]. Every received word is checked. Rank 0 prints "key=value" results.
//
// The program replaces sendmsg, and so injects FAULT into the writes of the ranks' own TCP sockets. Those include
// the sockets of libfabric's tcp provider, where "corruption" changes Libra's packet and "provider_corruption" the
// provider's own header.
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

using Words = std::vector<long>;

int rank = 0;
int rank_count = 0;
std::string fault;
std::string argument;
std::atomic<int> fault_interval;     // in writes, on average; 0 for none
std::atomic<bool> is_fault_pending;  // for the next write
std::atomic<int> fault_count;
std::atomic<int> write_count;
constexpr int kMaxDescriptorCount = 1024;
std::atomic<ino_t> provider_socket_inodes[kMaxDescriptorCount];  // by descriptor

bool is_in_libfabric(const void* address) {
  Dl_info info{};
  return ::dladdr(address, &info) != 0 && std::strstr(info.dli_fname, "/libfabric.so") != nullptr;
}

ino_t read_inode(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

int record_socket(long descriptor, const void* caller_address) {
  if (descriptor >= 0 && descriptor < kMaxDescriptorCount && is_in_libfabric(caller_address))
    provider_socket_inodes[descriptor] = read_inode(static_cast<int>(descriptor));
  return static_cast<int>(descriptor);
}

bool is_provider_socket(int descriptor) {
  return descriptor < kMaxDescriptorCount && provider_socket_inodes[descriptor] == read_inode(descriptor);
}

bool is_tcp_socket(int descriptor) {
  int domain = 0;
  socklen_t size = sizeof domain;
  return ::getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain != AF_UNIX;
}

// The library holds one lock during all of its writes.
int draw_write_number(int limit) {
  static std::minstd_rand random(rank + 1);
  return static_cast<int>(random() % limit);
}

// Sends the first half of `part`, or discards it and reports success.
ssize_t write_with_fault(int descriptor, const iovec& part, int flags) {
  ++fault_count;
  std::string bytes(static_cast<const char*>(part.iov_base), (part.iov_len + 1) / 2);
  if (fault == "reset") ::shutdown(descriptor, SHUT_RDWR);
  if (fault == "reset" || fault == "loss") return static_cast<ssize_t>(part.iov_len);
  if (fault.ends_with("corruption")) bytes[draw_write_number(static_cast<int>(bytes.size()))] ^= 4;
  return ::send(descriptor, bytes.data(), bytes.size(), flags);
}

// The last part is Libra's packet. Every other fault changes its header, which is too short for a random choice.
ssize_t write_corrupted_packet(int descriptor, std::span<const iovec> parts, int flags) {
  constexpr std::size_t kPacketHeaderSize = 40;
  std::string bytes;
  for (const iovec& part : parts) bytes.append(static_cast<const char*>(part.iov_base), part.iov_len);
  const std::size_t packet_size = parts.back().iov_len;
  const std::size_t range_size = ++fault_count % 2 == 0 ? std::min(packet_size, kPacketHeaderSize) : packet_size;
  bytes[bytes.size() - packet_size + draw_write_number(static_cast<int>(range_size))] ^= 4;
  return ::send(descriptor, bytes.data(), bytes.size(), flags);
}

Words create_words(int word_count, int source, int sequence) {
  Words words(word_count);
  std::iota(words.begin(), words.end(), long{source} << 50 | long{sequence} << 28);
  return words;
}

void send_words(int word_count, int destination, int sequence) {
  MPI_Send(create_words(word_count, rank, sequence).data(), word_count, MPI_LONG, destination, 0, MPI_COMM_WORLD);
}

void receive_words(int word_count, int source, int sequence) {
  Words words(word_count);
  MPI_Recv(words.data(), word_count, MPI_LONG, source, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (words == create_words(word_count, source, sequence)) return;
  std::fprintf(stderr, "rank %d: wrong message %d from rank %d\n", rank, sequence, source);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

void print_maximum(const char* key, int value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) std::printf("%s=%d\n", key, value);
}

// The send of a large message refers to `words`, which change as soon as it has completed.
void exchange_overlapped(int word_count, int sequence) {
  Words words = create_words(word_count, rank, sequence);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Isend(words.data(), word_count, MPI_LONG, (rank + 1) % rank_count, 0, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  std::ranges::fill(words, -1);
  receive_words(word_count, (rank + rank_count - 1) % rank_count, sequence);
}

constexpr int kEagerWordCount = 40'000;

void exchange_on_ring(int word_count, int sequence) {
  send_words(word_count, (rank + 1) % rank_count, sequence);
  receive_words(word_count, (rank + rank_count - 1) % rank_count, sequence);
}

// Returns once two ranks send to each other over a link and have credit for kEagerWordCount.
void establish_link() {
  for (int min_write_count = 0; min_write_count < 20;) {
    exchange_on_ring(kEagerWordCount, 0);
    min_write_count = write_count;
    MPI_Allreduce(MPI_IN_PLACE, &min_write_count, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
}

void wait_for_file() {
  while (!std::filesystem::exists(argument)) ::usleep(1000);
}

// Bursts of messages of every protocol, from before the links exist. The faults continue during MPI_Finalize.
void run_stream() {
  constexpr int kBurstLength = 10;
  constexpr int kWordCountLimits[] = {2, 2, 2, 300, 300, 9000, 9000, 40'000, 200'000};
  fault_interval = fault == "none" ? 0 : 40;
  std::minstd_rand random;
  for (int first = 0; first < 100 * kBurstLength; first += kBurstLength) {
    std::vector<int> word_counts(kBurstLength);
    for (int& word_count : word_counts) {
      const int limit = kWordCountLimits[random() % std::size(kWordCountLimits)];
      word_count = static_cast<int>(random() % limit);
    }
    for (int index = 0; index < kBurstLength; ++index) {
      send_words(word_counts[index], (rank + 1) % rank_count, first + index);
    }
    for (int index = 0; index < kBurstLength; ++index) {
      receive_words(word_counts[index], (rank + rank_count - 1) % rank_count, first + index);
    }
    exchange_overlapped(kEagerWordCount + first, first);
  }
  print_maximum("write_count", write_count);
}

// A rendezvous leaves from the program's buffer, which is overwritten as soon as its send has completed.
void run_long_messages() {
  establish_link();
  fault_interval = 12;
  for (int sequence = 0; sequence < 18; ++sequence) {
    const int word_count = (sequence % 2 == 0 ? 140'000 : 700'000) + sequence;
    if (rank == 1) {
      receive_words(word_count, 0, sequence);
      continue;
    }
    Words words = create_words(word_count, rank, sequence);
    MPI_Request request = MPI_REQUEST_NULL;
    if (sequence % 3 == 0) MPI_Isend(words.data(), word_count, MPI_LONG, 1, 0, MPI_COMM_WORLD, &request);
    if (sequence % 3 == 1) MPI_Send(words.data(), word_count, MPI_LONG, 1, 0, MPI_COMM_WORLD);
    if (sequence % 3 == 2) MPI_Ssend(words.data(), word_count, MPI_LONG, 1, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    std::ranges::fill(words, -1);
  }
}

// Every third write fails while the ranks finalize.
void run_finalize() {
  establish_link();
  for (int count = std::stoi(argument); count > 0; --count) draw_write_number(1);
  fault_interval = 3;
}

// Rank 0 makes no MPI call from the end of its sends until rank 1 has received them.
void run_computing_sender() {
  establish_link();
  is_fault_pending = rank == 0;
  int sequence = 0;
  for (const int word_count : {kEagerWordCount, 1'000'000, 1, 1, 1, 1, 1, 1, 1, 1}) {
    rank == 0 ? send_words(word_count, 1, ++sequence) : receive_words(word_count, 0, ++sequence);
  }
  if (rank == 1) std::ofstream{argument};
  wait_for_file();
}

// The links' thread of rank 1 stores the first messages, and the program's thread reads the later ones.
void run_computing_receiver() {
  establish_link();
  is_fault_pending = rank == 0;
  if (rank == 1) ::usleep(700'000);
  for (int sequence = 0; sequence < 1000; ++sequence) {
    rank == 0 ? send_words(10, 1, sequence) : receive_words(10, 0, sequence);
    if (rank == 0) ::usleep(1000);
  }
}

// An overlapped send completes although its receiver is stopped, and its retransmission does not use its buffer.
void run_stopped_receiver() {
  establish_link();
  int process_id = ::getpid();
  MPI_Bcast(&process_id, 1, MPI_INT, 1, MPI_COMM_WORLD);
  if (rank == 1) return receive_words(kEagerWordCount, 0, 1);
  ::kill(process_id, SIGSTOP);
  is_fault_pending = true;
  Words words = create_words(kEagerWordCount, rank, 1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Isend(words.data(), kEagerWordCount, MPI_LONG, 1, 0, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  std::ranges::fill(words, -1);
  ::kill(process_id, SIGCONT);
}

void set_descriptor_limit(rlim_t descriptor_count) {
  const rlimit limit{descriptor_count, descriptor_count};
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// The program takes every free descriptor between its calls, also one that a closed connection leaves.
void run_exhausted_descriptors() {
  establish_link();
  set_descriptor_limit(64);
  for (int sequence = 0; sequence < 3; ++sequence) {
    Words words(1);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(words.data(), 1, MPI_LONG, 1 - rank, 0, MPI_COMM_WORLD, &request);
    is_fault_pending = rank == 0;
    send_words(1, 1 - rank, sequence);
    for (int is_complete = 0; is_complete == 0; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE)) {
      while (::open("/dev/null", O_RDONLY) >= 0) continue;
    }
    if (words != create_words(1, 1 - rank, sequence)) MPI_Abort(MPI_COMM_WORLD, 3);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

void exchange_with_fault() {
  MPI_Barrier(MPI_COMM_WORLD);
  is_fault_pending = rank == 0;
  exchange_on_ring(1, 0);
}

// The limit of rank 1 falls below the descriptors that the library has reserved.
void run_lowered_descriptor_limit() {
  establish_link();
  if (rank == 1) set_descriptor_limit(3);
  exchange_with_fault();
}

// The same for the soft limit alone, which keeps the program's value.
void run_lowered_soft_limit() {
  establish_link();
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 3;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  exchange_with_fault();
  MPI_Barrier(MPI_COMM_WORLD);
  ::getrlimit(RLIMIT_NOFILE, &limit);
  print_maximum("soft_limit", static_cast<int>(limit.rlim_cur));
}

// A child process holds copies of the sockets, so closing them resets no connection.
void run_forked_child() {
  establish_link();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::pause());
  for (int sequence = 0; sequence < 3; ++sequence) {
    is_fault_pending = rank == 0;
    exchange_overlapped(kEagerWordCount, sequence);
  }
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

// Each thread has its own tag. The link starts while all of them communicate.
void run_threads() {
  fault_interval = fault == "none" ? 0 : 200;
  const auto exchange_messages = [](int tag) {
    std::minstd_rand random(tag + 1);
    const int source = (rank + rank_count - 1) % rank_count;
    for (int sequence = 0; sequence < 300; ++sequence) {
      const int word_count = static_cast<int>(random() % (sequence % 4 == 0 ? 4 * kEagerWordCount : 100));
      Words words = create_words(word_count, rank, sequence * 4 + tag);
      MPI_Sendrecv_replace(words.data(), word_count, MPI_LONG, (rank + 1) % rank_count, tag, source, tag,
                           MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (words != create_words(word_count, source, sequence * 4 + tag)) MPI_Abort(MPI_COMM_WORLD, 3);
    }
  };
  std::vector<std::jthread> threads(4);
  for (int tag = 0; std::jthread & thread : threads) thread = std::jthread(exchange_messages, tag++);
}

void run_all_pairs() {
  for (int sequence = 0; sequence < 40; ++sequence) {
    for (int peer = 0; peer < rank_count; ++peer) send_words(8, peer, sequence);
    for (int peer = 0; peer < rank_count; ++peer) receive_words(8, peer, sequence);
    ::usleep(5000);
  }
  int socket_count = 0;
  int provider_socket_count = 0;
  for (int descriptor = 0; descriptor < kMaxDescriptorCount; ++descriptor) {
    if (is_tcp_socket(descriptor)) ++(is_provider_socket(descriptor) ? provider_socket_count : socket_count);
  }
  print_maximum("socket_count", socket_count);
  print_maximum("provider_socket_count", provider_socket_count);
}

void run_deadlock() {
  establish_link();
  receive_words(1, 1 - rank, 0);
}

// For longer than a deadlock verdict takes, both ranks wait and the message that releases them is in flight.
void run_delayed_message() {
  establish_link();
  if (rank == 0) {
    fault_interval = 1;
    std::signal(SIGALRM, [](int) { fault_interval = 0; });
    ::alarm(8);
    send_words(1, 1, 0);
  }
  receive_words(1, 1 - rank, 0);
  if (rank == 1) send_words(1, 0, 0);
}

void run_crash() {
  establish_link();
  if (rank == 1) std::raise(SIGKILL);
  receive_words(1, 1, 0);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  if (is_tcp_socket(descriptor)) {
    ++write_count;
    const int interval = fault_interval;
    if (is_fault_pending.exchange(false) || (interval > 0 && draw_write_number(interval) == 0)) {
      if (fault == "corruption" && is_provider_socket(descriptor))
        return write_corrupted_packet(descriptor, {message->msg_iov, message->msg_iovlen}, flags);
      return write_with_fault(descriptor, message->msg_iov[0], flags);
    }
  }
  return ::syscall(SYS_sendmsg, descriptor, message, flags);
}

extern "C" [[gnu::visibility("default")]] int socket(int domain, int type, int protocol) noexcept {
  return record_socket(::syscall(SYS_socket, domain, type, protocol), __builtin_return_address(0));
}

extern "C" [[gnu::visibility("default")]] int accept(int descriptor, sockaddr* address, socklen_t* size) {
  return record_socket(::syscall(SYS_accept4, descriptor, address, size, 0), __builtin_return_address(0));
}

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios{{"stream", run_stream},
                                                    {"finalize", run_finalize},
                                                    {"computing_sender", run_computing_sender},
                                                    {"computing_receiver", run_computing_receiver},
                                                    {"stopped_receiver", run_stopped_receiver},
                                                    {"long_messages", run_long_messages},
                                                    {"exhausted_descriptors", run_exhausted_descriptors},
                                                    {"lowered_descriptor_limit", run_lowered_descriptor_limit},
                                                    {"lowered_soft_limit", run_lowered_soft_limit},
                                                    {"forked_child", run_forked_child},
                                                    {"threads", run_threads},
                                                    {"all_pairs", run_all_pairs},
                                                    {"deadlock", run_deadlock},
                                                    {"delayed_message", run_delayed_message},
                                                    {"crash", run_crash}};
  fault = argc > 2 ? argv[2] : "none";
  argument = argc > 3 ? argv[3] : "";
  int thread_level = argv[1] == std::string("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, thread_level, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  scenarios.at(argv[1])();
  MPI_Finalize();
  if (rank == 0) std::printf("fault_count=%d\n", fault_count.load());
}
