#include "adapters/media/catalogue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace convoy::media {
namespace {

// A listing finds what changed without moving the mark. In a folder that is any description that
// is copied in, so it is every 2 s. In a bucket it is each hour, and costs 200 bytes a lecture.
constexpr int kScansPerListing = 4;
constexpr int kScansPerRemoteListing = 1750;
// The longest that a store is taken to keep giving an old answer after it has given a new one.
constexpr int kScansToSettle = 16;
constexpr unsigned kScansToLastRereading = 1024;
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

// Whether `read` was written before `edit`, which came after `held`. A description keeps only its
// latest edits, so one that has lost all of `held`'s may have lost that one too.
bool is_from_before(const Lecture& read, std::uint32_t edit, const Lecture* held) {
  const auto has = [&](std::uint32_t each) { return std::ranges::count(read.edits, each) != 0; };
  return !has(edit) && (read.edits.size() < kEditsKept ||
                        (held != nullptr && std::ranges::any_of(held->edits, has)));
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

void CatalogueScanner::Entry::outdate(const std::optional<std::string>& listed) {
  only_sign = !outdated || only_sign == listed ? listed : std::nullopt;
  outdated = true;
}

std::shared_ptr<const Catalogue> CatalogueScanner::scan() {
  try {
    const std::string mark = storage_.change_mark();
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
  suspect_watched();
  for (const LectureId id : changes.made) {
    entries_[id].outdate();
    touched_ = true;
    watch(id);
  }
  for (const auto& [id, edit] : changes.closed) entries_[id].awaited_edit = edit;
  for (const LectureId id : changes.earlier) watch(id);
  suspected_.insert(changes.under_way.begin(), changes.under_way.end());
  if (!changes.complete || --scans_until_listing_ <= 0 || !listed_) {
    list();
    // The listing may lag, and a second change within one tick of a file system's clock leaves the
    // mark as it is.
    const bool remote = storage_.remote();
    scans_until_listing_ = changes.complete ? (remote ? kScansPerRemoteListing : kScansPerListing)
                                            : (remote ? kScansToSettle : 1);
  }
  mark_ = mark;
  std::set<LectureId> outdated;
  std::size_t probes = changes.mark_damaged ? kProbes : 0;
  for (const auto& [id, entry] : entries_) {
    if (entry.outdated) {
      outdated.insert(id);
    } else if (probes > 0) {
      --probes;
      suspected_.insert(id);
    }
  }
  // Apart, so that no failure among the suspected holds up a known change.
  std::set<LectureId> suspected;
  std::ranges::set_difference(suspected_, outdated, std::inserter(suspected, suspected.end()));
  bool answered = read(outdated);
  answered |= read(suspected);
  if (changes.mark_damaged && !answered && !entries_.empty()) {
    throw std::runtime_error("it lists its objects, but gives none");
  }
}

void CatalogueScanner::watch(LectureId id) {
  if (storage_.remote()) scans_since_change_[id] = 0;
}

void CatalogueScanner::suspect_watched() {
  for (auto& [id, scans] : scans_since_change_) {
    if (std::has_single_bit(++scans)) suspected_.insert(id);
  }
  std::erase_if(scans_since_change_,
                [](const auto& entry) { return entry.second == kScansToLastRereading; });
}

void CatalogueScanner::list() {
  const Storage::Summary summary = listed_ ? Storage::Summary() : storage_.summary();
  const Storage::Stamps stamps = storage_.stamps();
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
    if (stamps.contains(id)) continue;
    entry.listed_stamp.clear();  // A read that hangs on the file that was there no longer counts.
    entry.outdate();
    touched_ = true;
  }
  for (const auto& [id, stamp] : stamps) {
    const auto [place, is_new] = entries_.try_emplace(id);
    Entry& entry = place->second;
    if (is_new) entry = {from_summary(summary, id, stamp), stamp};
    entry.listed_stamp = stamp;
    if (entry.lecture && entry.stamp == stamp) continue;
    entry.outdate(stamp);
    touched_ = true;
  }
  listed_ = true;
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
  if (goes_back(reading) && ++older_answers_[id] <= kScansToSettle) {
    suspected_.insert(id);
    keep_open_if_restored(reading);
    return;
  }
  suspected_.erase(id);
  older_answers_.erase(id);
  if (!reading.lecture && !reading.problem) {
    if (reading.removed && storage_.remote()) removed_.insert(id);
    if (entries_.erase(id) == 0) return;
    touched_ = true;
    if (!reading.removed) watch(id);
    return;
  }
  if (reading.problem && removed_.contains(id) && !entries_.contains(id)) return;
  Entry& entry = entries_[id];
  const std::string stamp = reading.stamp.value_or(entry.listed_stamp);
  if (reading.problem) {
    if (!entry.outdated && entry.lecture && stamp == entry.stamp) return;
    entry.outdate();
    if (latest_->unreadable.contains(id)) return;
    spdlog::error("cannot read the description of lecture {}: {}", id, *reading.problem);
  } else {
    const bool same = entry.lecture && stamp == entry.stamp;
    if (same && !entry.outdated) return;
    // The read or the listing lags, or more changes may follow the one that it shows.
    if ((!same && entry.lecture) ||
        (stamp != entry.listed_stamp && !scans_since_change_.contains(id))) {
      watch(id);
    }
    removed_.erase(id);
    entry = {std::move(reading.lecture), stamp, entry.listed_stamp};
  }
  touched_ = true;
}

bool CatalogueScanner::goes_back(const Reading& reading) const {
  if (!storage_.remote() || reading.problem) return false;
  const auto entry = entries_.find(reading.id);
  const auto awaited = entry == entries_.end() ? std::nullopt : entry->second.awaited_edit;
  if (awaited && reading.lecture &&
      is_from_before(*reading.lecture, *awaited, entry->second.lecture.get())) {
    return true;
  }
  if (entry != entries_.end() && entry->second.lecture) {
    return reading.lecture ? reading.lecture->precedes(*entry->second.lecture) : !reading.removed;
  }
  if (!reading.lecture) return false;
  // Without an entry, neither the log nor a listing has said that it is there.
  return removed_.contains(reading.id) ||
         (entry == entries_.end() && storage_.confirms_removal(reading.id));
}

// The listing and the read show the same older description, so either that or the one in hand is
// right. Any other sign of a change may be of an edit that closed the lecture.
void CatalogueScanner::keep_open_if_restored(const Reading& older) {
  const auto place = entries_.find(older.id);
  if (place == entries_.end() || !place->second.lecture || !older.lecture) return;
  Entry& entry = place->second;
  if (!entry.outdated || !entry.only_sign || entry.only_sign != older.stamp) return;
  if (entry.lecture->courses == older.lecture->courses &&
      entry.lecture->release == older.lecture->release &&
      entry.lecture->files() == older.lecture->files()) {
    entry.outdated = false;
    touched_ = true;
  }
}

void CatalogueScanner::publish(std::optional<std::string> trouble) {
  // A start is over only once a scan has gone well.
  const bool listed = latest_->listed || (listed_ && !trouble);
  if (!std::exchange(touched_, false) && listed == latest_->listed && trouble == latest_->trouble) {
    return;
  }
  Catalogue catalogue{.trouble = std::move(trouble), .listed = listed};
  for (const auto& [id, entry] : entries_) {
    if (entry.outdated) {
      if (!removed_.contains(id)) catalogue.unreadable.insert(id);
    } else if (listed) {
      catalogue.lectures.emplace_hint(catalogue.lectures.end(), id, entry.lecture);
    }
  }
  latest_ = std::make_shared<const Catalogue>(std::move(catalogue));
}

}  // namespace convoy::media
