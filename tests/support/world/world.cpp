#include "support/world/world.h"

#include <boost/container_hash/hash.hpp>
#include <utility>

namespace convoy::testing {
namespace {
constexpr std::size_t kLightMessageBytes = 256;
}

Host& World::host(const Address& address, bool own_clock) {
  if (const auto found = hosts_.find(address); found != hosts_.end()) return found->second;
  const Duration offset = own_clock ? random_between(random_, 0s, 1000h) : 0s;
  return hosts_.try_emplace(address, *this, address, offset).first->second;
}

void World::at(Time when, std::function<void()> event) {
  events_.push_back({std::max(when, now_), next_order_++, std::move(event)});
  std::push_heap(events_.begin(), events_.end());
}

void World::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (!events_.empty() && events_.front().when <= end) {
    std::pop_heap(events_.begin(), events_.end());
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.when;
    event.run();
  }
  now_ = end;
}

void World::isolate(const Address& address) {
  cut(address, "*");
  cut("*", address);
}

void World::heal(const Address& from, const Address& to) {
  cuts_[from].erase(to);
  if (cuts_[from].empty()) cuts_.erase(from);
  retry_held();
}

void World::heal_all() {
  cuts_.clear();
  retry_held();
}

void World::heal_all_with_backoff(Duration backoff) {
  for (const LinkId sender : held_) {
    const auto pipe = pipes_.find(sender);
    if (pipe == pipes_.end()) continue;
    for (Packet& packet : pipe->second.packets) packet.arrival = now_ + backoff;
  }
  heal_all();
}

bool World::is_cut(const Host& from, const Host& to) const {
  return !cuts_.empty() && (holds_back(from.address(), to) || holds_back("*", to));
}

bool World::holds_back(const Address& from, const Host& to) const {
  const auto targets = cuts_.find(from);
  return targets != cuts_.end() &&
         (targets->second.contains(to.address()) || targets->second.contains("*"));
}

LinkId World::dial(Host& from, const Address& to, LinkHandler& handler, Packet first) {
  const LinkId link = std::exchange(next_link_, next_link_ + 2);
  Host& target = host(to);
  from.links_.emplace(link, &handler);
  pipes_.emplace(link, Pipe{&from, &target});
  pipes_.emplace(link ^ 1, Pipe{&target, &from});
  pipes_.at(link).carries_orders = dynamic_cast<VideoLinkHandler*>(&handler) != nullptr;
  push(link, std::move(first));
  pipes_.at(link).unheard = target.node_handler_ == nullptr && target.viewer_handler_ == nullptr;
  return link;
}

void World::push(LinkId sender, Packet packet) {
  const auto found = pipes_.find(sender);
  if (found == pipes_.end() || found->second.closed) return;
  Pipe& pipe = found->second;
  pipe.closed = packet.kind == Packet::Kind::kClose;
  const Duration one_way = random_between(random_, latency_, latency_ + jitter_) +
                           pipe.from->distance_ + pipe.to->distance_ +
                           between_sites_[pipe.from->site_][pipe.to->site_];
  const std::size_t size = packet.bytes ? packet.bytes->size() : 0;
  // TCP sends no data before its handshake has succeeded.
  const Duration wait = pipe.unheard ? 0s : pipe.from->machine_.transmit(now_, size);
  const Duration queued = std::min(wait, Machine::kLinkQueue);
  // TCP gives each link a fair share, so one that sends little waits for the queue alone.
  // That holds for an odd full packet too, as when an edge's orders close many streams at once,
  // since a window is never less than one packet.
  const bool odd_packet = pipe.carries_orders &&
                          pipe.bytes + pipe.unacknowledged + size < Machine::kPacketBytes &&
                          pipe.pushed_bytes + size < pipe.path.packets_sent * kLightMessageBytes;
  pipe.pushed_bytes += size;
  packet.arrival = now_ + one_way + (size < kLightMessageBytes || odd_packet ? queued : wait);
  packet.round_trip = 2 * one_way + queued;
  if (packet.kind == Packet::Kind::kViewerDial && pipe.from->tls_) {
    packet.refused = pipe.to->viewer_handler_ == nullptr;
    if (!packet.refused)
      packet.arrival += 4 * pipe.from->distance_ + packet.greeter->shake_hands(now_);
  }
  take_way(pipe, packet, size);
  pipe.bytes += size;
  pipe.path.packets_sent += 1 + size / Machine::kPacketBytes;
  if (pipe.packets.empty()) at(packet.arrival, [this, sender] { pump(sender); });
  pipe.packets.push_back(std::move(packet));
}

void World::take_way(Pipe& pipe, Packet& packet, std::size_t size) {
  const auto found = ways_.find({pipe.from, pipe.to});
  if (found == ways_.end()) return;
  Way& way = found->second;
  packet.arrival += way.delay;
  // A control message is answered, and the answer carries its acknowledgement.
  if (size >= kLightMessageBytes) packet.acknowledges_after = way.acknowledges_after;
  packet.round_trip += way.delay + packet.acknowledges_after;
  if (way.bytes_per_second == 0) return;
  if (way.free > packet.arrival) pipe.path.packets_resent += 1 + size / Machine::kPacketBytes;
  packet.arrival = way.free = std::max(way.free, packet.arrival) +
                              from_seconds(static_cast<double>(size) / way.bytes_per_second);
}

void World::acknowledge(LinkId sender, std::size_t size, Duration after) {
  const auto found = pipes_.find(sender);
  if (found == pipes_.end()) return;
  if (after > 0s) return at(now_ + after, [=, this] { acknowledge(sender, size, 0s); });
  found->second.unacknowledged -= size;
  found->second.path.acknowledged_bytes += size;
}

// If not, the pipe is pumped again when it may be.
bool World::is_ready(LinkId sender, Pipe& pipe) {
  const Packet::Kind kind = pipe.packets.front().kind;
  const bool dialling = kind == Packet::Kind::kNodeDial || kind == Packet::Kind::kViewerDial;
  if (pipe.to->frozen_ || !pipe.to->reading_ || is_cut(*pipe.from, *pipe.to) ||
      (dialling && is_cut(*pipe.to, *pipe.from))) {
    held_.insert(sender);
    return false;
  }
  const Time ready = std::max(pipe.packets.front().arrival, pipe.to->busy_until_);
  // Host::finish_turn may empty and close it before then.
  if (ready > now_)
    at(ready, [this, sender] {
      if (pipes_.contains(sender)) pump(sender);
    });
  return ready <= now_;
}

void World::pump(LinkId sender) {
  Pipe& pipe = pipes_.at(sender);
  while (!pipe.packets.empty()) {
    if (!is_ready(sender, pipe)) return;
    const Packet packet = std::move(pipe.packets.front());
    pipe.packets.pop_front();
    const std::size_t size = packet.bytes ? packet.bytes->size() : 0;
    pipe.bytes -= size;
    pipe.unacknowledged += size;
    acknowledge(sender, size, packet.acknowledges_after);
    Duration& smoothed = pipe.path.round_trip;
    smoothed += (packet.round_trip - smoothed) / (smoothed == 0s ? 1 : 8);
    Duration& least = pipe.path.least_round_trip;
    least = least == 0s ? packet.round_trip : std::min(least, packet.round_trip);
    pipe.last_acknowledged = now_;
    pipe.to->machine_.work_on(size);
    deliver(*pipe.to, sender ^ 1, packet);
  }
  if (pipe.closed) pipes_.erase(sender);
}

void World::deliver(Host& host, LinkId link, const Packet& packet) {
  boost::hash_combine(fingerprint_, now_.time_since_epoch().count());
  boost::hash_combine(fingerprint_, link);
  boost::hash_combine(fingerprint_, packet.bytes ? packet.bytes->size() : 0);
  host.poll_at(now_);
  if (packet.kind == Packet::Kind::kNodeDial || packet.kind == Packet::Kind::kViewerDial) {
    return accept(host, link, packet);
  }
  const auto found = host.links_.find(link);
  if (found == host.links_.end()) return;
  LinkHandler& handler = *found->second;
  if (packet.kind == Packet::Kind::kAccept) return handler.on_open(host.now(), link);
  if (packet.kind == Packet::Kind::kMessage) {
    return handler.on_message(host.now(), link, packet.encoding, packet.bytes->joined());
  }
  host.close(link);
  handler.on_close(host.now(), link);
}

void World::accept(Host& host, LinkId link, const Packet& packet) {
  const bool viewer = packet.kind == Packet::Kind::kViewerDial;
  LinkHandler* handler = viewer ? host.viewer_handler_ : host.node_handler_;
  if (handler == nullptr || packet.refused || (viewer && packet.bytes->size() == 0)) {
    return push(link, {Packet::Kind::kClose});
  }
  pipes_.at(link ^ 1).unheard = false;
  host.links_.emplace(link, handler);
  push(link, {Packet::Kind::kAccept});
  if (!viewer) return handler->on_open(host.now(), link);
  const Grant grant{.student = packet.bytes->joined(), .zone = pipes_.at(link).to->listed_for_};
  host.viewer_handler_->on_viewer(host.now(), link, grant);
}

void World::retry_held() {
  for (const LinkId sender : std::exchange(held_, {})) at(now_, [this, sender] { pump(sender); });
}

}  // namespace convoy::testing
