// Writes the settings of the process to PREFIX<rank>.start, and after communication to .running and .finalized.
// Usage: process_settings PREFIX [bind]. With `bind` it restricts itself to one core after MPI_Init.
#include <fcntl.h>
#include <locale.h>
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kMaxDescriptor = 1024, kCount = 20000, kStepCount = 200 };

static void print_signals(FILE* file) {
  sigset_t blocked;
  sigprocmask(SIG_BLOCK, NULL, &blocked);
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action;
    if (sigaction(number, NULL, &action) < 0) continue;
    const char* disposition = action.sa_handler == SIG_DFL   ? "default"
                              : action.sa_handler == SIG_IGN ? "ignored"
                                                             : "handled";
    fprintf(file, "signal_%d=%s%s\n", number, disposition, sigismember(&blocked, number) ? ",blocked" : "");
  }
}

static void print_scheduling(FILE* file) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  fputs("cores=", file);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) fprintf(file, "%d,", core);
  }
  fprintf(file, "\nnice=%d\npolicy=%d\n", getpriority(PRIO_PROCESS, 0), sched_getscheduler(0));
  fprintf(file, "timer_slack=%d\n", prctl(PR_GET_TIMERSLACK));
}

static void print_resources(FILE* file) {
  for (int resource = 0; resource < RLIMIT_NLIMITS; ++resource) {
    struct rlimit limit;
    getrlimit(resource, &limit);
    fprintf(file, "limit_%d=%lu,%lu\n", resource, limit.rlim_cur, limit.rlim_max);
  }
  fputs("inheritable_descriptors=", file);
  for (int descriptor = 0; descriptor < kMaxDescriptor; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) == 0) fprintf(file, "%d,", descriptor);
  }
  fputs("\n", file);
}

static void write_settings(const char* prefix, const char* phase) {
  char path[4096];
  snprintf(path, sizeof path, "%s.%s", prefix, phase);
  FILE* file = fopen(path, "we");
  if (file == NULL) exit(1);
  print_signals(file);
  print_scheduling(file);
  print_resources(file);
  const mode_t mask = umask(0);
  umask(mask);
  fprintf(file, "umask=%o\nlocale=%s\ndirectory=%s\n", mask, setlocale(LC_ALL, NULL), getcwd(path, sizeof path));
  fprintf(file, "huge_pages_disabled=%d\ndumpable=%d\npersonality=%d\n", prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0),
          prctl(PR_GET_DUMPABLE), personality(0xffffffff));
  for (char** entry = environ; *entry != NULL; ++entry) fprintf(file, "variable_%s\n", *entry);
  fclose(file);
}

// Every rank takes the first core, so that the library would move all but one.
static void bind_to_first_core(void) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  for (int core = CPU_SETSIZE - 1; CPU_COUNT(&cores) > 1; --core) CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

int main(int argument_count, char** arguments) {
  static double values[kCount];
  if (argument_count < 2) return 2;
  char prefix[2048];
  const char* rank = getenv("LIBRA_RANK");
  snprintf(prefix, sizeof prefix, "%s%s", arguments[1], rank != NULL ? rank : "");
  write_settings(prefix, "start");
  MPI_Init(NULL, NULL);
  if (argument_count > 2) bind_to_first_core();
  for (int step = 0; step < kStepCount; ++step) {
    MPI_Allreduce(MPI_IN_PLACE, values, kCount, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  write_settings(prefix, "running");
  MPI_Finalize();
  write_settings(prefix, "finalized");
  return 0;
}
