#include "roles/edge/streams/stream_table.h"

#include <boost/container/static_vector.hpp>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/core/invariant.h"
#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

using edge_rules::kSettlingTime;

// Often enough that two clocks cannot drift apart by a frame.
constexpr Duration kPaceRefresh = 10s;
// A burst that made up for more than this would itself break the rate promise. Smaller delays are
// made up for, as slipping by each of them would add up.
constexpr Duration kLongestCatchUp = 300ms;
// One covered delay makes no more lag than this, and is given back without help.
constexpr Duration kMostLag = promise::kRoughPathDelay;
// With more, the next delay could run two long messages together, which no window has room for.
constexpr Duration kMostLagOfLongMessages = kLongestLead - promise::kCoveredDelay;
constexpr Duration kLate = 50ms;
// How often a stream looks at what its audience needs.
constexpr Duration kCareEvery = 500ms;
constexpr Duration kAdviseEvery = 2s;
// With fewer slots free, a paused viewer should keep none, and nobody should risk their place on a
// shared stream.
constexpr std::uint64_t kSlotsForAdvice = 16;
// Waiters nearer than this keep a stream alive.
constexpr Duration kDesertedBeyond = 1s;
constexpr std::size_t kReleasedTogether = 32;

}  // namespace

StreamTable::StreamTable(Network& network, const EdgeDirectory& directory, const Library& library,
                         const PlannerSettings& planner, Sender& sender, LastHop& last_hop,
                         Random& random, Listener& listener)
    : network_(network),
      planner_settings_(planner),
      sender_(sender),
      last_hop_(last_hop),
      listener_(listener),
      sources_(network, directory, library, random, *this),
      next_id_(1 + random_below(random, StreamId{1} << 52)) {}

SharedStream& StreamTable::create(Time now, GroupKey group, const LectureInfo& lecture, Frame first,
                                  Time start_time) {
  const StreamId id = next_id_++;
  SharedStream& stream =
      streams_.try_emplace(id, now, id, group, lecture, first, start_time).first->second;
  index_.emplace(id, &stream);
  review(stream);
  return stream;
}

void StreamTable::open_source(Time now, SharedStream& stream, bool lead_in, Demand demand,
                              Time deadline, Time queue_until, bool can_wait,
                              SourcePool::Victims victims) {
  sources_.open(
      now, stream.id(),
      {stream.group(), stream.lecture(), stream.first_missing(), lead_in || stream.lacks_lead_in(),
       demand, deadline, queue_until, stream.audience_size(), can_wait, victims});
}

SharedStream* StreamTable::find(StreamId id) {
  const auto found = index_.find(id);
  return found == index_.end() ? nullptr : found->second;
}

SharedStream* StreamTable::next_to_pass(Time now, GroupKey group, Frame frame, Duration within,
                                        StreamId except) {
  const auto found = groups_.find(group);
  if (found == groups_.end() || within <= 0s) return nullptr;
  SharedStream* stream =
      find(found->second.planner.next_to_pass(now, frame, within, except).value_or(0));
  const bool usable =
      stream != nullptr && stream->can_serve(now, frame) && !stream->members().empty();
  return usable ? stream : nullptr;
}

void StreamTable::seat(Time now, Viewer& viewer, SharedStream& stream, Frame first) {
  stream.seat(viewer, first);
  name_server(now, viewer);
  schedule_release(stream);
  review(stream);
}

void StreamTable::seat_behind(Time now, Viewer& viewer, SharedStream& stream, Frame first) {
  stream.seat_merged(viewer, first);
  name_server(now, viewer);
  schedule_release(stream);
  review(stream);
}

void StreamTable::skip_to(Time now, SharedStream& stream, Frame first) {
  stream.skip_to(first);
  stream.steer(std::max(now, stream.start_time), first, 0, stream.batch());
  pace(now, stream);
}

void StreamTable::unseat(Viewer& viewer) {
  if (viewer.seat.stream() == nullptr) return;
  review(*viewer.seat.stream());
  last_hop_.leave(viewer, viewer.seat.stream()->next_for(viewer));
  viewer.seat.stream()->unseat(viewer);
  viewer.victim.settle();
}

void StreamTable::name_server(Time now, Viewer& viewer) {
  const std::string& server = viewer.seat.stream()->upkeep_.server;
  if (server.empty() || server == viewer.told.server_) return;
  viewer.told.server_ = server;
  sender_.tell(now, viewer, wire::Source{server});
}

void StreamTable::hold_steady(Time now, SharedStream& stream, Time until) {
  unplan(now, stream);
  stream.upkeep_.plan_from = until;
  stream.upkeep_.kept_apart = false;
  // It goes on batching. Streams are held when the edge is busiest, and five times the writes would
  // then make more of them slip.
  run_steady(now, stream, now);
  pace(now, stream);
  schedule_release(stream);
}

void StreamTable::postpone_all(Time now, Duration by) {
  postponed_until_ = now + by;
  for (auto& [id, stream] : streams_) {
    if (!stream.scheduled()) continue;
    stream.steer(now + by, stream.schedule().position(now), 0, stream.batch());
    hold_steady(now, stream, now + by + kSettlingTime);
  }
}

PlannerSettings StreamTable::settings_for(const SharedStream& stream) const {
  return for_video(planner_settings_,
                   video_bytes_per_second(stream.lecture(), stream.group().speed));
}

void StreamTable::run_steady(Time now, SharedStream& stream, Time from) {
  const Budget budget(settings_for(stream), stream.group().speed);
  Needs needs = needs_of(now, stream);
  // One that is being handed over has only waiters yet.
  for (const Viewer* viewer : stream.audience()) needs.unbraked |= !viewer->path.reports();
  const Course course = budget.steady(needs);
  stream.steer(from, stream.schedule().position(from), course.drift, course.batch);
}

void StreamTable::brake(Time now, Viewer& viewer, const wire::Late& late) {
  SharedStream* stream = viewer.seat.stream();
  viewer.path.on_report(now, late, own_delays_);
  if (stream == nullptr) return;
  if (stream->scheduled()) {
    viewer.path.brake_late_frames(now, late, stream->next_for(viewer), stream->group().speed,
                                  stream->schedule());
    // What the edge's own stall explains is no reason to send more messages.
    const Duration own = own_delays_.worst_between(now - promise::kRateWindow, now);
    const bool long_messages =
        from_seconds(stream->batch() / stream->schedule().nominal_rate) > kMostLag;
    viewer.path.note_lag(stream->schedule(), long_messages
                                                 ? std::min(kMostLagOfLongMessages + own, kMostLag)
                                                 : kMostLag);
  }
  stream->notice_brake(viewer);
}

void StreamTable::on_source(Time now, StreamId id, const std::string& server) {
  SharedStream& stream = *find(id);
  stream.upkeep_.server = server;
  for (Viewer* viewer : stream.audience()) name_server(now, *viewer);
}

void StreamTable::on_frames(Time now, StreamId id, Frame first, std::span<Slice> payloads) {
  find(id)->receive(now, first, payloads);
}

void StreamTable::on_frames_done(Time now, StreamId id) {
  SharedStream& stream = *find(id);
  if (!stream.running()) {
    stream.start(std::max(now, stream.start_time), 1);
    if (now < stream.upkeep_.plan_from) run_steady(now, stream, stream.schedule().anchor);
    pace(now, stream);
    listener_.on_running(now, stream);
  }
  schedule_release(stream);
}

void StreamTable::on_denied(Time now, StreamId id, const Denial& denial) {
  listener_.on_denied(now, *find(id), denial);
}

void StreamTable::on_source_lost(Time now, StreamId id) {
  SharedStream& stream = *find(id);
  hold_steady(now, stream, now + kSettlingTime);
  stream.lose_source();
  stream.upkeep_.server.clear();
  if (listener_.stalled(now)) return;
  // The next `source` marks the end of the interruption, even if it names the same server.
  for (Viewer* viewer : stream.audience()) viewer->told.forget_server();
  listener_.on_source_lost(now, stream);
}

Duration StreamTable::watched_since(StreamId id) {
  Duration since = Duration::max();
  for (const Viewer* viewer : find(id)->audience()) since = std::min(since, viewer->place.since());
  return since;
}

Time StreamTable::poll(Time now) {
  note_delay(now);
  if (now >= next_count_) count_held_up(now);
  // Releasing first brings both sides of a merge up to date.
  release_due(now);
  review_audiences(now);
  follow_planners(now);
  review_audiences(now);
  const Time sources_next = sources_.poll(now);
  const Time next = to_review_.empty()
                        ? std::min({sources_next, stream_wakes_.next(), group_wakes_.next()})
                        : now;
  poll_due_ = std::max(next, now);
  return next;
}

void StreamTable::note_delay(Time now) {
  own_delays_.note(now, poll_due_);
  if (poll_due_ < now - promise::kCoveredDelay && now - poll_due_ > busy_for_)
    sender_.stats().last_stall = {poll_due_, now};
}

void StreamTable::count_held_up(Time now) {
  next_count_ = now + 1s;
  std::uint64_t count = 0;
  for (const auto& [id, stream] : streams_) {
    count += now < stream.upkeep_.held_up_until
                 ? std::ssize(stream.members())
                 : std::ranges::count_if(stream.members(), [now](const Viewer* viewer) {
                     return viewer->path.held_up(now);
                   });
  }
  sender_.stats().held_up = count;
}

void StreamTable::schedule_release(SharedStream& stream) {
  stream_wakes_.bring_forward(stream.upkeep_.wake, stream.next_release(), stream.id());
}

void StreamTable::release_due(Time now) {
  while (gather_due(now)) {
    for (SharedStream* stream : due_) {
      const Time due = stream->next_due();
      if (due < now - promise::kCoveredDelay)
        stream->upkeep_.held_up_until = now + promise::kRateWindow;
      if (due < now - kLongestCatchUp) slip(now, *stream);
      release(now, *stream, due);
      schedule_release(*stream);
    }
  }
}

bool StreamTable::gather_due(Time now) {
  boost::container::static_vector<Deadlines<StreamId>::Entry, kReleasedTogether> wakes;
  while (wakes.size() < wakes.capacity() && stream_wakes_.next() <= now) {
    wakes.push_back(*stream_wakes_.pop_due(now));
  }
  for (const auto& [when, id] : wakes) {
    if (const SharedStream* stream = find(id)) fetch_early(*stream);
  }
  due_.clear();
  for (const auto& [when, id] : wakes) {
    SharedStream* stream = find(id);
    if (stream == nullptr || stream->upkeep_.wake != when) continue;
    stream->upkeep_.wake = kNever;
    stream->prefetch_parts();
    due_.push_back(stream);
  }
  for (const SharedStream* stream : due_) stream->prefetch_members();
  boost::container::static_vector<LinkId, 2 * kReleasedTogether> links;
  for (const SharedStream* stream : due_) {
    for (const Viewer* viewer :
         stream->members() | std::views::take(links.capacity() - links.size()))
      links.push_back(viewer->link);
  }
  network_.expect_sends(links);
  return !wakes.empty();
}

void StreamTable::slip(Time now, SharedStream& stream) {
  stream.steer(now, std::min(stream.next(), stream.earliest_needed()), 0, 1);
  hold_steady(now, stream, now + kSettlingTime);
}

void StreamTable::release(Time now, SharedStream& stream, Time due) {
  std::vector<Viewer*> leaving;
  const std::uint64_t sent_before = sender_.stats().frames_sent;
  stream.release(now, last_hop_, leaving);
  if (due < now - kLate) {
    const std::uint64_t sent = sender_.stats().frames_sent - sent_before;
    sender_.stats().late_frames += sent;
    if (own_delays_.worst_between(now - kLate, now) == 0s) sender_.stats().starved_frames += sent;
  }
  for (Viewer* viewer : leaving) unseat(*viewer);
  if (leaving = stream.finished(); !leaving.empty()) {
    // A listener is told first where its channel ends, and so waits for the last datagram.
    for (Viewer* viewer : leaving) unseat(*viewer);
    sender_.tell_all(now, leaving, wire::Ended{});
  } else if (stream.running()) {
    if (!stream.upkeep_.planned && now >= stream.upkeep_.plan_from) plan(now, stream);
    if (now >= stream.upkeep_.next_care) care_for(now, stream);
    if (now >= stream.upkeep_.next_advice) advise(now, stream);
    if (now - stream.upkeep_.paced > kPaceRefresh) pace(now, stream);
  }
}

void StreamTable::follow_planners(Time now) {
  while (const auto due = group_wakes_.pop_due(now)) {
    const auto found = groups_.find(due->second);
    if (found == groups_.end() || found->second.wake != due->first) continue;
    Group& group = found->second;
    if (group.streams == 0) {
      groups_.erase(found);
      continue;
    }
    group.wake = kNever;
    orders_.clear();
    const Time next = group.planner.advance(now, orders_);
    group_wakes_.bring_forward(group.wake, std::max(next, now + 1us), found->first);
    for (const MergeOrder& order : orders_) {
      std::visit([&](const auto& each) { obey(now, each); }, order);
    }
  }
}

void StreamTable::obey(Time now, const Steer& steer) {
  SharedStream& stream = *find(steer.stream);
  if (steer.drift != stream.schedule().drift) ++sender_.stats().rate_changes;
  stream.steer(steer.at, steer.position, steer.drift, steer.batch);
  pace(now, stream);
  schedule_release(stream);
}

void StreamTable::obey(Time now, const Merge& merge) {
  SharedStream& kept = *find(merge.kept);
  SharedStream& dropped = *find(merge.dropped);
  unplan(now, dropped);
  review(kept);
  kept.absorb(dropped);
  kept.upkeep_.planned_needs.reset();
  // One of them is starving, or soon may be. Neither's viewers should depend on the other's server.
  if (!kept.can_serve(now, dropped.earliest_needed()) || !sources_.in_touch(now, kept.id())) {
    return hold_steady(now, dropped, now + kSettlingTime);
  }
  ++sender_.stats().merges;
  for (Viewer* viewer : dropped.audience()) {
    const Frame next = dropped.next_for(*viewer);
    const bool member = viewer->state() == Viewer::State::kMember;
    unseat(*viewer);
    if (next == kept.lecture().frames) {
      sender_.tell(now, *viewer, wire::Ended{});
      continue;
    }
    member ? kept.seat_merged(*viewer, next) : kept.seat(*viewer, next);
    name_server(now, *viewer);
  }
  schedule_release(kept);
}

void StreamTable::review_audiences(Time now) {
  while (!to_review_.empty()) {
    SharedStream* stream = find(to_review_.back());
    to_review_.pop_back();
    if (stream == nullptr) continue;
    if (stream->audience_size() == 0 && !stream->has_applicants()) {
      const StreamId id = stream->id();
      unplan(now, *stream);
      sources_.close(id);
      index_.erase(id);
      streams_.erase(id);
    } else if (stream->running() && stream->members().empty() &&
               stream->earliest_needed() >
                   stream->next() + stream->schedule().rate() * to_seconds(kDesertedBeyond) &&
               waiters_fit_apart(*stream)) {
      listener_.on_deserted(now, *stream);
      invariant(stream->audience_size() == 0, "a deserted stream is emptied");
    } else if (stream->upkeep_.planned) {
      groups_.at(stream->group()).planner.set_viewers(stream->id(), stream->members().size());
      stream->upkeep_.next_advice = now;
    }
  }
}

// Otherwise the stream runs on for them, as it needs one slot and they might need one each.
bool StreamTable::waiters_fit_apart(const SharedStream& stream) const {
  const std::uint64_t each = stream_link::millislots_for(stream.lecture(), stream.group().speed);
  return stream.audience_size() <= 1 ||
         (stream.audience_size() - 1) * each <= sources_.room().millislots_for_newcomers();
}

void StreamTable::keep_apart(Time now, SharedStream& stream, bool apart) {
  if (apart && !stream.upkeep_.planned) return;
  if (apart) hold_steady(now, stream, now + kSettlingTime);
  stream.upkeep_.kept_apart = apart;
}

void StreamTable::plan(Time now, SharedStream& stream) {
  if (stream.upkeep_.kept_apart) return;
  Group& group = groups_
                     .try_emplace(stream.group(), settings_for(stream), stream.lecture().frames,
                                  stream.group().speed)
                     .first->second;
  const double position = stream.schedule().position(now);
  // Victims bring their holds before their stream has a schedule.
  for (Viewer* viewer : stream.members()) viewer->path.note_lag(stream.schedule(), kMostLag);
  const Needs needs = stream.upkeep_.planned_needs.emplace(needs_of(now, stream));
  // One that was held may not have repaid its longest messages yet, here or on another edge.
  // Those that it sent while held may be longer than its viewers' paths allow by now.
  int batch = stream.batch();
  if (stream.upkeep_.plan_from != Time{}) {
    const Budget budget(settings_for(stream), stream.group().speed);
    batch = std::max(batch, budget.course(needs, Heading::kCruise).batch);
  }
  group.planner.add(now, stream.id(), position, stream.members().size(), batch, needs);
  stream.steer(now, position, 0, 1);
  ++group.streams;
  stream.upkeep_.planned = true;
  group_wakes_.bring_forward(group.wake, now, stream.group());
}

void StreamTable::unplan(Time now, SharedStream& stream) {
  if (!std::exchange(stream.upkeep_.planned, false)) return;
  Group& group = groups_.at(stream.group());
  group.planner.remove(now, stream.id());
  --group.streams;
  group_wakes_.bring_forward(group.wake, now, stream.group());
}

Needs StreamTable::needs_of(Time now, const SharedStream& stream) const {
  Needs needs = stream.needs(now);
  // A copy's turn comes sooner when others leave, which no brake can foresee.
  const Work copy = work_of_sending(stream.lecture(), stream.group().speed);
  const auto others = static_cast<double>(stream.members().size()) - 1;
  const Duration last_turn =
      from_seconds(others * copy.bytes / kBatchesPerSecond / debt().link_rate());
  needs.shortcut += last_turn - last_turn % promise::kQuickestPathDoubt;
  needs.rough = needs.rough || last_turn >= wire::kDelayOfALoss;
  // The largest audiences go first, as they save the most writes for the same loss of speed.
  const double share = std::pow(steering_share_, std::max<double>(stream.members().size(), 1));
  needs.frugal = std::ldexp(mix(stream.id(), 0) >> 32, -32) >= share;
  return needs;
}

void StreamTable::care_for(Time now, SharedStream& stream) {
  stream.upkeep_.next_care = now + kCareEvery;
  const Needs needs = needs_of(now, stream);
  // Those who lag have their own brakes.
  Needs shared = needs;
  shared.lagging = false;
  Margins margins = Budget(settings_for(stream), stream.group().speed).margins(shared);
  // One that is held may have been moved so that its key frames leave at a certain time.
  if (!stream.upkeep_.planned || last_hop_.multicasts(stream.id())) margins.longest_wait = 0s;
  stream.set_margins(margins);
  if (!stream.upkeep_.planned || std::exchange(stream.upkeep_.planned_needs, needs) == needs)
    return;
  Group& group = groups_.at(stream.group());
  if (group.planner.set_needs(now, stream.id(), needs)) {
    group_wakes_.bring_forward(group.wake, now, stream.group());
  }
}

void StreamTable::advise(Time now, SharedStream& stream) {
  stream.upkeep_.next_advice = now + kAdviseEvery;
  std::optional<Duration> wait;
  if (stream.upkeep_.planned) {
    MergeGroup& planner = groups_.at(stream.group()).planner;
    planner.set_viewers(stream.id(), stream.members().size());
    wait = planner.wait_for_company(now, stream.id());
  }
  // A player that has a stream to itself leaves it unasked.
  if (wait == 0s && stream.audience_size() == 1) wait.reset();
  if (wait &&
      sources_.room().millislots_for_newcomers() <
          kSlotsForAdvice * stream_link::millislots_for(stream.lecture(), stream.group().speed)) {
    wait.reset();
  }
  for (Viewer* viewer : stream.members()) {
    viewer->told.advised_on_ = stream.id();
    if (std::exchange(viewer->told.wait_for_company_, wait) != wait)
      sender_.tell(now, *viewer, wire::Company{wait});
  }
}

void StreamTable::pace(Time now, SharedStream& stream) {
  stream.upkeep_.paced = now;
  sources_.pace(stream.id(), stream.schedule());
}

}  // namespace convoy
