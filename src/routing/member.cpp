#include "routing/member.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "core/invariant.h"
#include "routing/control_link.h"
#include "routing/server_subset.h"

namespace convoy {
namespace {

// A director answers at once, so a silent one is passed over sooner than a joined one is given up.
constexpr Duration kAnswerLimit = 1s;
constexpr Duration kShortestRedial = 20ms;
constexpr Duration kLongestRedial = 200ms;
// A delayed message makes the director's clock look slow, never fast. So a later reading is taken
// at once and an earlier one by this much a beat, which still follows any real drift.
constexpr Duration kClockSetback = 1ms;
constexpr int kMaxWatchedStreams = 1000;

void add_watched(control::Report& report, const std::vector<LectureId>& lectures,
                 const std::vector<StreamSample>& streams) {
  for (const StreamSample& stream : streams) {
    if (report.watched_size() == kMaxWatchedStreams) return;
    if (std::ranges::find(lectures, stream.group.lecture) == lectures.end()) continue;
    control::WatchedStream& watched = *report.add_watched();
    watched.set_lecture(stream.group.lecture);
    watched.set_speed(stream.group.speed);
    watched.set_frames(stream.lecture_frames);
    watched.set_stream(stream.stream);
    watched.set_position(stream.position);
    watched.set_viewers(stream.viewers);
  }
}

}  // namespace

Member::Member(Network& network, MemberConfig config, LoadSource source)
    : network_(network),
      config_(std::move(config)),
      source_(std::move(source)),
      random_(config_.seed),
      clock_offset_(config_.clock_offset) {
  invariant(!config_.directors.empty(), "a member needs a director's address");
}

void Member::drain_self() {
  leaving_ = true;
  next_beat_ = {};
  ++revision_;
}

std::string Member::map_json(Time now) const {
  if (!router_.edges().empty()) return map_to_json(router_.map(), cluster_clock(now));
  return map_to_json({.nodes = {{config_.self.name, config_.self}}}, cluster_clock(now));
}

std::uint64_t Member::route_revision(GroupKey group) const { return router_.route_revision(group); }

wire::Route Member::route(Time now, GroupKey group, Frame lecture_frames) const {
  if (auto route = router_.route(cluster_clock(now), group, lecture_frames)) return *route;
  return {group.speed, lecture_frames, {{.edges = {config_.self.address}}}};
}

std::optional<Address> Member::better_edge(Time now, GroupKey group, Frame lecture_frames,
                                           double position) const {
  const NodeName& here = config_.self.name;
  const Duration clock = cluster_clock(now);
  const NodeInfo* target = nullptr;
  if (draining()) {
    target = router_.refuge(here, clock, group, lecture_frames, position);
  } else if (joined_) {
    // A map that nobody keeps up may name dead edges, or disagree with the other edges' maps.
    target = router_.better_edge(here, clock, group, lecture_frames, position);
  }
  return target != nullptr ? std::optional(target->address) : std::nullopt;
}

Time Member::poll(Time now) {
  const auto deadline = [this] {
    return last_heard_ + (joined_ ? control::kSilenceLimit : kAnswerLimit);
  };
  if (link_ != 0 && now >= deadline()) {
    network_.close(link_);
    give_up_link(now);
  }
  if (link_ == 0 && now >= next_dial_) dial(now);
  if (link_ == 0) return next_dial_;

  if (now >= next_beat_) {
    next_beat_ = now + control::kBeatInterval;
    control::ToDirector beat;
    if (beats_++ % 2 == 0) *beat.mutable_report() = make_report(now);
    send(beat);
  }
  return std::min(next_beat_, deadline());
}

void Member::dial(Time now) {
  link_ = network_.dial_node(config_.directors[next_director_], *this);
  last_heard_ = now;
  next_beat_ = now + control::kBeatInterval;
  beats_ = 0;
  control::ToDirector message;
  control::Hello& hello = *message.mutable_hello();
  *hello.mutable_node() = control::encode(config_.self);
  hello.set_map_version(router_.map().version);
  if (drain_ordered_) hello.set_drain_ordered(*drain_ordered_);
  send(message);
}

// A director that was just heard gets a second try, as the fault may have been the link's alone.
void Member::give_up_link(Time now) {
  if (joined_) {
    spdlog::warn("{} lost director {}; carrying on with the last map", config_.self.name, director_);
    ++revision_;
  } else {
    next_director_ = (next_director_ + 1) % config_.directors.size();
  }
  joined_ = false;
  link_ = 0;
  next_dial_ = now + random_between(random_, kShortestRedial, kLongestRedial);
}

void Member::send(control::ToDirector& message) {
  message.set_leaving(leaving_);
  network_.send(link_, Encoding::kBinary, make_bytes(message.SerializeAsString()));
}

control::Report Member::make_report(Time now) const {
  const NodeLoad load = source_.load ? source_.load(now) : NodeLoad{};
  const auto streams = source_.streams ? source_.streams(now) : std::vector<StreamSample>{};
  control::Report report = control::encode(summarise_load(cluster_clock(now), load, streams));
  add_watched(report, watched_, streams);
  if (report.watched_size() > 0) report.set_watched_at_us(cluster_clock(now).count());
  return report;
}

void Member::on_message(Time now, LinkId link, Encoding /*encoding*/, std::string_view message) {
  if (link != link_) return;
  last_heard_ = now;
  control::ToMember parsed;
  if (parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) &&
      follow(now, parsed)) {
    return;
  }
  network_.close(link_);
  give_up_link(now);
  next_dial_ += kAnswerLimit;
  spdlog::error("{} cannot join: {}", config_.self.name,
                parsed.rejection().empty() ? "malformed message" : parsed.rejection());
}

void Member::on_close(Time now, LinkId link) {
  if (link == link_) give_up_link(now);
}

bool Member::follow(Time now, const control::ToMember& message) {
  if (!message.rejection().empty()) return false;
  if (message.want_map()) {
    control::ToDirector answer;
    *answer.mutable_map() = control::encode(router_.map());
    answer.set_clock_us(cluster_clock(now).count());
    send(answer);
  }
  if (message.has_map()) {
    auto map = control::decode(message.map());
    if (!map) return false;
    router_.replace(std::move(*map));
    choose_stream_servers();
    ++revision_;
  }
  if (message.has_delta()) {
    const auto delta = control::decode(message.delta());
    if (!delta) return false;
    router_.apply(*delta);
    if (!delta->nodes.empty()) choose_stream_servers();
    ++revision_;
  }
  if (message.has_standing()) take_standing(now, message.standing());
  return true;
}

void Member::take_standing(Time now, const control::Standing& standing) {
  const Duration offset = Duration(standing.clock_us()) - now.time_since_epoch();
  clock_offset_ = joined_ ? std::max(offset, clock_offset_ - kClockSetback) : offset;
  watched_.assign(standing.watched_lectures().begin(), standing.watched_lectures().end());
  if (!joined_ || drain_ordered_ != standing.drain_ordered()) ++revision_;
  drain_ordered_ = standing.drain_ordered();
  if (!std::exchange(joined_, true)) {
    director_ = standing.director();
    spdlog::info("{} joined director {}", config_.self.name, director_);
  }
}

// A director that sees no stream server at all may be the one that is cut off.
void Member::choose_stream_servers() {
  if (config_.self.role != NodeRole::kEdge) return;
  auto subset = server_subset(router_.map(), config_.self.name);
  if (!subset.empty()) stream_servers_ = std::move(subset);
}

}  // namespace convoy
