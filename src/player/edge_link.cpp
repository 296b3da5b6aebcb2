#include "player/edge_link.h"

namespace convoy::player {
namespace {

constexpr Duration kSilenceLimit = 700ms;
// A successor that is greeting thousands of victims is slow, not dead. Dialling it afresh would
// only add to its work, and hedging covers the case that it is dead.
constexpr Duration kHandshakeLimit = 2s;
constexpr Duration kBeatInterval = 5s;

}  // namespace

EdgeLink::EdgeLink(Context& context, Time now, Address address, const wire::Play& first)
    : context_(context),
      address_(std::move(address)),
      id_(context.network.dial_edge(address_, context.host.token(now),
                                    wire::encode(wire::PlayerMessage(first)), context.links)),
      dialled_(now),
      waiting_since_(now),
      sent_(now) {}

void EdgeLink::on_open(Time now) {
  open_ = true;
  start_waiting(now);
  context_.handshake = std::min(now - dialled_, context_.handshake.value_or(kHandshakeLimit));
}

void EdgeLink::send(Time now, const wire::PlayerMessage& message) {
  sent_ = now;
  context_.network.send(id_, Encoding::kText, make_bytes(wire::encode(message)));
}

Time EdgeLink::silence_deadline() const {
  return silent_since() + (open_ ? kSilenceLimit : kHandshakeLimit);
}

Time EdgeLink::beat_due() const { return sent_ + kBeatInterval; }

}  // namespace convoy::player
