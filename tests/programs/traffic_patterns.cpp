// Usage: traffic_patterns ring BYTE_COUNT | [paused_]incast BYTE_COUNT MESSAGE_COUNT | random SEED | unreceived | idle
// | long
// Every received word is checked. Rank 0 prints "key=value" results.
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <random>
#include <string>
#include <vector>

namespace {

using Words = std::vector<std::uint64_t>;

int rank = 0;
int rank_count = 0;

void require(bool condition, const char* description) {
  if (condition) return;
  std::fprintf(stderr, "rank %d: check failed: %s\n", rank, description);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

Words create_words(std::size_t word_count, std::uint64_t source, std::uint64_t sequence) {
  Words words(word_count);
  for (std::size_t index = 0; index < word_count; ++index) words[index] = (source << 50 | sequence << 28) + index;
  return words;
}

long read_kib(const std::string& path, const std::string& key) {
  std::ifstream file(path);
  std::string word;
  while (file >> word && word != key) continue;
  long value = 0;
  require(static_cast<bool>(file >> value), "the memory figure is readable");
  return value;
}

long read_status_kib(int process_id, const std::string& key) {
  return read_kib("/proc/" + std::to_string(process_id) + "/status", key);
}

long read_peak_kib(int process_id) { return read_status_kib(process_id, "VmHWM:"); }

void run_ring(int word_count) {
  const int source = (rank + rank_count - 1) % rank_count;
  for (int step = 0; step < 3; ++step) {
    Words words = create_words(word_count, rank, step);
    MPI_Send(words.data(), word_count, MPI_UINT64_T, (rank + 1) % rank_count, 0, MPI_COMM_WORLD);
    MPI_Recv(words.data(), word_count, MPI_UINT64_T, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    require(words == create_words(word_count, source, step), "ring payload");
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

// Rank 0 first computes, then lets every sender's first envelope arrive, and only then receives. With `has_pause` it
// computes again halfway, when the senders have their full credit and their links.
void run_incast(int word_count, int message_count, bool has_pause) {
  const long initial_kib = read_peak_kib(::getpid());
  // The agent grows with each rank that it starts, so its baseline follows the last start and precedes the first send.
  MPI_Barrier(MPI_COMM_WORLD);
  const long initial_agent_kib = read_status_kib(::getppid(), "VmRSS:");
  MPI_Barrier(MPI_COMM_WORLD);
  for (int index = 0; rank != 0 && index < message_count; ++index) {
    MPI_Send(create_words(word_count, rank, index).data(), word_count, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD);
  }
  if (rank != 0) return;
  ::sleep(1);
  for (int source = 1; source < rank_count; ++source) MPI_Probe(source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  std::vector<int> received_counts(rank_count);
  Words words(word_count);
  for (long index = 0; index < long{message_count} * (rank_count - 1); ++index) {
    if (has_pause && index == long{message_count} * (rank_count - 1) / 2) ::sleep(1);
    MPI_Status status;
    MPI_Recv(words.data(), word_count, MPI_UINT64_T, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
    const int source = status.MPI_SOURCE;
    require(words == create_words(word_count, source, received_counts[source]++), "incast payload");
  }
  std::printf("rank_growth_kib=%ld agent_growth_kib=%ld\n", read_peak_kib(::getpid()) - initial_kib,
              read_peak_kib(::getppid()) - initial_agent_kib);
}

constexpr int kMessagesPerPair = 60;
constexpr int kMaxWordCount = 160'000;

int get_word_count(int seed, int source, int destination, int sequence) {
  std::minstd_rand random(((seed * 97 + source) * 97 + destination) * 997 + sequence + 1);
  random.discard(3);
  constexpr int kLimits[] = {3, 3, 100, 1100, 1100, 9000, 40'000, kMaxWordCount};
  const int limit = kLimits[random() % std::size(kLimits)];
  return static_cast<int>(random() % limit);
}

// All sends start before any receive, which exhausts the credit. Each receive must get its source's next message.
void run_random(int seed) {
  std::mt19937 random(seed * 1000 + rank);
  std::vector<Words> payloads;
  std::vector<MPI_Request> sends;
  for (int index = 0; index < kMessagesPerPair * rank_count; ++index) {
    const int destination = index % rank_count;
    const int sequence = index / rank_count;
    const Words& words =
        payloads.emplace_back(create_words(get_word_count(seed, rank, destination, sequence), rank, sequence));
    (random() % 5 == 0 ? MPI_Issend : MPI_Isend)(words.data(), static_cast<int>(words.size()), MPI_UINT64_T,
                                                 destination, sequence % 3, MPI_COMM_WORLD, &sends.emplace_back());
  }
  std::vector<int> received_counts(rank_count);
  Words words(kMaxWordCount);
  for (int index = 0; index < kMessagesPerPair * rank_count; ++index) {
    int source = static_cast<int>(random() % rank_count);
    if (received_counts[source] == kMessagesPerPair || random() % 3 == 0) source = MPI_ANY_SOURCE;
    const int tag = source == MPI_ANY_SOURCE || random() % 2 == 0 ? MPI_ANY_TAG : received_counts[source] % 3;
    MPI_Status status;
    MPI_Recv(words.data(), kMaxWordCount, MPI_UINT64_T, source, tag, MPI_COMM_WORLD, &status);
    const int sequence = received_counts[status.MPI_SOURCE]++;
    const Words expected =
        create_words(get_word_count(seed, status.MPI_SOURCE, rank, sequence), status.MPI_SOURCE, sequence);
    int word_count = 0;
    MPI_Get_count(&status, MPI_UINT64_T, &word_count);
    require(word_count == std::ssize(expected) && status.MPI_TAG == sequence % 3, "order of messages");
    require(std::equal(expected.begin(), expected.end(), words.begin()), "random payload");
  }
  MPI_Waitall(static_cast<int>(sends.size()), sends.data(), MPI_STATUSES_IGNORE);
}

// One message of more than 2 GiB, with a count above INT_MAX. The sender touches only the pages of the markers.
void run_long() {
  constexpr std::size_t kMarkerStride = (std::size_t{1} << 22) + 1;
  constexpr std::size_t kWordCount = 64 * kMarkerStride + 1;
  const auto get_word = [](std::size_t index) { return index % kMarkerStride == 0 ? index + 1 : 0; };
  if (rank == 0) {
    auto* words = static_cast<std::uint64_t*>(std::calloc(kWordCount, 8));
    for (std::size_t index = 0; index < kWordCount; index += kMarkerStride) words[index] = get_word(index);
    MPI_Send_c(words, kWordCount * 8, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    return std::free(words);
  }
  Words words(kWordCount, UINT64_MAX);
  MPI_Status status;
  MPI_Recv_c(words.data(), kWordCount * 8, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &status);
  MPI_Count byte_count = 0;
  MPI_Get_count_c(&status, MPI_BYTE, &byte_count);
  require(byte_count == kWordCount * 8, "byte count of the long message");
  for (std::size_t index = 0; index < kWordCount; ++index) require(words[index] == get_word(index), "long payload");
}

void run_unreceived() {
  MPI_Message message = MPI_MESSAGE_NULL;
  if (rank == rank_count - 1) MPI_Mprobe(0, 43, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  if (rank != 0) return;
  MPI_Send(Words(1).data(), 1, MPI_UINT64_T, rank_count - 1, 43, MPI_COMM_WORLD);
  MPI_Send(Words(1).data(), 1, MPI_UINT64_T, rank_count - 1, 41, MPI_COMM_WORLD);
  MPI_Send(Words(500'000).data(), 500'000, MPI_UINT64_T, rank_count - 1, 42, MPI_COMM_WORLD);
}

void run_idle() {
  MPI_Barrier(MPI_COMM_WORLD);
  long total_kib = read_kib("/proc/self/smaps_rollup", "Pss:");
  MPI_Allreduce(MPI_IN_PLACE, &total_kib, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) std::printf("mean_pss_kib=%ld\n", total_kib / rank_count);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const std::string pattern = argv[1];
  if (pattern == "ring") run_ring(std::atoi(argv[2]) / 8);
  if (pattern.ends_with("incast")) run_incast(std::atoi(argv[2]) / 8, std::atoi(argv[3]), pattern != "incast");
  if (pattern == "random") run_random(std::atoi(argv[2]));
  if (pattern == "unreceived") run_unreceived();
  if (pattern == "long") run_long();
  if (pattern == "idle") run_idle();
  MPI_Finalize();
  if (rank == 0) std::printf("completed=%s\n", pattern.c_str());
}
