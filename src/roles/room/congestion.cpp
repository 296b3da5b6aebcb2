#include "roles/room/congestion.h"

#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <utility>

namespace convoy {
namespace {

// A new link first shows its usual round trip and rate, and counts only then.
constexpr Duration kProbation = 1s;
constexpr Duration kIdle = 3s;
// So that the panel stays a fair sample, and its links do not all leave together.
constexpr Duration kShortestTerm = 60s;
constexpr std::uint64_t kTermSpreadSeconds = 61;

// In seconds: how slowly "usual" follows. Behind a queue it must still follow, in case the route
// has changed.
constexpr double kMemory = 5;
constexpr double kMemoryBehindQueue = 30;
constexpr double kLossMemory = 1;
constexpr double kLagMemory = 0.25;
constexpr double kLongestLag = 2;

// So many looks span more than one batch, or one delay.
constexpr std::size_t kLooksPerHalf = 4;
constexpr std::size_t kLooksKept = 2 * kLooksPerHalf;
constexpr Duration kLongestQueueCounted = 4s;

// Below this many bytes a second a message is one packet, whose acknowledgement the peer may begin
// to delay at any time, by this many seconds.
constexpr double kThinLink = 15'000;
constexpr double kDelayedAcknowledgement = 0.04;

// A narrow link still delivers something to somebody. When nothing gets through, the way is cut,
// and the backlog and the long round trips that follow say nothing about its width.
constexpr Duration kOutage = 130ms;
constexpr double kShareInOutage = 0.95;
constexpr Duration kAfterOutage = 1500ms;

// Above a link's usual loss. A policer drops without queueing, and needs more evidence.
constexpr double kHarmfulLoss = 0.025;
constexpr double kLossWithoutQueue = 0.08;
// Lag and loss fall to less than this in half the looks, once their cause has gone.
constexpr double kClearing = 0.95;

void follow(double& usual, double value, double elapsed, double memory) {
  usual += (value - usual) * std::min(elapsed / memory, 1.0);
}

template <typename Item>
double quantile(std::vector<Item>& items, double Item::*field, double share) {
  const auto place = items.begin() + static_cast<std::ptrdiff_t>(items.size() * share);
  std::ranges::nth_element(items, place, {}, field);
  return (*place).*field;
}

// The worst eighth may have troubles of their own.
template <typename Item>
double mean_of_most(std::vector<Item>& items, double Item::*field) {
  std::ranges::sort(items, {}, field);
  const std::size_t count = std::max<std::size_t>(items.size() * 7 / 8, 1);
  double sum = 0;
  for (std::size_t index = 0; index < count; ++index) sum += items[index].*field;
  return sum / static_cast<double>(count);
}

}  // namespace

void Congestion::offer(Time now, LinkId link) {
  if (panel_.size() >= kPanel || std::ranges::find(panel_, link, &Link::id) != panel_.end()) return;
  if (const auto path = network_.path(link)) panel_.push_back({link, now, now, now, *path});
}

void Congestion::drop(LinkId link) {
  std::erase_if(panel_, [link](const Link& each) { return each.id == link; });
}

void Congestion::look(Time now) {
  const Time last_look = std::exchange(last_look_, now);
  std::vector<Signs> signs;
  std::vector<Link> staying;
  double unheard = 0;  // Of those that give signs.
  for (Link& link : panel_) {
    const std::optional<PathState> path = network_.path(link.id);
    const bool served = now - link.joined > kShortestTerm + link.id % kTermSpreadSeconds * 1s;
    if (!path || now - link.last_busy > kIdle || (served && !queueing())) continue;
    const double elapsed = to_seconds(now - std::max(last_look, link.joined));
    if (elapsed > 0) {
      if (const auto own = examine(now, elapsed, link, *path)) {
        signs.push_back(*own);
        unheard += now - link.last_heard > kOutage + path->least_round_trip ? 1 : 0;
      }
    }
    staying.push_back(link);
  }
  panel_ = std::move(staying);
  if (unheard > kShareInOutage * static_cast<double>(signs.size()))
    outage_clears_ = now + kAfterOutage;
  const bool telling = signs.size() >= tolerance_.least_links && now >= outage_clears_;
  looks_.push_back(telling ? sum_up(signs) : Look{});
  if (looks_.size() > kLooksKept) looks_.pop_front();
  const Duration step = std::min(now - last_look, 2 * kLookEvery);
  queueing_for_ =
      std::clamp(queueing_for_ + (queueing() ? step : -step), Duration{}, kLongestQueueCounted);
}

std::optional<Congestion::Signs> Congestion::examine(Time now, double elapsed, Link& link,
                                                     const PathState& path) const {
  const PathState last = std::exchange(link.last, path);
  const auto delivered = static_cast<double>(path.acknowledged_bytes - last.acknowledged_bytes);
  const auto waiting = static_cast<double>(path.undelivered_bytes);
  const double offered = delivered + waiting - static_cast<double>(last.undelivered_bytes);
  // A full window at the other end is a slow reader, and says nothing about the way there.
  const bool held = path.held_by_peer > last.held_by_peer;
  if (delivered > 0 || waiting > 0) link.last_busy = now;
  if (delivered > 0 || waiting == 0 || held) link.last_heard = now;

  const double fading = std::exp(-elapsed / kLossMemory);
  link.sent = link.sent * fading + static_cast<double>(path.packets_sent - last.packets_sent);
  link.resent =
      link.resent * fading + static_cast<double>(path.packets_resent - last.packets_resent);
  const double loss = link.resent / std::max(link.sent, 1.0);
  const double round_trip = to_seconds(path.round_trip);

  const bool on_probation = now - link.joined < kProbation;
  const double age = to_seconds(now - link.joined);
  const bool behind_queue = queueing_for_ > 0s;
  const double memory = behind_queue && !on_probation ? kMemoryBehindQueue : std::min(age, kMemory);
  follow(link.bytes_per_second, offered / elapsed, elapsed, memory);
  follow(link.usual_loss, loss, elapsed, std::min(age, kMemoryBehindQueue));
  if (link.bytes_per_second <= 0) return std::nullopt;
  follow(link.lag, std::min(waiting / link.bytes_per_second, kLongestLag), elapsed, kLagMemory);
  if (on_probation) {
    // A link that is born behind a queue has no past without one.
    link.usual_round_trip = behind_queue ? to_seconds(path.least_round_trip) : round_trip;
    link.usual_lag = link.usual_round_trip;
    return std::nullopt;
  }
  follow(link.usual_round_trip, round_trip, elapsed, memory);
  follow(link.usual_lag, link.lag, elapsed, memory);
  if (held) return std::nullopt;
  const double allowed = link.bytes_per_second < kThinLink ? kDelayedAcknowledgement : 0;
  return Signs{.queue = round_trip - link.usual_round_trip - allowed,
               .lag = link.lag - link.usual_lag,
               .loss = loss - link.usual_loss,
               .offered = offered / link.bytes_per_second,
               .delivered = delivered / link.bytes_per_second,
               .elapsed = elapsed};
}

Congestion::Look Congestion::sum_up(std::vector<Signs>& signs) const {
  Look look{{.queue = quantile(signs, &Signs::queue, 0.1),
             .lag = quantile(signs, &Signs::lag, 0.25),
             .loss = mean_of_most(signs, &Signs::loss)}};
  look.mean_lag = mean_of_most(signs, &Signs::lag);
  for (const Signs& own : signs) {
    look.signs.offered += own.offered;
    look.signs.delivered += own.delivered;
    look.signs.elapsed += own.elapsed;
  }
  look.queueing = look.signs.queue > to_seconds(tolerance_.queue) ||
                  look.signs.lag > to_seconds(tolerance_.lag) ||
                  look.signs.loss > kLossWithoutQueue;
  return look;
}

bool Congestion::standing() const {
  return looks_.size() == kLooksKept &&
         std::all_of(looks_.begin() + kLooksPerHalf, looks_.end(), std::mem_fn(&Look::queueing));
}

bool Congestion::lagging() const {
  return !looks_.empty() && looks_.back().signs.lag > 2 * to_seconds(tolerance_.lag);
}

bool Congestion::overflowing() const {
  if (!standing()) return false;
  const Look& before = looks_[kLooksPerHalf - 1];
  const Look& after = looks_.back();
  const bool late = after.mean_lag > 2 * to_seconds(tolerance_.lag) &&
                    after.mean_lag > kClearing * before.mean_lag && share_delivered() < 1;
  return late ||
         (after.signs.loss > kHarmfulLoss && after.signs.loss > kClearing * before.signs.loss);
}

double Congestion::share_delivered(double Signs::*of) const {
  double whole = 0;
  double delivered = 0;
  for (const Look& look : looks_) {
    whole += look.signs.*of;
    delivered += look.signs.delivered;
  }
  return delivered < whole ? delivered / whole : 1;
}

double Congestion::share_unheard_for(Duration silence) const {
  const auto unheard =
      static_cast<std::size_t>(std::ranges::count_if(panel_, [&](const Link& link) {
        return last_look_ - link.last_heard > silence + link.last.least_round_trip;
      }));
  return unheard < tolerance_.least_links ? 0 : static_cast<double>(unheard) / panel_.size();
}

std::string Congestion::evidence() const {
  const Signs signs = looks_.empty() ? Signs{} : looks_.back().signs;
  return fmt::format("on {} links, a queue of {:.0f} ms, a lag of {:.0f} ms and {:.1f}% lost",
                     panel_.size(), 1e3 * signs.queue, 1e3 * signs.lag, 100 * signs.loss);
}

}  // namespace convoy
