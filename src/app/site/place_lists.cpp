#include "app/site/place_lists.h"

#include <nlohmann/json.hpp>

#include "app/site/lecture_lists.h"
#include "app/site/lecture_site.h"
#include "base/core/promises.h"

namespace convoy {
namespace {

// So much of the allowance may be spent at once.
constexpr Duration kBurst = 250ms;

// Empty if the text is anything but ids with commas between them.
std::set<LectureId> parse_ids(std::string_view text) {
  std::set<LectureId> ids;
  while (const auto id = take_id(text)) {
    ids.insert(*id);
    if (text.empty()) return ids;
    if (!text.starts_with(',')) break;
    text.remove_prefix(1);
  }
  return {};
}

nlohmann::json latest_place(const PositionRecord& record) {
  const auto places = record.shown();
  if (places.empty()) return nullptr;
  return {{"frame", places.front().frame}, {"time", places.front().time / (1s / 1us)}};
}

}  // namespace

void PlaceLists::answer(Time now, const Grant& grant, net::HttpFields query,
                        const net::HttpReply& reply) {
  std::set<LectureId> ids = parse_ids(query["lectures"]);
  if (ids.empty() || ids.size() > kPageLectures) {
    return reply(
        net::text_response(400, "`lectures` must be 1 to 48 ids, with commas between them"));
  }
  if (spent_until_ > now + kBurst) {
    return reply(net::text_response(429, "Too many requests at once: try again shortly"));
  }
  spent_until_ =
      std::max(spent_until_, now) + Duration(1s) * std::ssize(ids) / std::int64_t{kReadsASecond};
  std::erase_if(ids, [&](LectureId id) { return refuse_lecture(library_, grant, id).has_value(); });
  struct Gathered {
    std::size_t awaited;
    nlohmann::json answer{{"places", nlohmann::json::object()}};
  };
  const auto gathered = std::make_shared<Gathered>(Gathered{ids.size()});
  if (ids.empty()) reply({.body = gathered->answer.dump()});
  for (const LectureId id : ids) {
    store_.read(now, {grant.student, id}, now + promise::kLongestSave,
                [gathered, id, reply](Time, const PositionStore::Result& result) {
                  if (result.quorum) {
                    gathered->answer["places"][std::to_string(id)] =
                        latest_place(result.record.value_or(PositionRecord()));
                  }
                  if (--gathered->awaited == 0) reply({.body = gathered->answer.dump()});
                });
  }
}

}  // namespace convoy
