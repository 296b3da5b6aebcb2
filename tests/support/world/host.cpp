#include <fmt/format.h>

#include <cstdlib>
#include <utility>

#include "support/world/world.h"

namespace convoy::testing {
namespace {
constexpr std::size_t kKernelBufferBytes = 32 << 10;

// This student's text messages are printed, for looking into a seed that failed.
const char* const kFollowedStudent = std::getenv("CONVOY_SIMULATION_STUDENT");
}  // namespace

Time Host::now() const { return world_.now() + clock_offset_; }

void Host::add_actor(Actor& actor) {
  actors_.push_back(&actor);
  poll_at(world_.now());
}

void Host::post(Duration delay, std::function<void(Time)> task) {
  world_.at(world_.now() + delay, [this, life = life_, task = std::move(task)] {
    if (life != life_) return;
    if (frozen_) return frozen_tasks_.push_back(task);
    task(now());
    poll_at(world_.now());
  });
}

void Host::kill() {
  while (!links_.empty()) close(links_.begin()->first);
  node_handler_ = nullptr;
  viewer_handler_ = nullptr;
  actors_.clear();
  frozen_tasks_.clear();
  frozen_ = false;
  reading_ = true;
  ++life_;
  world_.retry_held();
}

void Host::wake() {
  frozen_ = false;
  world_.retry_held();
  for (auto& task : std::exchange(frozen_tasks_, {})) post({}, std::move(task));
  next_poll_ = kNever;
  poll_at(world_.now());
}

void Host::finish_turn() {
  busy_until_ = world_.now();
  for (const auto& [link, handler] : links_) {
    if (world_.pipes_.contains(link ^ 1)) world_.held_.insert(link ^ 1);
  }
  if (!frozen_) wake();
}

void Host::set_reading(bool reading) {
  reading_ = reading;
  world_.retry_held();
}

void Host::set_behind(bool behind) {
  behind_since_ = behind ? now() : kNever;
  set_reading(!behind);
}

LinkId Host::dial_node(const Address& address, LinkHandler& handler) {
  return world_.dial(*this, address.substr(0, address.find('/')), handler,
                     {World::Packet::Kind::kNodeDial});
}

LinkId Host::dial_edge(const Address& address, const std::string& token,
                       const std::string& first_message, LinkHandler& handler) {
  const std::size_t slash = address.find('/');
  World::Packet dial{World::Packet::Kind::kViewerDial, Encoding::kText, make_bytes(token)};
  dial.greeter = &world_.host(address.substr(0, slash)).machine();
  const LinkId link = world_.dial(*this, address.substr(slash + 1), handler, std::move(dial));
  if (kFollowedStudent != nullptr && token == kFollowedStudent)
    world_.pipes_.at(link).printed = world_.pipes_.at(link ^ 1).printed = true;
  if (!first_message.empty()) send(link, Encoding::kText, make_bytes(first_message));
  return link;
}

void Host::send(LinkId link, Encoding encoding, Bytes message) {
  if (!links_.contains(link)) return;
  bytes_sent_ += message->size();
  machine_.work_on(message->size());
  if (kFollowedStudent != nullptr && encoding == Encoding::kText) {
    if (const auto pipe = world_.pipes_.find(link);
        pipe != world_.pipes_.end() && pipe->second.printed) {
      fmt::print("{:.3f} {} to {}: {}\n", to_seconds(world_.now().time_since_epoch() % 1h),
                 address(), pipe->second.to->address(), message->joined());
    }
  }
  world_.push(link, {World::Packet::Kind::kMessage, encoding, std::move(message)});
}

std::size_t Host::backlog_bytes(LinkId link) const {
  const auto pipe = world_.pipes_.find(link);
  if (pipe == world_.pipes_.end()) return 0;
  return pipe->second.bytes - std::min(pipe->second.bytes, kKernelBufferBytes);
}

std::optional<PathState> Host::path(LinkId link) const {
  const auto found = world_.pipes_.find(link);
  if (found == world_.pipes_.end()) return std::nullopt;
  const World::Pipe& pipe = found->second;
  PathState path = pipe.path;
  if (pipe.to->proxied_) path.round_trip = path.least_round_trip = {};
  // A kernel acknowledges what its process is too busy to read, or says that it has no room.
  const bool unread = pipe.to->frozen_ || !pipe.to->reading_ || pipe.to->busy_until_ > world_.now();
  if (unread && !world_.is_cut(*this, *pipe.to)) {
    path.held_by_peer = world_.now().time_since_epoch();
  } else {
    path.since_last_acknowledgement = world_.now() - pipe.last_acknowledged;
  }
  path.undelivered_bytes = pipe.bytes + pipe.unacknowledged;
  return path;
}

void Host::close(LinkId link) {
  if (links_.erase(link) != 0) world_.push(link, {World::Packet::Kind::kClose});
}

void Host::poll_at(Time world_time) {
  // What has arrived meanwhile is delivered first.
  if (world_time <= busy_until_ && busy_until_ > world_.now()) world_time = busy_until_ + 1us;
  if (world_time >= next_poll_) return;
  next_poll_ = world_time;
  world_.at(world_time, [this, world_time] {
    if (next_poll_ == world_time) poll();
  });
}

void Host::poll() {
  next_poll_ = kNever;
  if (frozen_) return;
  Time next = kNever;
  for (Actor* actor : actors_) next = std::min(next, actor->poll(now()));
  busy_until_ = world_.now() + machine_.end_turn();
  // The microsecond keeps an actor that always asks for "now" from stopping the clock.
  if (next != kNever) poll_at(std::max(next - clock_offset_, world_.now() + 1us));
}

}  // namespace convoy::testing
