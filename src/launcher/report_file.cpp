#include "launcher/report_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "profile/profile_format.h"

namespace libra {
namespace {

[[noreturn]] void throw_write_error(const std::string& path) {
  throw_system_error(format_text("cannot write --report-json={}", path));
}

bool is_open_as(const std::string& path, int descriptor) {
  struct stat path_status {};
  struct stat descriptor_status {};
  return ::stat(path.c_str(), &path_status) == 0 && ::fstat(descriptor, &descriptor_status) == 0 &&
         path_status.st_dev == descriptor_status.st_dev && path_status.st_ino == descriptor_status.st_ino;
}

}  // namespace

void check_report_path(const std::string& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    throw_error(ErrorClass::kArgument, "--report-json={} is a directory", path);
  }
  if (::access(path.c_str(), W_OK) == 0) return;
  if (errno != ENOENT || ::access(std::filesystem::path(path).parent_path().c_str(), W_OK) != 0)
    throw_write_error(path);
}

// In join mode several launchers may write one shared file. They write the same bytes, so any order is correct.
void write_report_file(const JobDescription& job, const JobOutcome& outcome,
                       const std::function<void(int, const std::string&)>& print_line) {
  if (job.report_path.empty()) return;
  if (!outcome.profile) {
    if (outcome.text.empty()) return;  // Under srun, one node reports for all.
    throw_error(ErrorClass::kOther, "no node has measured the job, so --report-json={} is unchanged", job.report_path);
  }
  const std::string text =
      format_profile_json(*outcome.profile, job.placement, outcome.exit_status, job.network_description);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (is_open_as(job.report_path, descriptor))
      return print_line(descriptor, text.substr(0, text.find_last_not_of('\n') + 1));
  }
  std::ofstream file(job.report_path);
  file << text;
  file.close();
  if (!file) throw_write_error(job.report_path);
}

}  // namespace libra
