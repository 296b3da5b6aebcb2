// Streams that an edge feeds from its memory. They keep their slots and their pace.

#include <cmath>
#include <utility>

#include "roles/stream/stream_server.h"

namespace convoy {
namespace {

// A reader asks as often whether its recording is still the lecture's.
constexpr Duration kCheckEvery = 1s;

}  // namespace

void StreamServer::spare(Stream& stream, Frame until) {
  if (!stream.standby) stream.standby = Standby{};
  Standby& standby = *stream.standby;
  if (until <= standby.until) return;
  standby.until = std::min(until, stream.end);
  if (standby.begun) stream.reader = nullptr;
}

bool StreamServer::holds(GroupKey group) const {
  const std::optional<LectureInfo> lecture = library_.find(group.lecture, group.rendition);
  return lecture && lecture->recording == group.recording;
}

bool StreamServer::stand_by(Time now, EdgeLink& edge, StreamId id, Stream& stream, double needed,
                            stream_link::Delivery& delivery) {
  Standby& standby = stream.standby.value();
  if (!standby.begun) {
    if (!stream.reader) return false;
    if (standby.until <= stream.next) {
      stream.standby.reset();
      return true;
    }
    standby.begun = true;
    stream.reader = nullptr;
    stream.behind_since = kNever;
    edge.standing_by += stream.work;
  }
  const bool soon = needed + stream.rate * to_seconds(stream_link::kReadyAhead) >= standby.until;
  if (soon && !stream.reader && standby.until < stream.end && holds(stream.group)) {
    stream.reader = library_.open(stream.group.lecture, standby.until, stream.group.rendition);
    standby.next_check = now;  // Another thread may have replaced the recording meanwhile.
  }
  if (now >= standby.next_check) {
    standby.next_check = now + kCheckEvery;
    standby.withdrawn = !holds(stream.group);
  }
  if (standby.withdrawn) {
    stream.reader = nullptr;
    standby.confirmed = false;
    delivery.add_starving(id);
    return false;
  }
  if (!std::exchange(standby.confirmed, true)) delivery.add_standing_by(id);

  const auto passed =
      static_cast<Frame>(std::clamp<double>(std::ceil(needed), stream.next, standby.until));
  const double seconds = (passed - std::exchange(stream.next, passed)) / stream.rate;
  stats_.stream_seconds += seconds;
  stats_.memory_seconds += seconds;
  *stream.lecture_seconds += seconds;
  if (stream.next < standby.until || !stream.reader) return false;
  edge.standing_by -= stream.work;
  stream.standby.reset();
  return true;
}

}  // namespace convoy
