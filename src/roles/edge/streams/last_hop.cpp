#include "roles/edge/streams/last_hop.h"

#include "roles/edge/streams/multicast_hop.h"

namespace convoy {

std::unique_ptr<LastHop> make_last_hop(Sender& sender, MulticastSender* multicast) {
  if (multicast == nullptr) return std::make_unique<UnicastLastHop>(sender);
  return std::make_unique<MulticastLastHop>(sender, *multicast);
}

void UnicastLastHop::send_apart(Time now, const wire::OutgoingFrames& frames,
                                std::span<Viewer* const> viewers) {
  Bytes stamped;
  Bytes plain;
  double burst_left = sender_.pacer().burst_bytes();
  for (Viewer* viewer : viewers) {
    const bool reports = viewer->path.reports();
    Bytes& message = reports ? stamped : plain;
    if (!message) message = wire::encode(frames, /*with_stamp=*/reports);
    using enum Pacer::Priority;
    const Pacer::Priority priority = burst_left > 0 ? kFrames : kRestOfClass;
    if (!frames.lead_in) viewer->played_at = now + std::ssize(frames.payloads) * frames.period;
    sender_.send(now, *viewer, Encoding::kBinary, message, frames.lead_in ? kLeadIn : priority);
    burst_left -= static_cast<double>(message->size());
  }
  sender_.stats().frame_bytes_sent += viewers.size() * frames.payload_bytes();
  if (!frames.lead_in) sender_.stats().frames_sent += viewers.size() * frames.payloads.size();
}

}  // namespace convoy
