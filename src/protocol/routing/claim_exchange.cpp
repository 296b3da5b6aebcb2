#include "protocol/routing/claim_exchange.h"

#include <algorithm>
#include <utility>

#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

// Every edge hears them all, so those for a failure's victims are spread over some seconds.
constexpr std::size_t kMostInAMessage = 64;
// So that the director sends under 5 MB/s of them, however many edges there are: in each beat, this
// many of 28 bytes over all its links.
constexpr std::size_t kMostPassedOn = 80'000;
constexpr Duration kHangUpAfter = control::kLongestWait;

std::size_t share_of_claims(const ClusterMap& map) {
  const std::size_t edges = std::ranges::count_if(
      map.nodes, [](const auto& named) { return named.second.role == NodeRole::kEdge; });
  return std::clamp<std::size_t>(kMostPassedOn / std::max<std::size_t>(edges * edges, 1), 1,
                                 kMostInAMessage);
}

template <typename Message>
void move_claims(std::vector<PassClaim>& claims, Message& message) {
  for (const PassClaim& claim : std::exchange(claims, {})) {
    control::Claim& sent = *message.add_claims();
    sent.set_pass(claim.pass);
    sent.set_request(claim.request);
    sent.set_admitted_us(claim.admitted.count());
    sent.set_lot(claim.lot);
  }
}

}  // namespace

bool ClaimExchange::add(const PassClaim& claim, bool has_director) {
  if (for_director_.empty() && for_edges_.empty()) most_in_a_message_ = share_of_claims(map_);
  const bool direct = !has_director || !callers_.empty();
  if (has_director && for_director_.size() >= most_in_a_message_) return false;
  if (direct && for_edges_.size() >= most_in_a_message_) return false;
  if (has_director) for_director_.push_back(claim);
  if (direct) for_edges_.push_back(claim);
  return true;
}

void ClaimExchange::add_to(control::ToDirector& message) { move_claims(for_director_, message); }

void ClaimExchange::hear(Time now, const control::ToMember& message) {
  if (now > wanted_until_) return heard_.clear();
  for (const control::Claim& claim : message.claims())
    heard_.push_back({claim.pass(), claim.request(), Duration(claim.admitted_us()), claim.lot()});
}

std::vector<PassClaim> ClaimExchange::take(Time now) {
  wanted_until_ = now + control::kBeatInterval;
  return std::exchange(heard_, {});
}

bool ClaimExchange::read(Time now, std::string_view message) {
  control::ToMember parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
  hear(now, parsed);
  return !parsed.claims().empty();
}

bool ClaimExchange::hear_caller(Time now, LinkId link, std::string_view message) {
  if (!read(now, message)) return false;
  callers_[link] = now;
  return true;
}

Time ClaimExchange::poll(Time now, bool has_director) {
  if (!for_edges_.empty() && now >= told_edges_ + control::kBeatInterval) {
    told_edges_ = now;
    control::ToMember message;
    move_claims(for_edges_, message);
    const Bytes bytes = make_bytes(message.SerializeAsString());
    if (has_director) {
      for (const auto& [link, spoke] : callers_) network_.send(link, Encoding::kBinary, bytes);
    } else {
      dial_edges();
      for (const auto& [address, link] : dialled_) network_.send(link, Encoding::kBinary, bytes);
    }
  }
  return std::min(hang_up_idle(now),
                  for_edges_.empty() ? kNever : told_edges_ + control::kBeatInterval);
}

void ClaimExchange::dial_edges() {
  for (const auto& [name, node] : map_.nodes) {
    if (node.role != NodeRole::kEdge || name == self_ || dialled_.contains(node.admin_address))
      continue;
    dialled_[node.admin_address] =
        network_.dial_node(node.admin_address + std::string(kNodeLinkPath), *this);
  }
}

// A caller hangs up first, unless it has died.
Time ClaimExchange::hang_up_idle(Time now) {
  if (now >= told_edges_ + kHangUpAfter) {
    for (const auto& [address, link] : std::exchange(dialled_, {})) network_.reset(link);
  }
  Time next = dialled_.empty() ? kNever : told_edges_ + kHangUpAfter;
  std::erase_if(callers_, [&](const auto& caller) {
    const Time due = caller.second + 2 * kHangUpAfter;
    if (now >= due) network_.reset(caller.first);
    if (now < due) next = std::min(next, due);
    return now >= due;
  });
  return next;
}

void ClaimExchange::on_message(Time now, LinkId /*link*/, Encoding /*encoding*/,
                               std::string_view message) {
  read(now, message);
}

void ClaimExchange::on_close(Time /*now*/, LinkId link) {
  callers_.erase(link);
  std::erase_if(dialled_, [link](const auto& entry) { return entry.second == link; });
}

}  // namespace convoy
