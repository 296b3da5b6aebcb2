#include "edge/viewing.h"

#include <utility>

namespace convoy {
namespace {

// A first save follows admission by one round trip, and its read takes at most 300 ms more.
constexpr Duration kTimelyClaim = 2s;

}  // namespace

Viewing::Viewing(PositionStore& store, const EdgeDirectory& directory, ViewingIds& ids,
                 PositionKey key, std::uint64_t id, std::uint64_t epoch, std::optional<Time> began,
                 Answer answer)
    : store_(store),
      directory_(directory),
      ids_(ids),
      key_(std::move(key)),
      id_(id),
      epoch_(epoch),
      claimed_(epoch != 0),
      began_(began),
      answer_(std::move(answer)) {}

void Viewing::save(Time now, const wire::Save& save) {
  if (!waiting_ || save.sequence > waiting_->sequence) waiting_ = save;
  if (!in_flight_) start(now);
}

void Viewing::start(Time now) {
  const wire::Save save = *std::exchange(waiting_, std::nullopt);
  in_flight_ = true;
  if (superseded_) return give_way(now, save);
  if (!claimed_) return claim(now, save);
  write(now, save);
}

void Viewing::claim(Time now, const wire::Save& save) {
  store_.read(now, key_, [this, self = shared_from_this(), save](Time then, const auto& result) {
    if (!result.quorum) return finish(then, wire::Unsaved{save.sequence});
    const PositionVersion stored = result.record ? result.record->version : PositionVersion{};
    ids_.watch_clock(then, directory_.cluster_clock(then));
    if (result.record && may_be_newer(then, stored.viewing)) return give_way(then, save);
    // A write that failed may have reached a replica, so a second attempt keeps its epoch.
    if (epoch_ == 0) epoch_ = stored.viewing == id_ ? stored.epoch : stored.epoch + 1;
    write(then, save);
  });
}

// In doubt the answer is yes. Giving way wrongly costs this viewing's saves, none of which has been
// acknowledged; claiming wrongly loses a position that has.
bool Viewing::may_be_newer(Time now, std::uint64_t other) const {
  if (ViewingIds::same_player(other, id_)) return other > id_;
  const Duration clock = directory_.cluster_clock(now);
  const Duration age = now - began_.value_or(now);
  const std::uint64_t future = ViewingIds::lowest_at(clock + ViewingIds::kClockSlack);
  // An id from the future must not lock the student out until the clock catches up with it.
  if (began_ && age < kTimelyClaim) return other > id_ && (other < future || id_ >= future);
  if (began_ && *began_ >= ids_.clock_steady_since() && ViewingIds::tells_time(other)) {
    return other >= std::min(id_, ViewingIds::lowest_at(clock - age)) && other < future;
  }
  const bool clock_went_back = id_ >= ViewingIds::lowest_at(clock - age + ViewingIds::kClockSlack);
  return other > id_ || clock_went_back;
}

void Viewing::write(Time now, const wire::Save& save) {
  const PositionRecord record{{epoch_, id_, save.sequence}, save.position};
  store_.write(now, key_, record,
               [this, self = shared_from_this(), save](Time then, const auto& result) {
                 if (!result.quorum) return finish(then, wire::Unsaved{save.sequence});
                 const auto& [version, position] = *result.record;
                 if (version.viewing != id_) return give_way(then, save);
                 // This viewing may have claimed a higher epoch through another edge.
                 epoch_ = version.epoch;
                 claimed_ = true;
                 if (version.sequence < save.sequence) return write(then, save);
                 finish(then, wire::Saved{version.sequence, position, epoch_});
               });
}

void Viewing::give_way(Time now, const wire::Save& save) {
  superseded_ = true;
  finish(now, wire::Unsaved{save.sequence, wire::UnsavedReason::kSuperseded});
}

void Viewing::finish(Time now, const wire::EdgeMessage& answer) {
  in_flight_ = false;
  answer_(now, answer);
  if (waiting_) start(now);
}

}  // namespace convoy
