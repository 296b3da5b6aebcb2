#include "roles/director/monitor.h"

#include <fmt/format.h>

#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

constexpr std::size_t kMoments = 900;
constexpr std::size_t kMaxWatchedLectures = 4;
constexpr Duration kWatchTime = 10s;

struct Advice {
  std::uint64_t Indicators::*refused;
  const char* shortage;
  const char* remedy;
};

constexpr std::array<Advice, 5> kAdvice{{
    {&Indicators::refused_slots, "Stream slots ran out", "Add stream servers."},
    {&Indicators::refused_processor, "Processor time ran out", "Add cores or nodes."},
    {&Indicators::refused_link, "A node's network link was full", "Add nodes or bandwidth."},
    {&Indicators::refused_ceiling, "An edge reached edge.capacity", "Raise it, or add edges."},
    {&Indicators::late_starts, "A stream server's first frames came too late",
     "Check its load and its distance from the edges."},
}};

// A sum over reports that were made at different times, so a viewer may be in two of them.
struct Sum {
  std::uint64_t settled = 0;
  std::uint64_t doubtful = 0;

  void add(std::uint64_t all, std::uint64_t in_doubt) {
    settled += all - in_doubt;
    doubtful += in_doubt;
  }
  // Neither a handover nor a stall changes a total, so the last one stands for as long as the
  // reports allow it.
  std::uint64_t nearest_to(std::uint64_t last) const {
    return std::clamp(last, settled, settled + doubtful);
  }
};

struct Flow {
  Sum receiving;
  Sum streams;
  std::uint64_t edges = 0;

  void add(const auto& figures, bool current) {
    (current ? receiving.settled : receiving.doubtful) += figures.receiving;
    receiving.doubtful += figures.arrivals.receiving;
    (current ? streams.settled : streams.doubtful) += figures.streams;
    streams.doubtful += figures.arrivals.streams;
    ++edges;
  }
};

}  // namespace

void Monitor::count(const NodeName& edge, const Indicators& totals) {
  Indicators& last = last_totals_.try_emplace(edge, totals).first->second;
  const bool restarted = std::ranges::any_of(kIndicatorFields, [&](const IndicatorField& field) {
    return totals.*field.member < last.*field.member;
  });
  if (restarted) last = {};
  for (const IndicatorField& field : kIndicatorFields) {
    counted_.*field.member += totals.*field.member - last.*field.member;
  }
  last = totals;
}

void Monitor::record_moment(Duration clock, const Census& census, std::size_t unheard_edges) {
  Sum viewers;
  std::uint64_t held_up = 0;
  std::uint64_t from_memory = 0;
  Flow all;
  std::map<GroupKey, Flow> flows;
  for (const bool current : {true, false}) {
    for (const LoadReport* report : current ? census.current : census.doubtful) {
      const std::uint32_t used = report->load.used;
      viewers.add(used, current ? std::min(report->arrivals.receiving, used) : used);
      held_up += report->load.held_up;
      from_memory += report->load.from_memory;
      all.add(*report, current);
      for (const GroupLoad& load : report->groups) flows[load.group].add(load, current);
    }
  }
  auto last_groups = std::exchange(groups_, {});
  for (const auto& [key, flow] : flows) {
    const Group& last = last_groups[key];
    groups_[key] = {flow.receiving.nearest_to(last.receiving),
                    flow.streams.nearest_to(last.streams), flow.edges};
  }
  const Moment last = moments_.empty() ? Moment{} : moments_.back();
  const std::uint64_t receiving = all.receiving.nearest_to(last.receiving);
  const std::uint64_t streams = all.streams.nearest_to(last.streams);
  moments_.push_back({.clock = clock,
                      .viewers = viewers.nearest_to(last.viewers),
                      .receiving = receiving,
                      .streams = streams,
                      .origin_streams = streams - std::min(from_memory, streams),
                      .held_up = std::min(held_up, receiving),
                      .unheard_edges = unheard_edges,
                      .complete = census.complete,
                      .indicators = counted_});
  if (moments_.size() > kMoments) moments_.pop_front();
  std::erase_if(watched_, [&](const auto& entry) { return clock - entry.second > kWatchTime; });
  std::erase_if(sightings_, [&](const auto& entry) {
    return clock - entry.second.clock > control::kReportLifetime;
  });
}

std::vector<std::string> Monitor::shortages() const {
  std::vector<std::string> sentences;
  if (moments_.empty()) return sentences;
  const Moment& last = moments_.back();
  const Moment& first = *std::ranges::lower_bound(moments_, last.clock - 1min, {}, &Moment::clock);
  for (const auto& [refused, shortage, remedy] : kAdvice) {
    if (const std::uint64_t count = last.indicators.*refused - first.indicators.*refused) {
      sentences.push_back(
          fmt::format("{}: {} requests refused in the last minute. {}", shortage, count, remedy));
    }
  }
  return sentences;
}

void Monitor::watch(Duration clock, LectureId lecture) {
  if (watched_.size() == kMaxWatchedLectures && !watched_.contains(lecture)) {
    watched_.erase(
        std::ranges::min_element(watched_, {}, [](auto& entry) { return entry.second; }));
  }
  watched_[lecture] = clock;
}

void Monitor::sight(const NodeName& edge, Sighting sighting) {
  sightings_[edge] = std::move(sighting);
}

}  // namespace convoy
