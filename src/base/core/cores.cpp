#include "base/core/cores.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <limits>
#include <string>

namespace convoy {
namespace {

double quota_in(const std::filesystem::path& group) {
  double quota = 0;
  double period = 0;
  const bool limited = std::ifstream(group / "cpu.max") >> quota >> period && period > 0;
  return limited ? quota / period : std::numeric_limits<double>::infinity();
}

}  // namespace

// A container sees its own group at the top. A service's lies below, and any above may bind it.
double quota_of_cores(const std::filesystem::path& root) {
  std::filesystem::path own;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::/")) own = line.substr(4);
  }
  std::filesystem::path group = root / "sys/fs/cgroup";
  double least = quota_in(group);
  for (const std::filesystem::path& name : own) least = std::min(least, quota_in(group /= name));
  return least;
}

std::size_t usable_cores(const std::filesystem::path& root) {
  cpu_set_t cores;
  const int allowed = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  return static_cast<std::size_t>(std::clamp<double>(std::ceil(quota_of_cores(root)), 1, allowed));
}

}  // namespace convoy
