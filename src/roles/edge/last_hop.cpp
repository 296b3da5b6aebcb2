#include "roles/edge/last_hop.h"

#include "roles/edge/multicast_hop.h"

namespace convoy {

std::unique_ptr<LastHop> make_last_hop(Sender& sender, MulticastSender* multicast) {
  if (multicast == nullptr) return std::make_unique<UnicastLastHop>(sender);
  return std::make_unique<MulticastLastHop>(sender, *multicast);
}

void UnicastLastHop::send_apart(Time now, const wire::OutgoingFrames& frames,
                                std::span<Viewer* const> viewers) {
  Bytes stamped;
  Bytes plain;
  double bytes = 0;
  for (Viewer* viewer : viewers) {
    const bool reports = viewer->path.reports();
    Bytes& message = reports ? stamped : plain;
    if (!message) message = wire::encode(frames, /*with_stamp=*/reports);
    sender_.send(now, *viewer, Encoding::kBinary, message, bytes);
    bytes += bytes_on_link(message->size());
  }
  sender_.stats().frame_bytes_sent += viewers.size() * frames.payload_bytes();
  if (!frames.lead_in) sender_.stats().frames_sent += viewers.size() * frames.payloads.size();
}

}  // namespace convoy
