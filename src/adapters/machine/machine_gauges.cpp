#include "adapters/machine/machine_gauges.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

#include "adapters/machine/core_times.h"
#include "base/core/cores.h"
#include "base/core/machine_use.h"

namespace convoy::machine {
namespace {

constexpr double kBytesPerMbit = 1e6 / 8;
// What an interface counts for each byte of a bulk transfer.
constexpr double kBytesWithHeaders = 1.05;
constexpr double kSaturated = 0.9;
// With more, the one thread that decides is the busiest.
constexpr int kMostUsefulCores = 3;
// Time is lost for good only if most of so many readings lacked it.
constexpr std::size_t kReadingsOfALoss = 15;
constexpr double kLeastGiven = 0.01;

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

}  // namespace

std::optional<double> idle_seconds_of_usable_cores() {
  const std::optional<CoreTimes> times = times_of_usable_cores();
  if (!times) return std::nullopt;
  return times->unused();
}

MachineGauges::MachineGauges(Time now, Link link, std::size_t threads, std::function<Own()> own,
                             Idle idle)
    : own_(std::move(own)),
      idle_(std::move(idle)),
      link_(std::move(link)),
      threads_(threads),
      last_(count(now)),
      denied_(kReadingsOfALoss) {}

MachineGauges::Counts MachineGauges::count(Time now) const {
  Own own = own_();
  own.threads.insert(own.threads.begin(), from_seconds(seconds_on(CLOCK_THREAD_CPUTIME_ID)));
  const bool on_loopback = link_.interface.empty();
  auto bytes = on_loopback ? std::optional(own.bytes_sent) : bytes_sent_on(link_.interface);
  if (bytes) *bytes -= own.yielding_bytes * (on_loopback ? 1 : kBytesWithHeaders);
  return {.time = now,
          .ran = seconds_on(CLOCK_PROCESS_CPUTIME_ID),
          .threads = std::move(own.threads),
          .greeting = own.greeting_seconds,
          .wanted = own.wanted_seconds,
          .idle = idle_(),
          .bytes = bytes};
}

Usage MachineGauges::read(Time now) {
  const Counts before = std::exchange(last_, count(now));
  const auto rate = [&](double Counts::*field) {
    return std::max(last_.*field - before.*field, 0.0) / to_seconds(now - before.time);
  };
  const auto update = [&](double& known, std::optional<double> Counts::*field) {
    const std::optional<double> earlier = before.*field;
    const std::optional<double> later = last_.*field;
    if (earlier && later) known = std::max(*later - *earlier, 0.0) / to_seconds(now - before.time);
  };
  update(idle_cores_, &Counts::idle);
  update(bytes_per_second_, &Counts::bytes);
  const double ran = rate(&Counts::ran);
  const double lasting = std::max(ran - rate(&Counts::greeting), 0.0);
  const auto rate_of_thread = [&](std::size_t at) {
    return to_seconds(last_.threads[at] - before.threads[at]) / to_seconds(now - before.time);
  };
  // No other thread can take over its work.
  double busiest = 0;
  for (std::size_t at = 0; at < before.threads.size(); ++at)
    busiest = std::max(busiest, rate_of_thread(at));
  // Idle cores prove nothing under a host or a quota that cannot be seen, and many rivals leave
  // less than half. Whatever the cause, the thread has wanted time that it did not get.
  const double deciding = rate_of_thread(0);
  denied_.pop_front();
  denied_.push_back(std::max(rate(&Counts::wanted) - deciding, 0.0));
  std::vector<double> denied(denied_.begin(), denied_.end());
  const auto median = denied.begin() + kReadingsOfALoss / 2;
  std::ranges::nth_element(denied, median);
  const double given = std::max(1 - *median, kLeastGiven);
  const double most =
      std::min(static_cast<double>(std::min(threads_, usable_cores())), quota_of_cores());
  const double open = std::min(ran + idle_cores_, most);
  // Beside a rival nothing is left idle, though there is more to be had.
  const double could_have = std::max(open, kFairShare * most);
  return {
      .processor =
          std::max({lasting / could_have, std::min(busiest, lasting) / std::min(could_have, 1.0),
                    std::min(deciding, lasting) / given}),
      .greeting = (ran - lasting) / could_have,
      .saturated = busiest > kSaturated || deciding > kSaturated * given || ran > kSaturated * open,
      .cores = std::min<double>(most, kMostUsefulCores),
      .bytes_per_second = bytes_per_second_,
      .link_bytes_per_second = link_.mbit_s * kBytesPerMbit};
}

}  // namespace convoy::machine
