#include "adapters/media/bucket.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <random>
#include <thread>
#include <utility>

#include "adapters/media/frame_file.h"
#include "adapters/media/in_parallel.h"
#include "adapters/media/summary.h"
#include "base/core/time.h"

namespace convoy::media {
namespace {

constexpr auto kNodesPatience = 200ms;
constexpr auto kCommandsPatience = 30s;
// An edit waits so long for a read to give the edition that the cluster knows.
constexpr auto kLongestLag = 5s;
constexpr auto kRereadEvery = 250ms;

const std::string kLogKey = "changed";
const std::string kDamagedMark = "damaged ";
const std::string kSummaryKey = "summary";
const std::string kIdentityKey = "identity";
// Apart from the lectures' files, so that a listing has one entry for each lecture.
const std::string kDescriptions = "descriptions/";
const std::string kClaims = "ids/";
const std::string kCopyNotes = "copied/";
const std::string kRemovalNotes = "removed/";
constexpr std::string_view kRemoved = "removed";
constexpr std::string_view kCopied = "copied";

std::string description_key(LectureId id) { return kDescriptions + std::to_string(id); }
std::string claim_key(LectureId id) { return kClaims + std::to_string(id); }
std::string file_key(LectureId id, const std::string& file) {
  return fmt::format("lectures/{}/{}", id, file);
}

std::string copy_note_key(LectureId id) { return kCopyNotes + std::to_string(id); }
std::string copy_note(const Lecture& lecture) {
  return fmt::format("{:08x}", lecture.recording.standard().salt);
}
// Says that the lecture's last edit was made in the folder.
std::string copied_edit_key(const Lecture& lecture) {
  return fmt::format("{}.{:08x}", copy_note_key(lecture.id),
                     lecture.edits.empty() ? 0 : lecture.edits.back());
}

std::uint32_t random_number() { return std::random_device()(); }

Storage::Stamps by_id(const std::map<std::string, std::string>& tags, const std::string& prefix) {
  Storage::Stamps stamps;
  for (const auto& [key, tag] : tags) {
    if (const auto id = parse_lecture_id(key.substr(prefix.size()))) stamps[*id] = tag;
  }
  return stamps;
}

Storage::Stamps by_id(const s3::Client& client, const std::string& prefix) {
  return by_id(client.list(prefix), prefix);
}

std::runtime_error missing(const std::string& key) {
  return std::runtime_error(key + " is missing from the store");
}

// The folder may be retired once it is copied.
void check_files(const MediaFolder& folder, const Lecture& lecture) {
  const Recording& recording = lecture.recording;
  const auto read = [&](const auto&... range) { return folder.read(lecture.id, range...); };
  try {
    if (!recording.poster_file.empty()) read(recording.poster_file);
    if (!recording.thumbnails_file.empty()) read(recording.thumbnails_file);
    for (const CaptionTrack& track : lecture.captions) read(track.file);
    for (std::size_t rendition = 0; rendition < recording.renditions.size(); ++rendition) {
      for (Frame first = 0; first < recording.frames; first += kBlockFrames) {
        read_block(read, recording, static_cast<Rendition>(rendition), first);
      }
    }
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("lecture {} is damaged in the folder: {}; restore or remove it, and copy again",
                    lecture.id, error.what()));
  }
}

// All but its history.
std::string content_of(Lecture lecture) {
  lecture.edits.clear();
  lecture.lineage.clear();
  lecture.edition = {};
  lecture.revision = 0;
  return encode(lecture);
}

bool descends_from(const Lecture& later, const Lecture& earlier) {
  return !earlier.edits.empty() && std::ranges::count(later.edits, earlier.edits.back()) != 0;
}

// It keeps its edition, which nodes know from the folder. Further `edits` are made in the bucket.
Lecture as_copied(Lecture lecture) {
  if (!lecture.edits.empty()) lecture.edits = {lecture.edits.back()};
  return lecture;
}

}  // namespace

Bucket::Bucket(const s3::Settings& settings, std::filesystem::path local_folder, User user)
    : Storage(std::move(local_folder)),
      hasty_(settings, kNodesPatience),
      writer_(settings, kCommandsPatience),
      reader_(user == User::kNode ? hasty_ : writer_) {}

std::optional<s3::Object> Bucket::get(const s3::Client& client, const std::string& key) const {
  try {
    return (&client == &writer_ && was_waited_for_in_vain(key) ? hasty_ : client).get(key);
  } catch (const s3::Unanswered&) {
    const auto tag = hasty_.listed_tag(key);  // Throws if the whole store is away.
    try {
      return hasty_.get(key);  // It may have just come back.
    } catch (const s3::Unanswered& error) {
      if (!tag) throw;
      const std::scoped_lock lock(damage_mutex_);
      if (&client == &writer_) waited_for_in_vain_[key] = *tag;
      throw Damaged(fmt::format("the store lists {}, but cannot give it ({})", key, error.what()),
                    *tag);
    }
  }
}

bool Bucket::was_waited_for_in_vain(const std::string& key) const {
  std::unique_lock lock(damage_mutex_);
  const auto found = waited_for_in_vain_.find(key);
  if (found == waited_for_in_vain_.end()) return false;
  const std::string tag = found->second;
  lock.unlock();
  if (writer_.listed_tag(key) == tag) return true;
  lock.lock();
  waited_for_in_vain_.erase(key);
  return false;
}

s3::Object Bucket::description(const s3::Client& client, LectureId id) const {
  auto object = get(client, description_key(id));
  if (!object) throw NoSuchLecture(id, name());
  return *std::move(object);
}

s3::Object Bucket::current_description(LectureId id, const Editions& known) const {
  for (auto left = kLongestLag / kRereadEvery; left > 0; --left) {
    s3::Object object = description(writer_, id);
    const Lecture lecture = decode_lecture(id, object.bytes);
    // The generation costs a request.
    if (!is_behind(lecture, known, 0) ||
        !is_behind(lecture, known, ChangeLog::parse(change_mark()).generation)) {
      return object;
    }
    std::this_thread::sleep_for(kRereadEvery);
  }
  throw behind(id);
}

std::string Bucket::change_mark() const {
  // Asking why takes time, so a node first reports an outage.
  const bool ask_why = log_failed_.exchange(true) || &reader_ != &hasty_;
  try {
    const auto log = ask_why ? get(reader_, kLogKey) : reader_.poll(kLogKey);
    log_failed_ = false;
    return log ? log->bytes : "";
  } catch (const Damaged& damage) {
    return kDamagedMark + damage.stamp;  // Listings stand in for the log.
  }
}

LibraryId Bucket::identity(const std::string& mark) const {
  const ChangeLog log = ChangeLog::parse(mark);
  if (log.library != 0 || mark.starts_with(kDamagedMark)) return log.library;
  return stored_identity().value_or(log.epoch == 0 ? 0 : kUnnamedLibrary);
}

std::optional<LibraryId> Bucket::stored_identity() const try {
  const auto object = get(reader_, kIdentityKey);
  if (!object) return std::nullopt;
  LibraryId identity = 0;
  std::from_chars(object->bytes.data(), object->bytes.data() + object->bytes.size(), identity);
  return identity;
} catch (const Damaged&) {
  return 0;
}

void Bucket::name_if_new(LibraryId identity) const {
  if (by_id(writer_, kClaims).empty() && by_id(writer_, kDescriptions).empty())
    put_if(kIdentityKey, std::to_string(identity), std::nullopt);
}

Storage::Changes Bucket::changed_between(const std::optional<std::string>& earlier,
                                         const std::string& later) const {
  const ChangeLog log = ChangeLog::parse(later);
  const auto made = log.since(ChangeLog::parse(earlier.value_or("")));
  return {.complete = made || earlier == later,
          .editions = log.newest(),
          .made = made.value_or(std::set<LectureId>()),
          .under_way = log.under_way(),
          .mark_damaged = later.starts_with(kDamagedMark)};
}

Storage::Stamps Bucket::stamps() const { return by_id(reader_, kDescriptions); }

Storage::Stamps Bucket::stamps_in_steps(const std::string& mark) const {
  const std::scoped_lock lock(listing_mutex_);
  const Changes since = changed_between(listing_mark_, mark);
  s3::Listing listing = std::exchange(unfinished_listing_, {});
  const bool resumed = since.complete && !listing.next_page.empty();
  if (!resumed) {
    listing = {kDescriptions};
    listing_mark_ = mark;
  }
  try {
    reader_.list(listing);
  } catch (const s3::Unanswered&) {
    unfinished_listing_ = std::move(listing);
    throw;
  }
  Stamps stamps = by_id(listing.tags, kDescriptions);
  if (resumed) {
    for (const LectureId id : since.made) stamps[id].clear();
  }
  return stamps;
}

Storage::Summary Bucket::summary() const {
  try {
    const auto object = reader_.get_despite_throttling(kSummaryKey);
    return object ? unpack_summary(object->bytes) : Summary();
  } catch (const std::exception& error) {
    spdlog::warn("cannot read the summary of {}: {}", name(), error.what());
    return {};
  }
}

void Bucket::summarise() const {
  try {
    Summary old = summary();
    Summary latest;
    std::vector<LectureId> stale;
    for (const auto& [id, stamp] : stamps()) {
      if (old[id].stamp != stamp) stale.push_back(id);
      latest[id] = {stamp, std::move(old[id].description)};
    }
    if (stale.size() < kSummarySlack) return;
    in_parallel(stale.size(), [&](std::size_t at) {
      std::string& copy = latest.at(stale[at]).description;
      copy.clear();
      try {
        const auto object = get(hasty_, description_key(stale[at]));
        // One that lags behind the listing would pass for the latest.
        if (object && object->tag == latest.at(stale[at]).stamp) copy = object->bytes;
      } catch (const Damaged&) {
        return;
      }
    });
    reader_.put(kSummaryKey, pack_summary(latest));
  } catch (const std::exception& error) {
    spdlog::warn("cannot renew the summary of {}, from which nodes start: {}", name(),
                 error.what());
  }
}

Storage::Removed Bucket::removed() const {
  Removed removed;
  for (const auto& [key, tag] : reader_.list(kRemovalNotes)) {
    read_removal_note(key.substr(kRemovalNotes.size()), removed);
  }
  return removed;
}

Lecture Bucket::describe(LectureId id) const {
  Lecture lecture = describe_with_stamp(id).first;
  if (lecture.edition.removed) throw NoSuchLecture(id, name());
  return lecture;
}

std::pair<Lecture, std::optional<std::string>> Bucket::describe_with_stamp(LectureId id) const {
  const s3::Object object = description(reader_, id);
  try {
    return {decode_lecture(id, object.bytes), object.tag};
  } catch (const std::exception& error) {
    throw Damaged(error.what(), object.tag);
  }
}

bool Bucket::confirm_read(LectureId id, const std::optional<std::string>& stamp) const try {
  const std::string key = description_key(id);
  if (!stamp) return !writer_.list(key).contains(key);
  // Only a write's condition never lags. With the same bytes, a lagging read would pass for it.
  const auto object = get(writer_, key);
  return object && object->tag == stamp && put_if(key, object->bytes + '\n', stamp);
} catch (const s3::Undecided&) {
  return false;
}

std::optional<EditionNumber> Bucket::removal_of(LectureId id) const {
  try {
    if (get(reader_, claim_key(id)).value_or(s3::Object{}).bytes != kRemoved) return std::nullopt;
    return 0;
  } catch (const Damaged&) {
    return 0;  // Nothing speaks against the read, and a removed lecture must not play on.
  }
}

std::string Bucket::read(LectureId id, const std::string& file) const {
  auto object = reader_.get(file_key(id, file));
  if (!object) throw missing(file_key(id, file));
  return std::move(object->bytes);
}

std::string Bucket::read(LectureId id, const std::string& file, std::uint64_t offset,
                         std::size_t size) const {
  auto bytes = reader_.get(file_key(id, file), offset, size);
  if (!bytes) throw missing(file_key(id, file));
  if (bytes->size() != size) throw std::runtime_error(file_key(id, file) + " has the wrong length");
  return *std::move(bytes);
}

LectureId Bucket::claim_id() const {
  LectureId id = std::max(kFirstIngestedLecture, ask_cluster().last_lecture() + 1);
  // A bucket that is being restored may lack some claims.
  for (const Stamps& taken : {by_id(writer_, kClaims), by_id(writer_, kDescriptions)}) {
    if (!taken.empty()) id = std::max(id, taken.rbegin()->first + 1);
  }
  for (const auto& [source, gone] : removed()) id = std::max(id, gone + 1);
  if (id == kFirstIngestedLecture) name_if_new(new_identity());
  // By this text a writer knows its own claim, if the store's answer is lost.
  const std::string claim = fmt::format("taken {:08x}{:08x}", random_number(), random_number());
  while (!put_if(claim_key(id), claim, std::nullopt)) ++id;
  tell_taken(id);
  return id;
}

bool Bucket::put_if(const std::string& key, std::string_view bytes,
                    const std::optional<std::string>& tag) const {
  if (!conditions_hold_) check_conditions();
  conditions_hold_ = true;
  return writer_.put_if(key, bytes, tag);
}

void Bucket::check_conditions() const {
  const std::string there = kClaims + "probe";
  const std::string text = fmt::format("probe {:08x}{:08x}", random_number(), random_number());
  const std::string absent = fmt::format("{}-{:08x}", there, random_number());
  const std::string no_objects_tag = '"' + std::string(32, '0') + '"';
  const auto ignores = [](const char* condition) {
    return std::runtime_error(
        fmt::format("the store ignores {}, so writers could undo each other", condition));
  };
  writer_.put(there, "taken");
  if (writer_.put_if(there, text, std::nullopt)) throw ignores("If-None-Match");
  if (writer_.put_if(there, text, no_objects_tag)) throw ignores("If-Match");
  // An edit would bring back a lecture that was removed meanwhile.
  try {
    if (!writer_.put_if(absent, text, no_objects_tag)) return;
  } catch (const s3::Undecided&) {
    return;  // A repeat did not write it either.
  }
  writer_.remove(absent);
  throw ignores("If-Match where there is no object");
}

std::string Bucket::claim_of(LectureId id) const {
  return writer_.get(claim_key(id)).value_or(s3::Object{}).bytes;
}

ChangeLog Bucket::change_log(const std::function<void(ChangeLog&)>& change) const {
  for (;;) {
    std::optional<s3::Object> old;
    try {
      old = get(writer_, kLogKey);
    } catch (const Damaged& damage) {
      old = s3::Object{.tag = damage.stamp};  // A new log makes every node list the bucket.
    }
    ChangeLog log = ChangeLog::parse(old ? old->bytes : "");
    if (log.library == 0) {
      const bool unnamed = put_if(kIdentityKey, std::to_string(kUnnamedLibrary), std::nullopt);
      log.library = unnamed ? kUnnamedLibrary : stored_identity().value_or(0);
    }
    change(log);
    if (put_if(kLogKey, log.text(), old ? std::optional(old->tag) : std::nullopt)) {
      return log;
    }
  }
}

bool Bucket::commit(LectureId id, const std::optional<std::string>& tag,
                    const Describe& next) const {
  const std::uint32_t token = random_number();
  const Lecture lecture =
      next(change_log([&](ChangeLog& log) { log.begin(token, id); }).generation);
  bool written = false;
  try {
    written =
        (tag || claim_of(id) != kRemoved) && put_if(description_key(id), encode(lecture), tag);
  } catch (const s3::Undecided& error) {
    throw UnknownOutcome(id, error.what());
  }
  count_write(token, id, written ? lecture.edition : Edition());
  return written;
}

void Bucket::count_write(std::uint32_t token, LectureId id, const Edition& edition) const {
  try {
    const ChangeLog written = change_log([&](ChangeLog& log) { log.finish(token, id, edition); });
    if (written.count % kSummarySlack == 1) summarise();
  } catch (const std::exception& error) {
    spdlog::warn("the change is made, and nodes see it, but then {}", error.what());
  }
}

void Bucket::discard(LectureId id, const std::set<std::string>& files,
                     const std::set<std::string>& kept) const {
  try {
    for (const std::string& file : files) {
      if (!kept.contains(file)) writer_.remove(file_key(id, file));
    }
  } catch (const std::exception& error) {
    spdlog::warn("unused files may be left in {}: {}", file_key(id, ""), error.what());
  }
}

void Bucket::upload_files(const std::filesystem::path& files, const Lecture& lecture) const {
  for (const std::string& file : lecture.files()) {
    // That name outlives a replacement, so the copies of two folders may both have it.
    const std::string key = file_key(lecture.id, file);
    if (file == kFormat1Captions && !put_if(key, read_file(files / file), std::nullopt)) {
      throw std::runtime_error(fmt::format("{} is another lecture's in {}", key, name()));
    }
    writer_.upload(key, files / file);
  }
}

LectureId Bucket::publish(const Draft& draft, const Lecture& lecture) const {
  Lecture numbered = lecture;
  if (numbered.id == 0) numbered.id = claim_id();
  const auto first = [&](EditionNumber generation) {
    numbered.begin(generation);
    return numbered;
  };
  try {
    upload_files(draft.path(), numbered);
  } catch (const s3::Unanswered&) {
    throw;
  } catch (const std::exception&) {
    discard(numbered.id, numbered.files());  // Each attempt has names of its own.
    throw;
  }
  // If the answer was lost, the description there may be this one after an edit.
  if (!commit(numbered.id, std::nullopt, first) &&
      !describe(numbered.id).recording.same_as(numbered.recording)) {
    throw std::runtime_error(
        fmt::format("the id {} is another lecture's in {}", numbered.id, name()));
  }
  // Another writer may have published it under this id, and a removal have come before this write.
  if (lecture.id != 0 && claim_of(lecture.id) == kRemoved) {
    remove(lecture.id);
    throw std::runtime_error(fmt::format("lecture {} was removed meanwhile", lecture.id));
  }
  return numbered.id;
}

Lecture Bucket::change(LectureId id, const Draft& draft, const Edit& edit) const {
  std::set<std::string> files;  // That any description on the way has named.
  std::set<std::string> uploaded;
  // Writes that were overtaken, perhaps only after they were made and their answer was lost.
  std::vector<EditionNumber> overtaken;
  bool removed = false;
  // The editions over which a description that names the uploaded files may have been written.
  std::vector<EditionNumber> offered_over;
  const Editions known = ask_cluster();
  Lecture lecture;
  try {
    for (;; overtaken.push_back(lecture.edition.number)) {
      const s3::Object old = current_description(id, known);
      const Lecture before = decode_lecture(id, old.bytes);
      removed = before.edition.removed;
      if (removed) throw NoSuchLecture(id, name());
      lecture = before;
      const auto made = [&](EditionNumber number) {
        return before.edits_since(number).has_value();
      };
      if (std::ranges::any_of(overtaken, made)) break;
      // Only one write can follow an edition, and that was another's.
      std::erase_if(offered_over,
                    [&](EditionNumber number) { return before.edits_since(number) > 0U; });
      files.merge(lecture.files());
      edit(lecture);
      for (const std::string& file : lecture.files()) {
        if (!files.insert(file).second) continue;
        uploaded.insert(file);
        writer_.upload(file_key(id, file), draft.path() / file);
      }
      const auto next = [&](EditionNumber generation) {
        offered_over.push_back(before.edition.number);
        lecture.follow(before, generation);
        return lecture;
      };
      if (commit(id, old.tag, next)) break;
    }
  } catch (const UnknownOutcome&) {
    throw;
  } catch (const s3::Unavailable& error) {
    if (!overtaken.empty()) throw UnknownOutcome(id, error.what());
    // Only the log's write can be undecided here, and the store may well answer.
    if (offered_over.empty() && dynamic_cast<const s3::Undecided*>(&error) != nullptr)
      discard(id, uploaded);
    throw;
  } catch (const std::exception&) {
    if (offered_over.empty() || removed || claim_of(id) == kRemoved) discard(id, uploaded);
    throw;
  }
  discard(id, files, lecture.files());
  return lecture;
}

Edition Bucket::remove(LectureId id) const {
  require_own();
  Lecture lecture;
  for (bool written = false; !written;) {
    lecture = {.id = id};
    std::optional<std::string> tag;
    try {
      std::tie(lecture, tag) = describe_with_stamp(id);
    } catch (const Damaged& damage) {
      tag = damage.stamp;  // A damaged lecture must be removable all the same.
    }
    if (lecture.edition.removed) {
      count_write(random_number(), id, lecture.edition);  // Its writer may have died.
      break;
    }
    for (const std::string& note : removal_notes(lecture)) writer_.put(kRemovalNotes + note, "");
    written = commit(
        id, tag, [&](EditionNumber generation) { return lecture = lecture.removal(generation); });
  }
  clear_away(id);
  return lecture.edition;
}

// A publisher reads the claim after its write, and this reads the description after the claim's.
void Bucket::retire(LectureId id) const {
  require_own();
  writer_.put(claim_key(id), kRemoved);
  writer_.put(kRemovalNotes + removal_notes({.id = id}).front(), "");
  if (writer_.listed_tag(description_key(id))) {
    remove(id);
    return;
  }
  for (const auto& [key, tag] : writer_.list(file_key(id, ""))) writer_.remove(key);
}

// The description goes last, so that another removal can finish this.
void Bucket::clear_away(LectureId id) const {
  try {
    writer_.put(claim_key(id), kRemoved);
    for (const auto& [key, tag] : writer_.list(file_key(id, ""))) writer_.remove(key);
    writer_.remove(description_key(id));
  } catch (const std::exception& error) {
    spdlog::warn(
        "lecture {0} is removed, but then {1}; `convoy lectures remove {0}` deletes what "
        "is left of it",
        id, error.what());
  }
}

void Bucket::write_identity(LibraryId identity) const {
  writer_.put(kIdentityKey, std::to_string(identity));
  change_log([&](ChangeLog& log) { log.library = identity; });
}

void Bucket::write_generation(EditionNumber generation, LectureId taken) const {
  name_if_new(new_identity());
  if (taken >= kFirstIngestedLecture) put_if(claim_key(taken), "taken", std::nullopt);
  change_log([&](ChangeLog& log) {
    log.epoch = random_number() | 1;
    log.generation = std::max(log.generation, generation);
  });
}

// Every library begins with the same ids, so a note says whose lecture took each.
bool Bucket::claim_for_copy(const Lecture& lecture) const {
  const std::string key = copy_note_key(lecture.id);
  const auto note = get(writer_, key);
  if (!note && !put_if(claim_key(lecture.id), kCopied, std::nullopt)) return false;
  if (const auto present = writer_.get(description_key(lecture.id))) {
    const Lecture stored = decode_lecture(lecture.id, present->bytes);
    const bool noted = note && note->bytes == copy_note(lecture);
    if (stored.edition.removed) return noted;
    // Only an edit here can have given it another recording.
    if (!stored.recording.same_as(lecture.recording)) {
      return noted && stored.edits.size() > (lecture.edits.empty() ? 0U : 1U);
    }
    if (!noted) writer_.put(key, copy_note(lecture));
    return true;
  }
  if (!note) return put_if(key, copy_note(lecture), std::nullopt);
  if (note->bytes == copy_note(lecture)) return true;
  // That copy never came to its description, so the first to write one has the id. But it may still
  // be uploading, and format 1 has the same names for the frames of every recording.
  return claim_of(lecture.id) != kRemoved && !lecture.recording.standard().prefix.empty();
}

void Bucket::copy_from(const MediaFolder& folder,
                       const std::function<void(const Lecture&)>& copied) const {
  if (folder.change_mark().empty()) throw std::runtime_error(folder.name() + " has no lectures");
  name_if_new(std::max(folder.identity(""), kUnnamedLibrary));
  // The highest first, so that an ingest into this store takes none of the folder's ids.
  put_if(claim_key(folder.highest_id()), kCopied, std::nullopt);
  if (const EditionNumber generation = folder.generation()) {
    change_log([&](ChangeLog& log) { log.generation = std::max(log.generation, generation); });
  }
  const Stamps present = stamps();
  std::set<LectureId> outliving;
  for (const auto& [source, id] : folder.removed()) {
    writer_.put(kRemovalNotes + removal_note(id, source), "");
    if (present.contains(id) && !exists(folder.path_of(id)) && claim_of(id) == kCopied)
      outliving.insert(id);
  }
  std::vector<std::string> problems;
  std::ranges::transform(outliving, std::back_inserter(problems), [](LectureId id) {
    return fmt::format(
        "lecture {0} was removed from the folder, but stays in the bucket until `convoy lectures "
        "remove {0}`",
        id);
  });
  std::vector<LectureId> left;
  for (const LectureId id : folder.list()) {
    try {
      if (!carry_over(folder, id, present.contains(id), copied)) left.push_back(id);
    } catch (const s3::Unavailable& error) {
      problems.push_back(fmt::format("stopped at lecture {}: {}", id, error.what()));
      throw std::runtime_error(fmt::format("{}", fmt::join(problems, "\n")));
    } catch (const std::exception& error) {
      problems.push_back(fmt::format("cannot copy lecture {}: {}", id, error.what()));
    }
  }
  summarise();
  if (!left.empty()) {
    problems.push_back(fmt::format(
        "not copied: {}. In {} each of those ids is or was another lecture's, or another "
        "recording's. Copy to an empty bucket, or ingest those lectures again",
        fmt::join(left, ", "), name()));
  }
  if (!problems.empty()) throw LeftOut(fmt::format("{}", fmt::join(problems, "\n")));
}

bool Bucket::carry_over(const MediaFolder& folder, LectureId id, bool present,
                        const std::function<void(const Lecture&)>& copied) const {
  const Lecture lecture = folder.describe(id);
  std::optional<Lecture> stored;
  std::optional<std::string> tag;
  try {
    if (present) std::tie(stored, tag) = describe_with_stamp(id);
  } catch (const Damaged& error) {
    throw std::runtime_error(
        fmt::format("cannot read lecture {} in {}: {}", id, name(), error.what()));
  }
  const bool removed = (stored && stored->edition.removed) || claim_of(id) == kRemoved;
  if (!removed && !stored) check_files(folder, lecture);
  if (!claim_for_copy(lecture)) return false;
  if (removed) return true;
  if (stored) {
    if (catch_up(folder, lecture, *stored, tag)) copied(lecture);
    return true;
  }
  if (!copy(folder.path_of(id), lecture)) return claim_for_copy(lecture);  // Another was first.
  copied(lecture);
  return true;
}

bool Bucket::supersedes(const Lecture& lecture, const Lecture& stored) const {
  if (descends_from(stored, lecture)) return false;
  // A description shows only its last edits.
  return descends_from(lecture, stored) ||
         (stored.precedes(lecture.edition.number) && get(writer_, copied_edit_key(stored)));
}

bool Bucket::catch_up(const MediaFolder& folder, const Lecture& lecture, const Lecture& stored,
                      const std::optional<std::string>& tag) const {
  const LectureId id = lecture.id;
  const bool behind = supersedes(lecture, stored);
  if (!behind && content_of(lecture) == content_of(stored)) return false;
  if (lecture.edits.empty() || descends_from(stored, lecture)) {
    spdlog::warn("lecture {} differs from the folder's, and stays as it is in the bucket", id);
    return false;
  }
  if (behind) {
    check_files(folder, lecture);
    for (const std::string& file : lecture.files()) {
      if (!stored.files().contains(file))
        writer_.upload(file_key(id, file), folder.path_of(id) / file);
    }
    writer_.put(copied_edit_key(lecture), "");
  }
  if (!behind || !commit(id, tag, [&](EditionNumber) { return as_copied(lecture); })) {
    throw std::runtime_error(
        "it differs from the folder's, and may have changed in both; once the nodes use the "
        "bucket, run `convoy lectures restored`, and make the folder's changes there too");
  }
  discard(id, stored.files(), lecture.files());
  return true;
}

bool Bucket::copy(const std::filesystem::path& files, const Lecture& lecture) const {
  const LectureId id = lecture.id;
  writer_.put(copied_edit_key(lecture), "");
  upload_files(files, lecture);
  // Another copy may have stored it during the upload, and an operator edited or removed it.
  const bool created = commit(id, std::nullopt, [&](EditionNumber) { return as_copied(lecture); });
  if (created) writer_.put(copy_note_key(id), copy_note(lecture));
  if (claim_of(id) == kRemoved) {
    // The removal may have come between commit's look and its write.
    clear_away(id);
    if (created) count_write(random_number(), id, {});
    return false;
  }
  // Every description there began as this one, and a file that one drops is never named again.
  if (!created) discard(id, lecture.files(), describe(id).files());
  return created;
}

}  // namespace convoy::media
