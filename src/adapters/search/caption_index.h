#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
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
// thread of its own that yields to all others, so it holds only the courses that are searched.
class CaptionIndex {
 public:
  // Blocks, and may throw.
  using Read = std::function<std::string(LectureId, const std::string& file)>;

  explicit CaptionIndex(Read read);

  // The passages of `lectures`, which go by rising id, that hold all the words. It never waits for
  // the storage. For one thread.
  Found search(std::string_view words, const Lectures& lectures);

 private:
  struct Entry {
    std::string files;  // Whose words the database has.
    std::string failed_files;
    std::chrono::steady_clock::time_point retry_at;
  };

  ScratchDatabase& database_of(LectureId lecture);
  // Those that the database has as they are now. It asks for the others, and counts them.
  Lectures indexed(const Lectures& lectures, std::size_t& unread);
  Moment best_moment(const media::Lecture& lecture, std::int64_t row,
                     const std::vector<Sought>& sought);
  void read_wanted(const std::stop_token& stop);
  void add(const media::Lecture& lecture, Terms& terms);

  const Read read_;
  Terms query_terms_;
  std::mutex mutex_;  // For all below.
  std::condition_variable_any has_work_;
  std::map<LectureId, ScratchDatabase> databases_;
  std::unordered_map<LectureId, Entry> entries_;
  // By the size of the search, so that a course does not wait for a whole library.
  std::map<std::pair<int, LectureId>, std::shared_ptr<const media::Lecture>> wanted_;
  std::jthread reader_;
};

}  // namespace convoy::search
