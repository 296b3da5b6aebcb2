#include "adapters/search/caption_index.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <bit>
#include <utility>

#include "adapters/search/passages.h"

namespace convoy::search {
namespace {

using media::Lecture;

// A row's number is its lecture, then its track, then its stretch.
constexpr int kStretchBits = 18;
constexpr int kTrackBits = 10;
// A search waits while SQLite reorganises one, which for a whole library takes seconds.
constexpr LectureId kLecturesOfADatabase = 128;
constexpr std::chrono::seconds kRetryAfter{30};
// That of the searches, which wait for it while it writes a batch.
constexpr int kNiceness = 10;
constexpr std::int64_t kRowsAtOnce = 8;
constexpr std::size_t kBatchBytes = 128 << 10;
constexpr std::size_t kTurnBytes = 1 << 20;

std::int64_t first_row(std::int64_t lecture) { return lecture << (kTrackBits + kStretchBits); }

// What a lecture's rows are made from. A file never changes, so its name stands for it.
std::string sources_of(const Lecture& lecture) {
  std::string sources = std::to_string(lecture.recording.frames);
  for (const media::CaptionTrack& track : lecture.captions) sources += '/' + track.file;
  return sources;
}

// Of two languages' tags. The same is better than one of another region.
int likeness(std::string_view one, std::string_view other) {
  if (one == other) return 2;
  return one.substr(0, one.find('-')) == other.substr(0, other.find('-')) ? 1 : 0;
}

}  // namespace

CaptionIndex::CaptionIndex(Read read)
    : read_(std::move(read)), reader_(std::bind_front(&CaptionIndex::read_wanted, this)) {}

ScratchDatabase& CaptionIndex::database_of(LectureId lecture) {
  const LectureId part = lecture / kLecturesOfADatabase;
  if (const auto found = databases_.find(part); found != databases_.end()) return found->second;
  ScratchDatabase database;
  database.run("PRAGMA journal_mode = MEMORY");
  database.run("CREATE TABLE stretches (row INTEGER PRIMARY KEY, lines)");
  // Without an index of its own, all of a prefix's words are gathered anew at every step.
  static_assert(kShortestPrefix == 4 && kLongestTerm == 12);
  database.run(
      "CREATE VIRTUAL TABLE spoken USING fts5(terms, content='', columnsize=0, detail=none, "
      "tokenize=ascii, prefix='4 5 6 7 8 9 10 11')");
  return databases_.emplace(part, std::move(database)).first->second;
}

std::unique_lock<std::mutex> CaptionIndex::take_lock() {
  const std::scoped_lock waiting(queue_);
  return std::unique_lock(mutex_);
}

Found CaptionIndex::search(std::string_view words, const Lectures& lectures,
                           std::string_view language) {
  Query query{.words = Sought::in(words), .language = language};
  for (const Sought& word : query.words)
    query.pattern += (query.pattern.empty() ? "" : "AND ") + word.pattern();
  Found found;
  const auto lock = take_lock();
  const Lectures known = indexed(lectures, found.unread);
  // Each step skips both the lectures that lack the words and those that are not asked for.
  for (auto next = known.begin(); next != known.end() && !query.words.empty();) {
    const auto& lecture = *next;
    std::map<Frame, Moment> moments;
    next = std::ranges::upper_bound(next + 1, known.end(), find_moments(*lecture, query, moments),
                                    {}, [](const auto& one) { return first_row(one->id + 1LL); });
    if (moments.empty()) continue;
    found.more = found.lectures.size() == kMostLectures;
    if (found.more) break;
    found.lectures.push_back({lecture});
    std::vector<Moment>& first_few = found.lectures.back().moments;
    for (auto& [frame, moment] : moments) {
      if (first_few.size() < kMostMomentsOfALecture) first_few.push_back(std::move(moment));
    }
  }
  return found;
}

Lectures CaptionIndex::indexed(const Lectures& lectures, std::size_t& unread) {
  const auto now = std::chrono::steady_clock::now();
  Lectures known;
  for (const auto& lecture : lectures) {
    if (lecture->captions.empty()) continue;
    const std::string sources = sources_of(*lecture);
    Entry& entry = entries_[lecture->id];
    if (entry.sources != sources) entry = {sources, {lecture}};
    if (!entry.progress.lecture) {
      known.push_back(lecture);
      continue;
    }
    ++unread;
    if (now >= entry.retry_at)
      wanted_.emplace(std::bit_width(lectures.size()) + entry.turns, lecture->id);
  }
  if (!wanted_.empty()) has_work_.notify_one();
  return known;
}

// The index names the stretches that may have a passage, and their own terms decide.
CaptionIndex::Row CaptionIndex::find_moments(const Lecture& lecture, const Query& query,
                                             std::map<Frame, Moment>& moments) {
  ScratchDatabase& database = database_of(lecture.id);
  std::map<Row, std::set<Frame>> frames_by_track;
  for (Row from = first_row(lecture.id);;) {
    std::vector<Row> rows;
    database.run("SELECT rowid FROM spoken(?) WHERE rowid >= ? ORDER BY rowid LIMIT ?",
                 {query.pattern, from, kRowsAtOnce},
                 [&](Row row, std::string_view) { rows.push_back(row); });
    for (const Row row : rows) {
      if (row >= first_row(lecture.id + 1LL)) return row;
      if (row < from) continue;
      const Row track = (row - first_row(lecture.id)) >> kStretchBits;
      std::set<Frame>& frames = frames_by_track[track];
      database.run("SELECT * FROM stretches WHERE row = ?", {row},
                   [&](Row, std::string_view stretch) {
                     for (const auto& [begin, text] : passages_with(query.words, stretch)) {
                       const Frame frame =
                           std::clamp(begin, lecture.bounds().first, lecture.bounds().end - 1);
                       frames.insert(frame);
                       const Moment moment{frame, text, lecture.captions.at(track).language};
                       Moment& kept = moments.emplace(frame, moment).first->second;
                       if (likeness(moment.language, query.language) >
                           likeness(kept.language, query.language))
                         kept = moment;
                     }
                   });
      from = row + 1;
      if (frames.size() < kMostMomentsOfALecture) continue;
      if (track + 1 == std::ssize(lecture.captions)) return from;
      from = first_row(lecture.id) + ((track + 1) << kStretchBits);
    }
    // The next database may have more.
    if (std::ssize(rows) < kRowsAtOnce)
      return first_row((lecture.id / kLecturesOfADatabase + 1LL) * kLecturesOfADatabase);
  }
}

void CaptionIndex::read_wanted(const std::stop_token& stop) {
  ::setpriority(PRIO_PROCESS, 0, kNiceness);  // On Linux, of this thread alone.
  Terms terms;
  while (!stop.stop_requested()) {
    auto lock = take_lock();
    if (!has_work_.wait(lock, stop, [&] { return !wanted_.empty(); })) return;
    const auto [rank, id] = wanted_.extract(wanted_.begin()).value();
    Entry& entry = entries_[id];
    const Progress before = entry.progress;
    if (!before.lecture || std::chrono::steady_clock::now() < entry.retry_at) continue;
    ++entry.turns;
    lock.unlock();
    std::optional<Progress> after;
    try {
      after = take_turn(before, terms);
    } catch (const std::exception& error) {
      spdlog::error("cannot search the captions of lecture {}: {}", id, error.what());
    }
    lock = take_lock();
    if (entry.progress.lecture != before.lecture) continue;  // It has other captions by now.
    entry.progress = after.value_or(Progress{before.lecture});
    if (!after) {
      entry.retry_at = std::chrono::steady_clock::now() + kRetryAfter;
    } else if (after->lecture) {
      wanted_.emplace(rank + 1, id);
    }
  }
}

CaptionIndex::Progress CaptionIndex::take_turn(Progress progress, Terms& terms) {
  const Lecture& lecture = *progress.lecture;
  std::size_t spent = 0;
  while (!progress.next) {
    if (spent >= kTurnBytes) return progress;
    const std::size_t deleted = delete_batch(lecture.id);
    if (deleted == 0) progress.next = first_row(lecture.id);
    spent += deleted;
  }
  Row& next = *progress.next;
  const auto tracks = std::min<Row>(std::ssize(lecture.captions), 1 << kTrackBits);
  for (Row track = (next - first_row(lecture.id)) >> kStretchBits; track < tracks; ++track) {
    const Stretches stretches(read_(lecture.id, lecture.captions[track].file),
                              lecture.recording.frames);
    if (stretches.size() >= 1 << kStretchBits) throw std::runtime_error("they have too many cues");
    const Row first = first_row(lecture.id) + (track << kStretchBits);
    next = std::max(next, first);
    for (std::size_t at = next - first; at < stretches.size();) {
      if (spent >= kTurnBytes) return progress;
      std::vector<std::string> batch;
      for (const std::size_t full = spent + kBatchBytes; at < stretches.size() && spent < full;
           ++at)
        spent += batch.emplace_back(stretches.encode(at, terms)).size();
      insert_batch(lecture.id, next, batch);
      next += std::ssize(batch);
    }
  }
  return {};
}

std::size_t CaptionIndex::delete_batch(LectureId lecture) {
  const auto lock = take_lock();
  ScratchDatabase& database = database_of(lecture);
  std::size_t bytes = 0;
  bool found = true;
  const auto unindex = [&](Row row, std::string_view stretch) {
    database.run("INSERT INTO spoken(spoken, rowid, terms) VALUES ('delete', ?, ?)",
                 {row, index_terms(stretch)});
    bytes += stretch.size();
    found = true;
  };
  database.transact([&] {
    while (std::exchange(found, false) && bytes < kBatchBytes) {
      database.run(
          "DELETE FROM stretches WHERE row = "
          "(SELECT min(row) FROM stretches WHERE row >= ? AND row < ?) RETURNING *",
          {first_row(lecture), first_row(lecture + 1LL)}, unindex);
    }
  });
  return bytes;
}

void CaptionIndex::insert_batch(LectureId lecture, Row first,
                                std::span<const std::string> stretches) {
  const auto lock = take_lock();
  ScratchDatabase& database = database_of(lecture);
  database.transact([&] {
    for (Row row = first; const std::string& stretch : stretches) {
      database.run("INSERT INTO stretches VALUES (?, CAST(? AS BLOB))", {row, stretch});
      database.run("INSERT INTO spoken(rowid, terms) VALUES (?, ?)", {row++, index_terms(stretch)});
    }
  });
}

}  // namespace convoy::search
