#include "adapters/media/change_log.h"

#include <algorithm>

#include "adapters/media/edition_json.h"

namespace convoy::media {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeLog::Write, token, id, begun_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChangeLog, epoch, count, latest, unfinished,
                                                editions, generation, library)

ChangeLog ChangeLog::parse(const std::string& text) {
  try {
    auto log = nlohmann::json::parse(text).get<ChangeLog>();
    return log.editions.size() <= log.latest.size() ? log : ChangeLog();
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

std::string ChangeLog::text() const { return nlohmann::json(*this).dump(); }

void ChangeLog::begin(std::uint32_t token, LectureId id) {
  if (epoch == 0) epoch = token | 1;
  if (std::ranges::count(unfinished, token, &Write::token) == 0) {
    unfinished.push_back({token, id, count});
  }
}

void ChangeLog::finish(std::uint32_t token, LectureId id, const Edition& edition) {
  begin(token, id);
  ++count;
  latest.push_back(id);
  if (latest.size() > kKept) latest.erase(latest.begin());
  editions.push_back(edition);
  if (editions.size() > kEditionsKept) editions.erase(editions.begin());
  // By then every node has read what an abandoned write left.
  std::erase_if(unfinished, [&](const Write& write) {
    return write.token == token || count - write.begun_at > kKept;
  });
}

std::optional<std::set<LectureId>> ChangeLog::since(const ChangeLog& earlier) const {
  if (epoch == 0 || epoch != earlier.epoch || count < earlier.count ||
      count - earlier.count > latest.size()) {
    return std::nullopt;
  }
  return std::set<LectureId>(latest.end() - static_cast<std::ptrdiff_t>(count - earlier.count),
                             latest.end());
}

Editions ChangeLog::newest() const {
  Editions all{.generation = generation};
  for (std::size_t back = 1; back <= editions.size(); ++back) {
    all.lectures[latest[latest.size() - back]].merge(editions[editions.size() - back], generation);
  }
  all.trim();
  return all;
}

std::set<LectureId> ChangeLog::under_way() const {
  std::set<LectureId> ids;
  for (const Write& write : unfinished) ids.insert(write.id);
  return ids;
}

}  // namespace convoy::media
