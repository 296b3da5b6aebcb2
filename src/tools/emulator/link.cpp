#include "tools/emulator/link.h"

#include <algorithm>
#include <boost/random/bernoulli_distribution.hpp>
#include <boost/random/exponential_distribution.hpp>

namespace convoy::emulator {
namespace {

Spell fades_of(const Profile& profile) {
  constexpr Duration kFade = 10ms;
  const double share_of_time = profile.loss * profile.faded;
  if (share_of_time == 0) return {};
  return {kFade / 2, kFade * 3 / 2, from_seconds(to_seconds(kFade) / share_of_time)};
}

const Profile& or_clean(const Profile& profile, std::uint64_t seed) {
  static const Profile clean;
  Random random(~seed);
  return boost::random::bernoulli_distribution<>(profile.share)(random) ? profile : clean;
}

const RecordedPath* draw_path(const Recording& recording, Random& random) {
  if (recording.paths.empty()) return nullptr;
  return &recording.paths[random() % recording.paths.size()];
}

}  // namespace

Link::Recurrence::Recurrence(Spell spell, Gaps gaps, Time now, Random& random)
    : spell_(spell), gaps_(gaps) {
  if (spell.every == 0s) return;
  // A link is as likely to be in a spell when it is first used as at any other time.
  start_ = now - spell.longest;
  if (gaps == Gaps::kEven) start_ -= random_between(random, 0s, spell.every);
  move_on(random);
}

void Link::Recurrence::move_on(Random& random) {
  const double gaps =
      gaps_ == Gaps::kEven ? 1 : boost::random::exponential_distribution<>()(random);
  start_ += from_seconds(gaps * to_seconds(spell_.every));
  end_ = start_ + random_between(random, spell_.shortest, spell_.longest);
}

Time Link::Recurrence::end_at(Time now, Random& random) {
  while (end_ <= now) move_on(random);
  return start_ <= now ? end_ : now;
}

Link::Link(const Profile& profile, Time now, std::uint64_t seed)
    : profile_(or_clean(profile, seed)),
      random_(seed),
      outages_(profile_.outages, Recurrence::Gaps::kRandom, now, random_),
      holds_(profile_.holds, Recurrence::Gaps::kEven, now, random_),
      blackouts_(profile_.blackouts, Recurrence::Gaps::kEven, now, random_),
      fades_(fades_of(profile_), Recurrence::Gaps::kRandom, now, random_),
      recorded_(draw_path(profile_.stalls, random_)) {}

std::optional<Time> Link::carry(Time now, Direction direction, std::size_t bytes) {
  if (blackouts_.end_at(now, random_) > now || fades_.end_at(now, random_) > now ||
      boost::random::bernoulli_distribution<>(profile_.loss * (1 - profile_.faded))(random_)) {
    return std::nullopt;
  }
  hold_until(std::max(outages_.end_at(now, random_), holds_.end_at(now, random_)));
  const bool down = direction == Direction::kDown;
  Lane& lane = down ? down_ : up_;
  Time sent = std::max(now, held_until_);
  if (recorded_ != nullptr) {
    const Duration moment = now.time_since_epoch() % profile_.stalls.period;
    if (recorded_->lost.left_at(moment) > 0s) return std::nullopt;
    sent = std::max(sent, now + (down ? recorded_->held_down : recorded_->held_up).left_at(moment));
  }
  if (const double rate = down ? profile_.down_bits_per_second : profile_.up_bits_per_second;
      rate > 0) {
    if (lane.busy_until - sent > profile_.queue) return std::nullopt;
    sent = lane.busy_until =
        std::max(sent, lane.busy_until) + from_seconds(8 * static_cast<double>(bytes) / rate);
  }
  const Duration round_trip = random_between(random_, profile_.round_trip - profile_.jitter,
                                             profile_.round_trip + profile_.jitter);
  return lane.last_arrival = std::max(lane.last_arrival, sent + round_trip / 2);
}

}  // namespace convoy::emulator
