#include "storage/lock_scope.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <sstream>

namespace libra::storage {
namespace {

bool is_local_on(const std::string& file_system) {
  std::istringstream mount_table("21 1 254:0 / / rw shared:1 - nfs server:/root rw,nolock\n" +
                                 ("45 21 0:52 / /scratch rw,relatime shared:7 master:2 - " + file_system) + "\n");
  return is_flock_local_to_host(mount_table, makedev(0, 52));
}

TEST(LockScope, FollowsTheMountOptions) {
  EXPECT_TRUE(is_local_on("nfs server:/scratch rw,vers=3,nolock,local_lock=all"));
  EXPECT_TRUE(is_local_on("nfs4 server:/scratch rw,vers=4.2,local_lock=flock"));
  EXPECT_FALSE(is_local_on("nfs4 server:/scratch rw,vers=4.2,local_lock=none"));
  EXPECT_FALSE(is_local_on("nfs server:/scratch rw,vers=3,local_lock=posix"));
  EXPECT_TRUE(is_local_on("lustre server@tcp:/scratch rw,localflock,lazystatfs"));
  EXPECT_FALSE(is_local_on("lustre server@tcp:/scratch rw,flock,lazystatfs"));
}

TEST(LockScope, IsLocalWhereTheOptionsDoNotShowIt) {
  EXPECT_TRUE(is_local_on("gpfs scratch rw"));
  EXPECT_TRUE(is_local_on("beegfs beegfs_nodev rw"));
  EXPECT_TRUE(is_local_on("fuse.sshfs server:/scratch rw"));
}

TEST(LockScope, CoversEveryUserOfALocalDisk) { EXPECT_FALSE(is_local_on("ext4 /dev/vdb rw")); }

}  // namespace
}  // namespace libra::storage
