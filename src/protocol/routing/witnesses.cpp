#include "protocol/routing/witnesses.h"

#include <set>
#include <utility>

#include "base/core/promises.h"
#include "protocol/routing/control_link.h"
#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

using promise::kLongestSave;

constexpr Duration kRound = kLongestSave / 10;
// An edge calls the store's roll twice a second, so this is one call without a quorum.
constexpr Duration kStoreLostAfter = 6 * kRound;
// When a save fails in an outage of the store, all news of a quorum is older than this.
constexpr Duration kFreshReach = kLongestSave * 85 / 100;
// A witness has so many rounds to be dialled and to answer, before the first save fails.
constexpr int kRoundsToAnswer = 3;
static_assert(kStoreLostAfter + kRoundsToAnswer * kRound < kLongestSave);

// So that the third save of a victim, in a known outage, has its verdict when it fails.
constexpr Duration kTimeToTestify = 3 * promise::kLongestAnswer - 3 * kRound / 2;

// By then the victims of an edge's trouble have recovered.
constexpr Duration kSoundAfter = promise::kRecovery + kLongestSave;

constexpr std::size_t kWitnessesInOwnZone = 4;
constexpr std::size_t kWitnessesInOtherZone = 2;
constexpr std::string_view kQuestion = "store?";

bool is_in(const ClusterMap& map, const Address& edge) {
  return std::ranges::any_of(map.nodes,
                             [&](const auto& entry) { return entry.second.address == edge; });
}

}  // namespace

Time Witnesses::reached() const { return store_reached_().value_or(Time::min()); }

bool Witnesses::others_can_save(Time now) const {
  const Time since = now - kFreshReach;
  // A cut that has just ended has still cost saves their time.
  const bool was_unheard = (unheard_at_ >= since || alone()) && !severed();
  return was_unheard || (reached_by_any_ >= since && reached() < since);
}

bool Witnesses::others_lately_saved(Time now) const {
  return std::ranges::any_of(witnesses_, [now](const auto& entry) {
    return entry.second.could_save && entry.second.heard >= now - promise::kRecovery;
  });
}

bool Witnesses::outage_confirmed(Time now) const {
  return std::ranges::any_of(witnesses_, [now](const auto& entry) {
    const Witness& witness = entry.second;
    return witness.sound && !witness.could_save &&
           witness.answered >= now - kRoundsToAnswer * kRound;
  });
}

bool Witnesses::unheard() const {
  return std::min(silent_since_, alone_since_) <= read_until_ - kRoundsToAnswer * kRound;
}

bool Witnesses::severed() const {
  return std::min(silent_since_, alone_since_) <= read_until_ - kLongestSave;
}

bool Witnesses::is_sound(Time now) const {
  const Time troubled = std::max(troubled_at_, cut_off_at_ ? cut_off_at_() : Time::min());
  return now <= poll_due_ + kRoundsToAnswer * kRound && troubled < now - kSoundAfter;
}

std::optional<wire::EdgeHealth> Witnesses::health_of(Time now, const Address& edge,
                                                     Time since) const {
  using enum wire::EdgeHealth;
  if (edge.empty() || edge == self_.address) return is_sound(now) ? kSound : kUnknown;
  const Time overdue = network_.read_until(now) - kTimeToTestify;
  const auto still_answers = [&](const auto& entry) {
    return entry.second.for_viewers == edge && entry.second.answers(overdue);
  };
  // The director's own link to an edge may be the one that is held up.
  if (!is_in(map_, edge) && std::ranges::none_of(witnesses_, still_answers)) return kFailed;
  doubted_[edge] = now + promise::kRecovery;
  for (const auto& [address, witness] : witnesses_) {
    if (witness.for_viewers != edge) continue;
    if (witness.answered >= since) return witness.sound ? kSound : kUnknown;
    if (witness.owes_since <= overdue) return kFailed;
  }
  return since <= overdue - kRound ? std::optional(kUnknown) : std::nullopt;
}

Time Witnesses::unanswered_since() const {
  Time since = witnesses_.empty() ? kNever : Time::min();
  for (const auto& [address, witness] : witnesses_) since = std::max(since, witness.owes_since);
  return since;
}

bool Witnesses::hears(const ZoneName& zone) const {
  return zone == self_.zone || std::ranges::any_of(witnesses_, [&](const auto& entry) {
           return entry.second.zone == zone && entry.second.heard >= read_until_ - kStoreLostAfter;
         });
}

// Fewer could hold no quorum, so the store is down whatever has become of them.
bool Witnesses::most_zones_are_silent() const {
  std::set zones{self_.zone};
  for (const auto& [address, witness] : witnesses_) zones.insert(witness.zone);
  return 2 * std::ranges::count_if(zones, [this](const ZoneName& zone) { return !hears(zone); }) >=
         std::ssize(zones);
}

Time Witnesses::poll(Time now, Time director_heard) {
  if (!store_reached_) return kNever;
  if (now > poll_due_ + kRoundsToAnswer * kRound) troubled_at_ = now;
  std::erase_if(askers_, [&](const auto& asker) {
    const bool done = now - asker.second > control::kLongestWait;
    if (done) network_.close(asker.first);
    return done;
  });
  if (const Time lost = reached() + kStoreLostAfter; now < lost) {
    silent_since_ = alone_since_ = kNever;
    // A stall shows only by how late it makes this call.
    return poll_due_ = std::min(lost, now + kRoundsToAnswer * kRound);
  }
  if (now < next_round_) return poll_due_ = next_round_;
  choose(now);
  for (auto& [address, witness] : witnesses_) ask(now, address, witness);
  read_until_ = network_.read_until(now);
  silent_since_ = most_zones_are_silent() ? std::min(silent_since_, now) : kNever;
  const Time unanswered = unanswered_since();
  const bool hears_no_edge = unanswered <= read_until_ - kRoundsToAnswer * kRound;
  alone_since_ = hears_no_edge && director_heard <= read_until_ - kFreshReach ? unanswered : kNever;
  if (unheard() && silent_since_ != kNever) unheard_at_ = now;
  if (unheard() || hears_no_edge) troubled_at_ = now;
  return poll_due_ = next_round_ = now + kRound;
}

// Each edge has an order of its own, so that no other is asked by them all. One that the director
// has given up stays for as long as it answers.
void Witnesses::choose(Time now) {
  std::erase_if(doubted_, [now](const auto& entry) { return entry.second < now; });
  std::multimap<std::pair<bool, std::uint64_t>, const NodeInfo*> edges;
  for (const auto& [name, node] : map_.nodes) {
    if (node.role == NodeRole::kEdge && name != self_.name)
      edges.emplace(std::pair(node.draining, mix(hash_name(self_.name), hash_name(name))), &node);
  }
  std::map<Address, Witness> former = std::exchange(witnesses_, {});
  std::map<ZoneName, std::size_t> seen;
  for (const auto& [rank, edge] : edges) {
    const std::size_t most = edge->zone == self_.zone ? kWitnessesInOwnZone : kWitnessesInOtherZone;
    if (++seen[edge->zone] > most && !doubted_.contains(edge->address)) continue;
    witnesses_.insert(former.extract(edge->admin_address));
    Witness& witness = witnesses_[edge->admin_address];
    witness.zone = edge->zone;
    witness.for_viewers = edge->address;
  }
  const Time overdue = network_.read_until(now) - kTimeToTestify;
  for (const auto& [address, witness] : former) {
    if (witness.answers(overdue) && !is_in(map_, witness.for_viewers)) {
      witnesses_.emplace(address, witness);
    } else if (witness.link != 0) {
      network_.close(witness.link);
    }
  }
}

// After a cut TCP waits for seconds before it sends again, so a silent witness is dialled anew.
void Witnesses::ask(Time now, const Address& address, Witness& witness) {
  if (witness.owes_since != kNever) {
    if (now < witness.asked + promise::kRecovery) return;
    if (witness.link != 0) network_.reset(std::exchange(witness.link, 0));
  }
  if (witness.link == 0)
    witness.link = network_.dial_node(address + std::string(kNodeLinkPath), *this);
  witness.asked = now;
  witness.owes_since = std::min(witness.owes_since, now);
  network_.send(witness.link, Encoding::kBinary, make_bytes(std::string(kQuestion)));
}

void Witnesses::answer(Time now, LinkId link) {
  askers_[link] = now;
  control::Testimony testimony;
  testimony.set_reached_ago_us((now - std::max(reached(), now - kLongestSave)).count());
  testimony.set_sound(is_sound(now));
  network_.send(link, Encoding::kBinary, make_bytes(testimony.SerializeAsString()));
}

Witnesses::Witness* Witnesses::find(LinkId link) {
  for (auto& [address, witness] : witnesses_) {
    if (witness.link == link) return &witness;
  }
  return nullptr;
}

void Witnesses::on_message(Time now, LinkId link, Encoding /*encoding*/, std::string_view message) {
  Witness* witness = find(link);
  if (witness == nullptr) return message == kQuestion ? answer(now, link) : network_.close(link);
  control::Testimony testimony;
  if (!testimony.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  witness->owes_since = kNever;
  witness->sound = testimony.sound();
  witness->answered = witness->asked;
  witness->heard = now;
  witness->could_save = testimony.reached_ago_us() * 1us <= kFreshReach;
  // The answer may have been held up for any time, so its age counts from the question.
  reached_by_any_ = std::max(reached_by_any_, witness->asked - testimony.reached_ago_us() * 1us);
}

void Witnesses::on_close(Time /*now*/, LinkId link) {
  askers_.erase(link);
  if (Witness* witness = find(link)) witness->link = 0;
}

}  // namespace convoy
