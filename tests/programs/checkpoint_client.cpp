// Runs a script of checkpoint calls: checkpoint_client BYTE_COUNT COMMAND...
// A command that ends with @R runs on rank R only. Each checkpoint call prints "rank R: COMMAND RESULT".
// The state and the files are a function of rank and step, so a restore is checked byte by byte.
#include <mpix.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <vector>

#include "support/error_description.h"

namespace {

int rank = 0;
int rank_count = 0;
std::string state;
bool has_files = false;
bool is_incompressible = false;
int message = 0;
MPI_Request request = MPI_REQUEST_NULL;

std::string create_pattern(std::size_t byte_count, std::int64_t step) {
  std::string pattern(byte_count, 0);
  std::mt19937 generator(step * rank_count + rank);
  for (std::size_t index = 0; index < byte_count; ++index) {
    pattern[index] = static_cast<char>(is_incompressible ? generator() : index % 251 + step * 7 + rank * 31);
  }
  return pattern;
}

void print_line(const std::string& text) {
  std::cout << "rank " + std::to_string(rank) + ": " + text + '\n' << std::flush;
}

bool report_result(const std::string& command, int code, const std::string& success_text = "ok") {
  const ErrorDescription error = describe_error_code(code);
  print_line(command + ' ' +
             (code == MPI_SUCCESS ? success_text : "error " + std::to_string(error.error_class) + ": " + error.text));
  return code == MPI_SUCCESS;
}

std::filesystem::path get_directory() {
  char path[4096];
  if (MPIX_Checkpoint_get_directory(path, sizeof path) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3);
  return path;
}

void set_state(std::int64_t step) {
  create_pattern(state.size(), step).copy(state.data(), state.size());
  if (!has_files) return;
  const std::filesystem::path directory = get_directory();
  std::filesystem::remove_all(directory / "restart");
  std::filesystem::create_directories(directory / "restart" / "empty");
  std::ofstream(directory / "restart" / std::to_string(step)) << create_pattern(state.size(), step);
}

bool is_state_of(std::int64_t step) {
  if (state != create_pattern(state.size(), step)) return false;
  if (!has_files) return true;
  const std::filesystem::path directory = get_directory() / "restart";
  std::stringstream contents;
  contents << std::ifstream(directory / std::to_string(step)).rdbuf();
  return contents.str() == create_pattern(state.size(), step) && std::filesystem::is_directory(directory / "empty") &&
         std::distance(std::filesystem::directory_iterator(directory), {}) == 2;
}

void save_state(std::int64_t step) {
  set_state(step);
  report_result("save " + std::to_string(step), MPIX_Checkpoint_save(step));
}

void start_save(std::int64_t step) {
  set_state(step);
  if (MPIX_Checkpoint_isave(step, &request) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3);
  set_state(-1);
}

std::int64_t restore_state() {
  std::int64_t step = 0;
  int found = 0;
  const int code = MPIX_Checkpoint_restore(&step, &found);
  if (code != MPI_SUCCESS || found == 0) {
    report_result("restore", code, "none");
    return 0;
  }
  report_result("restore", code, std::to_string(step) + (is_state_of(step) ? " intact" : " WRONG"));
  return step;
}

void run_steps(std::int64_t last_step) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  for (std::int64_t step = restore_state() + 1; step <= last_step; ++step) save_state(step);
}

void print_coordinates() {
  int extents[2] = {0, 0};
  const int periods[2] = {0, 0};
  MPI_Dims_create(rank_count, 2, extents);
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "libra_grid_extents", "64x64");
  MPI_Comm_set_info(MPI_COMM_WORLD, info);
  MPI_Info_free(&info);
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 2, extents, periods, 1, &grid);
  int grid_rank = 0;
  MPI_Comm_rank(grid, &grid_rank);
  print_line("grid rank " + std::to_string(grid_rank));
  MPI_Comm_free(&grid);
}

void report_invalid_arguments() {
  char path[4];
  report_result("null name", MPIX_Checkpoint_register(nullptr, path, 1));
  report_result("empty name", MPIX_Checkpoint_register("", path, 1));
  report_result("null buffer", MPIX_Checkpoint_register("field", nullptr, 8));
  report_result("negative count", MPIX_Checkpoint_register("field", path, -8));
  report_result("huge count", MPIX_Checkpoint_register("field", path, MPI_Count{1} << 60));
  report_result("short path", MPIX_Checkpoint_get_directory(path, sizeof path));
}

void crash_in_first_attempt() {
  const char* restart_count = std::getenv("LIBRA_RESTART_COUNT");
  if (restart_count != nullptr && std::string(restart_count) == "0") std::raise(SIGKILL);
}

void resize_state(std::size_t byte_count) {
  state.resize(byte_count);
  MPIX_Checkpoint_register("state", state.data(), static_cast<MPI_Count>(state.size()));
}

// Waits for the file gate-NUMBER in the working directory. An MPI error ends the rank.
void wait_for_gate(int number) {
  constexpr int kPollIntervalUs = 10000;
  for (int has_message = 0; !std::filesystem::exists("gate-" + std::to_string(number)); ::usleep(kPollIntervalUs)) {
    if (MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE) != MPI_SUCCESS)
      std::_Exit(3);
  }
}

// Leaves the request active.
void poll_until_finished() {
  for (int is_finished = 0; is_finished == 0;) MPI_Request_get_status(request, &is_finished, MPI_STATUS_IGNORE);
}

// The library does not read the agent's messages in every call.
void print_request_status() {
  constexpr int kPollCount = 100000;
  int is_finished = 0;
  for (int index = 0; index < kPollCount && is_finished == 0; ++index)
    MPI_Request_get_status(request, &is_finished, MPI_STATUS_IGNORE);
  print_line(is_finished != 0 ? "request finished" : "request pending");
}

void run_command(const std::string& name, int value) {
  const std::map<std::string, std::function<void()>> commands = {
      {"save", [&] { save_state(value); }},
      {"isave", [&] { start_save(value); }},
      {"wait", [] { report_result("wait", MPI_Wait(&request, MPI_STATUS_IGNORE)); }},
      {"restore", restore_state},
      {"run", [&] { run_steps(value); }},
      {"files", [] { has_files = true; }},
      {"random", [] { is_incompressible = true; }},
      {"resize", [&] { resize_state(value); }},
      {"gate", [&] { wait_for_gate(value); }},
      {"check-files",
       [&] {
         print_line(std::filesystem::exists(get_directory() / "restart" / std::to_string(value)) ? "has files"
                                                                                                 : "no files");
       }},
      {"symlink", [] { std::filesystem::create_symlink("target", get_directory() / "link"); }},
      {"register", [] { MPIX_Checkpoint_register("extra", &message, sizeof message); }},
      {"send", [&] { MPI_Send(&message, 1, MPI_INT, value, 5, MPI_COMM_WORLD); }},
      {"receive", [&] { MPI_Recv(&message, 1, MPI_INT, value, 5, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }},
      {"ireceive", [&] { MPI_Irecv(&message, 1, MPI_INT, value, 5, MPI_COMM_WORLD, &request); }},
      {"poll", poll_until_finished},
      {"status", print_request_status},
      {"barrier", [] { MPI_Barrier(MPI_COMM_WORLD); }},
      {"ibarrier", [] { MPI_Ibarrier(MPI_COMM_WORLD, &request); }},
      {"bcast", [&] { MPI_Bcast(&message, 1, MPI_INT, value, MPI_COMM_WORLD); }},
      {"grid", print_coordinates},
      {"invalid", report_invalid_arguments},
      {"pause", [] { std::raise(SIGSTOP); }},
      {"sleep", ::pause},
      {"abort", [] { MPI_Abort(MPI_COMM_WORLD, 3); }},
      {"finalize", MPI_Finalize},
      {"exit", [&] { std::exit(value); }},
      {"crash", crash_in_first_attempt},
      {"kill", [] { std::raise(SIGKILL); }},
  };
  if (!commands.contains(name)) std::cerr << "checkpoint_client has no command " << name << '\n';
  commands.at(name)();
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  resize_state(std::stoul(arguments[1]));
  for (const std::string& command : std::vector<std::string>(arguments + 2, arguments + argument_count)) {
    const std::size_t rank_index = command.find('@');
    if (rank_index != std::string::npos && std::stoi(command.substr(rank_index + 1)) != rank) continue;
    const std::size_t value_index = command.find('=');
    run_command(command.substr(0, std::min(rank_index, value_index)),
                value_index == std::string::npos ? 0 : std::stoi(command.substr(value_index + 1)));
  }
  MPI_Finalize();
}
