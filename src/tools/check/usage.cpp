#include "tools/check/usage.h"

namespace convoy::check {

void Usage::add_sighting(StreamId stream, const Sighting& sighting) {
  Sighting& known = streams.try_emplace(stream, sighting).first->second;
  known.from = std::min(known.from, sighting.from);
  known.to = std::max(known.to, sighting.to);
}

void Usage::add(const Usage& other) {
  playing.add(other.playing);
  payload_bytes.add(other.payload_bytes);
  messages.add(other.messages);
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
