#include "roles/stream/stream_server.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <utility>

#include "base/core/promises.h"
#include "protocol/stream_link/runs.h"
#include "roles/room/key_frames.h"

namespace convoy {
namespace {

using namespace stream_link;

// No order can make a stream take more bandwidth than the rate promise allows.
constexpr double kMaxDrift = 0.05;
// A stream gets no more than this at once, besides its lead-in and its run. So a burst of new
// streams is spread out, and the turns of a server that has fallen behind do not grow until edges
// give it up.
constexpr Duration kMostAtOnce = 6 * kTick;
// A blackout would starve a stream that lacks part of its lead. So this many new streams in a tick,
// which is no burst, get the rest straight after their first frames.
constexpr int kWholeLeadsATick = 4;
// Far more than two clocks drift apart.
constexpr int kClockDriftOneIn = 1000;
// A delivery leaves once it has this much, so that both ends copy and encrypt it inside the
// processor's cache.
constexpr std::size_t kDeliveryBytes = 64 << 10;
// A transit is known only to the nearest tick.
constexpr LinkWatch::Tolerance kTolerance{.least_links = 1, .delay = kTick * 3 / 2};

// The share of `work` that must go, once the room has found that some must.
double excess(const Room& room, const Work& work) {
  return std::max(1 - 1 / room.overload(work).share(), 0.0);
}

}  // namespace

StreamServer::StreamServer(Network& network, Library& library, std::uint32_t slots, Gauges* gauges)
    : network_(network), library_(library), room_(network, gauges, kTolerance) {
  stats_.total_millislots = std::uint64_t{slots} * 1000;
}

double StreamServer::stream_seconds_of(LectureId lecture) const {
  const auto found = seconds_by_lecture_.find(lecture);
  return found == seconds_by_lecture_.end() ? 0 : found->second;
}

void StreamServer::on_open(Time now, LinkId link) {
  drop_edges_after_stall(now);
  if (edges_.empty()) next_tick_ = now + kTick;
  end_rest(now);
  kept_.expire(now);
  EdgeLink& edge = edges_.try_emplace(link, Room(network_, nullptr, kTolerance)).first->second;
  edge.heard = now;
  stats_.edges = edges_.size();
  describe(now);
  send_delivery(now, link, edge);
}

void StreamServer::on_message(Time now, LinkId link, Encoding, std::string_view message) {
  drop_edges_after_stall(now);
  const auto found = edges_.find(link);
  if (found == edges_.end()) return;
  if (!orders_.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    spdlog::warn("closing an edge's link: malformed orders");
    drop_edge(now, found);
    return;
  }
  EdgeLink& edge = found->second;
  // Orders that were held up must not set their streams back, which would come out of the lead.
  const Duration since_last(orders_.sent_micros() - edge.sent_micros);
  edge.orders_due =
      edge.sent_micros == 0
          ? now
          : std::min(now, edge.orders_due + since_last + since_last / kClockDriftOneIn);
  edge.heard = now;
  edge.sent_micros = orders_.sent_micros();
  edge.promised_millislots = orders_.promised_millislots();
  edge.congested = orders_.congested();
  for (const StreamId id : orders_.close()) {
    const auto closed = edge.streams.find(id);
    if (closed == edge.streams.end()) continue;
    release(edge, closed->second);
    edge.streams.erase(closed);
  }
  for (const Open& request : orders_.open()) open(now, edge, request);
  for (const Pace& pace : orders_.pace()) {
    const auto stream = edge.streams.find(pace.stream());
    if (stream == edge.streams.end() || !std::isfinite(pace.position() + pace.drift())) continue;
    stream->second.anchor_time = edge.orders_due;
    stream->second.anchor_position = pace.position();
    stream->second.rate =
        stream->second.nominal_rate * (1 + std::clamp(pace.drift(), -kMaxDrift, kMaxDrift));
  }
  if (orders_.open_size() == 0) return;
  describe(now);
  // A first frame does not wait for the tick.
  for (const Open& request : orders_.open()) {
    const auto stream = edge.streams.find(request.stream());
    if (runs_.size() >= kDeliveryBytes) send_delivery(now, link, edge);
    if (stream != edge.streams.end())
      edge.frames += append_due_frames(now, stream->first, stream->second, kMostAtOnce);
  }
  send_delivery(now, link, edge);
  for (const Open& request : orders_.open()) {
    const auto stream = edge.streams.find(request.stream());
    if (stream == edge.streams.end() ||
        ++opened_this_turn_ > kWholeLeadsATick * (1 + resting_ticks_)) {
      end_rest(now);
      continue;
    }
    edge.frames += append_due_frames(now, stream->first, stream->second, kLead);
    if (runs_.size() > 0) send_delivery(now, link, edge);
  }
}

void StreamServer::on_close(Time now, LinkId link) {
  if (const auto found = edges_.find(link); found != edges_.end()) drop_edge(now, found);
}

void StreamServer::disown(LinkId link) {
  if (auto edge = edges_.extract(link)) {
    for (const auto& [id, stream] : edge.mapped().streams) release(edge.mapped(), stream);
  }
  stats_.edges = edges_.size();
}

Time StreamServer::poll(Time now) {
  drop_edges_after_stall(now);
  if (edges_.empty()) return kNever;
  if (now < next_turn()) return next_turn();
  review_room(now);
  opened_this_turn_ = 0;
  ticks_ += 1 + resting_ticks_;
  next_tick_ += kTick * ((now - next_tick_) / kTick + 1);
  for (auto edge = edges_.begin(); edge != edges_.end();) {
    const bool congested = edge->second.congested || room_.congested(now);
    if (network_.read_until(now) - edge->second.heard >
        kEdgeSilence + (congested ? kCongestedSilence : 0s)) {
      spdlog::warn("an edge fell silent: freeing its {} streams", edge->second.streams.size());
      edge = drop_edge(now, edge);
    } else {
      ++edge;
    }
  }
  resting_ticks_ = can_rest(now) ? kTicksInBeat - 1 : 0;
  describe(now);
  for (auto& [link, edge] : edges_) {
    for (auto& [id, stream] : edge.streams) {
      if (runs_.size() >= kDeliveryBytes) send_delivery(now, link, edge);
      edge.frames += append_due_frames(now, id, stream, kMostAtOnce);
      if (stream.next < std::min<double>(stream.end, stream.position(now + kLead))) end_rest(now);
    }
    send_delivery(now, link, edge);
  }
  return next_turn();
}

// A beat's work then takes no longer than a full server's tick, and is one delivery for each edge.
bool StreamServer::can_rest(Time now) const {
  const auto calm = [now](const Edges::value_type& entry) {
    const EdgeLink& edge = entry.second;
    return edge.work.bytes * to_seconds(kBeat) < kDeliveryBytes && now - edge.heard < 2 * kBeat &&
           !edge.congested && !edge.way.congested(now);
  };
  return load().share() * kTicksInBeat < 1 && !room_.congested(now) && kept_.millislots() == 0 &&
         std::ranges::all_of(edges_, calm);
}

void StreamServer::end_rest(Time now) {
  while (resting_ticks_ > 0 && next_turn() - kTick > now) --resting_ticks_;
}

void StreamServer::review_room(Time now) {
  kept_.expire(now);
  for (auto& [link, edge] : edges_) {
    // A congested edge's acknowledgements wait in its own queue, which says nothing of this link.
    const bool telling = !edge.congested && !edge.streams.empty();
    telling ? room_.links().offer(now, link) : room_.links().drop(link);
    // Trouble that every edge shares is judged once, as the server's.
    const bool apart = telling && !room_.troubled();
    apart ? edge.way.links().offer(now, link) : edge.way.links().drop(link);
    if (!edge.way.look(now, {.flowing = edge.work, .frames = edge.frames})) continue;
    edge.shed_share = excess(edge.way, edge.work);
    // A way that has shrunk may recover at any time, and until then its edge's newcomers would be
    // told to wait although other edges have room.
    edge.way.forget_link();
    spdlog::warn("the way to one edge cannot carry its {} streams: shedding {:.0f}% of them",
                 edge.streams.size(), 100 * edge.shed_share);
  }
  if (!room_.look(now, {work_, stats_.frames, now - next_turn() > kTick / 2})) return;
  const double share = excess(room_, work_);
  if (share == 0) return;
  spdlog::warn("the {} cannot carry this server's {} streams: shedding {:.0f}%",
               wire::name_of(room_.overload(work_).tightest()), stats_.streams, 100 * share);
  for (auto& [link, edge] : edges_) edge.shed_share = share;
}

Shortage StreamServer::guard(const EdgeLink& edge) const {
  return room_.troubled() ? room_.guard() : edge.way.guard();
}

// After a freeze the edges have reopened these streams elsewhere, and queued orders are stale.
// After a shorter stall only they know: one that was paused too is still waiting, and one that gave
// up has reset its link.
void StreamServer::drop_edges_after_stall(Time now) {
  if (edges_.empty() || now - next_tick_ <= kEdgeSilence) return;
  spdlog::warn("this process stalled for {:.1f} s: dropping {} streams",
               to_seconds(now - next_tick_), stats_.streams);
  while (!edges_.empty()) drop_edge(now, edges_.begin());
}

StreamServer::Edges::iterator StreamServer::drop_edge(Time now, Edges::iterator edge) {
  network_.close(edge->first);
  const std::uint64_t used = stats_.used_millislots;
  for (const auto& [id, stream] : edge->second.streams) release(edge->second, stream);
  // Its viewers will ask other edges for these.
  kept_.keep(now, used - stats_.used_millislots + edge->second.promised_millislots);
  end_rest(now);
  const auto next = edges_.erase(edge);
  stats_.edges = edges_.size();
  return next;
}

std::uint64_t StreamServer::promised_millislots() const {
  std::uint64_t sum = kept_.millislots();
  for (const auto& [link, edge] : edges_) sum += edge.promised_millislots;
  return sum;
}

std::uint64_t StreamServer::room_millislots(Demand demand) const {
  const auto used = static_cast<double>(stats_.used_millislots);
  const Work each =
      used > 0 ? work_ * (1 / used) : work_of_sending(LectureInfo{}, kNormalSpeed) * (1.0 / 1000);
  return static_cast<std::uint64_t>(std::clamp(1 / room_.load(each, demand).share(), 1.0,
                                               static_cast<double>(stats_.total_millislots)));
}

Shortage StreamServer::tightest() const {
  return room_millislots() == stats_.total_millislots ? Shortage::kSlots : load().tightest();
}

NodeLoad StreamServer::report() const {
  return {.used = static_cast<std::uint32_t>((stats_.used_millislots + 999) / 1000),
          .room = static_cast<std::uint32_t>(room_millislots() / 1000),
          .tightest = tightest()};
}

bool StreamServer::has_room(const EdgeLink& edge, std::uint64_t millislots,
                            const Open& request) const {
  const Demand demand = request.has_newcomer_level() ? Demand::kNew : Demand::kOwed;
  const std::uint64_t room = room_millislots(demand);
  if (stats_.used_millislots + millislots > room) return false;
  if (request.can_wait() && room_.full_of_bursts()) return false;
  return demand == Demand::kOwed ||
         (guard(edge) == Shortage::kNone &&
          fits_below_reserve(millislots, stats_.used_millislots + promised_millislots(), room,
                             request.newcomer_level()));
}

void StreamServer::open(Time now, EdgeLink& edge, const Open& request) {
  const auto rendition = static_cast<Rendition>(request.rendition());
  const std::optional<LectureInfo> lecture = library_.find(request.lecture(), rendition);
  const bool held =
      lecture && (request.recording() == 0 || request.recording() == lecture->recording);
  if (!held) delivery_.add_starving(request.stream());
  const bool valid = held && request.first() >= lecture->first &&
                     request.first() < lecture->frames && is_offered_speed(request.speed()) &&
                     !edge.streams.contains(request.stream());
  const std::uint64_t millislots = valid ? millislots_for(*lecture, request.speed()) : 0;
  const auto refuse = [&] {
    ++stats_.refused;
    delivery_.add_refused(request.stream());
  };
  if (!valid || !has_room(edge, millislots, request)) return refuse();
  const Frame from =
      request.first() - (request.lead_in() ? request.first() % lecture->key_interval : 0);
  auto reader = library_.open(request.lecture(), from, rendition);
  // Another thread may have replaced the recording since it was found.
  if (const auto opened = library_.find(request.lecture(), rendition);
      !opened || opened->recording != lecture->recording) {
    delivery_.add_starving(request.stream());
    return refuse();
  }
  const Work work = work_of_sending(*lecture, request.speed());
  const double rate = nominal_frames_per_second(request.speed());
  edge.streams[request.stream()] = {.reader = std::move(reader),
                                    .lecture_seconds = &seconds_by_lecture_[request.lecture()],
                                    .millislots = millislots,
                                    .work = work,
                                    .nominal_rate = rate,
                                    .rate = rate,
                                    .anchor_position = static_cast<double>(request.first()),
                                    .anchor_time = now,
                                    .opened = now,
                                    .turn = stats_.opened,
                                    .first = request.first(),
                                    .next = from,
                                    .end = lecture->frames};
  stats_.used_millislots += millislots;
  work_ += work;
  room_.book_burst(work.bytes * ((request.first() - from) / rate + to_seconds(kLead)) +
                   key_frame_excess(*lecture));
  edge.work += work;
  if (!request.has_newcomer_level()) kept_.take(millislots);
  stats_.peak_streams = std::max(stats_.peak_streams, ++stats_.streams);
  ++stats_.opened;
}

void StreamServer::release(EdgeLink& edge, const Stream& stream) {
  edge.work -= stream.work;
  stats_.used_millislots -= stream.millislots;
  work_ -= stream.work;
  if (--stats_.streams == 0) work_ = {};  // Rounding errors end here.
}

int StreamServer::append_due_frames(Time now, StreamId id, Stream& stream, Duration most) {
  const auto rest = static_cast<int>(std::max<Duration>(next_turn() - now - 1us, 0s) / kTick);
  const double needed = stream.position(now + kLead + rest * kTick);
  if (stream.next >= needed) {
    stream.behind_since = kNever;
    return 0;
  }
  // A run reaches to the stream's next turn. So streams that opened together never make a burst.
  const auto ticks = static_cast<int>((stream.turn - ticks_) % ticks_in_run(now - stream.opened));
  const Duration spared = kTick * (ticks - ticks % (1 + rest) + rest);
  const double horizon =
      std::min(stream.position(now + kLead + spared),
               std::max(stream.next, stream.first) + stream.rate * to_seconds(most + spared));
  const Frame first = stream.next;
  bool behind = false;
  while (stream.next < stream.end && stream.next < horizon) {
    std::optional<Slice> payload = stream.reader->next();
    if (!payload) {
      behind = stream.next < needed;
      break;
    }
    stats_.payload_bytes += payload->size();
    payloads_.push_back(std::move(*payload));
    ++stream.next;
  }
  const auto count = static_cast<int>(payloads_.size());
  if (count > 0) append_run(runs_, {id, first, payloads_});
  payloads_.clear();
  if (behind) end_rest(now);
  stream.behind_since = behind ? std::min(stream.behind_since, now) : kNever;
  if (behind && (stream.reader->failing() || now - stream.behind_since >= kStarvedAfter)) {
    delivery_.add_starving(id);
  }
  stats_.frames += count;
  stats_.stream_seconds += count / stream.rate;
  *stream.lecture_seconds += count / stream.rate;
  return count;
}

void StreamServer::describe(Time now) {
  delivery_.set_used_millislots(stats_.used_millislots);
  const std::uint64_t room = room_millislots();
  delivery_.set_total_millislots(room);
  delivery_.set_margin_millislots(std::max(room_millislots(Demand::kOwed), room) - room);
  delivery_.set_promised_millislots(promised_millislots());
  tightest_unguarded_ = room_.full_of_bursts() ? Shortage::kLink : tightest();
  if (const auto clock = cluster_clock_ ? cluster_clock_(now) : std::nullopt)
    delivery_.set_clock_us(clock->count());
  delivery_.set_unready(library_.lost());
  delivery_.set_empty(library_.empty());
}

void StreamServer::send_delivery(Time now, LinkId link, EdgeLink& edge) {
  const Shortage guarded = guard(edge);
  delivery_.set_sent_micros(edge.sent_micros);
  delivery_.set_next_us(std::max<Duration>(next_turn() - now, 0s) / 1us);
  delivery_.set_tightest(
      static_cast<std::uint32_t>(guarded != Shortage::kNone ? guarded : tightest_unguarded_));
  delivery_.set_guarded(guarded != Shortage::kNone);
  delivery_.set_congested(room_.congested(now) || edge.way.congested(now));
  delivery_.set_shed_share(std::exchange(edge.shed_share, 0));
  runs_.append(delivery_.SerializeAsString());
  delivery_.clear_refused();
  delivery_.clear_starving();
  stats_.message_bytes += runs_.size();
  network_.send(link, Encoding::kBinary, std::make_shared<const Parcel>(std::exchange(runs_, {})));
}

}  // namespace convoy
