#pragma once

#include <limits>
#include <map>
#include <utility>

#include "base/core/library.h"
#include "base/core/time.h"

namespace convoy {

// What a link sends to viewers who get each frame at one moment.
struct Copies {
  const LectureInfo& lecture;
  SpeedPercent speed = kNormalSpeed;
  double position = 0;  // In frames, now.
  std::size_t viewers = 1;

  // By the lecture's largest frame. 0 for a lecture whose frames are all alike.
  double key_frame_bytes() const;
  // As much of that as every key frame can be, if they take no more than they are booked for.
  double usual_key_frame_bytes() const;
  // In each second, for all but their key frames.
  double steady_bytes() const;
};

// What a link owes beside its steady flows, now and in the next seconds: lead-ins and key frames,
// which come at once. It pays with what those flows leave, so a debt is a time.
class LinkDebt {
 public:
  // All are bytes a second, and `booked` includes the key frames. An infinite link owes nothing.
  void set_rates(double link, double steady, double booked);
  double link_rate() const { return link_rate_; }
  void pay_until(Time now);

  void add(double bytes) { owed_ += bytes; }
  void add_steady(double bytes_per_second) { steady_rate_ += bytes_per_second; }
  // Their next two, until `forget_key_frames`.
  void add_key_frames(const Copies& copies);
  void forget_key_frames();

  // The most that it will be while their next key frames add to it.
  Duration at_key_frames(const Copies& copies) const;
  // One more burst now would not be paid within the delay that viewers can cover.
  bool full() const;
  // The same at the moment of their next key frames.
  bool full_for(const Copies& copies) const;
  // Whether more key frames may be brought to that moment by choice. It leaves room for those that
  // drift by, so the fuller the link, the fewer.
  bool may_gather(const Copies& copies) const;
  // Their next key frames would neither wait for others nor hold them up.
  bool has_gap_for(const Copies& copies) const;
  Duration time_for(double bytes) const { return from_seconds(bytes / spare_rate()); }
  // Whether their key frames add to it at all.
  bool counts(const Copies& copies) const;
  // Of the next key frame, or of the one so many after it.
  Time due(const Copies& copies, int later) const;

 private:
  // A rendition, as far as its largest frame tells it from others, and a key frame's number.
  using KeyFrame = std::pair<std::uint32_t, std::int64_t>;

  static KeyFrame key_frame(const Copies& copies, int later);
  double spare_rate() const;

  double link_rate_ = std::numeric_limits<double>::infinity();
  double steady_rate_ = 0;
  double booked_rate_ = 0;
  Time now_;
  double owed_ = 0;                    // Bytes, as of then.
  std::map<Time, double> key_frames_;  // At their usual size.
  // What each would add as its lecture's largest. Not all can be that, but all copies of one are.
  std::map<std::pair<KeyFrame, Time>, double> excess_;
};

}  // namespace convoy
