// Times searches through the captions of a library: search_benchmark [HOURS], by default 12,000.
// An hour has 900 cues of 10 made-up words, drawn from 50,000 by Zipf's law.

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>

#include "adapters/ingest/captions.h"
#include "adapters/search/caption_index.h"

namespace {

using namespace convoy;
using Clock = std::chrono::steady_clock;

constexpr unsigned kWords = 50'000;
constexpr unsigned kCourseLectures = 30;

// Rarer words are longer.
std::string word(unsigned rank) {
  std::mt19937 random(rank);
  std::string letters(2 + std::bit_width(rank) / 2, ' ');
  for (char& letter : letters) letter = static_cast<char>('a' + random() % 26);
  return letters;
}

std::string captions(LectureId lecture, const std::string& /*file*/) {
  static const auto words = [] {
    std::vector<std::string> all(kWords + 1);
    for (unsigned rank = 0; rank <= kWords; ++rank) all[rank] = word(rank) + ' ';
    return all;
  }();
  std::mt19937 random(lecture);
  media::Cues cues;
  for (std::int64_t ms = 0; ms < 3'600'000; ms += 4000) {
    cues.push_back({ms, ms + 4000});
    for (int count = 0; count < 10; ++count) {
      cues.back().text +=
          words[static_cast<unsigned>(std::pow(kWords, std::uniform_real_distribution()(random)))];
    }
  }
  return media::to_webvtt(cues);
}

double ms_since(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

void time_searches(search::CaptionIndex& index, const char* name,
                   const search::Lectures& lectures) {
  std::vector<double> times;
  for (unsigned first = 1; first < kWords; first *= 2) {
    for (const unsigned second : {first, first + 1, 3 * first, 2 * kWords}) {
      for (const unsigned third : {first, first + 2}) {
        const std::string words = fmt::format("{} {} {}", word(first), word(second), word(third));
        const auto start = Clock::now();
        index.search(words, lectures);
        times.push_back(ms_since(start));
      }
    }
  }
  std::ranges::sort(times);
  fmt::print("{} searches of {}: median {:.1f} ms, longest {:.1f} ms\n", times.size(), name,
             times[times.size() / 2], times.back());
}

void time_reading(search::CaptionIndex& index, const char* name, const search::Lectures& lectures) {
  const auto start = Clock::now();
  double longest = 0;
  for (bool unread = true; unread;) {
    const auto asked = Clock::now();
    unread = index.search("", lectures).unread > 0;
    longest = std::max(longest, ms_since(asked));
    if (unread) std::this_thread::sleep_for(std::chrono::microseconds(20) * lectures.size());
  }
  fmt::print("Reading {}: {:.2f} s, with searches of up to {:.1f} ms\n", name,
             ms_since(start) / 1000, longest);
}

}  // namespace

int main(int count, char** arguments) {
  const unsigned hours =
      std::max<unsigned>(count > 1 ? std::stoul(arguments[1]) : 12'000, kCourseLectures);
  search::Lectures library;
  search::Lectures course;
  for (unsigned at = 0; at < hours; ++at) {
    library.push_back(
        std::make_shared<media::Lecture>(media::Lecture{.id = media::kFirstIngestedLecture + at,
                                                        .recording = {.frames = 90'000},
                                                        .captions = {{"en", "a.vtt"}}}));
    if (at % (hours / kCourseLectures) == 0) course.push_back(library.back());
  }
  captions(0, "");
  search::CaptionIndex index(captions);
  time_reading(index, "a course", course);
  time_reading(index, "the library", library);
  time_searches(index, "a course", course);
  time_searches(index, "the library", library);
}
