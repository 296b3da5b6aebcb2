#include "app/site/place_lists.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "app/site/lecture_lists.h"
#include "app/site/lecture_site.h"
#include "base/core/promises.h"
#include "roles/edge/saving/position_writer.h"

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

nlohmann::json latest_place(const PositionRecord& record, const LectureCut& cut) {
  const std::optional<wire::KeptPlace> found = progress_place(record, cut);
  if (!found) return nullptr;
  const wire::KeptPlace& first = *found;
  nlohmann::json place{{"frame", first.frame}, {"viewing", first.viewing}, {"time", first.time}};
  if (first.glance) place["glance"] = true;
  if (record.watched(cut)) place["watched"] = true;
  return place;
}

// 0 if the text is no viewing's id.
std::uint64_t parse_viewing(std::string_view text) {
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc() && end == text.end() && id <= wire::kLargestInteger ? id : 0;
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
    const PositionKey key{grant.student, id};
    const LectureCut cut = cut_of(library_.find(id).value_or(LectureInfo()));
    store_.read(now, key, now + promise::kLongestSave,
                [=, this](Time then, const PositionStore::Result& result) {
                  if (result.quorum) {
                    const PositionRecord record = result.record.value_or(PositionRecord());
                    gathered->answer["places"][std::to_string(id)] = latest_place(record, cut);
                    keep_watched(then, key, record, cut);
                  } else {
                    gathered->answer["unknown"].push_back(id);
                  }
                  if (--gathered->awaited == 0) reply({.body = gathered->answer.dump()});
                });
  }
}

// A trim can make a lecture watched with no save, and it stays so when the trim is undone.
void PlaceLists::keep_watched(Time now, const PositionKey& key, const PositionRecord& record,
                              const LectureCut& cut) {
  const LectureProgress* held = record.progress_in(cut.recording);
  const std::optional<WallTime> since = record.watched_since(cut);
  if (!since || (held != nullptr && held->watched)) return;
  const PositionRecord watched{.progress = {{.recording = cut.recording, .watched = since}},
                               .day = record.day};
  store_.submit(now, {key, watched, PositionStore::Urgency::kRoutine}, [](Time, const auto&) {});
}

void PlaceLists::save(Time now, const Grant& grant, LectureId lecture,
                      const net::HttpRequest& request, const net::HttpReply& reply) {
  const auto named = request.query.find("viewing");
  const std::uint64_t viewing = named == request.query.end() ? 0 : parse_viewing(named->second);
  if (viewing == 0) return reply(net::text_response(400, "`viewing` must be from 1 to 2^53 - 1"));
  const auto decoded = wire::decode_player_message(request.body);
  if (const auto* error = std::get_if<wire::Error>(&decoded))
    return reply(net::text_response(400, error->message));
  const auto* save = std::get_if<wire::Save>(&std::get<wire::PlayerMessage>(decoded));
  if (save == nullptr) return reply(net::text_response(400, "the body must be a `save` message"));
  if (!charge_student(now, grant.student, 1)) return reply(too_many());
  if (auto refusal = refuse_lecture(library_, grant, lecture)) return reply(*std::move(refusal));
  const std::optional<LectureInfo> info = library_.find(lecture);
  if (!info) return reply(net::text_response(404, "there is no such lecture"));
  if (!kOfAll.charge(now, saves_spent_until_, 1)) return reply(too_many());

  const auto writer = std::make_shared<PositionWriter>(
      now, store_, PositionKey{grant.student, lecture}, viewing,
      [reply](Time, const wire::EdgeMessage& answer) {
        const auto* unsaved = std::get_if<wire::Unsaved>(&answer);
        net::HttpResponse response{.body = wire::encode(answer)};
        if (unsaved != nullptr && unsaved->reason == wire::UnsavedReason::kNoQuorum)
          response.status = 503;
        reply(std::move(response));
      });
  writer->set_lecture(*info);
  wire::Save sent = *save;
  // No connection remembers a ticket, so a claim with no stamp can only count from its arrival.
  if (sent.claim && !sent.stamp) sent.stamp = store_.clock(now, {grant.student, lecture});
  if (sent.claim) sent.awaited = true;
  writer->save(now, sent, /*with_play=*/true);
}

}  // namespace convoy
