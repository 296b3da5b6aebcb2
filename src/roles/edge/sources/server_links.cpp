#include "roles/edge/sources/server_links.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/core/promises.h"
#include "protocol/routing/server_subset.h"

namespace convoy {
namespace {

using namespace stream_link;

constexpr Duration kRound = 20ms;
constexpr Duration kSuspectAfter = 3 * kTick;
constexpr Duration kDialDeadline = 2s;
constexpr Duration kFirstBackOff = 100ms;
constexpr Duration kLongestBackOff = 1s;
constexpr Duration kForgetServerAfter = 24h;

Duration longest_healthy_silence(const ServerLinks::Server& server) {
  return std::max(kSuspectAfter, server.next_within + kTick);
}

}  // namespace

bool ServerLinks::suspect(Time now, const Server& server) const {
  const bool unheard = server.heard < (server.asleep ? doubted_ : network_.read_until(now) - kBeat);
  // A delay that all servers share does not end for all in the same moment.
  return unheard || now < server.silence_ended + kTick || overdue(now, server);
}

bool ServerLinks::overdue(Time now, const Server& server) const {
  const Time read = network_.read_until(now);
  const Duration silence = longest_healthy_silence(server);
  // Orders that left after this could have no answer yet.
  const Time answerable = read - server.path.round_trip;
  return (!server.asleep && read - silence > server.heard) ||
         answerable - silence > server.owes_since ||
         answerable - kSuspectAfter > server.owes_answer_since;
}

std::size_t ServerLinks::streams_from_other_zones() const {
  std::size_t streams = 0;
  for (const auto& [address, server] : servers_) {
    if (server.entry.in_other_zone) streams += server.streams.size();
  }
  return streams;
}

Duration ServerLinks::round_trip() const {
  Duration least = Duration::max();
  for (const auto& [address, server] : servers_) {
    if (server.answering) least = std::min(least, server.path.least_round_trip);
  }
  return least == Duration::max() ? 0s : least;
}

bool ServerLinks::misses_a_server() const {
  return std::ranges::any_of(servers_, [](const auto& entry) {
    return entry.second.listed && !entry.second.answering && !entry.second.retiring();
  });
}

std::vector<LinkId> ServerLinks::guarded() const {
  std::vector<LinkId> links;
  for (const auto& [address, server] : servers_) {
    if (server.answering && server.guarded) links.push_back(server.link);
  }
  return links;
}

Duration ServerLinks::cluster_clock(Time now) const {
  if (directory_.knows_clock() || !servers_clock_offset_) return directory_.cluster_clock(now);
  return now.time_since_epoch() + *servers_clock_offset_;
}

void ServerLinks::hurry(Server& server) { server.urgent = any_urgent_ = true; }

void ServerLinks::drop_all(Time now) {
  unheard_since_ = kNever;
  for (auto& [address, server] : servers_) {
    if (server.link != 0) lose(now, server, "this edge stalled");
    server.next_dial = now;
  }
  // The servers have not failed, so nobody else is short of their slots.
  room_.forget_losses();
}

Time ServerLinks::poll(Time now) {
  if (now >= next_round_) make_round(now);
  if (std::exchange(any_urgent_, false)) {
    for (auto& [address, server] : servers_) {
      if (server.urgent && server.answering) send_orders(now, server);
    }
  }
  const bool may_sleep = !watched_ && revision_ == directory_.revision();
  return may_sleep ? std::max(next_round_, sleeps_until_) : next_round_;
}

void ServerLinks::make_round(Time now) {
  next_round_ = now + kRound;
  if (revision_ != directory_.revision()) follow_directory(now);
  // A server is ready or not by what this edge's library holds.
  const bool empty = library_.empty();
  if (std::exchange(library_empty_, empty) != empty || now >= next_roll_call_) call_roll(now);
  choose_lookout();
  const std::uint64_t promised = listener_.millislots_to_keep(now);
  unheard_since_ = kNever;
  sleeps_until_ = next_roll_call_;
  for (auto& [address, server] : servers_) {
    tend(now, server, promised);
    if (server.answering && (!server.asleep || is_needed(server)))
      unheard_since_ = std::min(unheard_since_, server.next_beat - kBeat);
    sleeps_until_ = std::min(sleeps_until_, next_chore(server));
  }
  std::erase_if(servers_, [now](const auto& entry) {
    const Server& server = entry.second;
    const bool awaited = server.off_the_map && now < server.last_known + kForgetServerAfter;
    return !server.listed && !awaited && server.link == 0;
  });
  room_.review(now);
  sleeps_until_ = std::min(sleeps_until_, room_.next_review());
}

void ServerLinks::choose_lookout() {
  lookout_ = 0;
  if (!watched_ || std::ranges::any_of(
                       servers_, [](const auto& entry) { return !entry.second.streams.empty(); }))
    return;
  const auto first =
      std::ranges::find_if(servers_, [](const auto& entry) { return entry.second.answering; });
  if (first != servers_.end()) lookout_ = first->second.link;
}

bool ServerLinks::is_needed(const Server& server) const {
  // Only on a link that is awake does the server soon learn that these promises have ended.
  const bool promises = is_news(server.promised_by_this_edge, 0, server.total_millislots);
  return !server.streams.empty() || promises || room_.scarce() || server.link == lookout_;
}

Time ServerLinks::next_chore(const Server& server) const {
  if (server.link == 0) return server.next_dial;
  if (!server.answering) return server.heard + kDialDeadline;
  return server.asleep && server.awaited == kNever && !is_needed(server) ? kNever : next_round_;
}

void ServerLinks::call_roll(Time now) {
  next_roll_call_ = now + kRollCallEvery;
  for (auto& [address, server] : servers_) {
    if (server.asleep) hurry(server);
  }
}

// They are asked up to a round trip early, so that one can take the stream as soon as it may move.
void ServerLinks::check_on(Time now, const Server& server) {
  const Duration patience = std::max(kSuspectAfter, server.path.round_trip + kTick);
  if (overdue(now, server) || network_.read_until(now) - patience > server.owes_answer_since)
    doubt_sleepers(now);
}

void ServerLinks::doubt_sleepers(Time now) {
  // The last doubt is settled only by then, and a crowded machine must not be given more to do.
  if (now < doubted_ + kServerSilence) return;
  doubted_ = now;
  call_roll(now);
  // If they have failed with the overdue one, they are given up with it.
  for (auto& [address, server] : servers_) {
    if (server.asleep) server.owes_since = std::min(server.owes_since, now - kBeat - kTick);
  }
}

void ServerLinks::follow_directory(Time now) {
  revision_ = directory_.revision();
  for (auto& [address, server] : servers_) {
    if (std::exchange(server.listed, false)) server.last_known = now;
  }
  for (const StreamServerEntry& entry : directory_.stream_servers()) {
    Server& server = servers_[entry.address];
    server.entry = entry;
    server.listed = true;
    if (server.off_the_map) server.next_dial = now;
  }
  for (auto& [address, server] : servers_)
    server.off_the_map = !server.listed && directory_.lacks(server.entry.name);
}

void ServerLinks::tend(Time now, Server& server, std::uint64_t promised) {
  // Orders leave at the end of the turn that stamps them, which on a starved edge is much later.
  if (server.awaited < now) server.owes_since = std::min(server.owes_since, now);
  if (server.asked < now) server.owes_answer_since = std::min(server.owes_answer_since, now);
  const Time read = network_.read_until(now);
  if (server.answering && overdue(now, server)) {
    if (read - promise::kCoveredDelay > server.in_touch()) server.stalled = now;
    doubt_sleepers(now);
  }
  const Duration silence =
      kServerSilence + (congested_ || server.congested ? kCongestedSilence : 0s);
  // A server whose frames come is kept, however late its echo. A deaf one stops by itself, and its
  // silence then counts from when it last listened.
  const bool quiet = server.asleep || read - server.heard > longest_healthy_silence(server);
  if (server.link == 0) {
    if (!server.wanted() || now < server.next_dial) return;
    server.link = network_.dial_for_video(server.entry.address, *this);
    server.heard = now;
    by_link_[server.link] = &server;
  } else if (quiet && read - (server.answering ? silence : kDialDeadline) > server.in_touch()) {
    lose(now, server, "it fell silent");
  } else if (!server.wanted() && server.streams.empty() && answering() > 1) {
    server.answering = false;
    room_.review(now);
    lose(now, server, "it left this edge's subset");
  } else if (server.answering && now >= server.next_beat) {
    const std::uint64_t share = room_.share_of(promised, server);
    // The server adds up the promises of several edges, and must keep none that has ended.
    const bool news = is_news(share, server.promised_by_this_edge,
                              share == 0 ? 0 : server.total_millislots / kEdgesPerServer);
    if (!server.asleep || is_needed(server) || news) send_orders(now, server);
  }
}

void ServerLinks::send_orders(Time now, Server& server) {
  listener_.before_orders(now, server);
  server.orders.set_sent_micros(now.time_since_epoch().count());
  server.orders.set_congested(congested_);
  server.promised_by_this_edge = room_.share_of(listener_.millislots_to_keep(now), server);
  server.orders.set_promised_millislots(server.promised_by_this_edge);
  server.orders.set_may_sleep(!is_needed(server));
  server.awaited = std::min(server.awaited, now);
  const bool opens = !server.orders.open().empty();
  if (opens && server.asked == kNever)
    server.path = network_.path(server.link).value_or(server.path);
  if (opens || server.asleep) server.asked = std::min(server.asked, now);
  sleeps_until_ = now;
  network_.send(server.link, Encoding::kBinary, make_bytes(server.orders.SerializeAsString()));
  server.orders.Clear();
  server.urgent = false;
  server.next_beat = now + kBeat;
}

void ServerLinks::on_video(Time now, LinkId link, const Slice& message) {
  Server& server = *by_link_.at(link);
  if (!reader_.read(message)) return lose(now, server, "it sent a malformed delivery");
  const Delivery& delivery = reader_.rest();
  const bool was_silent = !server.asleep && now - server.heard > longest_healthy_silence(server);
  if (was_silent) server.silence_ended = now;
  // After a blackout the echo comes last, behind all that was held up.
  if (was_silent && server.owes_since != kNever) {
    server.owes_since += now - std::max(server.heard, server.owes_since);
  }
  server.heard = last_heard_ = sleeps_until_ = now;
  server.asleep = delivery.asleep();
  server.next_within = std::min<Duration>(delivery.next_us() * 1us, kBeat);
  // A beat that cannot wait for the next delivery goes now. So those of all edges reach the server
  // together, and it need not wake for each.
  if (!server.asleep && server.next_beat + kRound < now + server.next_within) hurry(server);
  if (delivery.has_clock_us())
    servers_clock_offset_ = Duration(delivery.clock_us()) - now.time_since_epoch();
  // Any newer echo shows that it hears, however long its deliveries take to come.
  if (std::exchange(server.echo, delivery.sent_micros()) != delivery.sent_micros()) {
    server.awaited = server.owes_since = kNever;
  }
  if (Time(Duration(server.echo)) >= server.asked) server.asked = server.owes_answer_since = kNever;
  const bool is_back = !std::exchange(server.answering, true);
  server.back_off = {};
  server.used_millislots = delivery.used_millislots();
  ++server.reports;
  server.total_millislots = delivery.total_millislots();
  server.margin_millislots = delivery.margin_millislots();
  server.promised_millislots = delivery.promised_millislots();
  server.zone_reserve_share = delivery.zone_reserve_share();
  server.congested = delivery.congested();
  server.guarded = delivery.guarded();
  server.unready = delivery.unready() || (delivery.empty() && !library_.empty());
  server.tightest = static_cast<wire::Shortage>(
      std::min(delivery.tightest(), static_cast<std::uint32_t>(wire::Shortage::kLink)));
  if (is_back) {
    server.path = network_.path(link).value_or(PathState{});
    room_.on_back(now, server);
  }
  listener_.on_delivery(now, server, delivery, reader_.runs());
}

void ServerLinks::on_close(Time now, LinkId link) {
  lose(now, *by_link_.at(link), "its link closed");
}

void ServerLinks::lose(Time now, Server& server, const char* why) {
  if (server.answering) {
    spdlog::warn("lost stream server {} with {} streams: {}", server.entry.name,
                 server.streams.size(), why);
  }
  // If it is this edge that has gone deaf, its viewers are about to need those slots elsewhere.
  network_.reset(server.link);
  by_link_.erase(std::exchange(server.link, 0));
  if (std::exchange(server.answering, false)) {
    server.last_known = now;
    room_.on_lost(now, server);
  }
  server.awaited = server.owes_since = server.asked = server.owes_answer_since = kNever;
  server.asleep = false;
  sleeps_until_ = now;
  server.orders.Clear();
  server.back_off = std::clamp(server.back_off * 2, kFirstBackOff, kLongestBackOff);
  server.next_dial = now + random_between(random_, server.back_off / 2, server.back_off);
  listener_.on_server_lost(now, std::exchange(server.streams, {}));
}

}  // namespace convoy
