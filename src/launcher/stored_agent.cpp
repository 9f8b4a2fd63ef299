#include "launcher/stored_agent.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "agent/build_identity.h"
#include "image/soft_limit.h"
#include "process/descriptors.h"
#include "storage/inventory.h"
#include "storage/posix_disk.h"
#include "storage/program_file_store.h"

namespace libra {
namespace {

using std::filesystem::path;
using storage::join_path;

// The agents report a directory that has stalled.
constexpr double kMaxSearchTimeS = 5;

std::vector<std::string> list_node_directories(storage::Disk& disk, const std::string& directory) {
  std::vector<std::string> paths;
  for (const std::string& name : directory.empty() ? std::vector<std::string>() : disk.list_directory(directory)) {
    if (storage::parse_node_name(name) || name == storage::kArchiveName) paths.push_back(join_path(directory, name));
  }
  return paths;
}

// The series of each stored mpiexec, with its path.
std::vector<std::pair<storage::SeriesId, path>> list_stored_agents(storage::Disk& disk, const std::string& directory) {
  std::vector<std::pair<storage::SeriesId, path>> agents;
  for (const std::string& series_name : disk.list_directory(directory)) {
    const std::optional<storage::SeriesId> series = storage::parse_series_name(series_name);
    if (!series) continue;
    const std::string files_path = storage::get_program_files_path(directory, *series);
    for (const std::string& name : disk.list_directory(files_path)) {
      if (name.starts_with(storage::kStoredAgentPrefix)) agents.emplace_back(*series, join_path(files_path, name));
    }
  }
  return agents;
}

// Prefers the archive, which all hosts share.
std::string search_directories(const JobDescription& job) {
  storage::PosixDisk disk;
  std::vector<std::string> directories = list_node_directories(disk, job.archive_directory);
  std::ranges::move(list_node_directories(disk, job.checkpoint_directory), std::back_inserter(directories));
  std::vector<std::pair<storage::SeriesId, path>> agents;
  for (const std::string& directory : directories)
    storage::capture_failure(
        [&] { std::ranges::move(list_stored_agents(disk, directory), std::back_inserter(agents)); });
  if (agents.empty()) return "";
  storage::Inventory inventory;
  for (const std::string& directory : directories)
    storage::capture_failure([&] { inventory.scan_node_directory(disk, directory); });
  const std::set<storage::SeriesId> discarded_ids = inventory.list_discarded_series();
  for (const auto& [id, agent_path] : agents) {
    const storage::SeriesInventory& series = inventory.series[id];
    const auto commit = series.commits.find(series.get_last_version());
    if (commit != series.commits.end() && commit->second.is_image && !discarded_ids.contains(id) &&
        storage::is_intact_program_file(agent_path, agent_path.filename()))
      return std::filesystem::absolute(agent_path);
  }
  return "";
}

// The loader also takes libraries from the file's directory.
void check_is_private(const path& agent_path) {
  for (const path& checked_path : {agent_path, agent_path.parent_path(), agent_path.parent_path().parent_path()}) {
    struct stat status {};
    check_system_call(::lstat(checked_path.c_str(), &status), format_text("inspect {}", checked_path.native()));
    if (status.st_uid == ::geteuid() && !S_ISLNK(status.st_mode) && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0)
      continue;
    throw_error(
        ErrorClass::kArgument,
        "the image needs the mpiexec that saved it, {}, but {} (owner {}, mode {:04o}) can be changed by others "
        "than user {}, so it is not executed",
        agent_path.native(), checked_path.native(), status.st_uid, status.st_mode & ALLPERMS, ::geteuid());
  }
}

bool make_executable(const path& agent_path) {
  ::chmod(agent_path.c_str(), S_IRWXU);
  return ::access(agent_path.c_str(), X_OK) == 0;
}

// The home directory is the one that hosts most often share, and that allows execution.
path copy_to_cache(const path& agent_path) {
  const char* cache = std::getenv("XDG_CACHE_HOME");
  const char* home = std::getenv("HOME");
  if (cache == nullptr && home == nullptr)
    throw_error(ErrorClass::kArgument, "set XDG_CACHE_HOME to a directory for a copy of {}", agent_path.native());
  const path directory = (cache != nullptr ? path(cache) : path(home) / ".cache") / "libra" / agent_path.filename();
  storage::PosixDisk disk;
  disk.create_directory(directory);
  for (const std::string& name : disk.list_directory(agent_path.parent_path())) {
    if (name != agent_path.filename() && !name.starts_with("lib")) continue;
    if (storage::is_intact_program_file(directory / name, name)) continue;
    storage::ProgramFileWriter writer(disk, directory / format_text("{}-{}.tmp", get_host_name(), ::getpid()));
    writer.append_file(*storage::open_program_file(agent_path.parent_path() / name));
    writer.publish_file(directory, name);
  }
  return directory / agent_path.filename();
}

}  // namespace

// A hung file system blocks only the child.
std::optional<std::string> find_stored_agent(const JobDescription& job) {
  if (job.start_mode != StartMode::kResume && job.start_mode != StartMode::kResumeOrStart) return std::nullopt;
  Pipe pipe = create_pipe();
  const pid_t pid = check_system_call(::fork(), "start the search for a stored mpiexec");
  if (pid == 0) {
    for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::close(descriptor);
    storage::capture_failure([&] { write_blocking(pipe.write_end.get(), search_directories(job)); });
    std::_Exit(0);
  }
  pipe.write_end.reset();
  const double timeout_s =
      job.storage_timeout_s > 0 ? std::min(job.storage_timeout_s, kMaxSearchTimeS) : kMaxSearchTimeS;
  if (!wait_until_readable(pipe.read_end.get(), Clock::now() + convert_to_duration(timeout_s))) {
    ::kill(pid, SIGKILL);
    return std::nullopt;
  }
  std::string text(PATH_MAX, '\0');
  text.resize(std::max<ssize_t>(::read(pipe.read_end.get(), text.data(), text.size()), 0));
  ::waitpid(pid, nullptr, 0);
  return text.empty() ? std::nullopt : std::optional(text);
}

void hand_over_to_stored_agent(const std::string& stored_path, bool is_remote,
                               const std::vector<std::string>& arguments, rlim_t descriptor_limit) {
  path agent_path = stored_path;
  if (list_agent_files().contains(agent_path.filename())) return;
  check_is_private(agent_path);
  const bool is_shared = agent_path.parent_path().parent_path().parent_path().filename() == storage::kArchiveName;
  if ((is_remote && !is_shared) || !make_executable(agent_path)) {
    agent_path = copy_to_cache(agent_path);
    check_is_private(agent_path);
    make_executable(agent_path);
  }
  write_blocking(STDERR_FILENO, format_text("mpiexec: another build of Libra has saved the image; continuing with {}\n",
                                            agent_path.native()));
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  image::exchange_soft_limit(RLIMIT_NOFILE, descriptor_limit);
  ::execv(agent_path.c_str(), pointers.data());
  throw_system_error(format_text("execute {}", agent_path.native()));
}

}  // namespace libra
