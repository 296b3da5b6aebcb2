#include "check/usage.h"

#include <cmath>

namespace convoy::check {
namespace {

// Calls visit(start of the second, how much of it is covered).
template <typename Visit>
void for_each_second(Duration from, Duration to, Visit visit) {
  for (Duration time = std::max(from, Duration{}); time < to;) {
    const Duration second = std::chrono::floor<std::chrono::seconds>(time);
    const Duration end = std::min(to, second + 1s);
    visit(second, end - time);
    time = end;
  }
}

}  // namespace

void Series::add(const Series& other) {
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (std::size_t i = 0; i < other.seconds.size(); ++i) seconds[i] += other.seconds[i];
}

void Series::add_span(Duration from, Duration to) {
  for_each_second(from, to, [&](Duration second, Duration part) { add(second, part.count()); });
}

void Series::spread(Duration from, Duration to, double amount) {
  for_each_second(from, to, [&](Duration second, Duration part) {
    add(second, std::llround(amount * to_seconds(part) / to_seconds(to - from)));
  });
}

double Series::sum(Duration from, Duration to) const {
  double total = 0;
  to = std::min<Duration>(to, std::chrono::seconds(seconds.size()));
  for_each_second(from, to, [&](Duration second, Duration part) {
    total += static_cast<double>(seconds[second / 1s]) * to_seconds(part);
  });
  return total;
}

void Usage::add_sighting(StreamId stream, const Sighting& sighting) {
  Sighting& known = streams.try_emplace(stream, sighting).first->second;
  known.from = std::min(known.from, sighting.from);
  known.to = std::max(known.to, sighting.to);
}

void Usage::add(const Usage& other) {
  playing.add(other.playing);
  payload_bytes.add(other.payload_bytes);
  for (const auto& [key, group] : other.groups) {
    groups[key].playing.add(group.playing);
    groups[key].starts.add(group.starts);
  }
  streams.reserve(streams.size() + other.streams.size());
  for (const auto& [stream, sighting] : other.streams) add_sighting(stream, sighting);
}

SeenStreams count_streams(const Usage& usage) {
  SeenStreams seen;
  for (const auto& [key, group] : usage.groups) seen.groups[key];
  for (const auto& [stream, sighting] : usage.streams) {
    seen.all.add_span(sighting.from, sighting.to);
    const auto group = seen.groups.find(sighting.group);
    if (group != seen.groups.end()) group->second.add_span(sighting.from, sighting.to);
  }
  return seen;
}

}  // namespace convoy::check
