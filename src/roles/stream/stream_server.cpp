#include "roles/stream/stream_server.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <utility>

#include "base/core/promises.h"
#include "protocol/stream_link/runs.h"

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
// For one edge. It is what a single stream's start may send at once.
constexpr double kMostBytesInBeat = 256 << 10;
// No frames are added to a link's queue beyond this. Well above it, the network ends the link.
constexpr double kMostQueuedBytes = 40 << 20;
// A transit is known only to the nearest tick.
constexpr LinkWatch::Tolerance kTolerance{
    .least_links = 1, .delay = kTick * 3 / 2, .least_audiences = 3};

// The share of `work` that must go, once the room has found that some must.
double excess(const Room& room, const Work& work) {
  return std::max(1 - 1 / room.overload(work).share(), 0.0);
}

}  // namespace

StreamServer::StreamServer(Network& network, Library& library, std::uint32_t slots, Gauges* gauges)
    : network_(network), library_(library), room_(network, gauges, kTolerance) {
  stats_.total_millislots = std::uint64_t{slots} * 1000;
  pack_with([&network](const std::shared_ptr<Shipment>& shipment) {
    shipment->pack(std::bind_front(&Network::send, &network, shipment->link, Encoding::kBinary));
  });
}

// The readers must not outlive their library.
StreamServer::~StreamServer() {
  for (const auto& shipment : under_way_) shipment->cancel();
}

double StreamServer::stream_seconds_of(LectureId lecture) const {
  const auto found = seconds_by_lecture_.find(lecture);
  return found == seconds_by_lecture_.end() ? 0 : found->second;
}

void StreamServer::on_open(Time now, LinkId link) {
  drop_edges_after_stall(now);
  wake(now);
  end_rest(now);
  kept_.expire(now);
  auto& edge = *edges_.try_emplace(link, Room(network_, nullptr, kTolerance)).first;
  edge.second.heard = now;
  stats_.edges = edges_.size();
  ship(now, edge, describe(now), std::make_shared<Shipment>());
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
  obey(now, *found);
}

void StreamServer::obey(Time now, Edges::value_type& from) {
  EdgeLink& edge = from.second;
  if (warms_links_ && edge.sent_micros == 0) edge.warm_up = WarmUp(network_.path(from.first));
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
  // A long turn may have shown that the room is far less, and a whole rush may have waited for it.
  if (!orders_.open().empty() && !asleep_ && now - next_turn() > kBeat &&
      !std::exchange(reviewed_early_, true))
    review_room(now);
  const auto answer = orders_.open().empty() ? nullptr : std::make_shared<Shipment>();
  for (const Open& request : orders_.open()) open(now, edge, request, answer->delivery);
  for (const Pace& pace : orders_.pace()) {
    const auto stream = edge.streams.find(pace.stream());
    if (stream == edge.streams.end() || !std::isfinite(pace.position() + pace.drift())) continue;
    stream->second.anchor_time = edge.orders_due;
    stream->second.anchor_position = pace.position();
    stream->second.rate =
        stream->second.nominal_rate * (1 + std::clamp(pace.drift(), -kMaxDrift, kMaxDrift));
  }
  for (const Spare& order : orders_.spare()) {
    const auto stream = edge.streams.find(order.stream());
    if (stream != edge.streams.end()) spare(stream->second, order.until());
  }
  const bool was_asleep = edge.asleep;
  edge.asleep = orders_.may_sleep() && edge.streams.empty() && !edge.way.troubled() &&
                !is_warming(edge) && (was_asleep || !is_wary(now));
  if (!edge.asleep) wake(now);
  if (!answer) {
    if (was_asleep || edge.asleep) ship(now, from, describe(now), std::make_shared<Shipment>());
    return;
  }
  // A first frame does not wait for the tick.
  for (const Open& request : orders_.open()) {
    const auto stream = edge.streams.find(request.stream());
    if (stream == edge.streams.end()) continue;
    const bool burst = ++opened_this_turn_ > kWholeLeadsATick * (1 + resting_ticks_);
    add_due_frames(now, edge, stream->first, stream->second, burst ? kMostAtOnce : kLead, *answer);
  }
  // Other edges should hear soon that it is full.
  if (!answer->delivery.refused().empty()) end_rest(now);
  ship(now, from, describe(now), answer);
  if (!under_way_.empty()) end_rest(now);  // Its readers may have had nothing yet.
}

void StreamServer::on_close(Time now, LinkId link) {
  drop_edges_after_stall(now);
  if (const auto found = edges_.find(link); found != edges_.end()) drop_edge(now, found);
}

void StreamServer::disown(LinkId link) {
  if (auto edge = edges_.extract(link)) {
    for (const auto& [id, stream] : edge.mapped().streams) release(edge.mapped(), stream);
  }
  stats_.edges = edges_.size();
}

Time StreamServer::poll(Time now) {
  settle(now);
  drop_edges_after_stall(now);
  if (edges_.empty()) {
    asleep_ = true;
    return kNever;
  }
  if (directory_ != nullptr) zone_reserve_.follow(directory_->zone_level());
  if (now >= next_turn()) {
    take_turn(now);
  } else if (asleep_) {
    ship_to_all(now);
  }
  return next_turn();
}

void StreamServer::take_turn(Time now) {
  if (!std::exchange(reviewed_early_, false)) review_room(now);
  if (!asleep_) note_stall(now);
  opened_this_turn_ = 0;
  ticks_ += 1 + resting_ticks_;
  next_tick_ += kTick * ((now - next_tick_) / kTick + 1);
  for (auto edge = edges_.begin(); edge != edges_.end();) {
    const bool congested = edge->second.congested || room_.congested(now);
    const Duration limit = edge->second.asleep
                               ? 2 * kRollCallEvery
                               : kEdgeSilence + (congested ? kCongestedSilence : 0s);
    if (network_.read_until(now) - edge->second.heard > limit) {
      spdlog::warn("an edge fell silent: freeing its {} streams", edge->second.streams.size());
      edge = drop_edge(now, edge);
    } else {
      ++edge;
    }
  }
  resting_ticks_ = !std::exchange(restless_, false) && can_rest(now) ? kTicksInBeat - 1 : 0;
  asleep_ = can_sleep();
  if (asleep_) next_tick_ = now + kRollCallEvery;
  ship_to_all(now);
}

void StreamServer::ship_to_all(Time now) {
  const Delivery description = describe(now);
  for (auto& edge : edges_) {
    if (edge.second.asleep && !has_news(edge.second, description)) continue;
    auto shipment = std::make_shared<Shipment>();
    fill(now, edge, *shipment);
    ship(now, edge, description, std::move(shipment));
  }
}

// While an edge does not read, its streams fall behind, and catch up in turn when it does.
void StreamServer::fill(Time now, Edges::value_type& to, Shipment& shipment) {
  auto& [link, edge] = to;
  if (edge.streams.empty()) return;
  double room = kMostQueuedBytes - static_cast<double>(network_.backlog_bytes(link));
  for (const auto& earlier : under_way_) {
    if (earlier->link == link) room -= earlier->expected_bytes;
  }
  shipment.items.reserve(edge.streams.size());
  auto next = edge.streams.lower_bound(std::exchange(edge.first_in_turn, 0));
  for (std::size_t left = edge.streams.size(); left > 0; --left, ++next) {
    if (next == edge.streams.end()) next = edge.streams.begin();
    if (shipment.expected_bytes >= room) {
      edge.first_in_turn = next->first;
      return;
    }
    add_due_frames(now, edge, next->first, next->second, kMostAtOnce, shipment);
  }
}

bool StreamServer::has_news(const EdgeLink& edge, const Delivery& description) const {
  const Delivery& told = edge.told;
  const std::uint64_t room = description.total_millislots();
  const double reserve_change = description.zone_reserve_share() - told.zone_reserve_share();
  return std::abs(reserve_change) * kNewsOneIn > 1 ||
         is_news(description.used_millislots(), told.used_millislots(), room) ||
         is_news(description.promised_millislots(), told.promised_millislots(), room) ||
         is_news(room, told.total_millislots(), room) || description.unready() != told.unready() ||
         description.empty() != told.empty() || description.has_clock_us() != told.has_clock_us() ||
         (guard(edge) != Shortage::kNone) != told.guarded();
}

bool StreamServer::is_wary(Time now) const {
  return room_.links().silent_at() > now - promise::kRateWindow;
}

bool StreamServer::can_sleep() const {
  return room_.measured() && !room_.troubled() && kept_.millislots() == 0 &&
         std::ranges::all_of(edges_, [](const auto& entry) { return entry.second.asleep; });
}

void StreamServer::wake(Time now) {
  if (!std::exchange(asleep_, false)) return;
  next_tick_ = now + kTick;
  resting_ticks_ = 0;
}

// A beat's work then takes no longer than a full server's tick, and is about a delivery for each
// edge.
bool StreamServer::can_rest(Time now) const {
  const auto calm = [now](const Edges::value_type& entry) {
    const EdgeLink& edge = entry.second;
    if (edge.asleep) return true;
    return edge.work.bytes * to_seconds(kBeat) < kMostBytesInBeat && now - edge.heard < 2 * kBeat &&
           !edge.way.congested(now);
  };
  const bool light =
      work_.bytes * to_seconds(kBeat) < static_cast<double>(edges_.size() * kDeliveryBytes);
  return light && under_way_.empty() && load().share() * kTicksInBeat < 1 &&
         !room_.congested(now) && kept_.millislots() == 0 && std::ranges::all_of(edges_, calm);
}

void StreamServer::end_rest(Time now) {
  restless_ = true;
  while (resting_ticks_ > 0 && next_turn() - kTick > now) --resting_ticks_;
}

void StreamServer::review_room(Time now) {
  debt_.set_rates(room_.link_rate(), work_.bytes, work_.bytes);
  debt_.pay_until(now);
  kept_.expire(now);
  Work flowing = work_;
  for (auto& [link, edge] : edges_) {
    flowing -= edge.standing_by;
    // A congested edge's acknowledgements wait in its own queue, which says nothing of this link.
    const bool telling = !edge.congested && !edge.streams.empty();
    const bool watched = telling || (!edge.congested && !edge.asleep && is_wary(now));
    watched ? room_.links().offer(now, link) : room_.links().drop(link);
    // Trouble that every edge shares is judged once, as the server's.
    const bool apart = telling && !room_.troubled();
    apart ? edge.way.links().offer(now, link) : edge.way.links().drop(link);
    if (!edge.way.look(now, {.flowing = edge.work - edge.standing_by, .frames = edge.frames}))
      continue;
    edge.shed_share = excess(edge.way, edge.work);
    // A way that has shrunk may recover at any time, and until then its edge's newcomers would be
    // told to wait although other edges have room.
    edge.way.forget_link();
    spdlog::warn("the way to one edge cannot carry its {} streams: shedding {:.0f}% of them",
                 edge.streams.size(), 100 * edge.shed_share);
  }
  const bool late = now - next_turn() > kTick / 2 ||
                    (!under_way_.empty() && now - under_way_.front()->decided > kTick / 2);
  if (!room_.look(now, {flowing, stats_.frames, late && !asleep_})) return;
  const double share = excess(room_, work_);
  if (share == 0) return;
  spdlog::warn("the {} cannot carry this server's {} streams: shedding {:.0f}%",
               wire::name_of(room_.overload(work_).tightest()), stats_.streams, 100 * share);
  for (auto& [link, edge] : edges_) edge.shed_share = share;
}

Shortage StreamServer::guard(const EdgeLink& edge) const {
  return room_.troubled() ? room_.guard() : edge.way.guard();
}

void StreamServer::note_stall(Time now) {
  if (now - next_turn() > std::max(promise::kCoveredDelay, room_.busy_for()))
    last_stall_ = {next_turn(), now};
}

// After a freeze the edges have reopened these streams elsewhere, and queued orders are stale.
// After a shorter stall only they know: one that was paused too is still waiting, and one that gave
// up has reset its link.
void StreamServer::drop_edges_after_stall(Time now) {
  if (asleep_ || now - next_tick_ <= kEdgeSilence) return;
  note_stall(now);
  spdlog::warn("this process stalled for {:.1f} s: dropping {} streams",
               to_seconds(now - next_tick_), stats_.streams);
  const Time stalled_at = std::exchange(next_tick_, now);
  for (auto edge = edges_.begin(); edge != edges_.end();)
    edge = edge->second.asleep ? std::next(edge) : drop_edge(now, edge, now - stalled_at);
}

StreamServer::Edges::iterator StreamServer::drop_edge(Time now, Edges::iterator edge,
                                                      Duration lost_for) {
  network_.close(edge->first);
  const std::uint64_t used = stats_.used_millislots;
  for (const auto& [id, stream] : edge->second.streams) release(edge->second, stream);
  // Its viewers will ask other edges for these.
  kept_.keep(now - lost_for, used - stats_.used_millislots + edge->second.promised_millislots);
  wake(now);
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
          .tightest = tightest(),
          .booked = static_cast<double>(stats_.used_millislots + promised_millislots()) /
                    static_cast<double>(room_millislots()),
          .last_stall = last_stall_,
          .strained = room_.strained(),
          .last_silence = room_.links().last_silence()};
}

bool StreamServer::has_room(const EdgeLink& edge, std::uint64_t millislots,
                            const Open& request) const {
  const Demand demand = request.has_newcomer_level() ? Demand::kNew : Demand::kOwed;
  const std::uint64_t room = room_millislots(demand);
  if (stats_.used_millislots + millislots > room) return false;
  if (request.can_wait() && debt_.full()) return false;
  return demand == Demand::kOwed ||
         (guard(edge) == Shortage::kNone &&
          fits_below_reserve(millislots, stats_.used_millislots + promised_millislots(), room,
                             request.newcomer_level()));
}

void StreamServer::open(Time now, EdgeLink& edge, const Open& request, Delivery& answer) {
  const auto rendition = static_cast<Rendition>(request.rendition());
  const std::optional<LectureInfo> lecture = library_.find(request.lecture(), rendition);
  const bool held =
      lecture && (request.recording() == 0 || request.recording() == lecture->recording);
  if (!held) answer.add_starving(request.stream());
  const bool valid = held && request.first() >= lecture->first &&
                     request.first() < lecture->frames && is_offered_speed(request.speed()) &&
                     !edge.streams.contains(request.stream());
  const std::uint64_t millislots = valid ? millislots_for(*lecture, request.speed()) : 0;
  const auto refuse = [&] {
    ++stats_.refused;
    answer.add_refused(request.stream());
  };
  if (!valid || !has_room(edge, millislots, request)) return refuse();
  const Frame from =
      request.first() - (request.lead_in() ? request.first() % lecture->key_interval : 0);
  const bool spared = request.spared_until() > from;
  auto reader = spared ? nullptr : library_.open(request.lecture(), from, rendition);
  // Another thread may have replaced the recording since it was found.
  if (const auto opened = library_.find(request.lecture(), rendition);
      !opened || opened->recording != lecture->recording) {
    answer.add_starving(request.stream());
    return refuse();
  }
  const Work work = work_of_sending(*lecture, request.speed());
  const double rate = nominal_frames_per_second(request.speed());
  edge.streams[request.stream()] = {
      .reader = std::move(reader),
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
      .end = lecture->frames,
      .group = {request.lecture(), static_cast<SpeedPercent>(request.speed()), rendition,
                lecture->recording}};
  stats_.used_millislots += millislots;
  work_ += work;
  if (spared) {
    edge.streams[request.stream()].standby = {
        .until = std::min(request.spared_until(), lecture->frames), .begun = true};
    edge.standing_by += work;
  } else {
    debt_.add(work.bytes * ((request.first() - from) / rate + to_seconds(kLead)) +
              Copies{*lecture}.key_frame_bytes());
  }
  edge.work += work;
  if (request.for_victims()) {
    const auto added = static_cast<double>(millislots - std::min(millislots, kept_.millislots()));
    zone_reserve_.add_victim(now, added / static_cast<double>(room_millislots()));
  }
  if (!request.has_newcomer_level()) kept_.take(millislots);
  stats_.peak_streams = std::max(stats_.peak_streams, ++stats_.streams);
  ++stats_.opened;
}

void StreamServer::release(EdgeLink& edge, const Stream& stream) {
  edge.work -= stream.work;
  if (stream.standby && stream.standby->begun) edge.standing_by -= stream.work;
  stats_.used_millislots -= stream.millislots;
  work_ -= stream.work;
  if (--stats_.streams == 0) work_ = {};  // Rounding errors end here.
}

void StreamServer::add_due_frames(Time now, EdgeLink& edge, StreamId id, Stream& stream,
                                  Duration most, Shipment& shipment) {
  const auto up_to = [&](double position) {
    return static_cast<Frame>(std::clamp<double>(std::ceil(position), stream.next, stream.end));
  };
  const auto rest = static_cast<int>(std::max<Duration>(next_turn() - now - 1us, 0s) / kTick);
  const double needed = std::min<double>(stream.position(now + kLead + rest * kTick), stream.end);
  if (stream.standby && !stand_by(now, edge, id, stream, needed, shipment.delivery)) return;
  if (stream.next >= needed) stream.behind_since = kNever;
  if (stream.next >= needed || !stream.reader) return;
  // A run reaches to the stream's next turn. So streams that opened together never make a burst.
  const auto ticks = static_cast<int>((stream.turn - ticks_) % ticks_in_run(now - stream.opened));
  const Duration spared = kTick * (ticks - ticks % (1 + rest) + rest);
  const auto horizon = [&](Duration length) {
    return up_to(
        std::min(stream.position(now + kLead + spared),
                 std::max(stream.next, stream.first) + stream.rate * to_seconds(length + spared)));
  };
  shipment.items.push_back({.stream = id,
                            .opening = stream.turn,
                            .reader = std::move(stream.reader),
                            .first = stream.next,
                            .next = stream.next,
                            .needed = up_to(needed),
                            .urgent = horizon(kMostAtOnce),
                            .end = horizon(most),
                            .overdue = stream.behind_since <= now - kStarvedAfter,
                            .rate = stream.rate,
                            .lecture_seconds = stream.lecture_seconds});
  const Frame end = shipment.items.back().end;
  shipment.expected_bytes += stream.work.bytes * (end - stream.next) / stream.nominal_rate;
  if (end < needed) end_rest(now);
}

Delivery StreamServer::describe(Time now) const {
  Delivery delivery;
  delivery.set_used_millislots(stats_.used_millislots);
  const std::uint64_t room = room_millislots();
  delivery.set_total_millislots(room);
  delivery.set_margin_millislots(std::max(room_millislots(Demand::kOwed), room) - room);
  delivery.set_promised_millislots(promised_millislots());
  delivery.set_zone_reserve_share(std::max(1 - zone_reserve_.newcomer_level(), 0.0));
  delivery.set_tightest(static_cast<std::uint32_t>(debt_.full() ? Shortage::kLink : tightest()));
  if (const auto clock = cluster_clock_ ? cluster_clock_(now) : std::nullopt)
    delivery.set_clock_us(clock->count());
  delivery.set_unready(library_.lost());
  delivery.set_empty(library_.empty());
  return delivery;
}

void StreamServer::ship(Time now, Edges::value_type& to, const Delivery& description,
                        std::shared_ptr<Shipment> shipment) {
  auto& [link, edge] = to;
  shipment->link = link;
  shipment->decided = now;
  Delivery& delivery = shipment->delivery;
  delivery.MergeFrom(description);
  delivery.set_sent_micros(edge.sent_micros);
  delivery.set_asleep(edge.asleep);
  if (!edge.asleep) delivery.set_next_us(std::max<Duration>(next_turn() - now, 0s) / 1us);
  delivery.set_guarded(guard(edge) != Shortage::kNone);
  if (delivery.guarded()) delivery.set_tightest(static_cast<std::uint32_t>(guard(edge)));
  delivery.set_congested(room_.congested(now) || edge.way.congested(now));
  delivery.set_shed_share(std::exchange(edge.shed_share, 0));
  if (edge.asleep) {
    edge.told = delivery;
  } else if (is_warming(edge)) {
    delivery.mutable_padding()->resize(take_padding(now, edge));
  }
  packer_(under_way_.emplace_back(std::move(shipment)));
  settle(now);
}

// Frames go first: all edges' padding together takes half of what those leave of the link.
std::size_t StreamServer::take_padding(Time now, EdgeLink& edge) {
  const double spare_rate = (room_.link_rate() - work_.bytes) / 2;
  if (spare_rate <= 0 || room_.troubled() || debt_.full() ||
      to_seconds(now - padded_at_) < padded_bytes_ / spare_rate)
    return 0;
  padded_at_ = now;
  return padded_bytes_ = edge.warm_up.take_bytes(now, room_.link_rate());
}

void StreamServer::settle(Time now) {
  std::erase_if(under_way_, [&](const std::shared_ptr<Shipment>& shipment) {
    if (!shipment->packed()) return false;
    stats_.payload_bytes += shipment->payload_bytes;
    stats_.message_bytes += shipment->message_bytes;
    const auto edge = edges_.find(shipment->link);
    for (Shipment::Item& item : shipment->items) {
      const Frame count = item.next - item.first;
      stats_.frames += count;
      stats_.stream_seconds += count / item.rate;
      *item.lecture_seconds += count / item.rate;
      std::unique_ptr<FrameReader> reader = std::move(item.reader);
      if (edge == edges_.end()) continue;
      edge->second.frames += count;
      const auto found = edge->second.streams.find(item.stream);
      // An edge that used its id again has another stream under it.
      if (found == edge->second.streams.end() || found->second.turn != item.opening) continue;
      Stream& stream = found->second;
      stream.reader = std::move(reader);
      stream.next = item.next;
      stream.behind_since =
          item.behind() ? std::min(stream.behind_since, shipment->decided) : kNever;
      if (item.behind()) end_rest(now);
    }
    return true;
  });
}

}  // namespace convoy
