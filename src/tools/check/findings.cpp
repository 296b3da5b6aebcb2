#include "tools/check/findings.h"

#include <numeric>
#include <tuple>

namespace convoy::check {

std::uint64_t PromiseCounts::total() const {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

void add_to_path(const Service& service, Violation& violation) {
  if (!service.edge.empty()) violation.path.insert(service.edge);
  if (!service.stream_server.empty()) violation.path.insert(service.stream_server);
}

void Findings::add(Violation violation) {
  if (violation.on_screen) ++screen_rate_violations;
  if (violations[violation.promise]++ < kExamplesPerPromise) {
    examples.push_back(std::move(violation));
  }
}

void Findings::add(Suspicion suspicion) {
  if (suspicions.size() >= kMaxUndecided) return add(std::move(suspicion.violation));
  suspicions.push_back(std::move(suspicion));
}

void Findings::add(Outage outage) {
  if (outages.size() >= kMaxUndecided) return add(std::move(outage.where));
  outages.push_back(std::move(outage));
}

void Findings::add(const Findings& other) {
  students += other.students;
  connections += other.connections;
  handovers_offered += other.handovers_offered;
  handovers_completed += other.handovers_completed;
  frames_received += other.frames_received;
  frames_shown += other.frames_shown;
  overtaken += other.overtaken;
  continues += other.continues;
  rewinds += other.rewinds;
  for (const auto& [reason, count] : other.refusals) refusals[reason] += count;
  refusals_by_time.add(other.refusals_by_time);
  first_frame.add(other.first_frame);
  for (const auto table : {&Findings::first_frame_by_way, &Findings::first_frame_by_action,
                           &Findings::start_stages, &Findings::slow_start_stages}) {
    for (const auto& [name, times] : other.*table) (this->*table)[name].add(times);
  }
  for (const auto& [edge, count] : other.slow_starts_by_edge) slow_starts_by_edge[edge] += count;
  slow_starts.add(other.slow_starts);
  first_frame_from_buffer.add(other.first_frame_from_buffer);
  acknowledgement.add(other.acknowledgement);
  socket_rate_error.add(other.socket_rate_error);
  screen_rate_error.add(other.screen_rate_error);
  freezes.add(other.freezes);
  slow_saves.add(other.slow_saves);
  breaks_in_saving.add(other.breaks_in_saving);
  listed_frames.add(other.listed_frames);
  listed_starts.add(other.listed_starts);
  for (std::size_t i = 0; i < kPromiseNames.size(); ++i) {
    violations.counts[i] += other.violations.counts[i];
  }
  screen_rate_violations += other.screen_rate_violations;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  suspicions.insert(suspicions.end(), other.suspicions.begin(), other.suspicions.end());
  outages.insert(outages.end(), other.outages.begin(), other.outages.end());
  usage.add(other.usage);
}

void sort_by_time(std::vector<Violation>& examples) {
  std::ranges::sort(examples, {}, [](const Violation& v) {
    return std::tie(v.time, v.student, v.promise, v.what);
  });
}

}  // namespace convoy::check
