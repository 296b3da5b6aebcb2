#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "merging/planner/budget.h"
#include "roles/edge/streams/brake.h"
#include "roles/edge/streams/schedule.h"

namespace convoy {

// Where a stream's messages end and when they leave, given those that it has sent.
//
// A window's most frames are cut into the same messages everywhere, so each message leaves a window
// after one of its own length, at any drift. Where the past was cut otherwise, or was late, the
// brake holds part of a message. The rest then waits for it, as far as the slow side has room.
class Cadence {
 public:
  struct Span {
    Frame first = 0;
    Frame end = 0;
  };
  struct Message {
    Time at;
    Frame end = 0;
  };

  explicit Cadence(SpeedPercent speed);

  void set_margins(const Margins& margins) { margins_ = margins; }
  // The message that `frame` belongs in, if none may have more than `batch`.
  Span whole_message(const Schedule& schedule, Frame frame, int batch) const;
  Message next(const Schedule& schedule, Frame first, int batch) const;
  // The frames were to leave at `planned`, and leave now. Returns the time that the brake has
  // noted. It is for the viewers to report only how much later than that they arrive.
  Time note_sent(Time now, const Schedule& schedule, Frame first, Message planned);
  // Takes on the past of a stream whose viewers come here.
  void absorb(const Cadence& other);

  const Brake& brake() const { return brake_; }

 private:
  // The latest that a message from `first` can leave and still be delayed on its way.
  Time deadline(Frame first) const;

  Frame window_;
  double slowest_rate_;
  Margins margins_;
  Brake brake_;
  Time last_sent_;
  Duration waited_{};          // The longest wait that the brake may repeat,
  Time waited_until_;          // until this time.
  std::vector<Message> sent_;  // Those of the last window at least, in no order.
  // Before the delay. It is asked for several times a message, and reads all of those.
  mutable std::optional<std::pair<Frame, Time>> known_deadline_;
};

}  // namespace convoy
