#include "agent/resources/memory_headroom.h"

#include <gtest/gtest.h>

#include <fstream>

namespace libra {
namespace {

class CgroupLimitTest : public testing::Test {
 protected:
  ~CgroupLimitTest() override { std::filesystem::remove_all(directory_); }

  void write_file(const char* name, const char* text) const { std::ofstream(directory_ / name) << text; }

  std::string pattern_ = std::filesystem::temp_directory_path() / "cgroup-XXXXXX";
  const std::filesystem::path directory_ = ::mkdtemp(pattern_.data());
};

TEST_F(CgroupLimitTest, Version2CountsPageTablesButNoCache) {
  write_file("memory.stat", "anon 1000\nfile 50000\npagetables 30\nshmem 200\n");
  write_file("memory.max", "max\n");
  EXPECT_FALSE(read_cgroup_limit(directory_));
  write_file("memory.max", "9000\n");
  const MemoryLimit memory = read_cgroup_limit(directory_).value_or(MemoryLimit{});
  EXPECT_EQ(memory.used_size, 1230);
  EXPECT_EQ(memory.limit, 9000);
}

TEST_F(CgroupLimitTest, Version1CountsKernelMemory) {
  write_file("memory.stat", "total_cache 50000\ntotal_rss 1000\ntotal_shmem 200\n");
  write_file("memory.kmem.usage_in_bytes", "30\n");
  write_file("memory.limit_in_bytes", "9000\n");
  EXPECT_EQ(read_cgroup_limit(directory_).value_or(MemoryLimit{}).used_size, 1230);
}

}  // namespace
}  // namespace libra
