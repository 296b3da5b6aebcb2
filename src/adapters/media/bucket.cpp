#include "adapters/media/bucket.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <random>

#include "adapters/media/in_parallel.h"
#include "adapters/media/summary.h"
#include "base/core/time.h"

namespace convoy::media {
namespace {

constexpr auto kReadersPatience = 200ms;
constexpr auto kWritersPatience = 30s;
constexpr std::size_t kEditsKept = 16;

const std::string kLogKey = "changed";
const std::string kSummaryKey = "summary";
// Apart from the lectures' files, so that a listing has one entry for each lecture.
const std::string kDescriptions = "descriptions/";
const std::string kClaims = "ids/";
const std::string kRemovalNotes = "removed/";
constexpr std::string_view kRemoved = "removed";
constexpr std::string_view kCopied = "copied";

std::string description_key(LectureId id) { return kDescriptions + std::to_string(id); }
std::string claim_key(LectureId id) { return kClaims + std::to_string(id); }
std::string file_key(LectureId id, const std::string& file) {
  return fmt::format("lectures/{}/{}", id, file);
}

std::uint32_t random_number() { return std::random_device()(); }

Storage::Stamps by_id(const s3::Client& client, const std::string& prefix) {
  Storage::Stamps stamps;
  for (const auto& [key, tag] : client.list(prefix)) {
    if (const auto id = parse_lecture_id(key.substr(prefix.size()))) stamps[*id] = tag;
  }
  return stamps;
}

s3::Object description(const s3::Client& client, LectureId id) {
  auto object = client.get(description_key(id));
  if (!object) throw NoSuchLecture(id, client.url());
  return *std::move(object);
}

std::runtime_error missing(const std::string& key) {
  return std::runtime_error(key + " is missing from the store");
}

class UnknownOutcome : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace

Bucket::Bucket(const s3::Settings& settings, std::filesystem::path local_folder)
    : Storage(std::move(local_folder)),
      reader_(settings, kReadersPatience),
      writer_(settings, kWritersPatience) {}

std::string Bucket::change_mark() const {
  return reader_.get(kLogKey).value_or(s3::Object{}).bytes;
}

std::optional<std::set<LectureId>> Bucket::changed_between(const std::string& earlier,
                                                           const std::string& later) const {
  auto ids = ChangeLog::parse(later).since(ChangeLog::parse(earlier));
  if (!ids && earlier == later) ids.emplace();
  return ids;
}

Storage::Stamps Bucket::stamps() const { return by_id(reader_, kDescriptions); }

Storage::Summary Bucket::summary() const {
  try {
    const auto object = reader_.get(kSummaryKey);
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
      const auto object = reader_.get(description_key(stale[at]));
      latest.at(stale[at]).description = object ? object->bytes : "";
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
  return decode_lecture(id, description(reader_, id).bytes);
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
  const Stamps claims = by_id(writer_, kClaims);
  LectureId id = claims.empty() ? kFirstIngestedLecture : claims.rbegin()->first + 1;
  // By this text a writer knows its own claim, if the store's answer is lost.
  const std::string claim = fmt::format("taken {:08x}{:08x}", random_number(), random_number());
  // A store that ignores the condition would let two writers have one id.
  writer_.put(kClaims + "probe", "taken");
  if (writer_.put_if(kClaims + "probe", claim, std::nullopt)) {
    throw std::runtime_error("the store ignores If-None-Match, so writers could undo each other");
  }
  while (!writer_.put_if(claim_key(id), claim, std::nullopt)) ++id;
  return id;
}

std::string Bucket::claim_of(LectureId id) const {
  return writer_.get(claim_key(id)).value_or(s3::Object{}).bytes;
}

ChangeLog Bucket::change_log(const std::function<void(ChangeLog&)>& change) const {
  for (;;) {
    const std::optional<s3::Object> old = writer_.get(kLogKey);
    ChangeLog log = ChangeLog::parse(old ? old->bytes : "");
    change(log);
    if (writer_.put_if(kLogKey, log.text(), old ? std::optional(old->tag) : std::nullopt)) {
      return log;
    }
  }
}

void Bucket::announce(LectureId id, const std::function<void()>& write) const {
  const std::uint32_t token = random_number();
  change_log([&](ChangeLog& log) { log.begin(token, id); });
  try {
    write();
  } catch (const s3::Undecided& error) {
    throw UnknownOutcome(fmt::format(
        "{}, so lecture {} may or may not have been written; `convoy lectures` will tell",
        error.what(), id));
  }
  try {
    const ChangeLog written = change_log([&](ChangeLog& log) { log.finish(token, id); });
    if (written.count % kSummarySlack == 1) summarise();
  } catch (const std::exception& error) {
    spdlog::warn("the change is made, and nodes see it, but then {}", error.what());
  }
}

void Bucket::tidy_after(LectureId id,
                        const std::function<void(std::set<std::string>&)>& write) const {
  std::set<std::string> files;
  std::exception_ptr failure;
  try {
    write(files);
  } catch (const UnknownOutcome&) {
    throw;
  } catch (const s3::Unavailable&) {
    throw;  // A write that the store has not answered may yet be done, and need its files.
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  try {
    const auto latest = writer_.get(description_key(id));
    const auto named = latest ? decode_lecture(id, latest->bytes).files() : std::set<std::string>();
    for (const std::string& file : files) {
      if (!named.contains(file)) writer_.remove(file_key(id, file));
    }
  } catch (const std::exception& error) {
    spdlog::warn("unused files may be left in {}: {}", file_key(id, ""), error.what());
  }
  if (failure) std::rethrow_exception(failure);
}

bool Bucket::create(const std::filesystem::path& files, const Lecture& lecture) const {
  const LectureId id = lecture.id;
  for (const std::string& file : lecture.files()) writer_.upload(file_key(id, file), files / file);
  // Another copy may have stored it during the upload, and an operator edited or removed it.
  bool created = false;
  announce(id, [&] {
    if (claim_of(id) == kRemoved) return;
    created = writer_.put_if(description_key(id), encode(lecture), std::nullopt);
  });
  return created;
}

LectureId Bucket::publish(const Draft& draft, const Lecture& lecture) const {
  Lecture numbered = lecture;
  if (numbered.id == 0) numbered.id = claim_id();
  tidy_after(numbered.id, [&](std::set<std::string>& files) {
    files = numbered.files();
    create(draft.path(), numbered);  // The id is ours, so any description there began as this one.
  });
  return numbered.id;
}

Lecture Bucket::change(LectureId id, const Draft& draft, const Edit& edit) const {
  const std::uint32_t token = random_number();
  Lecture lecture;
  tidy_after(id, [&](std::set<std::string>& files) {
    for (bool written = false; !written;) {
      const s3::Object old = description(writer_, id);
      lecture = decode_lecture(id, old.bytes);
      if (std::ranges::count(lecture.edits, token) != 0) return;
      files.merge(lecture.files());
      edit(lecture);
      lecture.edits.push_back(token);
      if (lecture.edits.size() > kEditsKept) lecture.edits.erase(lecture.edits.begin());
      for (const std::string& file : lecture.files()) {
        if (files.insert(file).second) writer_.upload(file_key(id, file), draft.path() / file);
      }
      announce(id,
               [&] { written = writer_.put_if(description_key(id), encode(lecture), old.tag); });
    }
  });
  return lecture;
}

void Bucket::remove(LectureId id) const {
  for (const std::string& note : removal_notes(id)) writer_.put(kRemovalNotes + note, "");
  writer_.put(claim_key(id), kRemoved);
  tidy_after(id, [&](std::set<std::string>& files) {
    const std::string folder = file_key(id, "");
    for (const auto& [key, tag] : writer_.list(folder)) files.insert(key.substr(folder.size()));
    announce(id, [&] { writer_.remove(description_key(id)); });
  });
}

void Bucket::copy_from(const MediaFolder& folder,
                       const std::function<void(const Lecture&)>& copied) const {
  if (folder.change_mark().empty()) throw std::runtime_error(folder.name() + " has no lectures");
  // The highest first, so that an ingest into this store takes none of the folder's ids.
  writer_.put_if(claim_key(folder.highest_id()), kCopied, std::nullopt);
  for (const auto& [source, id] : folder.removed()) {
    writer_.put(kRemovalNotes + removal_note(id, source), "");
  }
  const Stamps present = stamps();
  for (const LectureId id : folder.list()) {
    writer_.put_if(claim_key(id), kCopied, std::nullopt);
    const std::string claim = claim_of(id);
    if (claim == kRemoved) continue;
    if (claim != kCopied) {
      throw std::runtime_error(fmt::format("the id {} is another lecture's in {}", id, name()));
    }
    if (present.contains(id)) continue;
    const Lecture lecture = folder.describe(id);
    bool created = false;
    tidy_after(id, [&](std::set<std::string>& files) {
      created = create(folder.path_of(id), lecture);
      // Not before: if this run fails, another may be about to name the same files.
      files = lecture.files();
      // A removal may still have come between create's look and its write.
      if (created && claim_of(id) == kRemoved) {
        announce(id, [&] { writer_.remove(description_key(id)); });
        created = false;
      }
    });
    if (created) copied(lecture);
  }
  summarise();
}

}  // namespace convoy::media
