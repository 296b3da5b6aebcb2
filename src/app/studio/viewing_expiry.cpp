#include "app/studio/viewing_expiry.h"

#include "app/studio/lecture_edit.h"
#include "app/studio/viewing_keys.h"

namespace convoy::studio {

using uploads::kFigures;

ViewingExpiry::ViewingExpiry(const uploads::Objects& objects, std::uint32_t summary_days,
                             const std::function<uploads::Clocks()>& clocks)
    : objects_(objects),
      lifetime_(summary_days * 24h),
      clocks_(clocks),
      summaries_(objects, "summaries", lifetime_, clocks),
      figures_(objects, "figures", kSecondsToUndo * 1s, clocks) {}

void ViewingExpiry::forget_summaries() {
  // By the latest time at which a viewing that they speak of can have begun.
  std::map<std::int64_t, std::vector<std::string>> keys;
  for (std::uint64_t group = 0; group < kGroups; ++group) {
    for (const std::string& hour : objects_.names(group_of(group)))
      keys[(leading_number<std::int64_t>(hour) + 1) * (1h / 1s)].push_back(group_of(group) + hour);
  }
  for (const std::string& name : objects_.names(kErased))
    keys[leading_number<std::int64_t>(name) + 24h / 1s].push_back(kErased + name);
  uploads::Waits::Things waiting;
  for (const auto& [time, its_keys] : keys) waiting.insert(std::to_string(time));
  for (const std::string& waited : summaries_.over(waiting)) {
    const auto time = leading_number<std::int64_t>(waited);
    if (time > (clocks_().wall - lifetime_) / 1s) continue;
    for (const std::string& key : keys.at(time)) objects_.remove(key);
  }
}

// A note of removal outlives a removal that failed, and a lecture that was put back.
void ViewingExpiry::forget_lectures(const media::Storage::Removed& removed,
                                    const media::Catalogue& catalogue) {
  const std::vector<std::string> names = objects_.names(kFigures);
  uploads::Waits::Things gone;
  for (const auto& [source, id] : removed) {
    if (catalogue.find(id) || catalogue.binned.contains(id) || catalogue.unsure_of(id)) continue;
    if (std::ranges::binary_search(names, std::to_string(id))) gone.insert(std::to_string(id));
  }
  for (const std::string& name : figures_.over(gone)) objects_.remove(kFigures + name);
}

}  // namespace convoy::studio
