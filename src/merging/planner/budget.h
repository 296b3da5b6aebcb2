#pragma once

#include "base/core/types.h"
#include "merging/planner/settings.h"

namespace convoy {

// What a stream's audience needs, beyond viewers on clean paths who report late frames.
struct Needs {
  bool unbraked = false;  // Somebody does not report, so the fast side needs a standing margin too.
  bool lagging = false;   // Somebody's brake is nearly used up, and needs that margin to let go.
  bool rough = false;     // Somebody's path delays frames often, and now and then for longer.
  bool hurried = false;   // They want to gain on the clock.
  bool frugal = false;    // Their edge has no writes to spare, so it steers only in full batches.
  // The most that somebody's path could become quicker by. No brake can foresee that.
  Duration shortcut{};

  bool operator==(const Needs&) const = default;
};

// A stream with no merge in sight cruises: it runs just fast enough for the longest messages, which
// also builds its viewers a cushion.
enum class Heading : std::int8_t { kSlow = -1, kCruise = 0, kFast = 1 };

struct Course {
  double drift = 0;
  int batch = 1;  // Frames a message.
};

// What a stream's messages keep to, whatever its course.
struct Margins {
  // A frame is sent no sooner than this after the one that is a window's most frames before it.
  Duration spacing = promise::kRateWindow + promise::kFastMargin;
  Duration delay = promise::kCoveredDelay;
  // A message that is this late makes the one a window later as late, for which there is room.
  // With none, a message leaves neither early nor, by choice, late.
  Duration longest_wait{};
};

// How the rate promise's allowance is spent at one speed. Drifts are fractions of nominal.
//
// A delay leaves too few frames in the window that ends with it, and nothing can mend that, so the
// slow side keeps a standing margin. It puts too many into the window that starts with it, which
// the viewer's brake prevents, so the fast side keeps only a small one.
class Budget {
 public:
  Budget(const PlannerSettings& settings, SpeedPercent speed);

  Margins margins(const Needs& needs) const;
  // The highest drift.
  double fastest(const Needs& needs) const;
  // The lowest drift with single frames, as a positive number.
  double slowest(const Needs& needs) const;
  // What the slow side has to share between slowing and sending ahead. `slowest` may be less.
  double slow_allowance(const Needs& needs) const;
  // The largest messages whose last frame leaves at most `lead` early, and the drift nearest to the
  // heading that keeps the slow side's margin with them. For the longest, that is above nominal.
  Course course(const Needs& needs, Heading heading, Duration lead = Duration::max()) const;
  // For a stream outside its merge group. It pays for the messages that it may have sent,
  // whatever it needs by now.
  Course steady(const Needs& needs) const;
  // The lowest drift that keeps that margin after a frame has left so early.
  double least_drift(const Needs& needs, Duration lead) const;
  // How early the last frame of a message leaves.
  Duration lead(int batch, double drift) const;

 private:
  Duration delay(const Needs& needs) const;
  Duration spacing(const Needs& needs) const;
  Duration longest_lead(const Needs& needs) const;
  int longest_batch(Duration lead) const;
  double wanted_drift(const Needs& needs, Heading heading, int batch) const;

  double steering_limit_;
  Duration max_lead_;
  Duration longest_burst_;
  Duration delay_;
  double frame_rate_;
  Frame most_frames_;
  Frame fewest_frames_;
};

}  // namespace convoy
