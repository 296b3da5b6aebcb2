#include "base/core/editions.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>
#include <vector>

namespace convoy {
namespace {

// Requires more than kKept. The id settles a tie, so that every node keeps the same.
auto lowest_kept(const Editions& editions, EditionNumber Edition::*field) {
  std::vector<std::pair<EditionNumber, LectureId>> ranks;
  ranks.reserve(editions.lectures.size());
  for (const auto& [id, edition] : editions.lectures) ranks.emplace_back(edition.*field, id);
  const auto last = ranks.begin() + Editions::kKept - 1;
  std::ranges::nth_element(ranks, last, std::greater());
  return *last;
}

}  // namespace

bool Edition::merge(const Edition& other, EditionNumber generation) {
  const Edition before = *this;
  auto own = std::tie(number, removed, recording);
  if (const auto others = std::tie(other.number, other.removed, other.recording); others > own) {
    own = others;
  }
  closed = std::max(closed, other.closed);
  if (closed < generation) closed = 0;
  if (number == 0 || number < generation) *this = {};
  return *this != before;
}

Editions Editions::merge(const Editions& other) {
  Editions news;
  if (!agrees_with(other.library)) {
    if (other.adopted <= adopted) return news;
    forget_library();
  }
  if (other.library != 0 && (library == 0 || other.adopted > adopted)) {
    news.library = library = other.library;
    adopted = other.adopted;
  }
  if (other.highest_lecture > highest_lecture)
    news.highest_lecture = highest_lecture = other.highest_lecture;
  if (other.generation > generation) {
    news.generation = generation = other.generation;
    for (auto& [id, edition] : lectures) edition.merge({}, generation);
  }
  for (const auto& [id, edition] : other.lectures) {
    if (Edition& own = lectures[id]; own.merge(edition, generation)) news.lectures[id] = own;
  }
  news.closings = merge_closings(other);
  trim();
  std::erase_if(news.lectures, [&](const auto& entry) { return !lectures.contains(entry.first); });
  if (news.empty()) return news;
  news.library = library;
  news.adopted = adopted;
  return news;
}

std::map<LectureId, EditionNumber> Editions::merge_closings(const Editions& other) {
  std::map<LectureId, EditionNumber> news;
  auto next = closings.begin();  // Both are in order, so a long list takes one pass.
  const auto raise = [&](LectureId id, EditionNumber number) {
    next = closings.try_emplace(next, id);
    if (number > next->second) news[id] = next->second = number;
    ++next;
  };
  for (const auto& [id, number] : other.closings) raise(id, number);
  for (const auto& [id, edition] : other.lectures) {
    if (edition.closed != 0 && !edition.removed) raise(id, edition.closed);
  }
  while (closings.size() > kClosingsKept) {
    news.erase(closings.begin()->first);
    closings.erase(closings.begin());
  }
  return news;
}

EditionNumber Editions::closing_of(LectureId id) const {
  const auto found = closings.find(id);
  return found == closings.end() ? 0 : found->second;
}

LectureId Editions::last_lecture() const {
  return std::max(highest_lecture, lectures.empty() ? 0 : lectures.rbegin()->first);
}

void Editions::trim() {
  std::erase_if(lectures, [](const auto& entry) { return entry.second.number == 0; });
  if (lectures.size() <= kKept) return;
  const auto changed = lowest_kept(*this, &Edition::number);
  const auto closed = lowest_kept(*this, &Edition::closed);
  std::erase_if(lectures, [&](const auto& entry) {
    const auto& [id, edition] = entry;
    return std::pair(edition.number, id) < changed &&
           (edition.closed == 0 || std::pair(edition.closed, id) < closed);
  });
}

EditionNumber Editions::highest() const {
  EditionNumber number = generation;
  for (const auto& [id, edition] : lectures) number = std::max(number, edition.number);
  return number;
}

}  // namespace convoy
