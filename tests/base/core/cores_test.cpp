#include "base/core/cores.h"

#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>

#include "base/core/file.h"

namespace convoy {
namespace {

namespace fs = std::filesystem;

TEST(CoresTest, TheTightestQuotaAboveTheProcessCounts) {
  std::string name = fs::temp_directory_path() / "convoy-cores-XXXXXX";
  const fs::path root = ::mkdtemp(name.data());
  const fs::path top = root / "sys/fs/cgroup";
  fs::create_directories(top / "system.slice/convoy.service");
  fs::create_directories(root / "proc/self");
  write_file(root / "proc/self/cgroup", "1:cpu:/\n0::/system.slice/convoy.service\n");
  write_file(top / "cpu.max", "max 100000\n");
  EXPECT_TRUE(std::isinf(quota_of_cores(root)));
  EXPECT_EQ(binding_quota(root).group, 0);
  write_file(top / "system.slice/convoy.service/cpu.max", "250000 100000\n");
  EXPECT_EQ(quota_of_cores(root), 2.5);
  const Quota own = binding_quota(root);
  EXPECT_EQ(own.cores, 2.5);
  write_file(top / "cpu.max", "50000 100000\n");
  EXPECT_EQ(quota_of_cores(root), 0.5);
  EXPECT_NE(binding_quota(root).group, own.group);
  EXPECT_EQ(usable_cores(root), 1);
  write_file(top / "memory.max", "max\n");
  write_file(top / "system.slice/memory.max", "1048576\n");
  EXPECT_EQ(usable_memory_bytes(root), 1 << 20);
  fs::remove_all(root);
}

}  // namespace
}  // namespace convoy
