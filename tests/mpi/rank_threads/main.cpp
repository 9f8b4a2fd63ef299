// Runs a one-node job in a single process: run_rank_threads RANK_COUNT spare|oversubscribed MODULE [ARGUMENT]...
//
// MODULE contains an MPI program and the library. Each thread runs its own copy, which has its own global variables.
// The module's calls of getenv, setenv, mmap and munmap come here, so that each rank gets the variables that an agent
// would set, and all ranks see the node's memory file at one address.
#include <dlfcn.h>
#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <future>
#include <map>

#include "transport/control_socket.h"
#include "transport/node_segment.h"

namespace libra {
namespace {

using Variables = std::map<std::string, std::string>;
using MainFunction = int(int, char**);

constexpr int kOversubscribedProcessCount = 1'000'000;

thread_local Variables* rank_variables = nullptr;
struct stat node_file_status;
MutableByteView node_memory;

bool is_node_file(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && status.st_dev == node_file_status.st_dev &&
         status.st_ino == node_file_status.st_ino;
}

// The loader identifies a module by its file, so each copy needs one. Race reports read their symbols from it.
MainFunction* load_copy(const std::string& module_path, const std::string& copy_path) {
  std::filesystem::copy_file(module_path, copy_path);
  void* module = ::dlopen(copy_path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (module == nullptr) throw std::runtime_error(::dlerror());
  return reinterpret_cast<MainFunction*>(::dlsym(module, "main"));
}

std::string duplicate_descriptor(int descriptor) { return std::to_string(check_system_call(::dup(descriptor), "dup")); }

// `arguments` starts with the module's path. Returns whether every rank succeeded.
bool run_ranks(const NodeSegment& segment, const std::vector<char*>& arguments, const std::string& copy_directory) {
  std::vector<std::function<int()>> ranks;
  for (int rank = 0; rank < segment.get_local_rank_count(); ++rank) {
    const auto [agent_socket, rank_socket] = ControlSocket::create_pair();
    // The duplicate stays open, because a rank kills its process when the agent's socket closes.
    duplicate_descriptor(agent_socket.get_descriptor());
    Variables variables = {{"LIBRA_RANK", std::to_string(rank)},
                           {kSegmentDescriptorVariable, duplicate_descriptor(segment.get_memory_descriptor())},
                           {kDoorbellDescriptorVariable, duplicate_descriptor(segment.get_agent_doorbell_descriptor())},
                           {kControlDescriptorVariable, duplicate_descriptor(rank_socket.get_descriptor())}};
    MainFunction* run_main = load_copy(arguments[0], copy_directory + "/rank-" + std::to_string(rank));
    ranks.emplace_back([run_main, variables = std::move(variables), own_arguments = arguments]() mutable {
      rank_variables = &variables;
      own_arguments.push_back(nullptr);
      return run_main(static_cast<int>(own_arguments.size()) - 1, own_arguments.data());
    });
  }
  std::vector<std::future<int>> statuses;
  statuses.reserve(ranks.size());
  for (const auto& run_rank : ranks) statuses.push_back(std::async(std::launch::async, run_rank));
  return std::ranges::count_if(statuses, [](std::future<int>& status) { return status.get() != 0; }) == 0;
}

}  // namespace
}  // namespace libra

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the names that ld --wrap uses.
#pragma GCC visibility push(default)
extern "C" {

char* __wrap_getenv(const char* name) {
  libra::Variables* variables = libra::rank_variables;
  return variables != nullptr && variables->contains(name) ? variables->at(name).data() : std::getenv(name);
}

int __wrap_setenv(const char* name, const char* value, int should_overwrite) {
  libra::Variables* variables = libra::rank_variables;
  if (variables == nullptr || !variables->contains(name)) return ::setenv(name, value, should_overwrite);
  variables->at(name) = value;
  return 0;
}

void* __wrap_mmap(void* address, std::size_t size, int protection, int flags, int descriptor, off_t offset) {
  if (address == nullptr && libra::is_node_file(descriptor)) return libra::node_memory.data() + offset;
  return ::mmap(address, size, protection, flags, descriptor, offset);
}

int __wrap_munmap(void* address, std::size_t size) {
  const std::byte* start = libra::node_memory.data();
  return address >= start && address < start + libra::node_memory.size() ? 0 : ::munmap(address, size);
}
}
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace libra;
  LIBRA_ASSERT(argument_count >= 4);
  const int process_count = std::string_view(arguments[2]) == "oversubscribed" ? kOversubscribedProcessCount : 1;
  NodeConfiguration configuration{Placement::create_even(std::stoi(arguments[1]), 1)};
  configuration.host_process_count = process_count;
  const NodeSegment segment = NodeSegment::create(configuration);
  check_system_call(::fstat(segment.get_memory_descriptor(), &node_file_status), "fstat");
  // The ranks' heartbeat threads use the mapping until the process exits.
  static const auto* mapping = new MemoryMapping(segment.get_memory_descriptor(), 0, node_file_status.st_size);
  node_memory = mapping->get_bytes();
  std::string copy_directory = std::string(arguments[3]) + "-XXXXXX";
  if (::mkdtemp(copy_directory.data()) == nullptr) throw_system_error("create " + copy_directory);
  const bool is_success = run_ranks(segment, {arguments + 3, arguments + argument_count}, copy_directory);
  std::filesystem::remove_all(copy_directory);
  return is_success ? EXIT_SUCCESS : EXIT_FAILURE;
}
