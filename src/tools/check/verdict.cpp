#include "tools/check/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

namespace convoy::check {
namespace {

// The harness may note a failure a little after its first effect, and on another machine's clock.
constexpr Duration kLateNotice = 250ms;
// A replica that returns has to be reached, and to catch up, before it counts.
constexpr Duration kCatchUp = 5s;

// A node may be given viewers for a moment after it fails, as nobody knows yet.
bool hits(const Fault& fault, const Service& service) {
  const bool named = (!fault.address.empty() && fault.address == service.edge) ||
                     (!fault.node.empty() && fault.node == service.stream_server);
  return named && fault.at >= service.from - kRecoveryLimit && fault.at - kLateNotice <= service.to;
}

std::optional<Duration> latest_failure(std::span<const Fault> faults,
                                       const std::vector<Service>& services, Duration from,
                                       Duration to) {
  std::optional<Duration> latest;
  for (const Fault& fault : faults) {
    if (fault.at < from || fault.at - kLateNotice > to) continue;
    if (std::ranges::none_of(services, [&](const Service& s) { return hits(fault, s); })) continue;
    latest = std::max(latest.value_or(fault.at), fault.at);
  }
  return latest;
}

// A replica can catch up only while a majority of its shard runs beside it. Unless a majority also
// serves, a disk that came back empty counts for no more than a dead one.
Duration able_to_catch_up(const Fault& returning, std::span<const Fault> faults) {
  for (Duration time = returning.until;;) {
    std::set<std::string> down;
    std::set<std::string> not_serving;
    std::set<std::string> without_data;
    Duration next_return = Duration::max();
    for (const Fault& fault : faults) {
      if (fault.shard != returning.shard || fault.at - kCatchUp > time) continue;
      const bool is_down = fault.until > time && fault.node != returning.node;
      const bool came_back_with_it =
          fault.until <= time && fault.until > returning.until - kCatchUp;
      if (!is_down && !came_back_with_it) continue;
      not_serving.insert(fault.node);
      if (is_down || fault.disk_lost) without_data.insert(fault.node);
      if (!is_down) continue;
      down.insert(fault.node);
      next_return = std::min(next_return, fault.until);
    }
    const std::size_t minority = returning.shard.size() / 2;
    const std::size_t missing = (not_serving.size() > minority ? without_data : down).size();
    if (down.empty() || missing < minority) return time;
    time = next_return;
  }
}

// A majority of one shard must be out, and one of them since the student's last sign of a quorum.
bool store_may_lack_quorum(std::span<const Fault> faults, const Violation& violation, Duration from,
                           Duration to) {
  const Duration shown =
      violation.last_quorum <= violation.time ? violation.last_quorum : Duration{};
  std::map<std::vector<Address>, std::set<std::string>> out;
  std::set<std::vector<Address>> since_shown;
  for (const Fault& fault : faults) {
    if (fault.shard.empty() || fault.at - kLateNotice > to ||
        able_to_catch_up(fault, faults) < from - kCatchUp) {
      continue;
    }
    out[fault.shard].insert(fault.node);
    if (!fault.open_ended || fault.at + kRecoveryLimit >= shown) since_shown.insert(fault.shard);
  }
  return std::ranges::any_of(
      since_shown, [&](const auto& shard) { return out[shard].size() > shard.size() / 2; });
}

bool is_excused(const Suspicion& suspicion, std::span<const Fault> faults) {
  const bool store_down =
      store_may_lack_quorum(faults, suspicion.violation, suspicion.from, suspicion.to);
  if (suspicion.no_quorum == NoQuorum::kExcusesAlone && store_down) return true;
  if (suspicion.no_quorum == NoQuorum::kNeededToo && !store_down) return false;
  for (Duration shift{}; shift <= suspicion.slide;) {
    const auto failure =
        latest_failure(faults, suspicion.services, suspicion.from + shift, suspicion.to + shift);
    if (!failure) return false;
    shift = *failure - suspicion.from + 1us;
  }
  return true;
}

using OutagesByStudent = std::multimap<std::string_view, const Outage*>;

// A player that has left its stream may go back long after the failure. That is a late recovery,
// which is judged with its outage, and no second fault.
bool ends_an_outage(const Suspicion& rewind, const OutagesByStudent& outages,
                    std::span<const Fault> faults) {
  if (rewind.no_quorum != NoQuorum::kNeededToo ||
      !store_may_lack_quorum(faults, rewind.violation, rewind.from, rewind.to)) {
    return false;
  }
  const auto [first, last] = outages.equal_range(rewind.violation.student);
  return std::any_of(first, last, [&](const auto& entry) {
    const Outage& outage = *entry.second;
    return outage.noticed <= rewind.to && rewind.to <= outage.ended &&
           latest_failure(faults, outage.services, outage.where.time - kInFlight, outage.noticed);
  });
}

double worst_rate(Peaks errors, std::span<const Fault> faults) {
  for (const Fault& fault : faults) {
    if (fault.role != "edge" && fault.role != "stream") continue;
    for (Duration end = fault.at; end <= fault.at + kRecoveryLimit + kRateWindow; end += 1s) {
      if (end / 1s < std::ssize(errors.seconds)) entry_for(errors.seconds, end) = 0;
    }
  }
  return errors.seconds.empty() ? 0 : static_cast<double>(std::ranges::max(errors.seconds)) / 1e6;
}

void convict(Verdict& verdict, Violation violation) {
  ++verdict.violations[violation.promise];
  if (violation.on_screen) ++verdict.screen_rate_violations;
  verdict.examples.push_back(std::move(violation));
}

bool lost_edge(const Outage& outage, std::span<const Fault> faults, Duration time) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.at == time && fault.role == "edge" &&
           std::ranges::any_of(outage.services, [&](const Service& s) { return hits(fault, s); });
  });
}

// Those that began from a moment before a failure, until its end or the next failure.
void add_waits(const Findings& findings, std::span<const Fault> faults,
               std::map<Duration, Aftermath>& aftermaths) {
  Duration to = Duration::max() / 2;
  for (auto each = aftermaths.rbegin(); each != aftermaths.rend(); ++each) {
    auto& [time, aftermath] = *each;
    const Duration from = std::chrono::floor<std::chrono::seconds>(time - kInFlight);
    const auto last_of = [&, at = time](const Peaks& waits) {
      return std::max(Duration(waits.max(from, to)), at) - at;
    };
    aftermath.last_slow_save = last_of(findings.slow_saves);
    // Waits are kept by the second, and that of a return holds those which the return caused.
    const Duration until = std::ranges::find(faults, time, &Fault::at)->until;
    to = std::min(to,
                  std::max<Duration>(std::chrono::floor<std::chrono::seconds>(until) - 1us, time));
    aftermath.longest_freeze = Duration(findings.freezes.max(from, to));
    aftermath.saved_again = last_of(findings.breaks_in_saving);
    to = from - 1us;
  }
}

void judge_outage(const Outage& outage, std::span<const Fault> faults, Verdict& verdict) {
  const Duration from = outage.where.time - kInFlight;
  const auto first = latest_failure(faults, outage.services, from, outage.noticed);
  if (!first) {
    ++verdict.unexplained_outages;
    return;
  }
  ++verdict.victims;
  Aftermath& aftermath = verdict.aftermaths[*first];
  ++aftermath.victims;
  if (!lost_edge(outage, faults, *first)) ++aftermath.victims_on_sound_edges;
  if (outage.continued) {
    verdict.recovery.add(outage.ended - *first);
    aftermath.slowest_recovery = std::max(aftermath.slowest_recovery, outage.ended - *first);
  }
  // A successor that fails in turn starts the clock again.
  const Duration last =
      latest_failure(faults, outage.services, from, outage.ended).value_or(*first);
  Violation violation = outage.where;
  violation.until = outage.ended;
  for (const Service& service : outage.services) add_to_path(service, violation);
  if (outage.ended - last > kRecoveryLimit) {
    violation.what = fmt::format("no frame for {:.3f} s after the failure at {:.3f} s",
                                 to_seconds(outage.ended - last), to_seconds(last));
  } else if (!outage.unsaved.empty() &&
             !(outage.told_no_quorum &&
               store_may_lack_quorum(faults, outage.where, from, outage.ended))) {
    violation.what = outage.unsaved;
  } else {
    return;
  }
  convict(verdict, std::move(violation));
}

}  // namespace

Verdict judge(const Findings& findings, std::span<const Fault> faults) {
  Verdict verdict{.violations = findings.violations,
                  .screen_rate_violations = findings.screen_rate_violations,
                  .examples = findings.examples,
                  .worst_socket_rate = worst_rate(findings.socket_rate_error, faults),
                  .worst_screen_rate = worst_rate(findings.screen_rate_error, faults)};
  OutagesByStudent outages;
  for (const Outage& outage : findings.outages) outages.emplace(outage.where.student, &outage);
  for (const Suspicion& suspicion : findings.suspicions) {
    if (is_excused(suspicion, faults) || ends_an_outage(suspicion, outages, faults)) {
      ++verdict.excused[suspicion.violation.promise];
    } else {
      Violation violation = suspicion.violation;
      violation.until = std::max(violation.until, suspicion.to);
      convict(verdict, std::move(violation));
    }
  }
  for (const Outage& outage : findings.outages) judge_outage(outage, faults, verdict);
  for (const Fault& fault : faults) verdict.aftermaths.try_emplace(fault.at);
  add_waits(findings, faults, verdict.aftermaths);
  sort_by_time(verdict.examples);
  return verdict;
}

std::string describe(const Violation& violation) {
  std::string text = fmt::format("{} at {:.3f} s: {} (lecture {}",
                                 kPromiseNames.at(static_cast<int>(violation.promise)),
                                 to_seconds(violation.time), violation.what, violation.lecture);
  if (!violation.student.empty()) text += fmt::format(", student {:?}", violation.student);
  if (!violation.edge.empty()) text += fmt::format(", edge {:?}", violation.edge);
  if (!violation.stream_server.empty()) {
    text += fmt::format(", stream server {:?}", violation.stream_server);
  }
  return text + ")";
}

}  // namespace convoy::check
