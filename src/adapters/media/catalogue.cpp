#include "adapters/media/catalogue.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "adapters/s3/client.h"

namespace convoy::media {
namespace {

// A listing finds what changed without moving the mark. In a folder that is any description that
// is copied in, so it is every 2 s. In a bucket it is each hour, and costs 200 bytes a lecture.
constexpr int kScansPerListing = 4;
constexpr int kScansPerRemoteListing = 1800;
// A store's reads may lag behind its writes, so a change is read again at doubling intervals.
constexpr unsigned kScansToLastRereading = 16;
constexpr const char* kEmptied = "it has become empty";

std::shared_ptr<const Lecture> from_summary(const Storage::Summary& summary, LectureId id,
                                            const std::string& stamp) {
  const auto copy = summary.find(id);
  if (copy == summary.end() || copy->second.stamp != stamp) return nullptr;
  try {
    return std::make_shared<const Lecture>(decode_lecture(id, copy->second.description));
  } catch (const std::exception&) {
    return nullptr;  // Reading the description itself will tell why.
  }
}

}  // namespace

std::shared_ptr<const Lecture> Catalogue::find(LectureId id) const {
  const auto found = lectures.find(id);
  return found == lectures.end() ? nullptr : found->second;
}

bool Catalogue::unsure_of(LectureId id) const {
  return id >= kFirstIngestedLecture && !lectures.contains(id) &&
         (trouble || !listed || unreadable.contains(id));
}

std::shared_ptr<const Catalogue> CatalogueScanner::scan() {
  try {
    const std::string mark = storage_.change_mark();
    // A bucket's mark is one object, which may be lost alone.
    if (mark.empty() && !storage_.remote()) {
      // What is left when a file system is unmounted.
      if (!mark_.value_or("").empty()) throw std::runtime_error(kEmptied);
      if (mark_ != mark) spdlog::warn("{} is empty: nothing is ingested yet", storage_.name());
      latest_ = std::make_shared<const Catalogue>();
    } else {
      const bool had_trouble = latest_->trouble.has_value();
      follow(mark);
      if (had_trouble) spdlog::info("{} can be read again", storage_.name());
    }
    mark_ = mark;
  } catch (const std::exception& error) {
    if (!latest_->trouble) {
      Catalogue known = *latest_;
      known.trouble =
          fmt::format("cannot read the lectures in {}: {}", storage_.name(), error.what());
      spdlog::error("{}", *known.trouble);
      latest_ = std::make_shared<const Catalogue>(std::move(known));
    }
  }
  return latest_;
}

void CatalogueScanner::follow(const std::string& mark) {
  auto changed = mark_ ? storage_.changed_between(*mark_, mark) : std::nullopt;
  if (!changed || --scans_until_listing_ <= 0 || !latest_->listed) {
    list();
    // A second change within one tick of a file system's clock leaves the mark as it is.
    scans_until_listing_ = storage_.remote() ? kScansPerRemoteListing
                           : changed         ? kScansPerListing
                                             : 1;
    return;
  }
  std::set<LectureId> suspected = due_again();
  // An unchanged log names only writes that are under way, or were abandoned.
  if (mark == mark_) {
    suspected.merge(*changed);
    changed->clear();
  }
  for (const LectureId id : *changed) scans_since_change_[id] = 0;
  changed->insert(latest_->unreadable.begin(), latest_->unreadable.end());
  if (!changed->empty() || !suspected.empty() || latest_->trouble) {
    read(*changed, std::move(suspected), *latest_);
  }
}

std::set<LectureId> CatalogueScanner::due_again() {
  std::set<LectureId> ids;
  for (auto& [id, scans] : scans_since_change_) {
    if (std::has_single_bit(++scans)) ids.insert(id);
  }
  std::erase_if(scans_since_change_,
                [](const auto& entry) { return entry.second == kScansToLastRereading; });
  return ids;
}

void CatalogueScanner::list() {
  const Storage::Summary summary = latest_->listed ? Storage::Summary() : storage_.summary();
  Storage::Stamps stamps = storage_.stamps();
  Catalogue catalogue{.listed = true};
  // The lectures may be on a disk of their own, which is not mounted.
  if (stamps.empty()) {
    std::set<LectureId> known = latest_->unreadable;
    for (const auto& [id, lecture] : latest_->lectures) known.insert(id);
    if (!all_removed(known)) throw std::runtime_error(kEmptied);
    const std::vector<LectureId> claimed = storage_.claimed();
    catalogue.listed = latest_->listed || all_removed({claimed.begin(), claimed.end()});
  }
  std::set<LectureId> changed;
  for (const auto& [id, stamp] : stamps) {
    auto known = from_summary(summary, id, stamp);
    if (!known) {
      known = latest_->find(id);
      if (!known || stamps_[id] != stamp || latest_->unreadable.contains(id)) changed.insert(id);
    }
    if (known) catalogue.lectures.emplace_hint(catalogue.lectures.end(), id, std::move(known));
  }
  stamps_ = std::move(stamps);
  read(changed, {}, std::move(catalogue));
}

bool CatalogueScanner::all_removed(std::set<LectureId> ids) const {
  for (const auto& [source, id] : storage_.removed()) ids.erase(id);
  return ids.empty();
}

void CatalogueScanner::read(const std::set<LectureId>& changed, std::set<LectureId> suspected,
                            Catalogue catalogue) {
  std::vector<DescriptionReader::Reading> readings;
  try {
    suspected.insert(changed.begin(), changed.end());
    readings = reader_.read(suspected, stamps_);
  } catch (const s3::Unavailable&) {
    // These are known to have changed, but not how.
    Catalogue known = *latest_;
    for (const LectureId id : changed) {
      if (known.lectures.erase(id) != 0) known.unreadable.insert(id);
    }
    latest_ = std::make_shared<const Catalogue>(std::move(known));
    throw;
  }
  reads_ += readings.size();
  for (DescriptionReader::Reading& reading : readings) {
    if (reading.problem && !changed.contains(reading.id)) continue;
    if (reading.stamp) stamps_[reading.id] = *reading.stamp;
    catalogue.unreadable.erase(reading.id);
    if (reading.lecture) {
      catalogue.lectures[reading.id] = std::move(reading.lecture);
    } else if (!reading.problem) {
      catalogue.lectures.erase(reading.id);
    } else {
      catalogue.lectures.erase(reading.id);
      catalogue.unreadable.insert(reading.id);
      if (latest_->unreadable.contains(reading.id)) continue;
      spdlog::error("cannot read the description of lecture {}: {}", reading.id, *reading.problem);
    }
  }
  catalogue.trouble.reset();
  latest_ = std::make_shared<const Catalogue>(std::move(catalogue));
}

}  // namespace convoy::media
