#include "adapters/media/catalogue.h"

#include <spdlog/spdlog.h>

#include "adapters/s3/client.h"

namespace convoy::media {
namespace {

// A listing finds what changed without moving the mark. In a folder that is any description that
// is copied in, so it is every 2 s. In a bucket it is each hour, and costs 200 bytes a lecture.
constexpr int kScansPerListing = 4;
constexpr int kScansPerRemoteListing = 1800;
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
  for (const LectureId id : *changed) stamps_.erase(id);
  changed->insert(latest_->unreadable.begin(), latest_->unreadable.end());
  if (!changed->empty() || latest_->trouble) read(*changed, stamps_, *latest_);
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
  read(changed, stamps, std::move(catalogue));
  stamps_ = std::move(stamps);
}

bool CatalogueScanner::all_removed(std::set<LectureId> ids) const {
  for (const auto& [source, id] : storage_.removed()) ids.erase(id);
  return ids.empty();
}

void CatalogueScanner::read(const std::set<LectureId>& ids, const Storage::Stamps& stamps,
                            Catalogue catalogue) {
  std::vector<DescriptionReader::Reading> readings;
  try {
    readings = reader_.read(ids, stamps);
  } catch (const s3::Unavailable&) {
    // These are known to have changed, but not how.
    Catalogue known = *latest_;
    for (const LectureId id : ids) {
      if (known.lectures.erase(id) != 0) known.unreadable.insert(id);
    }
    latest_ = std::make_shared<const Catalogue>(std::move(known));
    throw;
  }
  reads_ += readings.size();
  for (DescriptionReader::Reading& reading : readings) {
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
