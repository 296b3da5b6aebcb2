#include "adapters/media/catalogue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace convoy::media {
namespace {

// A listing finds what changed without moving the mark. In a folder that is any description that
// is copied in, so it is every 2 s, or a second for each thousand lectures. In a bucket it is each
// hour, and costs 200 bytes a lecture.
constexpr int kScansPerListing = 4;
constexpr int kLecturesListedPerScan = 500;
constexpr int kScansPerRemoteListing = 1750;
// A listing that stands in for the log may lag, so another follows.
constexpr int kScansToSecondListing = 16;
// A scan asks again for so many of those that are behind. After a restore that may be all.
constexpr std::size_t kRereadsPerScan = 16;
// So many descriptions tell a damaged mark from a store that gives no object.
constexpr std::size_t kProbes = 3;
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

std::string name_some(const std::set<LectureId>& ids) {
  return fmt::format("lecture {}{}", *ids.begin(),
                     ids.size() > 1 ? fmt::format(" and of {} more", ids.size() - 1) : "");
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

std::optional<std::string> Catalogue::complaint() const {
  std::set<LectureId> damaged;
  std::ranges::set_difference(unreadable, behind, std::inserter(damaged, damaged.end()));
  if (!damaged.empty()) return "cannot read the description of " + name_some(damaged);
  if (behind.empty()) return std::nullopt;
  return fmt::format(
      "the library lacks the newest edition of {}; if it was restored, and does not just lag, run "
      "`convoy lectures restored`",
      name_some(behind));
}

void CatalogueScanner::learn(const Editions& editions) {
  if (editions.library != 0) {
    keep_to(editions.library);
    told_ = true;
  }
  if (editions.generation > generation_) begin_generation(editions.generation);
  touched_ |= !known_.merge_closings(editions).empty();
  for (const auto& [id, edition] : editions.lectures) {
    if (edition.number < generation_) continue;
    Entry& entry = entries_[id];
    // A read shows whether the storage still has a lecture that was removed.
    if (edition.removed && entry.lecture) suspected_.insert(id);
    settled_ = false;
    touched_ |= note(entry, edition);
  }
}

void CatalogueScanner::keep_to(LibraryId library) {
  const LibraryId before = std::exchange(library_, library);
  touched_ |= before != library;
  if (before == 0 || before == library) return;
  latest_ = std::make_shared<const Catalogue>();
  entries_.clear();
  known_ = {.closings = told_ && before == kUnnamedLibrary ? std::move(known_.closings)
                                                           : decltype(known_.closings)()};
  suspected_.clear();
  mark_.reset();
  listed_ = false;
  generation_ = 0;
  highest_lecture_ = 0;
}

void CatalogueScanner::check_identity(const std::string& mark) {
  if (storage_.remote() && mark == mark_) return;
  LibraryId found = storage_.identity(mark);
  if (found == kUnnamedLibrary && library_ != found && !storage_.remote())
    found = identity_by_descriptions(mark);
  if (found == 0) return;
  if (told_ && found != library_) throw ForeignLibrary(storage_.name(), found);
  keep_to(found);
}

// It may be a copy that has not got that file yet.
LibraryId CatalogueScanner::identity_by_descriptions(const std::string& mark) {
  if (described_.first == mark && described_.second != 0) return described_.second;
  Storage::Stamps all = storage_.stamps();
  std::erase_if(all, [](const auto& entry) { return entry.second.empty(); });
  if (all.empty()) return 0;
  for (const Storage::Stamps& wanted : {Storage::Stamps{*all.begin()}, all}) {
    for (const Reading& reading : reader_.read(wanted).readings) {
      if (!reading.lecture) continue;
      if (reading.lecture->library == 0) return storage_.identity(mark);
      described_ = {mark, reading.lecture->library};
      return described_.second;
    }
  }
  return 0;
}

bool CatalogueScanner::note(Entry& entry, const Edition& edition) const {
  if (!entry.newest.merge(edition, generation_)) return false;
  entry.behind = false;
  entry.removed = entry.newest.removed;
  if (entry.removed) entry.lecture = nullptr;
  return true;
}

void CatalogueScanner::begin_generation(EditionNumber generation) {
  generation_ = generation;
  for (auto& [id, entry] : entries_) {
    entry.newest.merge({}, generation);
    if (entry.place < generation) entry.place = 0;
    entry.outdated |= entry.behind || !entry.lecture;
    entry.removed = entry.newest.removed;
  }
  distrust_mark();
  touched_ = true;
}

std::shared_ptr<const Catalogue> CatalogueScanner::scan() {
  try {
    const std::string mark = storage_.change_mark();
    check_identity(mark);
    // A bucket's mark is one object, which may be lost alone.
    if (mark.empty() && !storage_.remote()) {
      // What is left when a file system is unmounted.
      if (!mark_.value_or("").empty()) throw std::runtime_error(kEmptied);
      if (mark_ != mark) spdlog::warn("{} is empty: nothing is ingested yet", storage_.name());
      mark_ = mark;
    } else {
      follow(mark);
      if (latest_->trouble) spdlog::info("{} can be read again", storage_.name());
    }
    publish(std::nullopt);
  } catch (const ForeignLibrary& error) {
    if (latest_->trouble != error.what()) spdlog::error("{}", error.what());
    publish(error.what());
  } catch (const std::exception& error) {
    const auto trouble =
        fmt::format("cannot read the lectures in {}: {}", storage_.name(), error.what());
    if (!latest_->trouble) spdlog::error("{}", trouble);
    publish(latest_->trouble.value_or(trouble));
  }
  return latest_;
}

void CatalogueScanner::follow(const std::string& mark) {
  const Storage::Changes changes = storage_.changed_between(mark_, mark);
  learn(changes.editions);
  for (const LectureId id : changes.made) {
    entries_[id].outdated = true;
    entries_[id].listed_stamp.clear();
    touched_ = true;
  }
  suspected_.insert(changes.under_way.begin(), changes.under_way.end());
  list_if_due(mark, changes.complete);
  mark_ = mark;
  suspect_those_behind();
  const std::set<LectureId> outdated = find_outdated(changes.mark_damaged ? kProbes : 0);
  // Apart, so that no failure among the suspected holds up a known change.
  std::set<LectureId> suspected;
  std::ranges::set_difference(suspected_, outdated, std::inserter(suspected, suspected.end()));
  bool answered = read(outdated);
  answered |= read(suspected);
  if (changes.mark_damaged && !answered && !entries_.empty()) {
    throw std::runtime_error("it lists its objects, but gives none");
  }
}

void CatalogueScanner::list_if_due(const std::string& mark, bool changes_known) {
  const bool remote = storage_.remote();
  const auto in_folder = [this] {
    return std::max(kScansPerListing, static_cast<int>(entries_.size() / kLecturesListedPerScan));
  };
  --scans_until_listing_;
  if (changes_known && scans_until_listing_ > 0 && listed_) return;
  list(mark);
  // The listing may lag, and a second change within one tick of a file system's clock leaves the
  // mark as it is.
  scans_until_listing_ = changes_known ? (remote ? kScansPerRemoteListing : in_folder())
                                       : (remote ? kScansToSecondListing : 1);
}

std::set<LectureId> CatalogueScanner::find_outdated(std::size_t probes) {
  std::set<LectureId> outdated;
  if (settled_ && !touched_ && probes == 0) return outdated;
  for (const auto& [id, entry] : entries_) {
    if (entry.outdated || (entry.lacks_newest() && !entry.behind)) {
      outdated.insert(id);
    } else if (probes > 0) {
      --probes;
      suspected_.insert(id);
    }
  }
  settled_ = outdated.empty();
  return outdated;
}

void CatalogueScanner::suspect_those_behind() {
  const std::set<LectureId>& behind = latest_->behind;
  for (std::size_t left = std::min(behind.size(), kRereadsPerScan); left > 0; --left) {
    const auto next = behind.upper_bound(last_reread_);
    last_reread_ = next == behind.end() ? *behind.begin() : *next;
    suspected_.insert(last_reread_);
  }
}

void CatalogueScanner::list(const std::string& mark) {
  const Storage::Stamps stamps = storage_.stamps_in_steps(mark);
  const Storage::Summary summary = listed_ ? Storage::Summary() : storage_.summary();
  // The lectures may be on a disk of their own, which is not mounted.
  if (stamps.empty()) {
    std::set<LectureId> known;
    for (const auto& [id, entry] : entries_) {
      if (entry.lecture || !entry.listed_stamp.empty()) known.insert(id);
    }
    if (!all_removed(known)) throw std::runtime_error(kEmptied);
    const std::vector<LectureId> claimed = storage_.claimed();
    if (!listed_ && !all_removed({claimed.begin(), claimed.end()})) return;
  }
  for (auto& [id, entry] : entries_) {
    const bool was_unlisted = std::exchange(entry.unlisted, !stamps.contains(id));
    if (!entry.unlisted || was_unlisted) continue;
    entry.listed_stamp.clear();  // A read that hangs on the file that was there no longer counts.
    entry.outdated |= !entry.removed || entry.behind;
    touched_ = true;
  }
  for (const auto& [id, stamp] : stamps) {
    Entry& entry = entries_[id];
    entry.listed_stamp = stamp;
    if (auto copy = from_summary(summary, id, stamp)) take_description(entry, copy, stamp);
    if (!stamp.empty() && entry.stamp == stamp) continue;
    entry.outdated = true;
    touched_ = true;
  }
  touched_ |= !std::exchange(listed_, true);
  settled_ = false;
}

bool CatalogueScanner::all_removed(std::set<LectureId> ids) const {
  for (const auto& [source, id] : storage_.removed()) ids.erase(id);
  return ids.empty();
}

bool CatalogueScanner::read(const std::set<LectureId>& ids) {
  Storage::Stamps wanted;
  bool known_change = false;
  for (const LectureId id : ids) {
    known_change |= entries_.contains(id) && entries_.at(id).outdated;
    wanted[id] = entries_.contains(id) ? entries_.at(id).listed_stamp : "";
  }
  bool answered = false;
  DescriptionReader::Answers answers = reader_.read(std::move(wanted));
  for (Reading& reading : answers.readings) {
    ++reads_;
    answered |= !reading.problem;
    take(std::move(reading));
  }
  // A store that throttles gives some in each scan, and the others stay suspected.
  if (answers.outage && (known_change || !answered)) throw std::runtime_error(*answers.outage);
  return answered;
}

void CatalogueScanner::take(Reading reading) {
  const LectureId id = reading.id;
  suspected_.erase(id);
  settled_ = false;
  Entry& entry = entries_[id];
  const Entry before = entry;
  const std::string stamp = reading.stamp.value_or(entry.listed_stamp);
  if (reading.lecture) {
    take_description(entry, std::move(reading.lecture), stamp);
    if (!entry.listed_stamp.empty() && stamp != entry.listed_stamp) suspected_.insert(id);
  } else if (!reading.problem) {
    take_absence(entry, reading.removal);
    if (storage_.remote() && !entry.listed_stamp.empty()) suspected_.insert(id);
  } else if (!entry.removed && (entry.outdated || !entry.lecture || stamp != entry.stamp)) {
    if (entry.behind || !latest_->unreadable.contains(id)) {
      spdlog::error("cannot read the description of lecture {}: {}", id, *reading.problem);
    }
    entry.outdated = true;
    entry.behind = false;
  }
  touched_ |= entry != before;
  if (!entry.lecture && !entry.outdated && !entry.behind && !entry.removed) entries_.erase(id);
}

void CatalogueScanner::take_description(Entry& entry, std::shared_ptr<const Lecture> lecture,
                                        const std::string& stamp) {
  touched_ |= !known_.merge_closings({.lectures = {{lecture->id, lecture->edition}}}).empty();
  const bool same = !entry.outdated && entry.stamp == stamp && entry.lecture &&
                    entry.lecture->edition == lecture->edition;
  entry.stamp = stamp;
  entry.outdated = entry.unlisted = false;
  note(entry, lecture->edition);
  const EditionNumber place = lecture->precedes(generation_) ? 0 : lecture->edition.number;
  const bool goes_back = place < entry.place || (entry.newest.removed && !lecture->edition.removed);
  entry.behind = goes_back || place < entry.newest.number;
  if (goes_back) return;
  entry.place = place;
  entry.removed = lecture->edition.removed;
  if (!same) entry.lecture = entry.removed ? nullptr : std::move(lecture);
}

void CatalogueScanner::take_absence(Entry& entry, std::optional<EditionNumber> removal) const {
  const bool expected = !entry.unlisted && (entry.lecture || entry.outdated || entry.behind);
  entry.stamp.clear();
  entry.outdated = false;
  // What was removed does not come back. But a store that lags, or a folder that is being copied,
  // may still tell of a removal that a restore has undone.
  const EditionNumber last = std::max(entry.place, entry.newest.number);
  const bool final = storage_.remote() ? generation_ == 0 : entry.lecture && last >= generation_;
  if (removal && !entry.removed && (*removal > generation_ || final)) {
    entry.place = std::max(*removal, last + 1);
    // The command may not have reached the cluster.
    if (entry.lecture) note(entry, {entry.place, entry.place, true});
  }
  entry.removed |= removal.has_value();
  entry.behind = !entry.removed && (expected || entry.place > 0 || entry.newest.number > 0);
  // A read alone may lag behind the lecture's beginning.
  if (!entry.behind || entry.unlisted) entry.lecture = nullptr;
}

void CatalogueScanner::publish(std::optional<std::string> trouble) {
  // A start is over only once a scan has gone well.
  const bool listed = latest_->listed || (listed_ && !trouble);
  if (!std::exchange(touched_, false) && listed == latest_->listed && trouble == latest_->trouble) {
    return;
  }
  Catalogue catalogue{.trouble = std::move(trouble), .listed = listed};
  if (!entries_.empty()) highest_lecture_ = std::max(highest_lecture_, entries_.rbegin()->first);
  Editions editions{.generation = generation_,
                    .library = library_,
                    .highest_lecture = highest_lecture_,
                    .closings = known_.closings,
                    .removals = known_.removals};
  for (const auto& [id, entry] : entries_) {
    editions.lectures.emplace_hint(editions.lectures.end(), id, entry.newest);
    const bool reopened = entry.lecture && entry.lecture->reopens(known_);
    if (entry.behind || reopened) catalogue.behind.insert(id);
    if (entry.removed || !listed) continue;
    if (entry.outdated || !entry.lecture || entry.replaced() ||
        (heed_closings_ && (reopened || entry.place < entry.newest.closed))) {
      catalogue.unreadable.insert(id);
    } else {
      auto& shelf = entry.lecture->binned == 0 ? catalogue.lectures : catalogue.binned;
      shelf.emplace_hint(shelf.end(), id, entry.lecture);
    }
  }
  editions.trim();
  catalogue.editions = std::make_shared<const Editions>(std::move(editions));
  latest_ = std::make_shared<const Catalogue>(std::move(catalogue));
}

}  // namespace convoy::media
