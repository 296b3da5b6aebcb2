#include "tools/player/reception.h"

#include <utility>

namespace convoy::player {

void Reception::on_admitted(Time now, const wire::Play& play, const wire::Admitted& admitted,
                            EdgeLink& link) {
  const bool recovery = play.reason == wire::PlayReason::kRecover;
  speed_ = play.speed;
  // Companions gather before the first frame, which leaves time for these to arrive.
  if (recovery) {
    go_on_from(admitted.frame);
    send_holds(now, link);
  }
  arrivals_.on_admitted(now, admitted, /*goes_on=*/recovery);
  context_.path.begin_run();
  hurry_again_at_ = Time::min();
  shared_ = false;
  company_ = {};
  next_ = admitted.frame;
  owed_first_frame_ = !recovery && play.patience == 0s;
  // The old stream's companions are somewhere else now.
  if (!recovery && play.feed) stream_ = 0;
}

void Reception::go_on_from(Frame frame) {
  arrivals_.renumber(std::int64_t{frame} - std::exchange(next_, frame));
}

void Reception::on_handed_over(Time now, const wire::Admitted& admitted) {
  arrivals_.on_admitted(now, admitted, /*goes_on=*/true);
  company_ = {};
}

bool Reception::on_frames(Time now, const wire::Frames& frames, bool own, EdgeLink& present) {
  context_.events.on_batch(now);
  Frame frame = frames.first;
  for (const std::string_view payload : frames.payloads) {
    context_.events.on_received(now, frames.stream, frame++, payload);
  }
  if (frames.first != next_) return false;
  next_ = frame;
  owed_first_frame_ = false;
  stream_ = frames.stream;
  shared_ = frames.shared;
  if (const auto delay = arrivals_.on_frames(now, frames, own)) {
    context_.path.note_delay(now, std::max<Duration>(*delay - context_.reading_lag, 0s));
  }
  for (const wire::Late& late : arrivals_.take_reports(now)) present.send(now, late);
  return true;
}

void Reception::send_holds(Time now, EdgeLink& link) {
  for (const wire::Late& holds : arrivals_.take_holds(now, speed_)) link.send(now, holds);
}

void Reception::note_shortfall(Time now, Duration shortfall, EdgeLink& link) {
  if (now < hurry_again_at_) return;
  // A class would always have somebody in a hurry, and could then never wait for another.
  const bool wanted = shortfall > timing::kScreenAllowance && !shared_;
  if (!std::exchange(hurried_, wanted) && !wanted) return;
  hurry_again_at_ = now + timing::kReportEvery;
  link.send(now, wire::Hurry{wanted ? shortfall : 0s});
}

}  // namespace convoy::player
