#include "roles/edge/streams/multicast_hop.h"

#include <algorithm>
#include <utility>

namespace convoy {
namespace {

constexpr std::ptrdiff_t kSmallestAudience = 2;
// A player takes an edge for dead before a repair of anything older would come.
constexpr Duration kHistory = 900ms;
// For the network to join a viewer to a group, and the viewer to say so.
constexpr Duration kTuningTime = 1s;
// A path that loses more than this is better off with TCP for a while.
constexpr Duration kRepairInterval = 1s;
constexpr int kRepairBurst = 4;
constexpr Duration kRest = 30s;
// Requests that come this soon after a message was repeated were made before it could arrive.
constexpr Duration kRepeatInFlight = wire::kRepairRetry - 20ms;
// A brake cannot hold back a datagram, so its viewer must have left the channel by then, even if
// the word is delayed on the way.
constexpr Duration kBrakeNotice = 600ms;
// The stream may change to larger messages by then, whose last frames leave this much early.
constexpr Duration kEarliestFrame = kLongestLead + promise::kFastMargin;

// When the viewer's brake lets go, if it may hold back any frame within kBrakeNotice.
std::optional<Time> braked_until(Time now, const Viewer& viewer,
                                 const wire::OutgoingFrames& frames) {
  const Brake& brake = viewer.path.brake();
  if (brake.first_held(now) == Brake::kNoFrame) return std::nullopt;
  for (Frame ahead = 0; ahead * frames.period < kBrakeNotice + kEarliestFrame; ++ahead) {
    const Time until = brake.until(frames.first + ahead);
    if (until > now + std::max<Duration>(ahead * frames.period - kEarliestFrame, 0s)) return until;
  }
  return std::nullopt;
}

}  // namespace

void MulticastLastHop::on_listen(Time now, Viewer& viewer, const wire::Listen& listen) {
  Viewer::Listening& own = viewer.listening;
  if (own.ready_at_ == kNever && network_.reaches(viewer.link)) own.ready_at_ = now;
  if (own.channel_ != 0 && own.channel_ == listen.channel) own.hears_ = true;
}

void MulticastLastHop::send_in_step(Time now, const wire::OutgoingFrames& frames,
                                    std::span<Viewer* const> viewers) {
  forget_closed(now);
  Outlet* outlet = frames.shared ? outlet_for(now, frames.stream, viewers) : nullptr;
  if (outlet == nullptr) return send_apart(now, frames, viewers);
  deaf_.clear();
  ++outlet->listeners;  // Keeps it open while viewers come and go.
  for (Viewer* viewer : viewers) {
    if (!listens(now, *viewer, *outlet, frames)) deaf_.push_back(viewer);
  }
  unicast_.send_apart(now, frames, deaf_);
  sender_.stats().frames_sent += (viewers.size() - deaf_.size()) * frames.payloads.size();

  while (!outlet->history.empty() && outlet->history.front().at < now - kHistory) {
    outlet->history.pop_front();
  }
  const auto end = static_cast<Frame>(frames.first + frames.payloads.size());
  const Sent& sent = outlet->history.emplace_back(
      Sent{now, frames.first, end, frames.payload_bytes(), wire::encode(frames)->joined()});
  if (outlet->listeners > 1) send(*outlet, sent);
  release(*outlet);
}

MulticastLastHop::Outlet* MulticastLastHop::outlet_for(Time now, StreamId stream,
                                                       std::span<Viewer* const> viewers) {
  if (const auto found = open_.find(stream); found != open_.end()) return found->second;
  const auto ready = [now](const Viewer* viewer) { return viewer->listening.ready_at_ <= now; };
  if (std::ranges::count_if(viewers, ready) < kSmallestAudience) return nullptr;
  const std::optional<Channel> channel = network_.open();
  if (!channel) return nullptr;
  return open_[stream] = &(outlets_[channel->id] = {*channel, stream});
}

bool MulticastLastHop::listens(Time now, Viewer& viewer, Outlet& outlet,
                               const wire::OutgoingFrames& frames) {
  Viewer::Listening& own = viewer.listening;
  if (now < own.ready_at_) return false;
  if (const std::optional<Time> until = braked_until(now, viewer, frames)) {
    fall_back(viewer, frames.first, *until);
  } else if (own.channel_ == 0) {
    own.channel_ = outlet.channel.id;
    own.offered_ = now;
    ++outlet.listeners;
    sender_.tell(now, viewer, wire::Tune{frames.first, outlet.channel});
  } else if (!own.hears_ && now - own.offered_ > kTuningTime) {
    ++sender_.stats().fallbacks;
    fall_back(viewer, frames.first, now + kRest);
  }
  return own.hears_;
}

void MulticastLastHop::send_apart(Time now, const wire::OutgoingFrames& frames,
                                  std::span<Viewer* const> viewers) {
  for (Viewer* viewer : viewers) leave(*viewer, frames.first);
  unicast_.send_apart(now, frames, viewers);
}

void MulticastLastHop::fall_back(Viewer& viewer, Frame next, Time until) {
  viewer.listening.ready_at_ = until;
  leave(viewer, next);
}

void MulticastLastHop::leave(Viewer& viewer, Frame next) {
  Viewer::Listening& own = viewer.listening;
  if (own.channel_ == 0) return;
  own.former_ = std::exchange(own.channel_, 0);
  own.hears_ = false;
  sender_.tell(viewer.last_sent, viewer, wire::Tune{next});
  release(outlets_.at(own.former_));
}

void MulticastLastHop::release(Outlet& outlet) {
  if (--outlet.listeners > 0) return;
  network_.close(outlet.channel.id);
  open_.erase(outlet.stream);
  closed_.push_back(outlet.channel.id);
}

void MulticastLastHop::forget_closed(Time now) {
  while (!closed_.empty() && outlets_.at(closed_.front()).history.back().at < now - kHistory) {
    outlets_.erase(closed_.front());
    closed_.pop_front();
  }
}

void MulticastLastHop::send(const Outlet& outlet, const Sent& sent) {
  network_.send(outlet.channel.id, sent.message);
  sender_.stats().frame_bytes_sent += sent.payload_bytes;
}

void MulticastLastHop::on_repair(Time now, Viewer& viewer, const wire::Repair& request) {
  Viewer::Listening& own = viewer.listening;
  const auto found = outlets_.find(request.channel);
  if (found == outlets_.end()) return;
  if (request.channel != own.channel_ && request.channel != own.former_) return;
  Outlet& outlet = found->second;
  bool lost = false;
  for (Sent& sent : outlet.history) {
    if (sent.end <= request.frame || sent.first >= request.before.value_or(sent.end)) continue;
    lost = true;
    repair(now, viewer, outlet, sent);
  }
  if (!lost || own.repairs_.allow(now, kRepairInterval, kRepairBurst)) return;
  // That also bounds what one viewer can make the edge send: it gets no further answer.
  if (request.channel != own.channel_) {
    own.former_ = 0;
    return;
  }
  ++sender_.stats().fallbacks;
  fall_back(viewer, outlet.history.back().end, now + kRest);
  own.repairs_ = {};
}

// A second request shows a loss that others may share. They wait for different times before they
// ask, so most get the repeated datagrams first.
void MulticastLastHop::repair(Time now, Viewer& viewer, Outlet& outlet, Sent& sent) {
  if (now < sent.repeated + kRepeatInFlight && viewer.listening.channel_ == outlet.channel.id)
    return;
  ++sender_.stats().repairs;
  if (++sent.requests == 2 && outlet.listeners > kSmallestAudience) {
    sent.repeated = now;
    send(outlet, sent);
  }
  sender_.stats().frame_bytes_sent += sent.payload_bytes;
  sender_.send(now, viewer, Encoding::kBinary, make_bytes(wire::as_repair(sent.message)));
}

}  // namespace convoy
