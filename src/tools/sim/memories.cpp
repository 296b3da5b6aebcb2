#include "tools/sim/memories.h"

#include "protocol/stream_link/link_rules.h"
#include "roles/room/work.h"

namespace convoy::sim {

Memories::Memories(std::size_t edges, double gigabytes) {
  while (memories_.size() < edges)
    memories_.emplace_back(static_cast<std::uint64_t>(gigabytes * 1e9) / edges);
}

void Memories::open(StreamId stream, EdgeIndex edge, GroupKey group, const LectureInfo& lecture,
                    Frame first) {
  if (stream >= taps_.size()) taps_.resize(stream + 1);
  const double frame_bytes = video_bytes_per_second(lecture, kNormalSpeed) / kFramesPerSecond;
  taps_[stream] = {.cursor = memories_[edge].open(group, lecture),
                   .edge = edge,
                   .next = first,
                   .lead = frames_in(stream_link::kLead, group.speed),
                   .frame_bytes = static_cast<std::size_t>(frame_bytes)};
}

Frame Memories::advance(Time now, StreamId stream, Frame end) {
  // A server sends so many at once, and the edge looks in its memory after each run.
  constexpr Frame kRun = 16;
  Tap& tap = taps_[stream].value();
  Frame from_memory = 0;
  while (tap.next < end) {
    const Frame first = tap.next;
    tap.cursor.claim(first, static_cast<double>(first) - tap.lead);
    const Frame claimed = tap.cursor.claimed_until();
    tap.next = std::min(claimed > first ? claimed : first - first % kRun + kRun, end);
    if (claimed > first) {
      from_memory += tap.next - first;
    } else {
      tap.cursor.offer(now, first, tap.next, tap.frame_bytes);
    }
    tap.cursor.pass(now, tap.next - std::min(tap.lead, tap.next));
  }
  tap.cursor.claim(tap.next, static_cast<double>(tap.next) - tap.lead);
  return from_memory;
}

bool Memories::feeds(StreamId stream) const {
  const Tap& tap = taps_[stream].value();
  return tap.cursor.claimed_until() > tap.next;
}

void Memories::add_want(StreamId stream, const Want& want) {
  const Tap& tap = taps_[stream].value();
  memories_[tap.edge].add(tap.cursor, want);
}

}  // namespace convoy::sim
