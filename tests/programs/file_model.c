/* A model without checkpoint calls that always has a file access in progress. Usage: file_model DIRECTORY. It runs
 * until DIRECTORY/finish exists, and then prints its step count.
 *
 * Each step increments every integer of DIRECTORY/field, so a step that is lost or repeated shows. It also appends
 * its index once per rank to DIRECTORY/log, in atomic mode and through the shared pointer. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kCount = 20000 };

static MPI_File open_file(const char* name) {
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  return file;
}

int main(int argument_count, char** arguments) {
  static int values[kCount];
  int rank = 0;
  int rank_count = 0;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (chdir(arguments[1]) != 0) return 1;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File field = open_file("field");
  MPI_File log = open_file("log");
  MPI_File_set_atomicity(log, 1);
  MPI_Datatype type;
  MPI_Type_create_resized(MPI_INT, 0, (MPI_Aint)sizeof(int) * rank_count, &type);
  MPI_Type_commit(&type);
  MPI_File_set_view(field, (MPI_Offset)sizeof(int) * rank, MPI_INT, type, "native", MPI_INFO_NULL);
  MPI_Type_free(&type);

  int step = 0;
  for (int is_finished = 0; !is_finished; ++step) {
    MPI_Request request;
    MPI_File_read_at_all(field, 0, values, kCount, MPI_INT, MPI_STATUS_IGNORE);
    for (int index = 0; index < kCount; ++index) ++values[index];
    MPI_File_iwrite_at_all(field, 0, values, kCount, MPI_INT, &request);
    MPI_File_write_shared(log, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    usleep(1000);
    is_finished = rank == 0 && access("finish", F_OK) == 0;
    MPI_Bcast(&is_finished, 1, MPI_INT, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  MPI_File_close(&field);
  MPI_File_close(&log);
  if (rank == 0) printf("finished %d steps\n", step);
  return MPI_Finalize();
}
