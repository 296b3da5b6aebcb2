#include "adapters/uploads/waits.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/core/clock.h"
#include "base/core/paced_clock.h"

namespace convoy::uploads {
namespace {

using nlohmann::json;

constexpr Duration kStoreEvery = 1min;
// Of a longer pause, most may lie before the waits that others began meanwhile.
constexpr Duration kLongestStep = 2h;

// In milliseconds.
struct Count {
  std::int64_t counted = 0;
  std::int64_t proven = 0;
  std::int64_t claimed = 0;
  std::int64_t stood = 0;
  std::map<std::string, std::int64_t> since;

  // The writers' wall clocks, one after another, are one clock that may jump.
  void advance(Duration period, Duration passed, Duration wall) {
    const PacedClock::Memory memory{proven * 1ms, claimed * 1ms, stood * 1ms};
    PacedClock clock(period, since.empty() ? PacedClock::Memory{.proven = wall} : memory);
    clock.read(Time(), wall);
    clock.read(Time() + std::min(passed, kLongestStep), wall);
    counted += passed / 1ms;
    proven = clock.memory().proven / 1ms;
    claimed = clock.memory().claimed / 1ms;
    stood = clock.memory().stood / 1ms;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Count, counted, proven, claimed, stood, since)

Count decode(const std::optional<Objects::Object>& object) try {
  return object ? json::parse(object->bytes).get<Count>() : Count();
} catch (const json::exception&) {
  return {};  // Every wait begins again.
}

}  // namespace

Clocks Clocks::read() {
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  return {monotonic_now(), std::chrono::duration_cast<Duration>(wall)};
}

Waits::Waits(const Objects& objects, const std::string& name, Duration period,
             std::function<Clocks()> clocks)
    : objects_(objects), key_(kWaits + name), period_(period), clocks_(std::move(clocks)) {}

Waits::Things Waits::over(const Things& waiting) try {
  if (idle_ && waiting.empty()) return {};
  idle_ = false;
  Things over = count(waiting);
  idle_ = waiting.empty();
  return over;
} catch (const std::exception& error) {
  spdlog::warn("nothing expires until {} can be kept: {}", key_, error.what());
  return {};
}

Waits::Things Waits::count(const Things& waiting) {
  const auto object = objects_.get(key_);
  const auto [now, wall] = clocks_();
  const Count before = decode(object);
  const Duration stored = before.counted * 1ms;
  // Studios count the same time, so the highest count holds. One that has fallen was restored.
  const Duration own = counted_ + (now - std::min(last_call_, now));
  counted_ = stored < stored_ || before.since.empty() ? stored : std::max(stored, own);
  stored_ = stored;
  last_call_ = waiting.empty() ? kNever : now;

  Count after = before;
  after.advance(period_, counted_ - stored, wall);
  std::erase_if(after.since, [&](const auto& wait) { return !waiting.contains(wait.first); });
  Things over;
  for (const std::string& thing : waiting) {
    std::int64_t& since = after.since.try_emplace(thing, wall / 1ms).first->second;
    since = std::min(since, wall / 1ms);
    if ((after.proven - since) * 1ms >= period_) over.insert(thing);
  }
  if (over.empty() && after.since == before.since && counted_ - stored < kStoreEvery) return {};
  // Only the write shows that the read was of the latest count.
  const auto tag = object ? std::optional(object->tag) : std::nullopt;
  if (!objects_.put_if(key_, json(after).dump(), tag)) return {};
  stored_ = after.counted * 1ms;
  return over;
}

}  // namespace convoy::uploads
