#include "errors.h"

#include <mpi.h>
#include <mpix.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <vector>

#include "program_faults.h"
#include "record_log.h"

namespace audit {
namespace {

constexpr int unmatched_tag = 9999;
constexpr int error_exit_status = 3;

bool exits_through_abort = false;
bool records_later_calls = false;
// A receive that never matches, for an MPI_Test call after a failure. Null if the failure preceded its MPI_Irecv.
MPI_Request unmatched_request = MPI_REQUEST_NULL;

int post_unmatched_receive() {
  return MPI_Irecv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, unmatched_tag, MPI_COMM_WORLD, &unmatched_request);
}

std::vector<int> list_failed_ranks() {
  int count = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &count);
  std::vector<int> ranks(count);
  if (MPIX_Get_failed_ranks(count, ranks.data(), &count) != MPI_SUCCESS) count = 0;
  ranks.resize(count);
  return ranks;
}

void record_later_calls() {
  int rank = 0;
  int flag = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const auto record_call = [](const char* name, int code) { write_record("later_call", name, get_class_name(code)); };
  if (unmatched_request == MPI_REQUEST_NULL) {
    record_call("MPI_Irecv", post_unmatched_receive());
  } else {
    record_call("MPI_Test", MPI_Test(&unmatched_request, &flag, MPI_STATUS_IGNORE));
  }
  record_call("MPI_Iprobe", MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE));
  record_call("MPI_Send", MPI_Send(&flag, 1, MPI_INT, rank, 0, MPI_COMM_WORLD));
  record_call("MPI_Barrier", MPI_Barrier(MPI_COMM_WORLD));
}

}  // namespace

void start_error_recording(bool uses_abort) {
  exits_through_abort = uses_abort;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  post_unmatched_receive();
  records_later_calls = true;
}

void stop_error_recording() {
  records_later_calls = false;
  CALL_MPI(MPI_Cancel, &unmatched_request);
  CALL_MPI(MPI_Wait, &unmatched_request, MPI_STATUS_IGNORE);
}

std::string get_class_name(int error_code) {
  static const std::map<int, std::string> names{
      {MPI_SUCCESS, "SUCCESS"},       {MPI_ERR_PROC_ABORTED, "PROC_ABORTED"}, {MPI_ERR_IN_STATUS, "IN_STATUS"},
      {MPI_ERR_NO_SPACE, "NO_SPACE"}, {MPI_ERR_TRUNCATE, "TRUNCATE"},         {MPIX_ERR_DEADLOCK, "DEADLOCK"}};
  int error_class = 0;
  MPI_Error_class(error_code, &error_class);
  return names.contains(error_class) ? names.at(error_class) : std::to_string(error_class);
}

std::string get_error_text(int error_code) {
  std::string text(MPI_MAX_ERROR_STRING, '\0');
  int length = 0;
  MPI_Error_string(error_code, text.data(), &length);
  text.resize(length);
  std::ranges::replace(text, '\n', ' ');
  return text;
}

void check_result(int error_code, const char* function_name) {
  if (error_code == MPI_SUCCESS) return;
  const std::vector<int> failed_ranks = list_failed_ranks();
  write_record("error", function_name, get_class_name(error_code), format_ranks(failed_ranks),
               get_error_text(error_code));
  if (!failed_ranks.empty() && records_later_calls) record_later_calls();
  delay_exit_if_requested();
  if (exits_through_abort) MPI_Abort(MPI_COMM_WORLD, error_exit_status);
  _exit(error_exit_status);
}

}  // namespace audit
