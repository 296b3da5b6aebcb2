#include "roles/director/leader.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/core/invariant.h"
#include "protocol/routing/control_link.h"
#include "protocol/routing/edition_inquiry.h"
#include "roles/director/rounds.h"

namespace convoy {
namespace {

constexpr Duration kListeningTime = 1s;

Bytes serialise(const control::ToMember& message) {
  return make_bytes(message.SerializeAsString());
}

Monitor::Sighting decode_sighting(const control::Report& report) {
  Monitor::Sighting sighting{.clock = Duration(report.watched_at_us())};
  for (const control::WatchedStream& stream : report.watched()) {
    sighting.streams.push_back(
        {.group = {stream.lecture(), static_cast<SpeedPercent>(stream.speed())},
         .lecture_frames = stream.frames(),
         .stream = stream.stream(),
         .position = stream.position(),
         .viewers = stream.viewers()});
  }
  return sighting;
}

}  // namespace

Leader::Leader(Network& network, Time now, NodeName name, ClusterMap map, Duration clock,
               double reserve_nodes)
    : network_(network),
      name_(std::move(name)),
      router_(std::move(map)),
      clock_offset_(clock - now.time_since_epoch()),
      reserve_nodes_(reserve_nodes),
      editions_(clock.count(), std::bind_front(&Leader::send_editions, this)),
      newest_map_asked_for_(router_.map().version),
      takeover_(now + kListeningTime) {}

void Leader::close_links() {
  for (const auto& [link, peer] : std::exchange(peers_, {})) network_.close(link);
}

void Leader::on_open(Time now, LinkId link) {
  peers_[link].opened = now;
  control::ToMember message;
  message.mutable_greeting()->set_director(name_);
  message.mutable_greeting()->set_members(roster_.count_heard(now));
  network_.send(link, Encoding::kBinary, serialise(message));
}

void Leader::on_close(Time now, LinkId link) {
  const auto peer = peers_.extract(link);
  if (peer && !peer.mapped().name.empty()) roster_.lose_link(now, peer.mapped().name);
}

void Leader::drop(Time now, LinkId link) {
  network_.close(link);
  on_close(now, link);
}

void Leader::on_message(Time now, LinkId link, Encoding /*encoding*/, std::string_view message) {
  const auto peer = peers_.find(link);
  if (peer == peers_.end()) return;
  if (EditionInquiry::is_question(message)) return answer_inquiry(now, link, message);
  control::ToDirector parsed;
  if (parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) &&
      take(now, link, peer->second, parsed)) {
    answer(now, link, peer->second);
  } else {
    drop(now, link);
  }
}

bool Leader::take(Time now, LinkId link, Peer& peer, const control::ToDirector& message) {
  if (peer.name.empty() && !take_hello(now, link, peer, message.hello())) return false;
  roster_.hear(now, peer.name, message.leaving());
  roster_.note_order_heard(peer.name, message.order_version());
  roster_.note_severed(peer.name, message.severed());
  peer.learned = message.learned();
  if (message.has_editions()) editions_.take(control::decode(message.editions()));
  if (!message.claims().empty()) {
    control::ToMember claims;
    *claims.mutable_claims() = message.claims();
    claims.AppendToString(&claims_);
  }
  if (message.has_map() && !taken_over_ && message.map().version() > router_.map().version) {
    auto map = control::decode(message.map());
    if (!map) return false;
    router_.replace(std::move(*map));
    clock_offset_ = Duration(message.clock_us()) - now.time_since_epoch();
  }
  if (!message.has_report()) return true;
  peer.reported = true;
  const control::Condition& condition = message.condition();
  Condition heard{condition.obstacle(), condition.shard(),     condition.shards(),
                  condition.trouble(),  condition.locks_out(), condition.keyless()};
  heard.voters = condition.voters();
  heard.newcomer = condition.newcomer();
  heard.store_version = condition.store_version();
  if (condition.has_has_lectures()) heard.has_lectures = condition.has_lectures();
  roster_.note_condition(now, peer.name, heard);
  health_.hear(now, peer.name, heard);
  return take_report(now, peer, message.report());
}

bool Leader::take_hello(Time now, LinkId link, Peer& peer, const control::Hello& hello) {
  const auto node = control::decode(hello.node());
  if (!node) return false;
  control::ToMember reply;
  // One that was turned away must not get ahead of the name's holder, who may be dialling again.
  const bool must_wait = hello.turned_away() && (!taken_over_ || roster_.expects(node->name));
  if (must_wait || roster_.is_name_taken(now, *node, hello.process())) {
    reply.set_rejection("another node is already called " + node->name);
    network_.send(link, Encoding::kBinary, serialise(reply));
    return false;
  }
  peer.name = node->name;
  peer.role = node->role;
  const auto ordered =
      hello.has_drain_ordered() ? std::optional(hello.drain_ordered()) : std::nullopt;
  const bool arrives = taken_over_ && !router_.map().nodes.contains(node->name);
  if (const LinkId replaced =
          roster_.join(now, *node, link, ordered, hello.order_version(), hello.process());
      replaced != 0) {
    network_.close(replaced);
    peers_.erase(replaced);
  }
  // Or its first answer would have the level from while its room was missing, which keeps no
  // reserve.
  if (arrives && !node->zone.empty()) roster_.review_room(now, reserve_nodes_);
  if (const Bytes& all = editions_.all(); all && peer.gets_editions()) {
    network_.send(link, Encoding::kBinary, all);
  }
  if (!taken_over_ && hello.map_version() > newest_map_asked_for_) {
    newest_map_asked_for_ = hello.map_version();
    reply.set_want_map(true);
    network_.send(link, Encoding::kBinary, serialise(reply));
  }
  return true;
}

bool Leader::take_report(Time now, const Peer& peer, const control::Report& message) {
  auto report = control::decode(message);
  if (!report) return false;
  roster_.note_load(now, peer.name, report->load);
  if (message.stall_ms() > 0) roster_.note_stall(now, peer.name, message.stall_ms() * 1ms);
  if (message.silence_extent() > static_cast<std::uint32_t>(Silence::Extent::kAll)) return false;
  if (message.silence_ms() > 0) {
    roster_.note_silence(now, peer.name, message.silence_ms() * 1ms,
                         static_cast<Silence::Extent>(message.silence_extent()));
  }
  if (peer.role != NodeRole::kEdge) return true;
  monitor_.count(peer.name, report->load.indicators);
  monitor_.sight(peer.name, decode_sighting(message));
  edge_reports_[peer.name] = std::move(*report);
  return true;
}

void Leader::answer(Time now, LinkId link, Peer& peer) {
  control::ToMember message;
  const Roster::Entry& entry = roster_.entries().at(peer.name);
  if (taken_over_ && !(peer.gets_map() && roster_.awaits_others(now, entry))) {
    control::Standing& standing = *message.mutable_standing();
    standing.set_clock_us(clock(now).count());
    standing.set_zone_reserve_share(1 - entry.zone_level);
    standing.set_drain_ordered(entry.drain_ordered);
    standing.set_order_version(entry.order_version);
    standing.set_stranded(entry.stranded);
    standing.set_taken_out(entry.taken_out);
    if (peer.role == NodeRole::kEdge) {
      standing.set_crowded_from(entry.crowded_from);
      standing.set_surplus(entry.surplus);
      standing.set_network_fails(roster_.network_fails());
      if (entry.allowance) {
        standing.mutable_allowance()->set_newcomers(entry.allowance->newcomers);
        standing.mutable_allowance()->set_tight(entry.allowance->tight);
      }
      standing.set_reserve_share(1 - roster_.newcomer_level());
      for (const auto& [lecture, asked] : monitor_.watched())
        standing.add_watched_lectures(lecture);
    }
    if (!std::exchange(peer.welcomed, true)) {
      standing.set_director(name_);
      if (peer.gets_map()) network_.send(link, Encoding::kBinary, encoded_map());
    }
  }
  network_.send(link, Encoding::kBinary, serialise(message));
}

const Bytes& Leader::encoded_map() {
  if (!encoded_map_) {
    control::ToMember message;
    *message.mutable_map() = control::encode(router_.map());
    encoded_map_ = serialise(message);
  }
  return encoded_map_;
}

void Leader::publish(const MapDelta& delta) {
  if (delta.empty()) return;
  control::ToMember message;
  *message.mutable_delta() = control::encode(delta, router_.map());
  router_.apply(delta);
  for (const auto& [name, node] : delta.nodes) {
    invariant(roster_.entries().at(name).alive == node.has_value(), "the map shows the live nodes");
  }
  encoded_map_.reset();
  const Bytes bytes = serialise(message);
  for (const auto& [link, peer] : peers_) {
    if (peer.welcomed && peer.gets_map()) network_.send(link, Encoding::kBinary, bytes);
  }
}

// That there is no library yet is known only once a node that reads it has reported.
void Leader::answer_inquiry(Time now, LinkId link, std::string_view question) {
  const bool informed =
      editions_.known().library != 0 || std::ranges::any_of(peers_, [](const auto& entry) {
        const Peer& peer = entry.second;
        return peer.reported && (peer.role == NodeRole::kEdge || peer.role == NodeRole::kStream);
      });
  if (!taken_over_ || !informed || !editions_.recalled()) return drop(now, link);
  const Editions news = EditionInquiry::news_in(question);
  if (news.empty())
    return network_.send(link, Encoding::kBinary, EditionInquiry::answer(editions_.known()));
  editions_.take(news);
  peers_.at(link).awaits_keeping = editions_.receipt();
}

void Leader::answer_writers() {
  for (auto& [link, peer] : peers_) {
    if (!peer.awaits_keeping || !editions_.kept(*peer.awaits_keeping)) continue;
    peer.awaits_keeping.reset();
    network_.send(link, Encoding::kBinary, EditionInquiry::answer(editions_.known()));
  }
}

void Leader::send_editions(const Bytes& bytes) {
  for (const auto& [link, peer] : peers_) {
    if (peer.gets_editions()) network_.send(link, Encoding::kBinary, bytes);
  }
}

void Leader::pass_claims_on() {
  if (claims_.empty()) return;
  const Bytes bytes = make_bytes(std::exchange(claims_, {}));
  for (const auto& [link, peer] : peers_) {
    if (peer.welcomed && peer.role == NodeRole::kEdge)
      network_.send(link, Encoding::kBinary, bytes);
  }
}

bool Leader::has_learned(const Roster::Entry& node, std::uint64_t receipt) const {
  const auto peer = peers_.find(node.link);
  return peer != peers_.end() && editions_.covers(peer->second.learned, receipt);
}

void Leader::take_over(Time now) {
  spdlog::info("{} takes over with map version {} and {} placed groups", name_,
               router_.map().version, router_.map().placements.size());
  for (const auto& [name, node] : router_.map().nodes) roster_.expect(now, node);
  roster_.review_ailments(now, reserve_nodes_);
  roster_.review_room(now, reserve_nodes_);  // Or the first answers would open the reserve.
  publish(roster_.changes_to(router_.map()));
  taken_over_ = true;
  // By then every edge that has found this director has reported.
  next_round_ = now + kDirectorRound;
  for (auto& [link, peer] : peers_) {
    if (!peer.name.empty()) answer(now, link, peer);
  }
}

void Leader::review_ailments(Time now) {
  for (const LinkId link : roster_.review_ailments(now, reserve_nodes_))
    answer(now, link, peers_.at(link));
}

void Leader::pardon(Time now, const NodeName& name) {
  roster_.pardon(name);
  review_ailments(now);
}

void Leader::tick(Time now) {
  if (!taken_over_ && now >= takeover_) take_over(now);
  if (!taken_over_) return;

  editions_.settle();
  answer_writers();
  pass_claims_on();
  for (const LinkId link : roster_.expire(now)) {
    network_.close(link);
    peers_.erase(link);
  }
  const std::set<NodeName> stranded = strandings_.decide(now, roster_.entries(), edge_reports_);
  for (const LinkId link : roster_.strand(now, stranded)) answer(now, link, peers_.at(link));
  review_ailments(now);
  roster_.review_room(now, reserve_nodes_);
  roster_.review_slots(reserve_nodes_);
  roster_.review_shares();
  roster_.hold_moves_to_expected();
  const MapDelta membership = roster_.changes_to(router_.map());
  for (const auto& [name, node] : membership.nodes) {
    if (!node) edge_reports_.erase(name);
  }
  publish(membership);

  if (now < next_round_) return;
  next_round_ = now + kDirectorRound;
  std::erase_if(peers_, [&](const auto& entry) {
    const bool mute =
        entry.second.name.empty() && now - entry.second.opened > control::kLongestWait;
    if (mute) network_.close(entry.first);
    return mute;
  });
  roster_.review_machines(now, budgets_, reserve_nodes_);
  publish(placement_.decide(clock(now), router_, edge_reports_, roster_.short_of_slots()));
  monitor_.record_moment(clock(now), take_census(now), health_.unheard_edges(now).size());
}

Monitor::Census Leader::take_census(Time now) const {
  Monitor::Census census;
  for (const auto& [name, edge] : roster_.entries()) {
    if (edge.info.role != NodeRole::kEdge || !edge.alive) continue;
    const auto report = edge_reports_.find(name);
    const bool reported = report != edge_reports_.end();
    if (!reported || now - edge.last_report > control::kReportLifetime) census.complete = false;
    if (!reported) continue;
    (health_.is_current(now, edge) ? census.current : census.doubtful).push_back(&report->second);
  }
  return census;
}

}  // namespace convoy
