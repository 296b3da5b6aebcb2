#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <set>
#include <span>
#include <thread>

#include "adapters/media/lecture.h"
#include "adapters/search/scratch_database.h"
#include "adapters/search/terms.h"

namespace convoy::search {

inline constexpr std::size_t kMostLectures = 48;
inline constexpr std::size_t kMostMomentsOfALecture = 5;

using Lectures = std::vector<std::shared_ptr<const media::Lecture>>;

struct Moment {
  Frame frame = 0;
  std::string text;
  std::string language;
};

struct Found {
  struct InLecture {
    std::shared_ptr<const media::Lecture> lecture;
    std::vector<Moment> moments;  // The first few, in order.
  };

  std::vector<InLecture> lectures;
  bool more = false;
  // How many were not searched, as their captions are still to be read, or cannot be.
  std::size_t unread = 0;
};

// Finds where words are spoken. It reads a lecture's captions when a search first covers it, on a
// thread of its own, so it holds only the courses that are searched. That thread writes a little at
// a time, and lectures with much text take turns with the others.
class CaptionIndex {
 public:
  // Blocks, and may throw.
  using Read = std::function<std::string(LectureId, const std::string& file)>;

  explicit CaptionIndex(Read read);

  // The passages of `lectures`, which go by rising id, that hold all the words. It never waits for
  // the storage. For one thread. Of tracks that share a moment, one in `language` gives it, or
  // else the first.
  Found search(std::string_view words, const Lectures& lectures, std::string_view language = {});

 private:
  using Row = std::int64_t;

  // How far a lecture's captions have been read.
  struct Progress {
    std::shared_ptr<const media::Lecture> lecture;  // Null once they all have.
    std::optional<Row> next;                        // Nothing until its earlier rows are deleted.
  };
  struct Entry {
    std::string sources;
    Progress progress;
    int turns = 0;
    std::chrono::steady_clock::time_point retry_at;
  };
  struct Query {
    std::vector<Sought> words;
    std::string pattern;
    std::string_view language;
  };

  std::unique_lock<std::mutex> take_lock();
  ScratchDatabase& database_of(LectureId lecture);
  // Those that the database has as they are now. It asks for the others, and counts them.
  Lectures indexed(const Lectures& lectures, std::size_t& unread);
  // Finds at least the first few of each track. No later lecture has any before the returned row.
  Row find_moments(const media::Lecture& lecture, const Query& query,
                   std::map<Frame, Moment>& moments);
  void read_wanted(const std::stop_token& stop);
  Progress take_turn(Progress progress, Terms& terms);
  // Deletes some of its rows, and returns their size.
  std::size_t delete_batch(LectureId lecture);
  void insert_batch(LectureId lecture, Row first, std::span<const std::string> stretches);

  const Read read_;
  std::mutex queue_;  // Held by whoever waits for `mutex_`, so that the other cannot overtake.
  std::mutex mutex_;  // For all below.
  std::condition_variable_any has_work_;
  std::map<LectureId, ScratchDatabase> databases_;
  std::unordered_map<LectureId, Entry> entries_;
  // By the size of the search and the turns that it has had, so that a course waits neither for a
  // whole library nor for another's large files.
  std::set<std::pair<int, LectureId>> wanted_;
  std::jthread reader_;
};

}  // namespace convoy::search
