#include "roles/room/link_watch.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <set>
#include <utility>

#include "base/core/promises.h"
#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

constexpr std::size_t kSample = 64;

bool is_most(std::ptrdiff_t some, std::ptrdiff_t all) { return 2 * some > all; }

}  // namespace

// The first two parts of the address: a /16 in IPv4, and a /32 in IPv6.
std::uint64_t LinkWatch::network_of(LinkId link) const {
  const std::string host = network_.peer_host(link);
  return hash_name(host.substr(0, host.find_first_of(".:", host.find_first_of(".:") + 1)));
}

void LinkWatch::offer(Time now, LinkId link, const Audience& audience) {
  if (!would_watch(link)) return;
  const std::uint64_t key = mix(link, 0);
  if (const auto known = sample_.find(key); known != sample_.end()) {
    known->second.audience = audience;
    return;
  }
  if (const auto path = network_.path(link))
    sample_.emplace(key, Link{link, {now, *path}, audience});
  if (sample_.size() > kSample) sample_.erase(std::prev(sample_.end()));
}

bool LinkWatch::would_watch(LinkId link) const {
  return sample_.size() < kSample || mix(link, 0) <= sample_.rbegin()->first;
}

void LinkWatch::drop(LinkId link) { sample_.erase(mix(link, 0)); }

void LinkWatch::look(Time now) {
  const Duration since_last_look = now - std::exchange(last_look_, now);
  bool shared = true;
  std::ptrdiff_t delayed = 0;
  bool crawling = false;
  boost::container::static_vector<Duration, kSample> overdue;
  for (auto next = sample_.begin(); next != sample_.end();) {
    auto& [id, lag, audience] = next->second;
    const std::optional<PathState> path = network_.path(id);
    if (!path) {
      next = sample_.erase(next);
      continue;
    }
    bytes_.sent +=
        static_cast<double>(handed_over(*path)) - static_cast<double>(handed_over(lag.last()));
    bytes_.delivered +=
        static_cast<double>(path->acknowledged_bytes - lag.last().acknowledged_bytes);
    lag.look(now, *path, tolerance_.delay);
    shared = shared && !lag.undisturbed(now);
    delayed += lag.delayed(now) ? 1 : 0;
    crawling = crawling || lag.crawling(now);
    overdue.push_back(lag.overdue(now));
    ++next;
  }
  shared = shared && sample_.size() >= tolerance_.least_links;
  const auto median = overdue.begin() + std::ssize(overdue) / 2;
  std::nth_element(overdue.begin(), median, overdue.end());
  backlog_ = shared && !overdue.empty() ? std::max<Duration>(*median, 0s) : 0s;
  // Behind so deep a backlog, players dial anew before a connection can show it growing. An outage
  // differs in that nothing gets through, and then all does.
  if (!crawling || backlog_ <= promise::kCoveredDelay) flowed_ = now;
  const bool stands = std::min(backlog_, now - flowed_) > promise::kLongestBurst;
  queueing_ = shared && (stands || most_fall_behind());
  delayed_ = queueing_ || (shared && is_most(delayed, std::ssize(sample_)));
  watch_for_silence(now, since_last_look);
}

bool LinkWatch::is_silent(const Link& link) const {
  return link.lag.silence(last_look_) > promise::kCoveredDelay;
}

// A stall of this process is counted as that, and hides when acknowledgements came.
void LinkWatch::watch_for_silence(Time now, Duration since_last_look) {
  if (since_last_look > promise::kCoveredDelay) awake_since_ = now;
  const auto silent =
      std::ranges::count_if(sample_, [this](const auto& each) { return is_silent(each.second); });
  const Time began = now - promise::kCoveredDelay;
  if (began > awake_since_ && is_most(silent, std::ssize(sample_))) {
    if (!silence_) silence_ = {.began = began};
    silence_->ended = now;
    silence_->extent = std::max(silence_->extent, extent_of_silence());
  } else if (silence_ && began > silence_->ended) {
    last_silence_ = *std::exchange(silence_, {});
  }
}

bool LinkWatch::silence_spans(std::uint64_t Audience::*kind) const {
  std::map<std::uint64_t, int> lead;  // Of the silent links over the others, in each audience.
  for (const auto& [key, link] : sample_) lead[link.audience.*kind] += is_silent(link) ? 1 : -1;
  const auto silent = std::ranges::count_if(lead, [](const auto& each) { return each.second > 0; });
  return is_most(silent, std::ssize(lead)) &&
         std::cmp_greater_equal(silent, tolerance_.least_audiences);
}

// Lectures are routed without regard to who watches. So a campus that fills most of one edge's
// lectures does the same on its peers, whereas a class may be on this edge alone. A class that
// watches from many networks shares no way but the edge's.
Silence::Extent LinkWatch::extent_of_silence() const {
  std::set<std::uint64_t> students;
  bool spared = false;
  for (const auto& [key, link] : sample_) {
    if (is_silent(link)) students.insert(link.audience.student);
    spared = spared || link.lag.last().since_last_acknowledgement < promise::kCoveredDelay;
  }
  if (students.size() < tolerance_.least_audiences ||
      !(silence_spans(&Audience::lecture) || silence_spans(&Audience::network)))
    return Silence::Extent::kFew;
  return spared ? Silence::Extent::kMany : Silence::Extent::kAll;
}

// A link that overflows leaves most connections waiting to resend, and so does an outage. Those
// that get through tell the two apart.
bool LinkWatch::most_fall_behind() const {
  std::ptrdiff_t behind_or_silent = 0;
  std::size_t struggling = 0;
  for (const auto& [key, link] : sample_) {
    const bool silent = is_silent(link);
    const bool behind =
        link.lag.falling_behind(last_look_) || link.lag.overflowing(last_look_, tolerance_.delay);
    behind_or_silent += behind || silent ? 1 : 0;
    struggling += !silent && (behind || link.lag.lossy(last_look_)) ? 1 : 0;
  }
  return is_most(behind_or_silent, std::ssize(sample_)) && 2 * struggling >= tolerance_.least_links;
}

double LinkWatch::share_silent_for(Duration silence) const {
  if (sample_.size() < tolerance_.least_links) return 0;
  const auto silent = std::ranges::count_if(
      sample_, [&](const auto& entry) { return entry.second.lag.silence(last_look_) > silence; });
  return static_cast<double>(silent) / static_cast<double>(sample_.size());
}

}  // namespace convoy
