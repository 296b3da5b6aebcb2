#include "roles/edge/viewers/sender.h"

#include <utility>

namespace convoy {

void Sender::send(Time now, Viewer& viewer, Encoding encoding, const Bytes& message,
                  Pacer::Priority priority) {
  if (viewer.rider) send(now, viewer, Encoding::kText, std::exchange(viewer.rider, nullptr));
  viewer.last_sent = now;
  rota_.rest(viewer, viewer.member_silent_until());
  ++stats_.messages_sent;
  stats_.bytes_sent += message->size();
  if (encoding == Encoding::kBinary) return pacer_.send(now, viewer.link, message, priority);
  pacer_.flush(viewer.link);
  network_.send(viewer.link, encoding, message);
}

void Sender::tell(Time now, Viewer& viewer, const wire::EdgeMessage& message) {
  if (observer_ != nullptr) observer_->on_told(now, viewer, message);
  send(now, viewer, Encoding::kText, make_bytes(wire::encode(message)));
}

void Sender::tell_with_next(Time now, Viewer& viewer, const wire::EdgeMessage& message) {
  if (!crowded_ || viewer.rider || viewer.state() != Viewer::State::kMember)
    return tell(now, viewer, message);
  viewer.rider = make_bytes(wire::encode(message));
}

void Sender::tell_all(Time now, const std::vector<Viewer*>& viewers,
                      const wire::EdgeMessage& message) {
  const Bytes text = make_bytes(wire::encode(message));
  for (Viewer* viewer : viewers) send(now, *viewer, Encoding::kText, text);
}

}  // namespace convoy
