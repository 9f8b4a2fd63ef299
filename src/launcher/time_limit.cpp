#include "launcher/time_limit.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "launcher/host_list.h"
#include "launcher/parse_number.h"
#include "process/command_output.h"
#include "process/environment.h"
#include "process/slurm_query.h"

namespace libra {
namespace {

constexpr double kMaxLimitS = 1e8;

// Parses "[[[DAYS-]HOURS:]MINUTES:]SECONDS".
std::optional<double> parse_duration(const std::string& text) {
  constexpr std::array kUnitsS{1, 60, 3600, 86400};
  const std::vector<std::string> fields = split_text(text, "-:");
  std::string separators = text;
  std::erase_if(separators, [](char character) { return character != '-' && character != ':'; });
  if (!std::string_view("-::").ends_with(separators) || fields.size() != separators.size() + 1) return std::nullopt;
  double total_s = 0;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const std::optional<double> count = parse_number<double>(fields[fields.size() - 1 - index]);
    const bool has_larger_unit = index + 1 < fields.size();
    if (!count || (has_larger_unit && *count * kUnitsS[index] >= kUnitsS[index + 1])) return std::nullopt;
    total_s += *count * kUnitsS[index];
  }
  return total_s <= kMaxLimitS ? std::optional(total_s) : std::nullopt;
}

// Finds "NAME = DURATION" or "NAME=DURATION".
std::optional<double> find_duration(const std::string& text, const std::string& name) {
  const std::vector<std::string> words = split_text(text, " \t\n=,");
  const auto position = std::ranges::find(words, name);
  return words.end() - position > 1 ? parse_duration(position[1]) : std::nullopt;
}

// A batch system writes the file when the job starts.
double measure_file_age_s(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) < 0) return 0;
  return std::max(std::difftime(std::time(nullptr), status.st_mtime), 0.0);
}

// The variable exists since Slurm 23.02, and misses later changes of the limit.
std::optional<double> query_slurm() {
  if (const std::string answer = query_slurm_job("%L"); !answer.empty()) return parse_duration(answer);
  const auto end_time = parse_number<std::time_t>(find_variable("SLURM_JOB_END_TIME").value_or(""));
  if (!end_time || *end_time <= std::time(nullptr)) return std::nullopt;
  return std::difftime(*end_time, std::time(nullptr));
}

// The server updates the used time only every few minutes.
std::optional<double> query_pbs(const std::string& job_id) {
  const std::string text = read_command_output({"qstat", "-f", job_id}).value_or("");
  const std::optional<double> limit_s = find_duration(text, "Resource_List.walltime");
  if (!limit_s) return std::nullopt;
  return *limit_s - std::max(find_duration(text, "resources_used.walltime").value_or(0),
                             measure_file_age_s(find_variable("PBS_NODEFILE").value_or("")));
}

// The answer is "HOURS:MINUTES L" if the time comes from a limit and not from an estimate.
std::optional<double> query_lsf(std::string job_id) {
  if (const std::string index = find_variable("LSB_JOBINDEX").value_or("0"); index != "0") job_id += '[' + index + ']';
  const std::vector<std::string> words =
      split_text(read_command_output({"bjobs", "-noheader", "-o", "time_left", job_id}).value_or(""), " \n");
  return words.size() == 2 && words[1] == "L" ? parse_duration(words[0] + ":00") : std::nullopt;
}

// The answer has a line such as "hard resource_list: h_rt=3600,s_rt=3500".
std::optional<double> query_sge(const std::string& spool_directory) {
  const std::string text = read_command_output({"qstat", "-j", find_variable("JOB_ID").value_or("")}).value_or("");
  const double limit_s =
      std::min(find_duration(text, "h_rt").value_or(kMaxLimitS), find_duration(text, "s_rt").value_or(kMaxLimitS));
  return limit_s < kMaxLimitS ? std::optional(limit_s - measure_file_age_s(spool_directory + "/config")) : std::nullopt;
}

}  // namespace

// Batch systems disagree on whether "6:00" has hours or minutes.
double parse_time_limit(const std::string& text) {
  const std::optional<double> limit_s = parse_duration(text);
  if (limit_s && std::ranges::count(text, ':') != 1) return *limit_s;
  throw_error(ErrorClass::kArgument, "--time-limit={} is neither a number of seconds nor [DAYS-]HOURS:MM:SS", text);
}

std::optional<double> query_remaining_time() {
  if (find_variable("SLURM_JOB_ID")) return query_slurm();
  if (const auto job_id = find_variable("PBS_JOBID")) return query_pbs(*job_id);
  if (const auto job_id = find_variable("LSB_JOBID")) return query_lsf(*job_id);
  if (const auto directory = find_variable("SGE_JOB_SPOOL_DIR")) return query_sge(*directory);
  return std::nullopt;
}

}  // namespace libra
