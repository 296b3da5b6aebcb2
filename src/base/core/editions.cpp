#include "base/core/editions.h"

#include <algorithm>
#include <functional>
#include <iterator>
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

// Those that a later one of the same lecture follows go first.
void limit(std::set<std::pair<LectureId, EditionNumber>>& closings,
           std::set<std::pair<LectureId, EditionNumber>>& news) {
  const auto drop = [&](auto closing) {
    news.erase(*closing);
    return closings.erase(closing);
  };
  const auto too_many = [&] { return closings.size() > Editions::kClosingsKept; };
  for (auto each = closings.begin(); too_many() && std::next(each) != closings.end();)
    each = std::next(each)->first == each->first ? drop(each) : std::next(each);
  while (too_many()) drop(closings.begin());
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
  for (const std::uint64_t mark : other.cancelled) {
    if (cancelled.insert(mark).second) news.cancelled.insert(mark);
  }
  for (; cancelled.size() > kCancelledKept; cancelled.erase(cancelled.begin()))
    news.cancelled.erase(*cancelled.begin());
  Editions closed = merge_closings(other);
  news.closings = std::move(closed.closings);
  news.removals = std::move(closed.removals);
  news.generation = closed.generation;
  if (news.generation != 0) {
    for (auto& [id, edition] : lectures) edition.merge({}, generation);
  }
  for (const auto& [id, edition] : other.lectures) {
    if (Edition& own = lectures[id]; own.merge(edition, generation)) news.lectures[id] = own;
  }
  trim();
  std::erase_if(news.lectures, [&](const auto& entry) { return !lectures.contains(entry.first); });
  if (news.empty()) return news;
  news.library = library;
  news.adopted = adopted;
  return news;
}

Editions Editions::merge_closings(const Editions& other) {
  Editions news;
  if (other.generation > generation) {
    news.generation = generation = other.generation;
    std::erase_if(removals, [this](const auto& entry) { return entry.second < generation; });
  }
  auto next = closings.begin();  // Both are in order, so a long list takes one pass.
  const auto close = [&](LectureId id, EditionNumber number) {
    const std::size_t before = closings.size();
    next = std::next(closings.insert(next, {id, number}));
    if (closings.size() > before) news.closings.emplace_hint(news.closings.end(), id, number);
  };
  const auto remove = [&](LectureId id, EditionNumber number) {
    if (number >= generation && number > removal_of(id)) news.removals[id] = removals[id] = number;
  };
  for (const auto& [id, number] : other.closings) close(id, number);
  for (const auto& [id, number] : other.removals) remove(id, number);
  for (const auto& [id, edition] : other.lectures) {
    if (edition.closed != 0)
      edition.removed ? remove(id, edition.closed) : close(id, edition.closed);
  }
  limit(closings, news.closings);
  while (removals.size() > kClosingsKept) {
    news.removals.erase(removals.begin()->first);
    removals.erase(removals.begin());
  }
  return news;
}

std::vector<EditionNumber> Editions::closings_of(LectureId id) const {
  std::vector<EditionNumber> numbers;
  for (auto at = closings.lower_bound({id, 0}); at != closings.end() && at->first == id; ++at)
    numbers.push_back(at->second);
  return numbers;
}

EditionNumber Editions::removal_of(LectureId id) const {
  const auto found = removals.find(id);
  return found == removals.end() ? 0 : found->second;
}

void Editions::forget_library() {
  Editions kept{.highest_lecture = adopted == 0 ? 0 : last_lecture(), .cancelled = cancelled};
  if (adopted != 0 && library == kUnnamedLibrary) kept.closings = std::move(closings);
  *this = std::move(kept);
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
  for (const auto& [id, closing] : closings) number = std::max(number, closing);
  for (const auto& [id, removal] : removals) number = std::max(number, removal);
  return number;
}

}  // namespace convoy
