#include "adapters/media/change_log.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace convoy::media {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeLog::Write, token, id, begun_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeLog::Closing, edit, id, count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeLog, epoch, count, latest, unfinished, closings)

ChangeLog ChangeLog::parse(const std::string& text) {
  try {
    auto fields = nlohmann::json::parse(text);
    fields.emplace("closings", nlohmann::json::array());
    return fields.get<ChangeLog>();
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

void ChangeLog::finish(std::uint32_t token, LectureId id,
                       std::optional<std::uint32_t> closing_edit) {
  begin(token, id);
  ++count;
  latest.push_back(id);
  if (latest.size() > kKept) latest.erase(latest.begin());
  if (closing_edit) closings.push_back({*closing_edit, id, count});
  std::erase_if(closings, [&](const Closing& closing) { return count - closing.count >= kKept; });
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

std::map<LectureId, std::uint32_t> ChangeLog::closed_since(const ChangeLog& earlier) const {
  std::map<LectureId, std::uint32_t> edits;
  if (!since(earlier)) return edits;
  for (const Closing& closing : closings) {
    if (closing.count > earlier.count) edits[closing.id] = closing.edit;
  }
  return edits;
}

std::set<LectureId> ChangeLog::under_way() const {
  std::set<LectureId> ids;
  for (const Write& write : unfinished) ids.insert(write.id);
  return ids;
}

}  // namespace convoy::media
