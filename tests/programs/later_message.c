// later_message MODE COUNT, on two ranks: a posted receive of rank 1 matches COUNT integers that rank 0 sends after its
// isave, before rank 1 calls its own. Errors are fatal. MODE is what happens to the receive before that call:
// "open", "persistent", "registered", "mapped", "inspected", "probed" or "freed". With "unreceived" it stays open, and
// an earlier message is not received.
#include <fcntl.h>
#include <mpix.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kDataTag, kMarkerTag, kEarlierTag, kMaxCount = 1 << 20 };

static int storage[kMaxCount];
static int* values = storage;

static int* map_rank_file(void) {
  char directory[4096];
  MPIX_Checkpoint_get_directory(directory, sizeof directory);
  if (chdir(directory) != 0) abort();
  const int descriptor = open("values", O_RDWR | O_CREAT, 0600);
  if (ftruncate(descriptor, sizeof storage) != 0) abort();
  return mmap(NULL, sizeof storage, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
}

static void send_after_save(const char* mode, int count, MPI_Request requests[2]) {
  if (strcmp(mode, "unreceived") == 0) MPI_Send(NULL, 0, MPI_INT, 1, kEarlierTag, MPI_COMM_WORLD);
  MPIX_Checkpoint_isave(1, &requests[0]);
  values[count - 1] = count;
  MPI_Isend(values, count, MPI_INT, 1, kDataTag, MPI_COMM_WORLD, &requests[1]);
  MPI_Send(NULL, 0, MPI_INT, 1, kMarkerTag, MPI_COMM_WORLD);
}

static void match_before_save(const char* mode, int count, MPI_Request requests[2]) {
  if (strcmp(mode, "registered") == 0) MPIX_Checkpoint_register("values", values, sizeof storage);
  if (strcmp(mode, "mapped") == 0) values = map_rank_file();
  if (strcmp(mode, "persistent") == 0) {
    MPI_Recv_init(values, count, MPI_INT, 0, kDataTag, MPI_COMM_WORLD, &requests[1]);
    MPI_Start(&requests[1]);
  } else if (strcmp(mode, "probed") == 0) {
    MPI_Message message;
    MPI_Mprobe(0, kDataTag, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
    MPI_Imrecv(values, count, MPI_INT, &message, &requests[1]);
  } else {
    MPI_Irecv(values, count, MPI_INT, 0, kDataTag, MPI_COMM_WORLD, &requests[1]);
  }
  MPI_Probe(0, kMarkerTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int is_done = strcmp(mode, "inspected") != 0; !is_done;)
    MPI_Request_get_status(requests[1], &is_done, MPI_STATUS_IGNORE);
  if (strcmp(mode, "freed") == 0) MPI_Request_free(&requests[1]);
  MPIX_Checkpoint_isave(1, &requests[0]);
  MPI_Recv(NULL, 0, MPI_INT, 0, kMarkerTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Checkpoint_register("rank", &rank, sizeof rank);
  const int count = (int)strtol(arguments[2], NULL, 10);
  MPI_Request requests[2];
  (rank == 0 ? send_after_save : match_before_save)(arguments[1], count, requests);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  if (requests[1] != MPI_REQUEST_NULL) MPI_Request_free(&requests[1]);
  MPIX_Checkpoint_save(2);
  printf("value %d\n", values[count - 1]);
  return MPI_Finalize();
}
