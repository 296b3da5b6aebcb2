#include "tools/player/edge_link.h"

namespace convoy::player {

EdgeLink::EdgeLink(Context& context, Time now, Address address, const wire::PlayerMessage& first)
    : context_(context),
      address_(std::move(address)),
      id_(context.network.dial_edge(address_, context.host.token(now), wire::encode(first),
                                    context.links)),
      dialled_(now),
      heard_(now),
      sent_(now) {
  context.events.on_dialled(now);
}

void EdgeLink::on_open(Time now) {
  opened_ = now;
  context_.handshake = std::min(now - dialled_, context_.handshake.value_or(Duration::max()));
  context_.round_trip = std::min(context_.round_trip, (now - dialled_) / 2);
  if (waiting_) context_.network.send(id_, Encoding::kText, std::move(waiting_));
}

void EdgeLink::on_frames(const wire::Frames& frames) {
  gap_ = std::min<Duration>(std::ssize(frames.payloads) * frames.period, timing::kLongestMessage);
  frames_due_ = heard_ + gap_;
}

void EdgeLink::on_control(Time now, bool ends_run) {
  if (ends_run) frames_due_ = now;
  gap_ = now < frames_due_ ? frames_due_ - now : timing::kEdgeBeat;
}

void EdgeLink::send(Time now, const wire::PlayerMessage& message) {
  sent_ = now;
  waiting_ = make_bytes(wire::encode(message));
  if (is_open()) context_.network.send(id_, Encoding::kText, std::move(waiting_));
}

void EdgeLink::beat_if_due(Time now) {
  if (beat_due() <= now) send(now, wire::Beat{});
}

Time EdgeLink::beat_due() const { return sent_ + timing::kOwnBeat; }

}  // namespace convoy::player
