#include "app/studio/studio.h"

#include <spdlog/spdlog.h>

#include "adapters/media/disk_library.h"
#include "adapters/uploads/shut_folders.h"
#include "app/commands/cluster_inquiry.h"
#include "app/site/token_refusal.h"
#include "app/studio/disk_room.h"
#include "app/studio/rest.h"

namespace convoy::studio {
namespace {

constexpr Duration kSweepEvery = 10s;
constexpr Duration kAwaitLibraryEvery = 250ms;

std::shared_ptr<const media::Storage> library_of(const Config& config) {
  if (config.library.folder.empty()) throw std::runtime_error("the config needs library.folder");
  if (!config.library.bucket.empty()) std::filesystem::create_directories(config.library.folder);
  return media::open_storage(
      config.library, media::User::kCommand,
      std::make_shared<ClusterInquiry>(config, ClusterInquiry::Unheard::kRefuse));
}

net::HttpResponse refuse_bearer(const TokenFault& fault) {
  const net::HttpResponse plain = refuse_token(fault);
  net::HttpResponse response =
      refuse({plain.status, plain.status == 401 ? "unauthorized" : "unavailable",
              std::string(fault.message)});
  response.headers = plain.headers;
  return response;
}

}  // namespace

Studio::Studio(const std::string& name, const Config& config, Cluster cluster)
    : cluster_(std::move(cluster)),
      storage_(library_of(config)),
      objects_(uploads::open_objects(config.library, *storage_)),
      visits_(*objects_, config.platform.issuer, cluster_.withdrawal),
      archive_(*objects_, config.studio.summary_days),
      desk_(*storage_, *objects_, shelves_, config.studio.summary_days),
      converter_(name, config.studio, *storage_, uploads_, shelves_),
      copier_(*storage_, shelves_, config.studio.memory_mib),
      upload_routes_(config, *storage_, uploads_, shelves_, [this] { converter_.wake(); }),
      lecture_routes_(*storage_, archive_, config.studio.memory_mib, cluster_.enforce),
      sweeper_(std::bind_front(&Studio::keep_sweeping, this)) {}

net::HttpResponse Studio::serve(const net::HttpRequest& request, Body& body) {
  net::HttpResponse response = answer(request, body);
  if (request.path.starts_with(kUploadsPath)) {
    response.headers.insert({{"Tus-Resumable", kTusVersion},
                             {"Tus-Version", kTusVersion},
                             {"Tus-Extension", "creation,termination"},
                             {"Tus-Max-Size", std::to_string(upload_routes_.largest_bytes())}});
  }
  return response;
}

net::HttpResponse Studio::answer(const net::HttpRequest& request, Body& body) try {
  if (request.method == "OPTIONS") {
    return {.status = 204,
            .headers = {{"Access-Control-Allow-Methods", "*"},
                        {"Access-Control-Allow-Headers", "*, Authorization"},
                        {"Access-Control-Max-Age", "7200"}}};
  }
  const TokenVerdict verdict = cluster_.judge(request.bearer_token());
  const auto* grant = std::get_if<Grant>(&verdict);
  if (grant == nullptr) return refuse_bearer(std::get<TokenFault>(verdict));
  if (!grant->teacher) return refuse({403, "not_teacher", "the token is not a teacher's"});
  storage_->require_own();
  tend_spare_file(storage_->local_folder());
  const auto check_sign_in = [&](InOutage in_outage) {
    cluster_.hear_sign_outs(in_outage);
    if (const auto fault = cluster_.withdrawal(*grant)) throw TokenFault(*fault);
  };
  return route({request, body, *grant, check_sign_in});
} catch (const TokenFault& fault) {
  return refuse_bearer(fault);
} catch (const Refusal& refusal) {
  return refuse(refusal);
} catch (const media::Overtaken& error) {
  return refuse({409, "conflict", error.what()});
} catch (const media::NoSuchLecture&) {
  return refuse(no_such_lecture());
} catch (const std::exception& error) {
  spdlog::error("cannot answer a teacher: {}", error.what());
  return refuse({503, "unavailable", "the studio cannot use the library; its log says why"});
}

net::HttpResponse Studio::route(const Call& call) {
  const std::string& path = call.request.path;
  if (path.starts_with(kUploadsPath)) return upload_routes_.serve(call);
  const std::string course = call.parameter("course");
  call.require_teacher_of(course);
  if (path.starts_with(kLecturesPath)) return lecture_routes_.serve(call, course);
  if (path == "/v1/studio/take-over" && call.request.method == "POST") {
    return json_response(course_routes_.take_over(call, course));
  }
  if (path != "/v1/studio/course" || call.request.method != "GET") throw no_such_route();
  nlohmann::json overview = course_routes_.overview(call, course);
  overview["largest_upload_bytes"] = upload_routes_.largest_bytes();
  return json_response(overview);
}

std::optional<std::string> Studio::trouble() const {
  if (converter_.hangs()) return "a conversion hangs, perhaps on the disk of library.folder";
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

void Studio::keep_sweeping(const std::stop_token& stop) {
  int sweeps = 0;
  Duration pause{};
  do {
    std::optional<std::string> trouble;
    try {
      pause = kAwaitLibraryEvery;
      storage_->require_own();
      pause = kSweepEvery;
      if (sweeps == 0) {
        // An earlier release left them open.
        for (const uploads::Kind& kind : uploads::kKinds)
          uploads::shut_to_others(storage_->local_folder() / kind.folder);
      }
      sweep_.run();
      tend_spare_file(storage_->local_folder());
      if (sweeps++ % (1h / kSweepEvery) == 0) visits_.forget_expired();
      waiting_ = std::ranges::count(uploads_.list(), uploads::Upload::State::kWaiting,
                                    &uploads::Upload::state);
    } catch (const std::exception& error) {
      trouble = error.what();
    }
    const std::scoped_lock lock(mutex_);
    trouble_ = std::move(trouble);
  } while (rest(stop, pause));
}

}  // namespace convoy::studio
