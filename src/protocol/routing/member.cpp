#include "protocol/routing/member.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "base/core/invariant.h"
#include "protocol/routing/control_link.h"
#include "protocol/routing/hashing.h"
#include "protocol/routing/server_subset.h"

namespace convoy {
namespace {

// Longer than a cluster's nodes take to stop, one after another.
constexpr Duration kForgetNodeAfter = 10min;
constexpr Duration kPauseAfterRejection = 2s;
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

// Most changes only mark edges as more or less loaded.
bool changes_membership(const MapDelta& delta, const ClusterMap& map) {
  const auto unmarked = [](NodeInfo node) {
    node.drain_passes = false;
    node.forget_passing_marks();
    return node;
  };
  return std::ranges::any_of(delta.nodes, [&](const auto& change) {
    const std::optional<NodeInfo>& node = change.second;
    const auto before = map.nodes.find(change.first);
    return !node || before == map.nodes.end() ||
           node->drain_passes != before->second.drain_passes ||
           unmarked(*node) != unmarked(before->second);
  });
}

std::optional<Address> address_of(const NodeInfo* edge) {
  return edge != nullptr ? std::optional(edge->address) : std::nullopt;
}

}  // namespace

Member::Member(Network& network, MemberConfig config, LoadSource source)
    : network_(network),
      config_(std::move(config)),
      source_(std::move(source)),
      editions_(source_.library, config_.memory.editions),
      random_(config_.seed),
      clock_offset_(config_.clock_offset) {
  invariant(!config_.directors.empty(), "a member needs a director's address");
  if (config_.memory.order_version > 0) {
    drain_ordered_ = config_.memory.drain_ordered;
    order_version_ = config_.memory.order_version;
  }
}

void Member::drain_self() {
  leaving_ = true;
  next_beat_ = {};
  ++revision_;
}

bool Member::has_refuge() const {
  return std::ranges::any_of(router_.edges(), [this](const NodeInfo& edge) {
    return edge.name != config_.self.name && !edge.draining && !edge.spent;
  });
}

bool Member::turns_newcomers_away() const {
  return stranded_ || taken_out_ || turned_away_ || drain_ordered() || (leaving_ && has_refuge());
}

bool Member::is_last_resort() const {
  return (drain_ordered() || taken_out_) && !leaving_ && !turned_away_ &&
         router_.needs_last_resort();
}

double Member::drain_share() const {
  if (has_refuge()) return 1;
  double turn = 1;
  double turns = 1;
  for (const auto& [name, node] : router_.map().nodes) {
    if (node.role != NodeRole::kEdge || !node.drain_passes || name == config_.self.name) continue;
    ++turns;
    if (name < config_.self.name) ++turn;
  }
  return turn / turns;
}

std::string Member::map_json(Time now) const { return router_.map_json(cluster_clock(now)); }

std::uint64_t Member::route_revision(const RouteKey& group) const {
  return router_.route_revision(group);
}

wire::Route Member::route(Time now, const RouteKey& group, Frame lecture_frames) const {
  auto route = router_.route_for_edge(config_.self, cluster_clock(now), group, lecture_frames);
  if (route) return std::move(*route);
  // A starting edge refuses everybody, so a page that it serves needs others to ask.
  constexpr std::size_t kMostEdges = 4;
  std::vector<Address> edges{config_.self.address};
  for (const auto& [name, node] : config_.memory.map.nodes) {
    if (!router_.map().nodes.empty() || edges.size() == kMostEdges) break;
    if (node.role == NodeRole::kEdge && !node.draining && name != config_.self.name)
      edges.push_back(node.address);
  }
  return {group.speed, lecture_frames, {{.edges = std::move(edges)}}};
}

std::optional<Address> Member::better_edge(Time now, const RouteKey& group, Frame lecture_frames,
                                           double position) const {
  if (draining() || severed()) return refuge(now, group, lecture_frames, position, 0);
  // A map that nobody keeps up may name dead edges, or disagree with the other edges' maps.
  if (!joined_) return std::nullopt;
  return address_of(
      router_.better_edge(config_.self.name, cluster_clock(now), group, lecture_frames, position));
}

std::optional<Address> Member::refuge(Time now, const RouteKey& group, Frame lecture_frames,
                                      double position, std::size_t failed) const {
  // Any other edge would cost each of a whole zone's viewers a handshake.
  if (beyond_ && failed == 0) {
    const auto standby = std::ranges::find(
        beyond_->edges(),
        router_.standby_edge(config_.self, cluster_clock(now), group, lecture_frames, position),
        &NodeInfo::address);
    if (standby != beyond_->edges().end() && !standby->spent && !standby->draining)
      return standby->address;
  }
  const Router& router = beyond_ ? *beyond_ : router_;
  return address_of(router.refuge(config_.self.name, cluster_clock(now), group, lecture_frames,
                                  position, failed));
}

std::optional<Address> Member::spare_edge(std::uint64_t hash) const {
  std::vector<const NodeInfo*> spare;
  for (const NodeInfo& edge : (beyond_ ? *beyond_ : router_).edges()) {
    if (edge.name != config_.self.name) spare.push_back(&edge);
  }
  return address_of(spare.empty() ? nullptr : spare[hash % spare.size()]);
}

bool Member::others_have_room() const {
  // A map that nobody keeps up says nothing about the others.
  return !joined_ || std::ranges::any_of(router_.edges(), [this](const NodeInfo& edge) {
    return edge.name != config_.self.name && !edge.full;
  });
}

Time Member::poll(Time now) {
  if (now >= limits_.forfeit_ends()) limits_.end_forfeit();
  if (now - control::kSilenceLimit > poll_due_) limits_.forfeit_zone_level(now);
  editions_.consult_library();
  if (editions_.take_lasting_news()) remember(memory_due_ = now);
  return poll_due_ = std::min({stalls_.poll(now, poll_due_, taken_out_), consult_witnesses(now),
                               tend_link(now), learn_without_director(now),
                               claims_.poll(now, joined_), limits_.forfeit_ends()});
}

// An edge may have been down at a closing, so its own disk is not enough.
Time Member::learn_without_director(Time now) {
  if (source_.library == nullptr || !editions_.waiting()) {
    inquiry_.hang_up();
    return kNever;
  }
  const bool asks = config_.self.role == NodeRole::kEdge;
  const Duration head_start = asks ? EditionInquiry::kPatience : Duration();
  const Time due = std::max(inquiry_ends_, first_poll_ + control::kTimeToFindDirector - head_start);
  if (now < due) return due;
  inquiry_.hang_up();
  if (!asks || inquiry_.heard()) {
    editions_.stop_waiting(inquiry_.heard().value_or(Editions()));
    return kNever;
  }
  std::vector<Address> others;
  for (const auto& [name, node] : config_.memory.map.nodes) {
    if (name != config_.self.name &&
        (node.role == NodeRole::kEdge || node.role == NodeRole::kStream))
      others.push_back(node.admin_address + std::string(kNodeLinkPath));
  }
  std::ranges::shuffle(others, random_);
  others.resize(std::min(others.size(), EditionInquiry::kMostAsked));
  inquiry_.ask(others);
  return inquiry_ends_ = now + EditionInquiry::kPatience;
}

void Member::Questions::on_message(Time now, LinkId link, Encoding encoding,
                                   std::string_view message) {
  if (!EditionInquiry::is_question(message)) {
    if (!member.source_.store_reached) return member.network_.close(link);
    if (member.claims_.hear_caller(now, link, message)) return;
    return member.witnesses_.on_message(now, link, encoding, message);
  }
  EditionExchange& editions = member.editions_;
  editions.consult_library();
  if (editions.waiting() && editions.known().empty()) return member.network_.close(link);
  if (const Editions news = EditionInquiry::news_in(message); !news.empty()) {
    editions.take(news);
    member.remember(member.memory_due_ = now);
  }
  member.network_.send(link, Encoding::kBinary, EditionInquiry::answer(editions.known()));
}

void Member::Questions::on_close(Time now, LinkId link) {
  member.witnesses_.on_close(now, link);
  member.claims_.on_close(now, link);
}

Time Member::consult_witnesses(Time now) {
  const bool was_unheard = witnesses_.unheard();
  const Time next = witnesses_.poll(now, last_heard_);
  // A director on this side must know before it gives the other zones up.
  if (witnesses_.unheard() != was_unheard) next_beat_ = now;
  if (witnesses_.severed() == severed()) return next;
  ++revision_;
  if (severed()) {
    spdlog::info("{} is no longer cut off from the other zones", config_.self.name);
    beyond_.reset();
    if (!joined_) limits_.forfeit_zone_level(now);
    return next;
  }
  spdlog::warn("{} hears neither the store nor most zones: sending its viewers to try their edges",
               config_.self.name);
  ClusterMap map = router_.map();
  for (auto& [name, node] : map.nodes) {
    node.draining |= witnesses_.hears(node.zone) && !witnesses_.alone();
    node.full = node.spent;  // The reserve is kept for just this.
  }
  beyond_.emplace(std::move(map));
  return next;
}

// A silent director may only be slow, and a new link would cost it more than the old one. So that
// stays open while the others are called. The beats stop, so that a cut in one direction shows.
Time Member::tend_link(Time now) {
  if (link_ != 0 && now >= last_heard_ + control::kLongestWait) give_up_link(now);
  first_poll_ = std::min(first_poll_, now);
  if (link_ == 0) return std::min(calls_.poll(now, false), recall_map(now));
  const Time deadline = last_heard_ + control::kSilenceLimit;
  if (now >= deadline) {
    // If this process was the one that stalled, the director has nothing to answer yet.
    control::ToDirector last_beat;
    if (joined_) send(last_beat);
    lose_director();
    return std::min(calls_.poll(now, link_ != 0), last_heard_ + control::kLongestWait);
  }

  const std::uint64_t shards = source_.shards_reached ? source_.shards_reached(now) : 0;
  const bool changed = config_.condition != nullptr && *config_.condition != reported_;
  if (changed) reported_ = *config_.condition;
  if (std::exchange(shards_reached_, shards) != shards || changed) {
    next_beat_ = now;
    beats_ = 0;
  }
  if (now >= next_beat_) {
    next_beat_ = now + control::kBeatInterval;
    control::ToDirector beat;
    if (beats_++ % 2 == 0) *beat.mutable_report() = make_report(now);
    send(beat);
  }
  return std::min(next_beat_, deadline);
}

Time Member::recall_map(Time now) {
  if (turned_away_ || !router_.map().nodes.empty() || config_.memory.map.nodes.empty())
    return kNever;
  if (now < first_poll_ + control::kTimeToFindDirector)
    return first_poll_ + control::kTimeToFindDirector;
  spdlog::warn("{} hears no director; carrying on with the nodes that it knows of",
               config_.self.name);
  ClusterMap map = config_.memory.map;
  (map.nodes[config_.self.name] = config_.self).draining = draining();
  router_.replace(std::move(map));
  choose_stream_servers();
  limits_.keep_even_reserve(router_.edges().size(), config_.reserve_nodes);
  ++revision_;
  return kNever;
}

// Nodes that have just left are kept, as the whole cluster may be stopping.
void Member::remember(Time now) {
  if (!config_.remember) return;
  const bool ordered = config_.memory.order_version != order_version_ ||
                       config_.memory.drain_ordered != drain_ordered();
  if (now < memory_due_ && !ordered) return;
  memory_due_ = kNever;
  MemberMemory memory = MemberMemory::of(router_.map(), drain_ordered(), order_version_);
  memory.editions = editions_.known();
  const bool has_servers = std::ranges::any_of(
      memory.map.nodes, [](const auto& named) { return named.second.role == NodeRole::kStream; });
  const std::map<NodeName, Time> before = std::exchange(missed_since_, {});
  for (const auto& [name, node] : config_.memory.map.nodes) {
    if (memory.map.nodes.contains(name)) continue;
    const Time since = has_servers && before.contains(name) ? before.at(name) : now;
    if (now - since >= kForgetNodeAfter) continue;
    memory.map.nodes[name] = node;
    if (!has_servers) continue;
    missed_since_[name] = since;
    memory_due_ = std::min(memory_due_, since + kForgetNodeAfter);
  }
  if (memory != config_.memory) config_.remember(config_.memory = std::move(memory));
}

void Member::choose(Time now, LinkId link) {
  if (link_ != 0) network_.close(link_);
  link_ = link;
  calls_.choose(link);
  last_heard_ = now;
  next_beat_ = now + control::kBeatInterval;
  beats_ = 0;
  editions_.begin_link();
  control::ToDirector message;
  control::Hello& hello = *message.mutable_hello();
  *hello.mutable_node() = control::encode(config_.self);
  hello.set_map_version(router_.map().version);
  if (drain_ordered_) hello.set_drain_ordered(*drain_ordered_);
  hello.set_order_version(order_version_);
  hello.set_process(config_.seed);
  hello.set_turned_away(turned_away_);
  send(message);
}

void Member::lose_director() {
  if (!std::exchange(joined_, false)) return;
  spdlog::warn("{} lost director {}; carrying on with the last map", config_.self.name, director_);
  stranded_ = taken_out_ = false;  // Nobody would say when it ends.
  // The last level may have been a passing low.
  limits_.keep_even_reserve(router_.edges().size(), config_.reserve_nodes);
  ++revision_;
}

void Member::give_up_link(Time now, Duration pause) {
  lose_director();
  network_.close(std::exchange(link_, 0));
  calls_.wait_until(now + pause);
}

void Member::send(control::ToDirector& message) {
  message.set_severed(witnesses_.unheard());
  message.set_leaving(leaving_);
  editions_.add_to(message);
  claims_.add_to(message);
  message.set_order_version(order_version_);
  if (message.has_report() && config_.condition != nullptr) {
    control::Condition& condition = *message.mutable_condition();
    condition.set_obstacle(config_.condition->obstacle);
    condition.set_trouble(config_.condition->trouble);
    condition.set_locks_out(config_.condition->locks_out);
    condition.set_keyless(config_.condition->keyless);
    if (const auto has = config_.condition->has_lectures) condition.set_has_lectures(*has);
    condition.set_shard(config_.condition->shard);
    condition.set_shards(config_.condition->shards);
    condition.set_voters(config_.condition->voters);
    condition.set_newcomer(config_.condition->newcomer);
    condition.set_store_version(config_.condition->store_version);
  }
  network_.send(link_, Encoding::kBinary, make_bytes(message.SerializeAsString()));
}

control::Report Member::make_report(Time now) {
  NodeLoad load = source_.load ? source_.load(now) : NodeLoad{};
  if (config_.machine) load.use = config_.machine(now);
  limits_.note_reported(load.booked_share());
  const auto streams = source_.streams ? source_.streams(now) : std::vector<StreamSample>{};
  control::Report report = control::encode(summarise_load(cluster_clock(now), load, streams));
  stalls_.add_to(report, load);
  add_watched(report, watched_, streams);
  if (report.watched_size() > 0) report.set_watched_at_us(cluster_clock(now).count());
  return report;
}

void Member::on_message(Time now, LinkId link, Encoding /*encoding*/, std::string_view message) {
  if (link != link_) return choose(now, link);
  calls_.hang_up();
  last_heard_ = now;
  control::ToMember parsed;
  if (parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) &&
      follow(now, parsed)) {
    return;
  }
  give_up_link(now, kPauseAfterRejection);
  if (!parsed.rejection().empty() && !std::exchange(turned_away_, true)) ++revision_;
  spdlog::error("{} cannot join: {}", config_.self.name,
                parsed.rejection().empty() ? "malformed message" : parsed.rejection());
}

void Member::on_close(Time now, LinkId link) {
  if (link == link_) return give_up_link(now);
  calls_.on_close(now, link);
}

bool Member::follow(Time now, const control::ToMember& message) {
  if (!message.rejection().empty()) return false;
  if (message.has_editions() || message.has_map()) memory_due_ = now;
  if (editions_.hear(message)) {
    control::ToDirector answer;
    send(answer);
  }
  claims_.hear(now, message);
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
    const auto delta = control::decode(message.delta(), router_.map());
    if (!delta) return false;
    const bool new_members = changes_membership(*delta, router_.map());
    router_.apply(*delta);
    if (new_members) {
      memory_due_ = now;
      choose_stream_servers();
    }
    ++revision_;
  }
  if (message.has_standing()) take_standing(now, message.standing());
  return true;
}

void Member::take_standing(Time now, const control::Standing& standing) {
  const Duration offset = Duration(standing.clock_us()) - now.time_since_epoch();
  const bool welcome = !standing.director().empty();
  if (welcome) director_ = standing.director();
  clock_offset_ = welcome ? offset : std::max(offset, clock_offset_ - kClockSetback);
  watched_.assign(standing.watched_lectures().begin(), standing.watched_lectures().end());
  if (!joined_ || drain_ordered_ != standing.drain_ordered() || stranded_ != standing.stranded() ||
      taken_out_ != standing.taken_out()) {
    ++revision_;
  }
  turned_away_ = false;
  stranded_ = standing.stranded();
  taken_out_ = standing.taken_out();
  drain_ordered_ = standing.drain_ordered();
  order_version_ = standing.order_version();
  surplus_ = standing.surplus();
  crowded_from_ = standing.crowded_from();
  limits_.follow(now, standing);
  if (!std::exchange(joined_, true)) {
    spdlog::info("{} joined director {}", config_.self.name, director_);
  }
  remember(now);
}

std::vector<Address> Member::relays() const {
  std::vector<const NodeInfo*> edges;
  for (const NodeInfo& edge : router_.edges()) {
    if (edge.name != config_.self.name) edges.push_back(&edge);
  }
  // Each edge has an order of its own, so that no other carries them all.
  std::ranges::sort(edges, {}, [own = hash_name(config_.self.name)](const NodeInfo* edge) {
    return mix(own, hash_name(edge->name));
  });
  std::vector<Address> relays;
  for (std::size_t turn = 0; turn < std::max(stream_servers_.size(), edges.size()); ++turn) {
    if (!stream_servers_.empty())
      relays.push_back(stream_servers_[turn % stream_servers_.size()].address);
    if (!edges.empty())
      relays.push_back(edges[turn % edges.size()]->admin_address + std::string(kNodeLinkPath));
  }
  return relays;
}

// A director that sees no stream server at all may be the one that is cut off.
void Member::choose_stream_servers() {
  if (config_.self.role != NodeRole::kEdge) return;
  auto subset = server_subset(router_.map(), config_.self);
  if (!subset.empty()) stream_servers_ = std::move(subset);
}

}  // namespace convoy
