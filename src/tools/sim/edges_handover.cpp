#include "roles/director/rounds.h"
#include "roles/edge/edge_rules.h"
#include "tools/sim/edges.h"

namespace convoy::sim {
namespace {

using namespace edge_rules;

}  // namespace

EdgeIndex Edges::choose_edge(Time now, ViewerId viewer, GroupKey key, double position) {
  Meter& counts = meter(key.lecture);
  // One edge stands for a cluster that has no limits.
  if (directory_.edges() == 1) {
    if (!doors_.edge_of(viewer)) counts.add(kConnections, 1);
    doors_.move(now, viewer, 0);
    return 0;
  }
  const std::vector<EdgeIndex> choices =
      directory_.choices(now, trace_.students[viewer], doors_.edge_of(viewer),
                         {key, zone_name(homes_[viewer])}, trace_.frames_of(key.lecture), position);
  const Doors::Outcome outcome = doors_.ask(now, viewer, choices, directory_);
  counts.add(kConnections, outcome.dialled);
  counts.add(kOverflows, outcome.overflowed ? 1 : 0);
  counts.add(kRefusals, outcome.refused ? 1 : 0);
  return outcome.edge;
}

StreamSample Edges::sample_of(Time now, const Stream& stream) const {
  return {stream.group->key,   stream.group->frames,
          stream.id,           stream.position_at(now),
          stream.drift,        static_cast<std::uint32_t>(stream.receivers.size()),
          now - stream.opened, /*running=*/true,
          route_zone(stream)};
}

void Edges::follow_map(Time now) {
  next_round_ = now + Mover::kRound;
  directory_.spread_news(now);
  if (now >= next_report_) report(now);

  std::vector<std::size_t> surpluses(directory_.edges());
  for (EdgeIndex edge = 0; edge < directory_.edges(); ++edge) {
    if (!directory_.is_lost(edge)) surpluses[edge] = directory_.standing(edge).surplus;
    movers_[edge].begin_round(now, {.surplus = surpluses[edge]});
    samples_[edge].clear();
  }
  // Few streams have any reason to move, and the map is not asked about the others.
  const std::vector<LectureId> herds = directory_.lectures_with_herds();
  for (const Stream& stream : streams_) {
    if (stream.group == nullptr) continue;
    const EdgeIndex edge = stream.group->edge;
    if (stream.stray || stream.rejoins_plan != kNever || surpluses[edge] > 0 ||
        movers_[edge].is_new(now - stream.opened) ||
        std::ranges::binary_search(herds, stream.group->key.lecture)) {
      samples_[edge].push_back(sample_of(now, stream));
    }
  }
  for (EdgeIndex edge = 0; edge < directory_.edges(); ++edge) {
    for (const StreamSample& sample : samples_[edge]) offer(now, edge, sample);
  }
}

void Edges::offer(Time now, EdgeIndex edge, const StreamSample& sample) {
  Stream& stream = stream_with(sample.stream);
  stream.stray =
      directory_.is_stray(now, edge, sample, stream.stray || movers_[edge].is_new(sample.age));
  if (stream.rejoins_plan <= now) rejoin_plan(now, stream);
  if (stream.rejoins_plan != kNever) return;
  const std::size_t count = movers_[edge].viewers_to_offer({sample.viewers, sample.age,
                                                            directory_.is_placed(sample.group),
                                                            stream.moved_here, stream.stray});
  const auto better = count > 0 ? directory_.better_edge(now, edge, sample) : std::nullopt;
  if (!better || directory_.is_lost(*better)) return;
  movers_[edge].on_offer(count);
  meter(sample.group.lecture).add(kHandovers, static_cast<double>(count));
  Stream& part = split(now, stream, count);
  part.moved_here = true;
  move(now, part, group_on(*better, sample.group));
}

void Edges::report(Time now) {
  next_report_ = now + kDirectorRound;
  for (std::vector<StreamSample>& samples : samples_) samples.clear();
  for (const Stream& stream : streams_) {
    if (stream.group != nullptr) samples_[stream.group->edge].push_back(sample_of(now, stream));
  }
  Fill& fill = fills_.emplace_back(Fill{now});
  double live = 0;
  for (EdgeIndex edge = 0; edge < directory_.edges(); ++edge) {
    if (directory_.is_lost(edge)) continue;
    ++live;
    directory_.report(now, edge, doors_.viewers(edge), samples_[edge]);
    fill.fullest = std::max(fill.fullest, doors_.viewers(edge));
    fill.mean += doors_.viewers(edge);
  }
  fill.mean /= live;
  directory_.decide(now);
  count_crossings(kDirectorRound);
}

void Edges::lose_edge(Time now) {
  const EdgeIndex busiest = doors_.busiest();
  for (EdgeIndex edge = 0; edge < directory_.edges(); ++edge) {
    const bool beside = directory_.zone_of(edge) == directory_.zone_of(busiest);
    if (options_.with_its_zone ? beside : edge == busiest) directory_.lose(now, edge);
  }
  doors_.expect_victims(true);
  const auto is_lost = [this](EdgeIndex edge) { return directory_.is_lost(edge); };
  for (Stream& stream : streams_) {
    if (stream.group == nullptr || !is_lost(stream.group->edge)) continue;
    const GroupKey key = stream.group->key;
    std::vector<EdgeIndex> successors =
        directory_.choices(now, {}, stream.group->edge, {key, route_zone(stream)},
                           stream.group->frames, stream.position_at(now));
    std::erase_if(successors, is_lost);
    successors.push_back(doors_.emptiest(directory_));
    move(now, stream, group_on(successors.front(), key));
  }
  for (ViewerId viewer = 0; viewer < sockets_.size(); ++viewer) {
    if (const auto edge = doors_.edge_of(viewer); !edge || !is_lost(*edge)) continue;
    doors_.leave(viewer);
    const Socket socket = sockets_[viewer];
    if (socket.state != Socket::kWaiting) continue;
    request(now, viewer, socket.group->key, socket.first_position, socket.first_frame - now);
  }
  doors_.expect_victims(false);
}

// Gives that many of the receivers a stream of their own, unless they are all.
Edges::Stream& Edges::split(Time now, Stream& stream, std::size_t viewers) {
  if (viewers == stream.receivers.size()) return stream;
  Stream& part = open(now, *stream.group, stream.position_at(now));
  for (; viewers > 0; --viewers) {
    listener_.before_rate_change(now, stream.receivers.back());
    count_last_hop(now, stream, -1);
    count_last_hop(now, part, 1);
    seat(stream.receivers.back(), part);
    stream.receivers.pop_back();
  }
  stream.group->plan.set_viewers(stream.id, stream.receivers.size());
  return part;
}

void Edges::move(Time now, Stream& stream, Group& to) {
  leave_plan(now, stream);
  const Course steady = to.budget.steady({});
  obey(now, Steer{stream.id, now, stream.position_at(now), steady.drift, steady.batch});
  waste_server_lead(now, stream);
  stream.opened = now;
  for (const ViewerId viewer : stream.receivers) {
    doors_.move(now, viewer, to.edge);
    to.meter.add(kConnections, 1);
  }
  stream.group = &to;
  open_in_memory(now, stream);
  // An edge's notice to the viewers, and then the time for which the new edge leaves it unsteered.
  stream.rejoins_plan = now + kHandoverNotice + kSettlingTime;
}

void Edges::rejoin_plan(Time now, Stream& stream) {
  stream.rejoins_plan = kNever;
  stream.group->plan.add(now, stream.id, stream.position_at(now), stream.receivers.size(),
                         stream.batch);
  obey(now, Steer{stream.id, now, stream.position_at(now)});
  group_alarms_.ring_by(stream.group->index, now);
}

}  // namespace convoy::sim
