/* Usage: file_scenarios SCENARIO PATH. Each rank prints the outcome of the calls that the scenario is about. */
#include <mpix.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

enum { kCount = 200000 };

static int rank;
static int rank_count;
static int values[kCount];
static MPI_File file;

static void print_outcome(const char* name, int code) {
  char text[MPI_MAX_ERROR_STRING] = "";
  int length = 0;
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  if (code != MPI_SUCCESS) MPI_Error_string(code, text, &length);
  printf("rank %d %s class=%d %s\n", rank, name, error_class, text);
  fflush(stdout);
}

/* The file then holds 0, 1, 2 and so on. */
static void open_cyclic_file(const char* path) {
  for (int index = 0; index < kCount; ++index) values[index] = index * rank_count + rank;
  MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_Datatype type;
  MPI_Type_create_resized(MPI_INT, 0, (MPI_Aint)sizeof(int) * rank_count, &type);
  MPI_Type_commit(&type);
  MPI_File_set_view(file, (MPI_Offset)sizeof(int) * rank, MPI_INT, type, "native", MPI_INFO_NULL);
  MPI_Type_free(&type);
}

static int write_values(void) { return MPI_File_write_all(file, values, kCount, MPI_INT, MPI_STATUS_IGNORE); }

static void run_deadlock(void) {
  MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  write_values();
}

/* Rank 0 keeps the shared pointer, and ends while the others use it or wait in a collective write. */
static void run_failure(int is_shared) {
  int code = MPI_SUCCESS;
  MPI_Request request;
  if (rank == 0) {
    MPI_File_iwrite_all(file, values, kCount, MPI_INT, &request);
    raise(SIGKILL);
  }
  while (code == MPI_SUCCESS) {
    MPI_Offset offset = 0;
    code = is_shared ? MPI_File_get_position_shared(file, &offset) : write_values();
  }
  print_outcome("blocked", code);
  print_outcome("independent", MPI_File_write_at(file, 0, values, 1, MPI_INT, MPI_STATUS_IGNORE));
  print_outcome("close", MPI_File_close(&file));
}

static int write_and_close(MPI_Comm communicator, int key, void* value, void* state) {
  (void)communicator, (void)key, (void)value, (void)state;
  print_outcome("write", write_values());
  print_outcome("close", MPI_File_close(&file));
  return MPI_SUCCESS;
}

static void run_finalize_callback(void) {
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, write_and_close, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
}

static void run_unclosed_file(void) {
  MPI_Request request;
  MPI_File_iwrite_all(file, values, kCount, MPI_INT, &request);
  MPI_Request_free(&request);
}

/* After a confirmed save one rank ends, and the restarted job writes nothing. */
static void run_pending_save(void) {
  int64_t step = 0;
  int is_restored = 0;
  MPIX_Checkpoint_register("rank", &rank, sizeof rank);
  MPIX_Checkpoint_restore(&step, &is_restored);
  if (!is_restored) {
    MPI_Request requests[2];
    MPI_File_iwrite_all(file, values, kCount / 2, MPI_INT, &requests[0]);
    MPI_File_iwrite(file, values + kCount / 2, kCount / 2, MPI_INT, &requests[1]);
    const int code = MPIX_Checkpoint_save(1);
    if (code == MPI_SUCCESS && rank == rank_count - 1) raise(SIGKILL);
    if (code != MPI_SUCCESS) print_outcome("save", code);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  }
  if (MPI_File_close(&file) == MPI_SUCCESS) printf("rank %d closed after step %d\n", rank, (int)step);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const char* scenario = arguments[1];
  open_cyclic_file(arguments[2]);
  if (strcmp(scenario, "deadlock") == 0) run_deadlock();
  if (strcmp(scenario, "failure_in_collective") == 0) run_failure(0);
  if (strcmp(scenario, "failure_in_shared") == 0) run_failure(1);
  if (strcmp(scenario, "finalize_callback") == 0) run_finalize_callback();
  if (strcmp(scenario, "unclosed_file") == 0) run_unclosed_file();
  if (strcmp(scenario, "pending_save") == 0) run_pending_save();
  print_outcome("finalize", MPI_Finalize());
  return 0;
}
