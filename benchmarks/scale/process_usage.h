// The resources that a process of this host uses, according to /proc.
#pragma once

#include <sys/types.h>

namespace benchmarks {

double read_cpu_time_s(pid_t pid);
double read_pss_mib(pid_t pid);
int count_sockets(pid_t pid);
pid_t read_parent_pid(pid_t pid);

}  // namespace benchmarks
