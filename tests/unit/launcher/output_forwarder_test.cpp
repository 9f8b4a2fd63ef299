#include "process/output_forwarder.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <future>

#include "base/memory_mapping.h"
#include "process/descriptors.h"

namespace libra {
namespace {

// The pipes hold all input before the forwarder reads, so no line is late. Together they exceed its memory limit.
TEST(OutputForwarder, LinesBeyondTheMemoryLimitStayWhole) {
  constexpr int kSourceCount = 40;
  constexpr int kLineSize = 1'000'000;
  const FileDescriptor file = create_memory_file("output", 0);
  {
    OutputForwarder forwarder(file.get());
    std::promise<void> start;
    forwarder.flush([future = start.get_future().share()] { future.wait(); });
    bool has_large_pipes = true;
    for (int index = 0; index < kSourceCount && has_large_pipes; ++index) {
      Pipe pipe = create_pipe();
      has_large_pipes = ::fcntl(pipe.write_end.get(), F_SETPIPE_SZ, kLineSize) >= kLineSize;
      if (has_large_pipes) write_blocking(pipe.write_end.get(), std::string(kLineSize - 1, 'A' + index) + '\n');
      forwarder.add_source(std::move(pipe.read_end));
    }
    start.set_value();
    if (!has_large_pipes) GTEST_SKIP() << "a pipe cannot hold " << kLineSize << " bytes";
  }
  std::string line(kLineSize, '\0');
  for (int index = 0; index < kSourceCount; ++index) {
    ASSERT_EQ(::pread(file.get(), line.data(), kLineSize, index * kLineSize), kLineSize);
    ASSERT_EQ(line.find_first_not_of(line.front()), kLineSize - 1);
  }
}

}  // namespace
}  // namespace libra
