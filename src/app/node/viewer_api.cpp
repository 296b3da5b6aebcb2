#include "app/node/viewer_api.h"

#include <ctime>
#include <nlohmann/json.hpp>

#include "app/node/numbers.h"
#include "app/site/lecture_site.h"
#include "app/site/token_refusal.h"
#include "protocol/routing/hashing.h"
#include "protocol/routing/short_route.h"
#include "roles/edge/saving/saves.h"

namespace convoy::node {
namespace {

// N of /v1/lectures/N, followed by `suffix`.
std::optional<LectureId> lecture_in(std::string_view path, std::string_view suffix) {
  constexpr std::string_view kPrefix = "/v1/lectures/";
  if (!path.starts_with(kPrefix)) return std::nullopt;
  path.remove_prefix(kPrefix.size());
  if (!path.ends_with(suffix)) return std::nullopt;
  path.remove_suffix(suffix.size());
  return parse_number<LectureId>(path);
}

nlohmann::json describe_places(const std::optional<PositionRecord>& record,
                               std::uint32_t recording) {
  auto places = nlohmann::json::array();
  if (!record) return places;
  for (const wire::KeptPlace& place : places_for_players(*record)) {
    places.push_back({{"frame", place.frame}, {"viewing", place.viewing}, {"time", place.time}});
    if (place.glance) places.back()["glance"] = true;
    for (const PlayedRun& run : record->played(recording))
      if (run.first <= place.frame && place.frame < run.end) places.back()["played_to"] = run.end;
  }
  return places;
}

}  // namespace

bool ViewerApi::handle(Time now, const net::HttpRequest& request, const net::HttpReply& reply) {
  const std::optional<LectureId> lecture = lecture_in(request.path, "/start");
  const std::optional<LectureId> saved_in = lecture_in(request.path, "/place");
  if (!lecture && !saved_in && request.path != "/v1/map" && request.path != "/v1/places")
    return false;
  // Course pages on other sites read these. The token, not the origin, is what admits them.
  const net::HttpReply answer = [reply](net::HttpResponse response) {
    response.allow_any_origin = true;
    reply(std::move(response));
  };
  const TokenVerdict verdict = judge_(request.bearer_token());
  const Grant* grant = std::get_if<Grant>(&verdict);
  if (const std::string method = saved_in ? "POST" : "GET"; request.method != method) {
    answer(net::text_response(405, "use " + method));
  } else if (grant == nullptr) {
    answer(refuse_token(std::get<TokenFault>(verdict)));
  } else if (saved_in) {
    places_.save(now, *grant, *saved_in, request, answer);
  } else if (lecture) {
    answer_start(now, *grant, *lecture, request, answer);
  } else if (request.path == "/v1/places") {
    places_.answer(now, *grant, request.query, answer);
  } else if (request.query.contains("few") && !member_.router().edges().empty()) {
    const ClusterMap few = member_.router().few_edges(hash_name(grant->student));
    answer({.body = map_to_json(few, member_.cluster_clock(now))});
  } else {
    answer({.body = member_.map_json(now)});
  }
  return true;
}

void ViewerApi::answer_start(Time now, const Grant& grant, LectureId lecture,
                             const net::HttpRequest& request, const net::HttpReply& reply) {
  if (auto refusal = refuse_lecture(library_, grant, lecture)) return reply(*std::move(refusal));
  const std::optional<LectureInfo> info = library_.find(lecture);
  if (!info) return reply(net::text_response(404, "there is no such lecture"));
  SpeedPercent speed = kNormalSpeed;
  if (const auto asked = request.query.find("speed"); asked != request.query.end()) {
    speed = parse_number<SpeedPercent>(asked->second).value_or(0);
  }
  if (!is_offered_speed(speed)) {
    return reply(net::text_response(400, "speed must be 75, 100, 125, 150, 175 or 200"));
  }
  store_.read(now, {grant.student, lecture}, now + wire::kLongestAnswer,
              [this, reply, lecture, student = grant.student, recording = info->untrimmed_recording,
               group = RouteKey(lecture, speed, request.zone),
               frames = info->frames](Time answered, const PositionStore::Result& result) {
                const Frame frame = result.place().value_or(0);
                const auto whole = member_.router().route_for_page(
                    student, member_.cluster_clock(answered), group, frames, frame);
                const wire::EdgeMessage route =
                    whole ? shorten_around(*whole, frame) : member_.route(answered, group, frames);
                nlohmann::json start{{"route", nlohmann::json::parse(wire::encode(route))},
                                     {"position", nullptr},
                                     {"time", std::time(nullptr)},
                                     {"clock", store_.clock(answered, {student, lecture})}};
                if (!whole) start["mapless"] = true;
                if (const auto place = result.place()) start["position"] = *place;
                if (result.quorum) start["places"] = describe_places(result.record, recording);
                reply({.body = start.dump()});
              });
}

}  // namespace convoy::node
