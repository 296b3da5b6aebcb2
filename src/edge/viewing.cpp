#include "edge/viewing.h"

#include <utility>

namespace convoy {
namespace {

// With 42 bits of milliseconds, this keeps an id below 2^53.
constexpr int kSerialBits = 11;
constexpr Duration kClockSlack = 1s;

std::uint64_t lowest_id_at(Duration cluster_clock) {
  return static_cast<std::uint64_t>(cluster_clock / 1ms + 1) << kSerialBits;
}

}  // namespace

std::uint64_t Viewing::new_id(Duration cluster_clock, std::uint64_t previous,
                              std::uint32_t serial) {
  const std::uint64_t lowest = std::max(lowest_id_at(cluster_clock), previous + 1);
  return std::min(lowest + serial % (1U << kSerialBits), wire::kLargestInteger);
}

Viewing::Viewing(PositionStore& store, const EdgeDirectory& directory, PositionKey key,
                 std::uint64_t id, std::uint64_t epoch, Answer answer)
    : store_(store),
      directory_(directory),
      key_(std::move(key)),
      id_(id),
      epoch_(epoch),
      answer_(std::move(answer)) {}

void Viewing::save(Time now, const wire::Save& save) {
  if (!waiting_ || save.sequence > waiting_->sequence) waiting_ = save;
  if (!in_flight_) start(now);
}

void Viewing::start(Time now) {
  const wire::Save save = *std::exchange(waiting_, std::nullopt);
  in_flight_ = true;
  if (superseded_) return give_way(now, save);
  if (epoch_ == 0) return claim(now, save);
  write(now, save);
}

void Viewing::claim(Time now, const wire::Save& save) {
  store_.read(now, key_, [this, self = shared_from_this(), save](Time then, const auto& result) {
    if (!result.quorum) return finish(then, wire::Unsaved{save.sequence});
    const PositionVersion stored = result.record ? result.record->version : PositionVersion{};
    // A claim that an outage delayed must not displace a viewing that began meanwhile. If that
    // one's id alone is from the future, a clock was wrong, and the epoch decides.
    const std::uint64_t future = lowest_id_at(directory_.cluster_clock(then) + kClockSlack);
    if (stored.viewing > id_ && (stored.viewing < future || id_ >= future)) {
      return give_way(then, save);
    }
    epoch_ = stored.viewing == id_ ? stored.epoch : stored.epoch + 1;
    write(then, save);
  });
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
