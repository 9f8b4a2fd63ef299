#include "storage/directory_lock.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

namespace libra::storage {
namespace {

// The copy is the file of a killed job whose PID and descriptor number this process has again, as in a new container.
TEST(DirectoryLock, DoesNotTakeItsOwnDescriptorForThatOfADeadHolder) {
  const std::string directory = testing::TempDir() + "libra-lock-" + std::to_string(::getpid());
  const std::string stale_path = directory + "/lock-0000000000000003";
  const DirectoryLock lock(directory, 1);
  {
    const DirectoryLock dead_holder(directory, 2);
    std::filesystem::copy_file(directory + "/lock-0000000000000002", stale_path);
  }
  EXPECT_NO_THROW(lock.check_is_exclusive(StartMode::kResume));
  EXPECT_FALSE(std::filesystem::exists(stale_path));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace libra::storage
