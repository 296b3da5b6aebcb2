#include "roles/edge/sources/server_room.h"

#include <cmath>

#include "base/core/promises.h"
#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

// A server is heavy with this many times the mean load, unless that is still light.
constexpr double kHeavyOverMean = 1.25;
constexpr double kLightLoad = 0.2;
// Slots are scarce once newcomers may have under one in this many.
// Sleeping links cannot hide that many.
constexpr std::uint64_t kScarceOneIn = stream_link::kNewsOneIn / 2;
// A link that is awake costs as much as dozens of streams. So while loads are light, an edge
// spreads its streams over a few servers, and then over one for each so many streams.
constexpr std::size_t kFewServers = 4;
constexpr std::size_t kStreamsForALink = 32;

// Rendezvous hashing, from 0 to 1.
double cached_rank(LectureId lecture, const std::string& server) {
  return std::ldexp(mix(lecture, hash_name(server)) >> 32, -32);
}

}  // namespace

void ServerRoom::Tally::add(const LinkedServer& server) {
  if (!server.usable() || server.retiring()) return;
  ++servers;
  in_use += server.streams.empty() ? 0 : 1;
  streams += server.streams.size();
  used_millislots += server.used_millislots;
  total_millislots += server.total_millislots;
  millislots_for_newcomers += server.millislots_for_newcomers();
}

bool ServerRoom::Tally::scarce() const {
  return millislots_for_newcomers * kScarceOneIn <= total_millislots;
}

double ServerRoom::Tally::heavy_load() const {
  if (total_millislots == 0) return 0;
  return std::max(kLightLoad, kHeavyOverMean * used_millislots / total_millislots);
}

bool ServerRoom::Tally::enough_in_use() const {
  return in_use >= std::max(kFewServers, streams / kStreamsForALink);
}

ServerRoom::Tally ServerRoom::tally(bool in_other_zones) const {
  Tally tally;
  for (const auto& [address, server] : servers_) {
    if (server.entry.in_other_zone == in_other_zones) tally.add(server);
  }
  return tally;
}

LinkedServer* ServerRoom::pick(Time now, std::uint64_t millislots, Demand demand,
                               const std::vector<LinkId>& except, std::optional<LectureId> cached,
                               const Suspicion& is_suspect) {
  LinkedServer* best = nullptr;
  std::tuple<bool, bool, bool, bool, bool, double> best_rank;
  const Tally inside = tally(false);
  const Tally outside = tally(true);
  for (auto& [address, server] : servers_) {
    if (!has_room(server, millislots, demand) ||
        std::ranges::find(except, server.link) != except.end()) {
      continue;
    }
    // A retiring server is the last resort: better it than a refusal.
    const double load = static_cast<double>(server.used_millislots) / server.total_millislots;
    const bool away = server.entry.in_other_zone;
    const Tally& peers = away ? outside : inside;
    const bool favoured =
        cached ? load < peers.heavy_load()
               : load < kLightLoad && (!server.streams.empty() || !peers.enough_in_use());
    // A machine that has just stalled is the likeliest to stall again. A cold cache is worse.
    const bool unsteady = !cached && now < server.stalled + promise::kRateWindow;
    const std::tuple rank(is_suspect(server), server.retiring(), away, unsteady, !favoured,
                          cached && favoured ? cached_rank(*cached, server.entry.name) : load);
    if (best == nullptr || rank < best_rank) {
      best = &server;
      best_rank = rank;
    }
  }
  return best;
}

bool ServerRoom::has_room(const LinkedServer& server, std::uint64_t millislots,
                          Demand demand) const {
  const std::uint64_t needed = server.used_millislots + millislots;
  return server.usable() && needed <= server.total_millislots + server.margin_millislots &&
         (demand == Demand::kOwed ||
          stream_link::fits_below_reserve(millislots, server.taken_millislots(),
                                          server.total_millislots, server.newcomer_level));
}

bool ServerRoom::has_room(std::uint64_t millislots, Demand demand) const {
  return std::ranges::any_of(
      servers_, [&](const auto& entry) { return has_room(entry.second, millislots, demand); });
}

std::uint64_t ServerRoom::free_millislots() const {
  std::uint64_t free = 0;
  for (const auto& [address, server] : servers_) {
    if (!server.usable()) continue;
    const std::uint64_t room = server.total_millislots + server.margin_millislots;
    free += room - std::min(server.used_millislots, room);
  }
  return free;
}

std::uint64_t ServerRoom::millislots_for_newcomers() const {
  std::uint64_t free = 0;
  for (const auto& [address, server] : servers_) {
    if (server.usable()) free += server.millislots_for_newcomers();
  }
  return free;
}

// Slots are kept where they will be asked for.
std::uint64_t ServerRoom::share_of(std::uint64_t promised, const LinkedServer& server) const {
  if (home_.servers == 0) return promised / answering_;
  return server.entry.in_other_zone || server.retiring() ? 0 : promised / home_.servers;
}

bool ServerRoom::orphans_fit() const {
  std::uint64_t orphans = 0;
  for (const auto& [address, carried] : orphaned_) orphans += carried.millislots;
  return orphans <= free_millislots();
}

wire::Shortage ServerRoom::tightest() const {
  std::map<wire::Shortage, int> servers{{wire::Shortage::kSlots, 0}};
  for (const auto& [address, server] : servers_) servers[server.tightest] += server.answering;
  return std::ranges::max_element(servers, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

// Only the servers that this edge uses can take its victims, so the reserve is kept among them.
// That needs no director, and is never less than the cluster as a whole would keep.
void ServerRoom::review(Time now) {
  std::erase_if(orphaned_, [now](const auto& entry) { return entry.second.until <= now; });
  const bool any_ready = std::ranges::any_of(
      servers_, [](const auto& entry) { return entry.second.answering && !entry.second.unready; });
  const bool any_stays = std::ranges::any_of(servers_, [](const auto& entry) {
    return entry.second.answering && !entry.second.retiring();
  });
  std::vector<Holding> pool;
  for (auto& [address, server] : servers_) {
    if (!server.answering) continue;
    server.passed_over = server.unready && any_ready;
    const bool counts = server.usable() && (server.backs_reserve() || !any_stays);
    pool.push_back(
        {static_cast<double>(server.taken_millislots()), counts ? server.total_millislots : 0.0});
  }
  for (const auto& [address, orphans] : orphaned_) {
    if (!orphans.in_zone_reserve) pool.push_back({.used = static_cast<double>(orphans.millislots)});
  }
  const std::vector<double> levels =
      newcomer_levels(pool, directory_.reserve_nodes(), /*step=*/1000);
  auto level = levels.begin();
  for (auto& [address, server] : servers_) {
    if (server.answering) server.newcomer_level = *level++;
    if (server.zone_reserve_share > 0)
      server.newcomer_level = std::min(server.newcomer_level, 1 - server.zone_reserve_share);
  }
  answering_ =
      std::ranges::count_if(servers_, [](const auto& entry) { return entry.second.answering; });
  home_ = tally(false);
  scarce_ = home_.scarce() && tally(true).scarce();
}

std::vector<LinkId> ServerRoom::booked_out(std::uint64_t millislots) const {
  std::vector<LinkId> links;
  for (const auto& [address, server] : servers_) {
    if (!has_room(server, server.promised_millislots + millislots, Demand::kOwed))
      links.push_back(server.link);
  }
  return links;
}

void ServerRoom::on_lost(Time now, const LinkedServer& server) {
  const bool in_zone_reserve = std::ranges::any_of(servers_, [](const auto& entry) {
    return entry.second.answering && entry.second.zone_reserve_share > 0;
  });
  orphaned_[server.entry.address] = {now + promise::kRecovery, server.taken_millislots(),
                                     in_zone_reserve};
  if (!orphans_fit()) short_until_ = now + promise::kRecovery;
  review(now);
}

void ServerRoom::on_back(Time now, const LinkedServer& server) {
  // An edge that was deaf has lost every server, and none of their slots.
  if (const auto found = orphaned_.find(server.entry.address); found != orphaned_.end())
    found->second.millislots -= std::min(found->second.millislots, server.taken_millislots());
  if (orphans_fit()) short_until_ = Time::min();
  review(now);
}

void ServerRoom::forget_losses() {
  orphaned_.clear();
  short_until_ = Time::min();
}

Time ServerRoom::next_review() const {
  Time next = kNever;
  for (const auto& [address, orphans] : orphaned_) next = std::min(next, orphans.until);
  return next;
}

}  // namespace convoy
