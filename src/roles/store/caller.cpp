#include "roles/store/caller.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/positions/clock_epoch.h"
#include "roles/store/relay.h"
#include "roles/store/retry.h"
#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

constexpr Duration kSharePause = 100ms;
constexpr Duration kScoutPause = 100ms;
// In an outage of the store every edge tries this often, and the relays pay for the handshakes.
constexpr Duration kDetourPause = 1s;
constexpr std::size_t kMaxWaiting = 8192;
constexpr std::size_t kMaxBacklogBytes = 8 << 20;

}  // namespace

std::string name_of_version(std::uint32_t version) {
  constexpr std::array kReleases{"Convoy 0.4.0 or earlier", "Convoy 0.5.0 or 0.6.0",
                                 "Convoy 0.7.0"};
  return version < kReleases.size() ? kReleases.at(version)
                                    : fmt::format("a later release (store protocol {})", version);
}

Caller::Message Caller::encode(pb::Request request) {
  request.set_version(kStoreVersion);
  request.set_id(++last_id_);
  request.set_store(layout_.store);
  request.set_layout_number(layout_.number);
  return {last_id_, make_bytes(request.SerializeAsString())};
}

bool Caller::call(Time now, const Address& address, const Message& message, Done done) {
  Line& line = lines_[address];
  if (line.link == 0) {
    if (now < line.next_dial) return false;
    line.link = network_.dial_node(address, *this);
    addresses_.emplace(line.link, address);
  }
  if (line.waiting.size() >= kMaxWaiting || network_.backlog_bytes(line.link) > kMaxBacklogBytes) {
    return false;
  }
  if (line.waiting.empty()) line.heard = now;
  next_check_ = std::min(next_check_, line.heard + patience_);
  line.waiting.emplace(message.id, std::move(done));
  network_.send(line.link, Encoding::kBinary, message.bytes);
  return true;
}

void Caller::tell(Time now, const Address& address, pb::Request request) {
  call(now, address, encode(std::move(request)), [](Time, const pb::Reply*) {});
}

Task<pb::Reply> Caller::ask(Time& now, Address address, pb::Request request) {
  const Message message = encode(std::move(request));
  co_return co_await called_back<pb::Reply>(now, [&](auto done) {
    const auto pass_on = [done](Time then, const pb::Reply* reply) {
      reply != nullptr ? done(then, *reply) : done(then);
    };
    if (!call(now, address, message, pass_on)) timers_.emplace(now, done);
  });
}

Task<Caller::Replies> Caller::ask_all(Time& now, const std::vector<Address>& addresses,
                                      pb::Request request,
                                      const std::function<bool(const Replies&)>& enough) {
  const Message message = encode(std::move(request));
  const auto replies = std::make_shared<Replies>();
  const auto outstanding = std::make_shared<std::size_t>();
  return called_back<Replies>(now, [&](auto done) {
    for (const Address& address : addresses) {
      const auto gather = [=](Time then, const pb::Reply* reply) {
        if (*outstanding == 0) return;
        if (reply != nullptr) replies->emplace(address, *reply);
        *outstanding = enough && enough(*replies) ? 0 : *outstanding - 1;
        if (*outstanding == 0) done(then, *replies);
      };
      if (call(now, address, message, gather)) ++*outstanding;
    }
    if (*outstanding == 0) timers_.emplace(now, done);
  });
}

Task<std::monostate> Caller::pause(Time& now, Duration length) {
  return called_back<std::monostate>(now, [&](auto done) { timers_.emplace(now + length, done); });
}

void Caller::probe(Time now, const Address& address, Serving serving) {
  Line& line = lines_[address];
  if (line.probes > 0 && !serving) return;
  const auto note = [&line, serving = std::move(serving), store = layout_.store,
                     stale = now + patience_](Time then, const pb::Reply* reply) {
    --line.probes;
    if (then > stale) return;  // It waited unread while this process was frozen.
    if (reply == nullptr || !reply->has_status()) return;
    line.told_clock = true;
    if (const std::uint64_t clock = std::min(reply->status().clock(), kLatestEpoch); clock != 0) {
      line.clock_offset = static_cast<std::int64_t>(clock) * 1us - then.time_since_epoch();
    }
    if (reply->status().phase() != pb::SERVING || line.relayed()) return;
    line.last_serving = then;
    line.store_served = reply->store();
    if (serving && line.store_served == store) serving(then);
  };
  if (call(now, address, encode({}), note)) ++line.probes;
}

const Caller::Sighting& Caller::seen(const Address& address) const {
  static const Sighting none;
  const auto line = lines_.find(address);
  return line != lines_.end() ? line->second : none;
}

void Caller::insist(Time now, const Address& address) {
  Line& line = lines_[address];
  if (line.waiting.empty() || now < line.next_scout) return;
  Duration silence = network_.read_until(now) - line.heard;
  if (silence < kScoutPause) return;
  line.next_scout = now + kScoutPause;
  // A replica that is only slow, or sends a long answer, acknowledges what it is sent.
  if (const std::optional<PathState> path = network_.path(line.link)) {
    silence = std::min(silence, path->since_last_acknowledgement);
    if (path->undelivered_bytes == 0 || silence < kScoutPause + 2 * path->round_trip) return;
  }
  send_scout(now, address);
}

void Caller::try_detours(Time now, const std::vector<Address>& replicas,
                         const std::vector<Address>& relays) {
  for (const Address& address : replicas) {
    Line& line = lines_[address];
    if (!line.silent_at) line.silent_at = now + kDetourPause;
    const bool silent = network_.read_until(now) >= *line.silent_at;
    if (relays.empty() || network_.read_until(now) < line.next_detour) continue;
    if (!silent && !line.relayed()) continue;
    const auto tried = [&](const Address& relay) { return line.relays_tried.contains(relay); };
    if (std::ranges::all_of(relays, tried)) line.relays_tried = {line.relay};
    const auto cost = [&](const Address& relay) {
      const RelayLoad load = load_of(relay, line, replicas);
      // One that was asked and carries nothing may be cut off too, and would cost a pause.
      const bool doubtful = silent && load.carried == 0 && relays_asked_.contains(relay);
      return std::tuple(tried(relay), doubtful, load.carried, load.asked);
    };
    std::vector<Address> in_turn = relays;
    std::ranges::rotate(in_turn, in_turn.begin() + static_cast<int>(detours_ % relays.size()));
    const Address best = std::ranges::min(in_turn, {}, cost);
    recall_scouts(line, [](const Scout& scout) { return !scout.relay.empty(); });
    if (!silent &&
        load_of(best, line, replicas).carried >= load_of(line.relay, line, replicas).carried) {
      line.relays_tried = {line.relay};
      continue;
    }
    ++detours_;
    line.next_detour = now + kDetourPause;
    line.relays_tried.insert(best);
    relays_asked_.insert(best);
    send_scout(now, address, best);
  }
}

// One that is moving counts at both relays, or two would leave for the same one.
Caller::RelayLoad Caller::load_of(const Address& relay, const Line& line,
                                  const std::vector<Address>& replicas) {
  RelayLoad load;
  for (const Address& address : replicas) {
    const Line& other = lines_[address];
    if (&other == &line) continue;
    const bool asked = std::ranges::any_of(
        other.scouts, [&](const auto& scout) { return scout.second.relay == relay; });
    if (other.relay == relay || asked) ++(other.relayed() ? load.carried : load.asked);
  }
  return load;
}

void Caller::end_detours(Time now) {
  for (auto& [address, line] : lines_) {
    if (!line.relayed() || now < line.next_scout) continue;
    line.next_scout = now + kDetourPause / 2;
    send_scout(now, address);
  }
}

void Caller::send_scout(Time now, const Address& address, const Address& relay) {
  Line& line = lines_.at(address);
  recall_scouts(line, [&](const Scout& scout) { return now >= scout.sent + kDetourPause; });
  const LinkId link = network_.dial_node(relay.empty() ? address : relay, *this);
  line.scouts[link] = {relay, now};
  addresses_.emplace(link, address);
  if (!relay.empty()) network_.send(link, Encoding::kBinary, relay_request(address));
}

void Caller::recall_scouts(Line& line, const std::function<bool(const Scout&)>& which) {
  std::erase_if(line.scouts, [&](const auto& scout) {
    if (which && !which(scout.second)) return false;
    network_.close(scout.first);
    return addresses_.erase(scout.first) > 0;
  });
}

void Caller::on_open(Time now, LinkId link) {
  const Address address = addresses_.at(link);
  Line& line = lines_.at(address);
  if (link == line.link) return recall_scouts(line);
  Scout& scout = line.scouts.at(link);
  scout.opened = true;
  if (scout.relay.empty()) take_over(now, address, link);
}

void Caller::take_over(Time now, const Address& address, LinkId scout) {
  Line& line = lines_.at(address);
  const Address relay = line.scouts.extract(scout).mapped().relay;
  recall_scouts(line);
  if (!relay.empty() && !line.relayed())
    spdlog::warn("store: {} is in reach only through a relay", address);
  // The direct way is back, and the relay did its job to the end.
  if (relay.empty()) relays_asked_.erase(line.relay);
  line.relay = relay;
  line.relays_tried = {relay};
  line.redialled = now;
  if (line.link != 0) network_.reset(line.link);
  addresses_.erase(std::exchange(line.link, scout));
  for (const auto& [id, done] : std::exchange(line.waiting, {})) done(now, nullptr);
  probe(now, address);
}

Time Caller::poll(Time now) {
  if (now >= next_check_) {
    next_check_ = kNever;
    for (auto& [address, line] : lines_) {
      if (line.waiting.empty()) continue;
      if (now < line.heard + patience_) {
        next_check_ = std::min(next_check_, line.heard + patience_);
      } else {
        network_.close(line.link);
        on_close(now, line.link);
      }
    }
  }
  // If one is due, the owner needs another poll after it.
  const Time next = timers_.empty() ? kNever : std::max(timers_.begin()->first, now);
  if (next == now) timers_.extract(timers_.begin()).mapped()(now);
  return std::min(next, next_check_);
}

void Caller::on_message(Time now, LinkId link, Encoding /*encoding*/, std::string_view message) {
  const Address address = addresses_.at(link);
  Line& line = lines_.at(address);
  if (link != line.link) return is_relay_opened(message) ? take_over(now, address, link) : void();
  pb::Reply reply;
  bool parsed = reply.ParseFromArray(message.data(), message.size());
  if (parsed && std::exchange(line.version, reply.version()) != reply.version() &&
      reply.version() != kStoreVersion) {
    spdlog::error("store: {} is refused, as it runs {}: upgrade every replica, edge and command",
                  address, name_of_version(reply.version()));
  }
  parsed = parsed && reply.version() == kStoreVersion;
  line.tried = true;
  if (parsed) line.store = reply.layout_number() != 0 ? reply.store() : kNoStore;
  if (parsed && reply.has_newer_layout()) {
    on_layout_(now, from_message(reply.newer_layout()));
  }
  // A replica reached under two names must not vote twice.
  if (!parsed || reply.address() != address) {
    network_.close(link);
    return on_close(now, link);
  }
  line.heard = now;
  line.day_proven = static_cast<Day>(reply.day_proven());
  line.latest_day_proven = static_cast<Day>(reply.latest_day_proven());
  line.silent_at = now + kDetourPause;
  if (!line.relayed()) recall_scouts(line);
  const auto call = line.waiting.extract(reply.id());
  if (reply.layout_number() < layout_.number &&
      (reply.layout_number() == 0 ? recruits_ : reply.store() == layout_.store)) {
    share_layout(now, address, line);
  }
  if (call) call.mapped()(now, &reply);
}

void Caller::on_close(Time now, LinkId link) {
  Line& line = lines_.at(addresses_.extract(link).mapped());
  if (const auto scout = line.scouts.extract(link)) {
    // The pause spares the relays, and one that refuses the dial has done no work.
    if (!scout.mapped().relay.empty() && !scout.mapped().opened)
      line.next_detour = std::min(line.next_detour, now + kScoutPause);
    return;
  }
  // The direct way is known to be shut, so another relay is asked at once.
  if (line.relayed()) line.silent_at = line.next_detour = Time{};
  line.relay.clear();
  line.link = 0;
  line.tried = true;
  line.next_dial = now + kRetryPause;
  for (const auto& [id, done] : std::exchange(line.waiting, {})) done(now, nullptr);
}

void Caller::share_layout(Time now, const Address& address, Line& line) {
  if (now < line.next_share) return;
  line.next_share = now + kSharePause;
  pb::Request request;
  to_message(layout_, *request.mutable_share());
  tell(now, address, std::move(request));
}

}  // namespace convoy::store
