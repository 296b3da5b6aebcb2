#include "roles/room/key_frames.h"

#include <cmath>

#include "base/core/promises.h"
#include "roles/room/work.h"

namespace convoy {
namespace {

// Streams drift past each other as they merge, so key frames that were apart come to coincide. The
// other half of the covered delay is for those, and each brings no more than a player overlooks.
constexpr Duration kLongestQueue = promise::kCoveredDelay / 2;
constexpr Duration kLongestForAClass = promise::kLateFrame;
// Key frames are booked to the nearest of these, which bounds the work of a question.
constexpr Duration kStep = promise::kLateFrame;

// Of the next key frame, or of the one so many after it.
Time due(Time now, const KeyFrames::Audience& audience, int later = 0) {
  const double interval = audience.lecture.key_interval;
  const double frames = (std::ceil(audience.position / interval) + later) * interval;
  const Time exact =
      now + from_seconds((frames - audience.position) / nominal_frames_per_second(audience.speed));
  return exact - exact.time_since_epoch() % kStep;
}

double bytes_of(const KeyFrames::Audience& audience) {
  return key_frame_excess(audience.lecture) * static_cast<double>(audience.viewers);
}

// The most by which the bookings, taken in order away from `from`, outrun the link.
double most_backlog(auto booking, auto end, Time from, double link_rate) {
  double sum = 0;
  double most = 0;
  for (; booking != end; ++booking) {
    const auto& [time, bytes] = *booking;
    sum += bytes;
    most = std::max(most, sum - link_rate * std::abs(to_seconds(time - from)));
  }
  return most;
}

}  // namespace

double key_frame_excess(const LectureInfo& lecture) {
  if (lecture.largest_frame_bytes == 0) return 0;
  const double booked =
      work_of_sending(lecture, kNormalSpeed).bytes * to_seconds(promise::kCoveredDelay);
  return std::max(bytes_on_link(lecture.largest_frame_bytes) - booked, 0.0);
}

bool is_full_class(const LectureInfo& lecture, std::size_t viewers, double link_rate) {
  return viewers > 1 && key_frame_excess(lecture) * static_cast<double>(viewers) >
                            link_rate * to_seconds(kLongestForAClass);
}

void KeyFrames::book(Time now, const Audience& audience) {
  const double bytes = bytes_of(audience);
  if (bytes == 0) return;
  // The last one may still be on the link, and a newcomer's first may come after the next.
  for (int later = -1; later <= 1; ++later) bytes_[due(now, audience, later)] += bytes;
}

bool KeyFrames::fit(Time now, const Audience& audience, double link_rate) const {
  const double bytes = bytes_of(audience);
  if (bytes == 0 || !std::isfinite(link_rate)) return true;
  const Time own = due(now, audience);
  const auto after = bytes_.upper_bound(own);
  const double others =
      most_backlog(std::make_reverse_iterator(after), bytes_.rend(), own, link_rate) +
      most_backlog(after, bytes_.end(), own, link_rate);
  return others == 0 || others + bytes <= link_rate * to_seconds(kLongestQueue);
}

}  // namespace convoy
