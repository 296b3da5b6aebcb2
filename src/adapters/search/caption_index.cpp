#include "adapters/search/caption_index.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <bit>
#include <boost/regex.hpp>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/character_reference.h"
#include "adapters/ingest/text.h"
#include "base/core/little_endian.h"

namespace convoy::search {
namespace {

using media::Lecture;

// A passage also has the next one's first cue, as a phrase may run on into that.
constexpr std::size_t kCuesOfAPassage = 4;
// A row's number is its lecture, then its track, then its passage.
constexpr int kPassageBits = 18;
constexpr int kTrackBits = 10;
// A search waits while SQLite reorganises one, which for a whole library takes seconds.
constexpr LectureId kLecturesOfADatabase = 128;
constexpr std::chrono::seconds kRetryAfter{30};
constexpr int kNiceness = 19;

std::int64_t first_row(std::int64_t lecture) { return lecture << (kTrackBits + kPassageBits); }

// A file never changes, so the names tell whether the captions have.
std::string caption_files(const Lecture& lecture) {
  std::string names;
  for (const media::CaptionTrack& track : lecture.captions) names += track.file + '/';
  return names;
}

std::string plain_text(const std::string& cue_text) {
  static const boost::regex special(R"(<[^<>]*>|(&#?\w+;)|(\n))");
  return boost::regex_replace(cue_text, special, [](const boost::smatch& found) -> std::string {
    if (!found[1].matched) return found[2].matched ? " " : "";
    const std::string text = media::referenced_text(found[1]);
    return text.empty() ? found.str() : text;
  });
}

// A passage is stored as its lines, each with its frame and length.
struct Line {
  Frame frame = 0;
  std::string_view text;
};

std::string encode(const media::Cue& cue) {
  const std::string text = plain_text(cue.text);
  std::string line;
  little_endian::put(line, static_cast<Frame>((cue.begin_ms * kFramesPerSecond + 999) / 1000));
  little_endian::put(line, static_cast<std::uint32_t>(text.size()));
  return line + text;
}

std::vector<Line> lines_of(std::string_view passage) {
  std::vector<Line> lines;
  while (!passage.empty()) {
    const auto frame = little_endian::take<Frame>(passage);
    const auto size = little_endian::take<std::uint32_t>(passage);
    lines.push_back({frame, passage.substr(0, size)});
    passage.remove_prefix(size);
  }
  return lines;
}

std::string terms_of(std::string_view passage, Terms& terms) {
  std::string all;
  for (const Line& line : lines_of(passage)) all += terms.of(line.text);
  return all;
}

std::vector<std::string> passages_of(const std::string& webvtt, Frame frames) {
  std::vector<std::string> passages;
  for (std::size_t at = 0; const media::Cue& cue : media::from_webvtt(webvtt)) {
    if (cue.begin_ms * kFramesPerSecond >= std::int64_t{frames} * 1000) break;
    const std::string line = encode(cue);
    if (!passages.empty()) passages.back() += line;
    if (at++ % kCuesOfAPassage == 0) passages.push_back(line);
  }
  return passages;
}

}  // namespace

CaptionIndex::CaptionIndex(Read read)
    : read_(std::move(read)), reader_(std::bind_front(&CaptionIndex::read_wanted, this)) {}

ScratchDatabase& CaptionIndex::database_of(LectureId lecture) {
  const LectureId part = lecture / kLecturesOfADatabase;
  if (const auto found = databases_.find(part); found != databases_.end()) return found->second;
  ScratchDatabase database;
  database.run("PRAGMA journal_mode = MEMORY");
  database.run("CREATE TABLE passages (row INTEGER PRIMARY KEY, lines)");
  // Without an index of its own, all of a prefix's words are gathered anew at every step.
  static_assert(kShortestPrefix == 4 && kLongestTerm == 12);
  database.run(
      "CREATE VIRTUAL TABLE spoken USING fts5(terms, content='', columnsize=0, detail=none, "
      "tokenize=ascii, prefix='4 5 6 7 8 9 10 11')");
  return databases_.emplace(part, std::move(database)).first->second;
}

Found CaptionIndex::search(std::string_view words, const Lectures& lectures) {
  const std::vector<Sought> sought = Sought::among(query_terms_.of(words));
  std::string pattern;
  for (const Sought& word : sought) pattern += word.pattern();
  Found found;
  const std::scoped_lock lock(mutex_);
  const Lectures known = indexed(lectures, found.unread);
  // Each step skips both the lectures that lack the words and those that are not asked for.
  for (auto next = known.begin(); next != known.end() && !sought.empty();) {
    const auto& lecture = *next;
    std::vector<std::int64_t> rows;
    database_of(lecture->id)
        .run("SELECT rowid FROM spoken(?) WHERE rowid >= ? ORDER BY rowid LIMIT ?",
             {pattern, first_row(lecture->id), std::int64_t{kMostMomentsOfALecture}},
             [&](std::int64_t row, std::string_view) { rows.push_back(row); });
    // The next database may have more.
    rows.push_back(first_row((lecture->id / kLecturesOfADatabase + 1LL) * kLecturesOfADatabase));
    const auto end_of = [](const auto& one) { return first_row(one->id + 1LL); };
    next = std::ranges::upper_bound(next + 1, known.end(), rows.front(), {}, end_of);
    std::map<Frame, Moment> moments;
    for (const std::int64_t row : rows) {
      if (row >= end_of(lecture)) break;
      const Moment moment = best_moment(*lecture, row, sought);
      moments.emplace(moment.frame, moment);
    }
    if (moments.empty()) continue;
    found.more = found.lectures.size() == kMostLectures;
    if (found.more) break;
    found.lectures.push_back({lecture});
    for (auto& [frame, moment] : moments)
      found.lectures.back().moments.push_back(std::move(moment));
  }
  return found;
}

Lectures CaptionIndex::indexed(const Lectures& lectures, std::size_t& unread) {
  const auto now = std::chrono::steady_clock::now();
  Lectures known;
  for (const auto& lecture : lectures) {
    if (lecture->captions.empty()) continue;
    const std::string files = caption_files(*lecture);
    const Entry& entry = entries_[lecture->id];
    if (entry.files == files) {
      known.push_back(lecture);
      continue;
    }
    ++unread;
    if (entry.failed_files != files || now >= entry.retry_at) {
      wanted_[{std::bit_width(lectures.size()), lecture->id}] = lecture;
    }
  }
  if (!wanted_.empty()) has_work_.notify_one();
  return known;
}

// The line with most of the words, and the next one too if that has others.
Moment CaptionIndex::best_moment(const Lecture& lecture, std::int64_t row,
                                 const std::vector<Sought>& sought) {
  const auto count_in = [&](std::string_view text) {
    const std::string terms = query_terms_.of(text);
    return std::ranges::count_if(sought, [&](const Sought& word) { return word.is_in(terms); });
  };
  Moment best{.language =
                  lecture.captions.at((row - first_row(lecture.id)) >> kPassageBits).language};
  std::ptrdiff_t most = 0;
  const auto consider = [&](Frame frame, std::string_view text) {
    if (most == std::ssize(sought) || count_in(text) <= most) return;
    most = count_in(text);
    best.frame = std::clamp(frame, lecture.bounds().first, lecture.bounds().end - 1);
    best.text = media::as_title(text);
  };
  database_of(lecture.id)
      .run("SELECT * FROM passages WHERE row = ?", {row}, [&](auto, std::string_view passage) {
        const std::vector<Line> lines = lines_of(passage);
        for (const Line& line : lines) consider(line.frame, line.text);
        for (std::size_t at = 1; at < lines.size(); ++at) {
          consider(lines[at - 1].frame, fmt::format("{} {}", lines[at - 1].text, lines[at].text));
        }
      });
  return best;
}

void CaptionIndex::read_wanted(const std::stop_token& stop) {
  std::ignore = ::nice(kNiceness);  // On Linux it applies to this thread alone.
  Terms terms;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!has_work_.wait(lock, stop, [&] { return !wanted_.empty(); })) return;
    const auto lecture = wanted_.extract(wanted_.begin()).mapped();
    if (entries_[lecture->id].files == caption_files(*lecture)) continue;
    lock.unlock();
    try {
      add(*lecture, terms);
    } catch (const std::exception& error) {
      spdlog::error("cannot search the captions of lecture {}: {}", lecture->id, error.what());
      lock.lock();
      entries_[lecture->id].failed_files = caption_files(*lecture);
      entries_[lecture->id].retry_at = std::chrono::steady_clock::now() + kRetryAfter;
    }
  }
}

void CaptionIndex::add(const Lecture& lecture, Terms& terms) {
  std::vector<std::tuple<std::int64_t, std::string, std::string>> rows;
  const auto tracks = std::min<std::int64_t>(std::ssize(lecture.captions), 1 << kTrackBits);
  for (std::int64_t track = 0; track < tracks; ++track) {
    const std::string webvtt = read_(lecture.id, lecture.captions[track].file);
    const auto passages = passages_of(webvtt, lecture.recording.frames);
    if (passages.size() > 1 << kPassageBits) throw std::runtime_error("they have too many cues");
    std::int64_t row = first_row(lecture.id) + (track << kPassageBits);
    for (const std::string& passage : passages)
      rows.emplace_back(row++, passage, terms_of(passage, terms));
  }
  const std::scoped_lock lock(mutex_);
  ScratchDatabase& database = database_of(lecture.id);
  database.transact([&] {
    database.run("DELETE FROM passages WHERE row >= ? AND row < ? RETURNING *",
                 {first_row(lecture.id), first_row(lecture.id + 1LL)},
                 [&](std::int64_t row, std::string_view passage) {
                   database.run("INSERT INTO spoken(spoken, rowid, terms) VALUES ('delete', ?, ?)",
                                {row, terms_of(passage, terms)});
                 });
    for (const auto& [row, passage, its_terms] : rows) {
      database.run("INSERT INTO passages VALUES (?, CAST(? AS BLOB))", {row, passage});
      database.run("INSERT INTO spoken(rowid, terms) VALUES (?, ?)", {row, its_terms});
    }
  });
  entries_[lecture.id] = {.files = caption_files(lecture)};
}

}  // namespace convoy::search
