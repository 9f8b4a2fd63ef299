// A model without checkpoint calls, which checks every message and its own memory.
// Usage: unported_model DIRECTORY [FEATURE...]. It runs until DIRECTORY/finish exists, and then prints its step count.
//
//   files      each rank appends a line per step to DIRECTORY/rank-R.txt
//   lines      rank 0 prints a line per step
//   split_lines  it writes the first word of that line at the start of the step
//   stdin      rank 0 reads the step number from stdin in each step, until the input ends
//   socket     rank 1 holds a socket until DIRECTORY/release exists
//   late_save  once DIRECTORY/release exists, the ranks restore and save one checkpoint of their own
//   own_saves  the ranks restore at their start, and save every 50 steps, alternately with MPIX_Checkpoint_isave
//   own_files  once DIRECTORY/release exists, the ranks create a file in MPIX_Checkpoint_get_directory, and rank 0
//              prints that path. Each step then replaces a file with the step number, and checks the directory
//   large      each rank has 40 MiB more, of which each step changes one page
#include <fcntl.h>
#include <mpi.h>
#include <mpix.h>
#include <sys/socket.h>
#include <unistd.h>

#include <climits>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <set>
#include <string>
#include <vector>

namespace {

// In words. They take the eager, the staged and the rendezvous path.
constexpr int kMessageSizes[] = {1, 100, 3000, 20000, 200000};
constexpr int kInputLineSize = 8;
constexpr int kStepDelayUs = 1000;
constexpr int kSaveInterval = 50;
constexpr std::size_t kLargeWordCount = 5 << 20;

using Words = std::vector<std::uint64_t>;

int rank = 0;

void require(bool condition, const char* subject, long step) {
  if (condition) return;
  std::fprintf(stderr, "rank %d: wrong %s in step %ld\n", rank, subject, step);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

Words create_message(int source, long step) {
  Words words(kMessageSizes[(step + source) % std::size(kMessageSizes)]);
  for (std::size_t index = 0; index < words.size(); ++index) words[index] = (step * 1021 + source) * 1000003 + index;
  return words;
}

bool does_file_exist(const std::string& path) {
  int exists = rank == 0 && ::access(path.c_str(), F_OK) == 0 ? 1 : 0;
  MPI_Bcast(&exists, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return exists != 0;
}

void exchange_messages(int rank_count, long step) {
  const int distance = 1 + static_cast<int>(step % 3);
  const int source = (rank + 3 * rank_count - distance) % rank_count;
  const Words expected = create_message(source, step);
  Words received(expected.size());
  const Words sent = create_message(rank, step);
  MPI_Send(sent.data(), static_cast<int>(sent.size()), MPI_UINT64_T, (rank + distance) % rank_count, 0, MPI_COMM_WORLD);
  ::usleep(kStepDelayUs);
  MPI_Recv(received.data(), static_cast<int>(received.size()), MPI_UINT64_T, source, 0, MPI_COMM_WORLD,
           MPI_STATUS_IGNORE);
  require(received == expected, "message", step);
  long sum = step;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  require(sum == step * rank_count, "sum", step);
}

void check_input_line(long step) {
  char line[kInputLineSize + 1] = {};
  for (ssize_t size = 0; size < kInputLineSize;) {
    const ssize_t count = ::read(STDIN_FILENO, line + size, kInputLineSize - size);
    require(count > 0 || (count == 0 && size == 0), "end of input", step);
    if (count == 0) return;
    size += count;
  }
  require(std::atol(line) == step, "input", step);
}

void save_own_checkpoint(long step) {
  static long saved_value = 0;
  MPIX_Checkpoint_register("value", &saved_value, sizeof saved_value);
  std::int64_t restored_step = 0;
  int is_found = 0;
  MPIX_Checkpoint_restore(&restored_step, &is_found);
  MPIX_Checkpoint_save(1000000 + step);
  if (rank == 0) std::printf("saved by the program, found=%d\n", is_found);
}

long restore_field(Words& field) {
  MPIX_Checkpoint_register("field", field.data(), static_cast<MPI_Count>(field.size() * sizeof field[0]));
  std::int64_t step = 0;
  int is_found = 0;
  MPIX_Checkpoint_restore(&step, &is_found);
  return is_found != 0 ? step : 0;
}

void save_field(long step, MPI_Request& request) {
  MPI_Wait(&request, MPI_STATUS_IGNORE);  // NOLINT(clang-analyzer-optin.mpi.MPI-Checker)
  step / kSaveInterval % 2 == 0 ? MPIX_Checkpoint_save(step) : MPIX_Checkpoint_isave(step, &request);
}

void replace_own_file(long step) {
  std::string directory(PATH_MAX, '\0');
  MPIX_Checkpoint_get_directory(directory.data(), PATH_MAX);
  directory.resize(directory.find('\0'));
  if (!std::filesystem::is_empty(directory)) {
    const std::string path = directory + "/steps/" + std::to_string(step - 1);
    long saved_step = -1;
    std::ifstream(path) >> saved_step;
    require(saved_step == step - 1 && std::filesystem::remove(path), "own file", step);
    require(std::filesystem::remove(directory + "/steps") && std::filesystem::is_empty(directory), "directory", step);
  } else if (rank == 0) {
    std::printf("created a file in %s\n", directory.c_str());
  }
  std::filesystem::create_directory(directory + "/steps");
  std::ofstream(directory + "/steps/" + std::to_string(step)) << step;
}

// Word i is i plus the number of the steps that have changed it.
void check_large_state(const Words& state, long step_count) {
  const std::size_t page_count = state.size() / 512;
  for (std::size_t index = 0; index < state.size(); ++index) {
    const std::size_t change_count = index % 512 == 0 ? (step_count + page_count - 1 - index / 512) / page_count : 0;
    require(state[index] == index + change_count, "large state", step_count);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string directory = arguments[1];
  std::set<std::string> features(arguments + 2, arguments + argument_count);
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const std::string file_path = directory + "/rank-" + std::to_string(rank) + ".txt";
  const int file = features.contains("files") ? ::open(file_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600) : -1;
  int socket = features.contains("socket") && rank == 1 ? ::socket(AF_UNIX, SOCK_STREAM, 0) : -1;
  Words field(1 << 16);
  Words large_state(features.contains("large") ? kLargeWordCount : 0);
  std::iota(large_state.begin(), large_state.end(), 0);
  long step = features.contains("own_saves") ? restore_field(field) : 0;
  MPI_Request save_request = MPI_REQUEST_NULL;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) std::puts("started");

  for (; !does_file_exist(directory + "/finish"); ++step) {
    const bool is_line_split = rank == 0 && features.contains("split_lines");
    if (is_line_split) ::dprintf(STDOUT_FILENO, "step ");
    exchange_messages(rank_count, step);
    for (std::size_t index = 0; index < field.size(); index += 512)
      require(field[index]++ == std::uint64_t(step), "field", step);
    if (file >= 0) ::dprintf(file, "%ld\n", step);
    if (rank == 0 && features.contains("lines")) std::printf("%s%ld\n", is_line_split ? "" : "step ", step);
    if (rank == 0 && features.contains("stdin")) check_input_line(step);
    if (!large_state.empty()) ++large_state[step * 512 % large_state.size()];
    const bool is_released = does_file_exist(directory + "/release");
    if (is_released && features.contains("own_files")) replace_own_file(step);
    if (features.contains("own_saves") && (step + 1) % kSaveInterval == 0) save_field(step + 1, save_request);
    if (!is_released) continue;
    if (socket >= 0) ::close(socket);
    socket = -1;
    if (features.erase("late_save") > 0) save_own_checkpoint(step);
  }
  MPI_Wait(&save_request, MPI_STATUS_IGNORE);  // NOLINT(clang-analyzer-optin.mpi.MPI-Checker)
  check_large_state(large_state, step);
  if (rank == 0) std::printf("finished %ld steps\n", step);
  MPI_Finalize();
  return 0;
}
