#include "app/site/place_lists.h"

#include <nlohmann/json.hpp>

#include "app/site/lecture_lists.h"
#include "app/site/lecture_site.h"
#include "base/core/promises.h"

namespace convoy {
namespace {

struct Allowance {
  std::int64_t a_second;
  Duration burst;  // So much of it may be spent at once.

  // False, at no charge, if it is used up.
  bool charge(Time now, Time& spent_until, std::size_t count) const {
    if (spent_until > now + burst) return false;
    spent_until =
        std::max(spent_until, now) + Duration(1s) * static_cast<std::int64_t>(count) / a_second;
    return true;
  }
};

constexpr Allowance kOfAll{PlaceLists::kReadsASecond, 250ms};
// The five pages that a course's page reads at once, which is less than the edge's burst.
constexpr Allowance kOfAStudent{50, 4s};

net::HttpResponse too_many() {
  return net::text_response(429, "Too many requests at once: try again shortly");
}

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
  return {{"frame", places.front().frame},
          {"viewing", places.front().viewing},
          {"time", places.front().time / (1s / 1us)}};
}

}  // namespace

bool PlaceLists::charge_student(Time now, const StudentId& student, std::size_t lectures) {
  if (now >= next_sweep_) {
    std::erase_if(students_spent_until_, [&](const auto& entry) { return entry.second <= now; });
    next_sweep_ = now + 1s;
  }
  Time& spent_until = students_spent_until_.try_emplace(student, now).first->second;
  return kOfAStudent.charge(now, spent_until, lectures);
}

void PlaceLists::answer(Time now, const Grant& grant, net::HttpFields query,
                        const net::HttpReply& reply) {
  std::set<LectureId> ids = parse_ids(query["lectures"]);
  if (ids.empty() || ids.size() > kPageLectures) {
    return reply(
        net::text_response(400, "`lectures` must be 1 to 48 ids, with commas between them"));
  }
  if (!charge_student(now, grant.student, ids.size())) return reply(too_many());
  std::erase_if(ids, [&](LectureId id) { return refuse_lecture(library_, grant, id).has_value(); });
  if (!kOfAll.charge(now, spent_until_, ids.size())) return reply(too_many());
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
