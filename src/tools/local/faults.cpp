#include "tools/local/faults.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "base/core/clock.h"

namespace convoy::local {
namespace {

// Too long for the rate's margin, and too short for anybody to give the node up.
constexpr Duration kStutter = 450ms;
constexpr Duration kStutterEvery = 3s;

int signal_for(const std::string& kind) { return kind == "kill" ? SIGKILL : SIGSTOP; }

double load_of(const LocalCluster& cluster, const std::string& name) {
  const auto stats = cluster.probe().stats(name);
  return stats ? stats->at("load").get<double>() : 0;
}

std::vector<std::string> running(const LocalCluster& cluster, std::string_view role) {
  std::vector<std::string> names = cluster.probe().names(role);
  std::erase_if(names, [&](const std::string& name) { return cluster.is_down(name); });
  return names;
}

}  // namespace

Faults::Faults(LocalCluster& cluster, emulator::ZoneNetwork* network,
               const std::vector<PlannedFault>& plans, Duration end)
    : cluster_(cluster), network_(network), plans_(plans.begin(), plans.end()), end_(end) {
  std::ranges::stable_sort(plans_, {}, &PlannedFault::at);
}

Time Faults::advance(Time start) {
  for (; !plans_.empty() && monotonic_now() >= start + plans_.front().at; plans_.pop_front()) {
    cause(plans_.front(), start);
  }
  if (!to_restart_.empty() && monotonic_now() < start + end_) roll_on(start);
  if (monotonic_now() >= start + end_) next_stutter_ = kNever;
  if (monotonic_now() >= next_stutter_) stutter();
  return std::min(next_stutter_, plans_.empty() ? kNever : start + plans_.front().at);
}

void Faults::cause(const PlannedFault& plan, Time start) {
  if (plan.kind == "return") return bring_back(start);
  if (plan.role == "zone") return hit_zone(plan.kind, start);
  if (plan.kind == "restart") {
    for (const char* role : {"etcd", "store", "director", "edge", "stream"}) {
      std::ranges::copy(running(cluster_, role), std::back_inserter(to_restart_));
    }
    return;
  }
  const auto [name, when] = cluster_.inject_busiest(plan.role, signal_for(plan.kind));
  spdlog::info("{} {} at {:.2f} s", plan.kind, name, to_seconds(when - start));
  if (plan.kind != "stutter")
    return failures_.push_back(failure_of(plan.kind, plan.role, name, when - start));
  cluster_.wake(name);
  stutterers_.push_back(name);
  next_stutter_ = std::min(next_stutter_, when);
}

// It waits, as nothing else may ask a stopped node for its figures.
void Faults::stutter() {
  next_stutter_ += kStutterEvery;
  std::vector<std::string> names = stutterers_;
  std::erase_if(names, [this](const std::string& name) { return cluster_.is_down(name); });
  for (const std::string& name : names) cluster_.inject(name, SIGSTOP);
  std::this_thread::sleep_for(kStutter);
  for (const std::string& name : names) cluster_.wake(name);
}

int Faults::busiest_zone() const {
  std::map<int, double> viewers;
  for (const std::string& edge : running(cluster_, "edge")) {
    viewers[cluster_.zone_of(edge)] += load_of(cluster_, edge);
  }
  if (viewers.empty()) throw std::runtime_error("no zone is left to hit");
  return std::ranges::max_element(viewers, {}, [](const auto& zone) { return zone.second; })->first;
}

void Faults::hit_zone(const std::string& kind, Time start) {
  const int zone = busiest_zone();
  std::vector<check::Fault> lost;
  for (const std::string role : {"director", "edge", "stream", "store", "etcd"}) {
    for (const std::string& name : running(cluster_, role)) {
      if (cluster_.zone_of(name) == zone) {
        lost.push_back(failure_of(kind, role, name, {}));
      } else if (role == "director" && load_of(cluster_, name) > 0) {
        // The worst case must not depend on who won an election.
        lost.push_back(failure_of(cuts_links(kind) ? "freeze" : kind, role, name, {}));
      }
    }
  }
  const Duration at = monotonic_now() - start;
  if (kind == "cut") network_->cut_off(zone);
  if (kind == "isolate") network_->isolate(zone);
  for (check::Fault& fault : lost) {
    cuts_links(fault.kind) ? cluster_.count_as_down(fault.node)
                           : cluster_.inject(fault.node, signal_for(fault.kind));
    fault.at = at;
  }
  spdlog::info("{} {} at {:.2f} s, which took {} ms", kind, zone_name(zone), to_seconds(at),
               (monotonic_now() - start - at) / 1ms);
  std::ranges::stable_partition(lost,
                                [&](const check::Fault& fault) { return fault.kind == kind; });
  for (check::Fault& fault : lost) {
    lost_with_zones_.push_back(failures_.size());
    failures_.push_back(std::move(fault));
  }
}

void Faults::bring_back(Time start) {
  const Duration now = monotonic_now() - start;
  spdlog::info("{} nodes return at {:.2f} s", lost_with_zones_.size(), to_seconds(now));
  if (network_ != nullptr) network_->heal();
  std::vector<std::string> killed;
  for (const std::size_t index : std::exchange(lost_with_zones_, {})) {
    check::Fault& fault = failures_[index];
    fault.until = now;
    fault.open_ended = false;
    fault.kind == "kill" ? killed.push_back(fault.node) : cluster_.wake(fault.node);
  }
  cluster_.launch(killed);
}

void Faults::roll_on(Time start) {
  const std::string name = to_restart_.front();
  if (!std::exchange(front_was_stopped_, true)) {
    cluster_.inject(name, SIGTERM);
  } else if (cluster_.is_down(name)) {
    if (cluster_.has_ended(name)) cluster_.launch({name});
  } else if (cluster_.probe().is_ready(name)) {
    spdlog::info("{} has restarted at {:.2f} s", name, to_seconds(monotonic_now() - start));
    to_restart_.pop_front();
    front_was_stopped_ = false;
    ++restarted_;
  }
}

check::Fault Faults::failure_of(const std::string& kind, const std::string& role,
                                const std::string& name, Duration at) const {
  const Address address = cluster_.probe().address_of(name);
  return {.kind = kind,
          .role = role,
          .node = name,
          .address = address,
          .at = at,
          .open_ended = true,
          .shard = check::shard_of(address, cluster_.config().store.shards)};
}

}  // namespace convoy::local
