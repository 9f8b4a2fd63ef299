// A model that rewrites only a part of its state in each step, and checks all of it.
// Usage: partly_constant_model DIRECTORY MEBIBYTES CONSTANT_PERCENT [FEATURE...]. It runs until DIRECTORY/finish
// exists. Once DIRECTORY/change exists, no part is constant. While DIRECTORY/idle exists, the ranks sleep.
//
//   saves    the ranks save their own checkpoint after every step
//   history  in each step rank 0 writes 1 MiB into a ring of 32 in DIRECTORY/history and the step into its first word,
//            and appends 4 KiB. The file must exist and be larger than the ring
//   peaks    every fourth step needs as much memory again for a moment
#include <fcntl.h>
#include <mpi.h>
#include <mpix.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <set>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kWordsPerMebibyte = (1 << 20) / sizeof(std::uint64_t);
constexpr int kStepDelayUs = 10'000;
constexpr int kIdleDelayUs = 500'000;

using Words = std::vector<std::uint64_t>;

int rank = 0;

// The values neither repeat nor compress.
std::uint64_t compute_word(std::int64_t step, std::size_t index) {
  const std::uint64_t value = ((static_cast<std::uint64_t>(step) << 40) + index * 1024 + rank + 1) * 0x9e3779b97f4a7c15;
  return (value ^ value >> 29) * 0xbf58476d1ce4e5b9;
}

void require(bool condition, const char* subject) {
  if (condition) return;
  std::fprintf(stderr, "rank %d: wrong %s\n", rank, subject);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

bool does_file_exist(const std::string& path) {
  int exists = rank == 0 && ::access(path.c_str(), F_OK) == 0 ? 1 : 0;
  MPI_Bcast(&exists, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return exists != 0;
}

struct Field {
  void write_words(std::int64_t new_step) {
    step = new_step;
    for (std::size_t index = 0; index < words.size(); ++index) words[index] = compute_word(step, index);
  }

  void check_words() const {
    std::uint64_t difference = 0;
    for (std::size_t index = 0; index < words.size(); ++index) difference |= words[index] ^ compute_word(step, index);
    require(difference == 0, "state");
  }

  void register_regions(const std::string& name) {
    MPIX_Checkpoint_register(name.c_str(), words.data(), words.size() * sizeof words[0]);
    MPIX_Checkpoint_register((name + "_step").c_str(), &step, sizeof step);
  }

  Words words;
  std::int64_t step = 0;
};

void use_temporary_memory(std::size_t word_count) {
  Field field{Words(word_count)};
  field.write_words(0);
  field.check_words();
}

// The ring bounds the bytes that change between two images, however long a save takes.
constexpr std::int64_t kHistoryRecordCount = 32;
constexpr off_t kAppendedByteCount = 4096;

off_t locate_record(std::int64_t step) { return (1 + step % kHistoryRecordCount) << 20; }

void write_history(int file, std::int64_t step) {
  Field record{Words(kWordsPerMebibyte)};
  record.write_words(step);
  require(::pwrite(file, record.words.data(), 1 << 20, locate_record(step)) == 1 << 20, "size of a write");
  require(::pwrite(file, &step, sizeof step, 0) == sizeof step, "size of a write");
  ::lseek(file, 0, SEEK_END);
  require(::write(file, record.words.data(), kAppendedByteCount) == kAppendedByteCount, "size of an append");
}

void check_history(int file, std::int64_t step_count) {
  Field record{Words(kWordsPerMebibyte)};
  for (record.step = std::max<std::int64_t>(1, step_count - kHistoryRecordCount + 1); record.step <= step_count;
       ++record.step) {
    require(::pread(file, record.words.data(), 1 << 20, locate_record(record.step)) == 1 << 20, "size of the history");
    record.check_words();
  }
  record.words.resize(kAppendedByteCount / sizeof record.words[0]);
  ::lseek(file, -step_count * kAppendedByteCount, SEEK_END);
  for (record.step = 1; record.step <= step_count; ++record.step) {
    require(::read(file, record.words.data(), kAppendedByteCount) == kAppendedByteCount, "size of the history");
    record.check_words();
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const std::string directory = arguments[1];
  const std::size_t word_count = std::stoul(arguments[2]) * kWordsPerMebibyte;
  const std::set<std::string> features(arguments + 4, arguments + argument_count);
  Field constant{Words(word_count * std::stoul(arguments[3]) / 100)};
  Field variable{Words(word_count - constant.words.size())};
  constant.write_words(-1);
  variable.write_words(0);
  if (features.contains("saves")) {
    constant.register_regions("constant");
    variable.register_regions("variable");
    std::int64_t step = 0;
    int is_found = 0;
    MPIX_Checkpoint_restore(&step, &is_found);
  }
  const bool has_history = features.contains("history") && rank == 0;
  const int history = has_history ? ::open((directory + "/history").c_str(), O_RDWR) : -1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) std::printf("started at step %ld\n", static_cast<long>(variable.step));

  for (bool is_finished = false; !is_finished;) {
    is_finished = does_file_exist(directory + "/finish");
    constant.check_words();
    variable.check_words();
    variable.write_words(variable.step + 1);
    if (does_file_exist(directory + "/change")) constant.write_words(constant.step - 1);
    if (features.contains("peaks") && variable.step % 4 == 1) use_temporary_memory(word_count);
    if (has_history) write_history(history, variable.step);
    if (features.contains("saves")) MPIX_Checkpoint_save(variable.step);
    if (rank == 0) std::printf("step %ld\n", static_cast<long>(variable.step));
    ::usleep(kStepDelayUs);
    while (does_file_exist(directory + "/idle")) ::usleep(kIdleDelayUs);
  }
  if (has_history) check_history(history, variable.step);
  if (rank == 0) std::printf("finished %ld steps\n", static_cast<long>(variable.step));
  MPI_Finalize();
  return 0;
}
