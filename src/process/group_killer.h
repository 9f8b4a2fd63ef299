// Has the kernel kill a child's process group when this process ends in any way, or destroys this object. The parent
// death signal reaches only the child itself, and so not the program under a wrapper script.
#pragma once

#include <fcntl.h>

#include <csignal>

#include "process/descriptors.h"

namespace libra {

class GroupKiller {
 public:
  // The child inherits it. It works while any process has it open.
  int get_child_descriptor() const { return pipe_.read_end.get(); }

  // The signal comes when the pipe loses its writer.
  void watch_group(pid_t group_id) {
    const FileDescriptor read_end = std::move(pipe_.read_end);
    ::fcntl(read_end.get(), F_SETOWN, -group_id);
    ::fcntl(read_end.get(), F_SETSIG, SIGKILL);
    ::fcntl(read_end.get(), F_SETFL, O_ASYNC);
  }

 private:
  Pipe pipe_ = create_pipe();
};

}  // namespace libra
