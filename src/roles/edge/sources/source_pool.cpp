#include "roles/edge/sources/source_pool.h"

#include <cmath>
#include <utility>

#include "base/core/prefetch.h"
#include "base/core/promises.h"

namespace convoy {
namespace {

using namespace stream_link;

constexpr Duration kOpeningRound = 10ms;
// Of a draining server's streams, one in this many moves at a time. Each holds two slots meanwhile,
// which newcomers and victims would miss.
constexpr std::size_t kMovingOneIn = 8;
// A move home changes no total, so it may fill a server this far, whatever newcomers may have.
constexpr double kHomecomingLevel = 0.95;
// Newcomers can take what such a move frees until the director has heard both servers. So an edge
// makes them only with a slot to spare, once every stream has found a server for this long,
constexpr Duration kCalmBeforeHomecoming = 5s;
// and no faster than this, or than would move all its streams in the second time.
constexpr Duration kBetweenHomecomings = 500ms;
constexpr Duration kWholeHomecoming = 100s;
// While victims outnumber the slots, those who watch alone leave the rest of each server free. A
// large audience takes longer to gather and to save, and would otherwise find it full.
constexpr double kLoneVictimLevel = 0.95;
// Just before they would be let go, they take what is left.
constexpr Duration kLastChance = 10 * kOpeningRound;

}  // namespace

void SourcePool::open(Time now, StreamId stream, const Request& request) {
  Source& source = *sources_.try_emplace(stream, std::make_unique<Source>()).first->second;
  source.request = request;
  source.next =
      request.first - (request.lead_in ? request.first % request.lecture.key_interval : 0);
  if (memory_) {
    source.memory =
        std::make_unique<FrameMemory::Cursor>(memory_->open(request.group, request.lecture));
    source.memory->claim(source.next, request.first);
  }
  opening_.insert(stream);
  if (request.demand == Demand::kOwed && room().short_for_victims(now)) {
    const auto viewers = static_cast<int>(std::max<std::size_t>(request.viewers, 1));
    source.yields_until =
        now + std::min(promise::kLoneVictimYields, (request.deadline - now) / 2) / viewers;
  }
  const bool asked = now >= source.yields_until && try_server(now, stream, source);
  next_opening_round_ = std::min(next_opening_round_, asked ? now + kOpeningRound : now);
}

void SourcePool::pace(StreamId stream, const Schedule& schedule) {
  const auto found = sources_.find(stream);
  if (found == sources_.end()) return;
  found->second->schedule = schedule;
  owe_pace(stream, *found->second);
  plan_feeding(stream, *found->second);
}

void SourcePool::owe_pace(StreamId stream, Source& source) {
  if (!std::exchange(source.pace_owed, true)) owed_paces_.push_back(stream);
}

void SourcePool::close(StreamId stream) {
  const auto found = sources_.find(stream);
  if (found == sources_.end()) return;
  close_tap(found->second->active);
  close_tap(found->second->trial);
  sources_.erase(found);
  opening_.erase(stream);
}

bool SourcePool::in_touch(Time now, StreamId stream) const {
  const auto found = sources_.find(stream);
  if (found == sources_.end()) return true;
  const ServerLinks::Server* server = found->second->active.server;
  return server != nullptr && !links_.suspect(now, *server);
}

void SourcePool::describe(EdgeStats& stats) const {
  stats.stream_servers = links_.answering();
  stats.streams_from_other_zones = links_.streams_from_other_zones();
  stats.stream_seconds_from_other_zones = seconds_from_other_zones_;
  stats.bytes_from_other_zones = bytes_from_other_zones_;
  if (!memory_) return;
  stats.memory_bytes = memory_->used_bytes();
  stats.bytes_from_memory = bytes_from_memory_;
  stats.streams_from_memory = std::ranges::count_if(sources_, [](const auto& entry) {
    return entry.second->started() && entry.second->lacks() > entry.second->next;
  });
}

void SourcePool::close_tap(Tap& tap) {
  if (tap.server == nullptr) return;
  if (tap.reports == tap.server->reports) tap.server->used_millislots -= tap.millislots;
  if (tap.server->streams.erase(tap.id) != 0) {
    // A server applies closes first, so an open that has not left yet is withdrawn instead.
    auto& opens = *tap.server->orders.mutable_open();
    const auto unsent = std::ranges::find(opens, tap.id, &Open::stream);
    if (unsent != opens.end()) {
      opens.erase(unsent);
    } else {
      tap.server->orders.add_close(tap.id);
      links_.hurry(*tap.server);
    }
  }
  stream_of_tap_.erase(tap.id);
  tap = {};
}

ServerLinks::Server* SourcePool::pick(Time now, const Source& source, Demand demand) {
  std::vector<LinkId> except = source.tried;
  except.insert(except.end(), source.starved_on.begin(), source.starved_on.end());
  except.insert(except.end(), source.evicted_from.begin(), source.evicted_from.end());
  // Their refusals may come behind a backlog, to which a stream that was shed adds meanwhile.
  if (demand == Demand::kNew || !source.evicted_from.empty())
    std::ranges::copy(links_.guarded(), std::back_inserter(except));
  for (const Tap& tap : {source.active, source.trial}) {
    if (tap.server != nullptr) except.push_back(tap.server->link);
  }
  const Request& request = source.request;
  const auto cached = request.lecture.fetched ? std::optional(request.group.lecture) : std::nullopt;
  const std::uint64_t millislots = millislots_for(request.lecture, request.group.speed);
  // Unless capacity was lost, nobody who is playing may stall for their sake.
  if (request.victims == Victims::kOverdue && !source.started() && !room().short_for_victims(now))
    std::ranges::copy(room().booked_out(millislots), std::back_inserter(except));
  ServerLinks::Server* server = links_.pick(now, millislots, demand, except, cached);
  // Another slow server would answer no sooner.
  const bool has_server = source.trial.server != nullptr || source.active.server != nullptr;
  return server != nullptr && has_server && links_.suspect(now, *server) ? nullptr : server;
}

bool SourcePool::try_server(Time now, StreamId stream, Source& source) {
  const bool moving = source.started();
  const bool starving = source.starving_since != kNever;
  // Only a try to bring it home has failed.
  if (moving && !starving && source.evicted_from.empty() && !source.active.server->retiring())
    return false;
  const Demand demand = moving ? Demand::kOwed : source.request.demand;
  ServerLinks::Server* server = pick(now, source, demand);
  if (server == nullptr || (moving && !starving && server->retiring())) return false;
  ask(now, stream, source, server, demand);
  return true;
}

Open& SourcePool::ask(Time now, StreamId stream, Source& source, ServerLinks::Server* server,
                      Demand demand) {
  const Request& request = source.request;
  const bool moving = source.started();
  // The first that was asked keeps its chance, as its answer may be on its way.
  if (source.active.server == nullptr) std::swap(source.active, source.trial);
  close_tap(source.trial);
  source.trial = {next_tap_++, server, millislots_for(request.lecture, request.group.speed),
                  server->reports};
  if (!moving) source.tried.push_back(server->link);
  stream_of_tap_[source.trial.id] = stream;
  server->streams.insert(source.trial.id);
  server->used_millislots += source.trial.millislots;
  Open& open = *server->orders.add_open();
  open.set_stream(source.trial.id);
  open.set_lecture(request.group.lecture);
  open.set_speed(request.group.speed);
  open.set_rendition(request.group.rendition);
  open.set_recording(request.lecture.recording);
  open.set_first(std::max(source.next, request.first));
  open.set_lead_in(source.next < request.first);
  if (source.lacks() > source.next) open.set_spared_until(source.lacks());
  open.set_can_wait(request.can_wait && !source.started());
  open.set_for_victims(request.victims != Victims::kNone && !source.started());
  if (demand == Demand::kNew) {
    open.set_newcomer_level(server->newcomer_level);
  } else if (!source.evicted_from.empty()) {
    open.set_newcomer_level(1);  // It may use the reserve, but not a server that is in trouble too.
  } else if (!moving && request.viewers <= 1 && room().short_for_victims(now) &&
             now < request.deadline - kLastChance) {
    open.set_newcomer_level(kLoneVictimLevel);
  }
  if (source.schedule) owe_pace(stream, source);
  links_.hurry(*server);
  return open;
}

Time SourcePool::poll(Time now) {
  if (now >= next_opening_round_) {
    next_opening_round_ = opening_.empty() ? kNever : now + kOpeningRound;
    for (const StreamId stream : std::vector(opening_.begin(), opening_.end())) {
      if (opening_.contains(stream)) tend_opening(now, stream);
    }
  }
  feed_due(now);
  if (room().ample_at_home()) next_homecoming_ = now + kCalmBeforeHomecoming;
  const Time next = links_.poll(now);
  return std::min({next, next_opening_round_, feedings_.next()});
}

void SourcePool::tend_opening(Time now, StreamId stream) {
  Source& source = *sources_.at(stream);
  if (now < source.yields_until) return;
  const Tap& tap = source.trial.server != nullptr ? source.trial : source.active;
  const bool unanswered = tap.server != nullptr && links_.overdue(now, *tap.server);
  // After a stall of this edge, the first frame may be waiting unread.
  if (network_.read_until(now) < source.request.deadline) {
    if (tap.server != nullptr) links_.check_on(now, *tap.server);
    if (tap.server != nullptr && !unanswered) return;
    // Other edges may have filled many of those that seem to have room. Within a tick all say so.
    if (try_server(now, stream, source)) return;
    source.met_no_room |= !unanswered;
    next_homecoming_ = now + kCalmBeforeHomecoming;
    if (source.request.demand == Demand::kOwed || now < source.request.queue_until) {
      return source.tried.clear();
    }
    if (unanswered) return;
  }
  // Beside those that could not read it, only a server that is still trying has been asked.
  const bool unreadable = !source.starved_on.empty() && source.tried.size() <= 1;
  const bool late = unanswered || (links_.answering() > 0 && !source.met_no_room);
  const Denial denial = unreadable ? Denial{wire::RefusalReason::kNoMedia, wire::Shortage::kMedia}
                        : late     ? Denial{.cause = wire::Cause::kSlowStreamServer}
                                   : lack_of_room();
  close(stream);
  listener_.on_denied(now, stream, denial);
}

Denial SourcePool::lack_of_room() const {
  if (links_.answering() == 0) return {.cause = wire::Cause::kNoStreamServer};
  // The shortage may be this edge's alone, and then players should ask another.
  return {links_.misses_a_server() ? wire::RefusalReason::kEdgeFull : wire::RefusalReason::kNoSlot,
          room().tightest()};
}

void SourcePool::on_delivery(Time now, ServerLinks::Server& server, const Delivery& delivery,
                             std::span<const RunOfSlices> runs) {
  for (const StreamId tap : delivery.refused())
    take_refusal(now, tap, /*lacking=*/std::ranges::count(delivery.starving(), tap) != 0);
  prefetch_for(runs);
  for (const RunOfSlices& run : runs) take_run(now, run);
  for (const StreamId tap : delivery.standing_by()) take_run(now, {tap});
  for (const StreamId tap : delivery.starving()) take_starving(now, tap);
  if (delivery.shed_share() > 0) relieve(now, server, std::min(delivery.shed_share(), 1.0));
}

void SourcePool::take_refusal(Time now, StreamId tap, bool lacking) {
  const auto found = stream_of_tap_.find(tap);
  if (found == stream_of_tap_.end()) return;
  const StreamId stream = found->second;
  Source& source = *sources_.at(stream);
  if (source.trial.id != tap && source.started()) return;
  Tap& refused = source.trial.id == tap ? source.trial : source.active;
  if (lacking) note_starved(source, refused);
  refused.server->streams.erase(tap);
  close_tap(refused);
  if (!source.evicted_from.empty()) {
    rehouse(now, stream, source);
  } else if (lacking && source.trial.server == nullptr) {
    try_server(now, stream, source);
  }
  next_opening_round_ = now;
}

void SourcePool::note_starved(Source& source, const Tap& tap) {
  const LinkId link = tap.server->link;
  std::erase(source.tried, link);
  if (std::ranges::count(source.starved_on, link) == 0) source.starved_on.push_back(link);
}

// The first server keeps the stream until another delivers, as its disk may only be slow.
void SourcePool::take_starving(Time now, StreamId tap) {
  const auto found = stream_of_tap_.find(tap);
  if (found == stream_of_tap_.end()) return;
  const StreamId stream = found->second;
  Source& source = *sources_.at(stream);
  const bool on_trial = source.trial.id == tap;
  note_starved(source, on_trial ? source.trial : source.active);
  const ServerLinks::Server* first = source.active.server;
  if (on_trial && (first == nullptr || (!source.started() && links_.overdue(now, *first)))) {
    adopt_trial(now, stream, source);
  } else if (on_trial) {
    close_tap(source.trial);
  } else if (source.started()) {
    source.starving_since = std::min(source.starving_since, now);
    if (now - source.starving_since > promise::kLongestStarving) {
      close(stream);
      return listener_.on_source_lost(now, stream);
    }
  }
  if (source.trial.server == nullptr) try_server(now, stream, source);
}

void SourcePool::adopt_trial(Time now, StreamId stream, Source& source) {
  close_tap(source.active);
  source.active = std::exchange(source.trial, {});
  listener_.on_source(now, stream, source.active.server->entry.name);
}

void SourcePool::relieve(Time now, const ServerLinks::Server& server, double share) {
  std::vector<std::pair<Duration, StreamId>> newest_first;
  for (const StreamId tap : server.streams) {
    const StreamId stream = stream_of_tap_.at(tap);
    const Source& source = *sources_.at(stream);
    if (source.started() && source.trial.server == nullptr) {
      newest_first.emplace_back(listener_.watched_since(stream), stream);
    }
  }
  std::ranges::sort(newest_first, std::greater{});
  newest_first.resize(std::ceil(share * static_cast<double>(newest_first.size())));
  // If the other servers cannot take them all, the oldest of these move.
  for (auto next = newest_first.rbegin(); next != newest_first.rend(); ++next) {
    Source& source = *sources_.at(next->second);
    source.evicted_from = {server.link};
    rehouse(now, next->second, source);
  }
}

void SourcePool::rehouse(Time now, StreamId stream, Source& source) {
  if (try_server(now, stream, source)) {
    source.evicted_from.push_back(source.trial.server->link);
    return;
  }
  close(stream);
  listener_.on_denied(now, stream, lack_of_room());
}

void SourcePool::prefetch_for(std::span<const RunOfSlices> runs) {
  for (const RunOfSlices& run : runs) {
    const auto found = stream_of_tap_.find(run.stream);
    if (found == stream_of_tap_.end()) continue;
    fetch_early(*sources_.at(found->second));
    listener_.expect_frames(found->second);
  }
}

void SourcePool::take_run(Time now, const RunOfSlices& run) {
  const auto found = stream_of_tap_.find(run.stream);
  if (found == stream_of_tap_.end()) return;
  const StreamId stream = found->second;
  Source& source = *sources_.at(stream);
  if (run.first > source.lacks()) return;
  if (run.stream == source.trial.id) {
    adopt_trial(now, stream, source);
    source.starved_on.clear();
    source.evicted_from.clear();
    source.stuck = false;
  } else if (!source.started()) {
    listener_.on_source(now, stream, source.active.server->entry.name);
  }
  source.starving_since = kNever;
  const bool had_started = source.started();
  feed_until(now, stream, source, run.first);
  const std::uint64_t end = std::min<std::uint64_t>(std::uint64_t{run.first} + run.payloads.size(),
                                                    source.request.lecture.frames);
  if (source.next < end) {
    const auto payloads = run.payloads.subspan(source.next - run.first, end - source.next);
    if (source.active.server->entry.in_other_zone) {
      seconds_from_other_zones_ +=
          payloads.size() / nominal_frames_per_second(source.request.group.speed);
      for (const Slice& payload : payloads) bytes_from_other_zones_ += payload.size();
    }
    if (source.memory) source.memory->offer(now, source.next, payloads);
    listener_.on_frames(now, stream, std::exchange(source.next, end), payloads);
  }
  if (source.memory) feed(now, stream, source);
  end_frames(now, stream, source, had_started);
}

void SourcePool::end_frames(Time now, StreamId stream, Source& source, bool had_started) {
  if (!source.started()) return;
  if (!had_started) {
    opening_.erase(stream);
    source.tried = {};
    close_tap(source.trial);  // A second server that was asked while the first was slow.
  }
  if (source.next == source.request.lecture.frames) close(stream);
  listener_.on_frames_done(now, stream);
}

void SourcePool::on_server_lost(Time now, const std::set<StreamId>& taps) {
  for (const StreamId tap : taps) {
    const auto found = stream_of_tap_.find(tap);
    if (found == stream_of_tap_.end()) continue;
    const StreamId stream = found->second;
    Source& source = *sources_.at(stream);
    if (source.active.id == tap && source.started()) {
      close(stream);
      listener_.on_source_lost(now, stream);
    } else {
      close_tap(source.active.id == tap ? source.active : source.trial);
      next_opening_round_ = now;
    }
  }
}

std::uint64_t SourcePool::millislots_to_keep(Time now) {
  kept_.expire(now);
  std::erase_if(left_, [now](const auto& entry) { return entry.second.first <= now; });
  std::uint64_t promised = promised_millislots_ + kept_.millislots();
  for (const auto& [viewer, left] : left_) promised += left.second;
  return promised;
}

// Rate orders ride on the next message. The wait shifts the server by a few milliseconds at most,
// and viewers follow the edge's schedule, not the server's.
void SourcePool::before_orders(Time now, ServerLinks::Server& server) {
  std::erase_if(owed_paces_, [&](StreamId stream) {
    const auto found = sources_.find(stream);
    if (found == sources_.end() || !found->second->pace_owed) return true;
    Source& source = *found->second;
    const Tap& newest = source.trial.server != nullptr ? source.trial : source.active;
    if (newest.server != &server) return false;
    source.pace_owed = false;
    Pace& pace = *server.orders.add_pace();
    pace.set_stream(newest.id);
    // The way there and back must not come out of the lead.
    pace.set_position(source.schedule->position(now + server.path.least_round_trip));
    pace.set_drift(source.schedule->drift);
    return true;
  });
  if (server.retiring()) return move_some(now, server);
  if (server.entry.in_other_zone) bring_some_home(now, server);
}

// They cost bytes between zones, and would be victims of that zone's failure too.
void SourcePool::bring_some_home(Time now, const ServerLinks::Server& from) {
  const bool roomy = room().ample_at_home();
  if (!roomy && (now < next_homecoming_ || room().millislots_for_newcomers() < 1000)) return;
  const Demand demand = roomy ? Demand::kNew : Demand::kOwed;
  std::size_t moves = 1 + (roomy ? from.streams.size() / kMovingOneIn : 0);
  for (const StreamId tap : from.streams) {
    const StreamId stream = stream_of_tap_.at(tap);
    Source& source = *sources_.at(stream);
    if (!source.started() || source.trial.server != nullptr || now < source.stays_away_until)
      continue;
    source.stays_away_until = now + promise::kRecovery;
    if (source.starving_since == kNever) source.starved_on.clear();
    next_homecoming_ = now + std::min(kBetweenHomecomings, kWholeHomecoming / std::ssize(sources_));
    ServerLinks::Server* server = pick(now, source, demand);
    const bool at_home = server != nullptr && !server->entry.in_other_zone && !server->retiring();
    if (at_home && roomy) {
      ask(now, stream, source, server, demand);
    } else if (at_home &&
               server->taken_millislots() < kHomecomingLevel * server->total_millislots) {
      ask(now, stream, source, server, demand).set_newcomer_level(kHomecomingLevel);
    }
    if (--moves == 0) return;
  }
}

void SourcePool::move_some(Time now, const ServerLinks::Server& from) {
  std::size_t moves = 1 + from.streams.size() / kMovingOneIn;
  for (const StreamId tap : from.streams) {
    const StreamId stream = stream_of_tap_.at(tap);
    Source& source = *sources_.at(stream);
    if (!source.started()) continue;
    // One that the other servers cannot read must not hold up the rest.
    source.stuck |= !source.starved_on.empty();
    if (source.trial.server == nullptr) {
      // A server whose cache was cold a moment ago has been fetching since.
      if (source.starving_since == kNever) source.starved_on.clear();
      if (!try_server(now, stream, source)) continue;
    }
    if (!source.stuck && --moves == 0) return;
  }
}

}  // namespace convoy
