#include "base/core/cores.h"

#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <limits>
#include <string>
#include <vector>

namespace convoy {
namespace {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();

double quota_in(const std::filesystem::path& group) {
  double quota = 0;
  double period = 0;
  const bool limited = std::ifstream(group / "cpu.max") >> quota >> period && period > 0;
  return limited ? quota / period : kNoLimit;
}

double memory_limit_in(const std::filesystem::path& group) {
  double bytes = 0;
  return std::ifstream(group / "memory.max") >> bytes ? bytes : kNoLimit;
}

// A container sees its own group at the top. A service's lies below, and any above may bind it.
std::filesystem::path tightest_group(const std::filesystem::path& root,
                                     double (*limit_in)(const std::filesystem::path&)) {
  std::filesystem::path own;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::/")) own = line.substr(4);
  }
  std::filesystem::path group = root / "sys/fs/cgroup";
  std::vector<std::filesystem::path> path{group};
  for (const std::filesystem::path& name : own) path.push_back(group /= name);
  return *std::ranges::min_element(path, {}, limit_in);
}

}  // namespace

double quota_of_cores(const std::filesystem::path& root) {
  return quota_in(tightest_group(root, quota_in));
}

// Containers name their groups alike, but each group has an inode of its own.
Quota binding_quota(const std::filesystem::path& root) {
  const std::filesystem::path group = tightest_group(root, quota_in);
  const double cores = quota_in(group);
  struct stat status {};
  return cores < kNoLimit && stat(group.c_str(), &status) == 0 ? Quota{status.st_ino, cores}
                                                               : Quota{};
}

std::uint64_t usable_memory_bytes(const std::filesystem::path& root) {
  const auto machine = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  return static_cast<std::uint64_t>(
      std::min(machine, memory_limit_in(tightest_group(root, memory_limit_in))));
}

std::size_t usable_cores(const std::filesystem::path& root) {
  cpu_set_t cores;
  const int allowed = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  return static_cast<std::size_t>(std::clamp<double>(std::ceil(quota_of_cores(root)), 1, allowed));
}

}  // namespace convoy
