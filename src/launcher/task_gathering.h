// The helpers of one node hand the sockets of their ranks to the helper of the node's first rank, through an abstract
// Unix socket. Both ends check that the other belongs to the same user.
#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace libra {

class TaskCollector {
 public:
  TaskCollector();

  const std::string& get_name() const { return name_; }
  // Fills each empty element of `task_sockets`, which is ordered by local index. Throws Error at `deadline`.
  void collect_tasks(std::vector<FileDescriptor>& task_sockets, TimePoint deadline) const;

 private:
  FileDescriptor socket_;
  std::string name_;
};

void submit_task(const std::string& collector_name, int local_index, int task_socket);

}  // namespace libra
