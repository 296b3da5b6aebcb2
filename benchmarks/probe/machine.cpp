#include "machine.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

namespace probe {
namespace {

constexpr Duration kNap = 40ms;

std::vector<std::int64_t> numbers_in(const std::string& text) {
  std::istringstream words(text);
  return {std::istream_iterator<std::int64_t>(words), {}};
}

}  // namespace

std::vector<int> usable_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void watch_core(int core) {
  cpu_set_t set{};
  CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
  for (Time woke = Clock::now();;) {
    const Time due = woke + kNap;
    std::this_thread::sleep_until(due);
    woke = Clock::now();
    if (woke - due > kNotable) record("stopped", due, woke, std::to_string(core));
  }
}

Meter::Counts Meter::count() const {
  Counts sum{};
  auto& [busy, idle, stolen, packets] = sum;
  std::string line;
  std::ifstream stat("/proc/stat");
  std::getline(stat, line);  // The sum of all cores.
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    // The core's number, user, nice, system, idle, iowait, irq, softirq, steal.
    const std::vector<std::int64_t> fields = numbers_in(line.substr(3));
    if (std::ranges::find(cores_, fields.at(0)) == cores_.end()) continue;
    for (const int field : {1, 2, 3, 6, 7}) busy += fields.at(field);
    idle += fields.at(4) + fields.at(5);
    stolen += fields.at(8);
  }
  for (std::ifstream interfaces("/proc/net/dev"); std::getline(interfaces, line);) {
    const std::size_t colon = line.find(':');
    if (colon == std::string::npos) continue;
    const std::vector<std::int64_t> fields = numbers_in(line.substr(colon + 1));
    packets += fields.at(1) + fields.at(9);
  }
  return sum;
}

void Meter::read(Time now) {
  const Counts counts = count();
  std::string rises;
  for (std::size_t i = 0; i < counts.size(); ++i) {
    rises += (i == 0 ? "" : " ") + std::to_string(counts.at(i) - last_.at(i));
  }
  record("used", last_read_, now, rises);
  last_ = counts;
  last_read_ = now;
}

}  // namespace probe
