#include "app/site/lecture_site.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "adapters/media/description.h"
#include "adapters/media/thumbnails.h"
#include "app/site/lecture_lists.h"
#include "app/site/token_refusal.h"
#include "app/site/web_file.h"

namespace convoy {

std::span<const WebFile> student_web_files();

namespace {

using media::DiskLibrary;
using media::Lecture;
using net::HttpResponse;

constexpr std::string_view kLecturesPath = "/v1/lectures";
constexpr std::size_t kMaxWaiting = 1024;
constexpr std::size_t kMaxListsOfAStudent = 16;
constexpr std::size_t kMaxFilesOfAStudent = 2 * kPageLectures;
// A page of the catalogue asks for its posters at once, and each may be a request to a store.
constexpr std::size_t kFileThreads = 16;
constexpr int kNiceness = 10;

enum class Part : std::uint8_t { kList, kMoments, kDescription, kCaptions, kPoster, kThumbnail };

struct Target {
  Part part = Part::kList;
  LectureId lecture = 0;
};

std::optional<Target> parse_target(std::string_view path) {
  if (path == "/v1/moments") return Target{Part::kMoments};
  if (!path.starts_with(kLecturesPath)) return std::nullopt;
  path.remove_prefix(kLecturesPath.size());
  if (path.empty()) return Target{};
  if (!path.starts_with('/')) return std::nullopt;
  path.remove_prefix(1);
  const auto id = take_id(path);
  if (!id) return std::nullopt;
  if (path.empty()) return Target{Part::kDescription, *id};
  if (path == "/captions") return Target{Part::kCaptions, *id};
  if (path == "/poster") return Target{Part::kPoster, *id};
  if (path == "/thumbnail") return Target{Part::kThumbnail, *id};
  return std::nullopt;
}

std::optional<Lecture> find_lecture(const DiskLibrary& library, LectureId id) {
  if (const auto found = library.catalogue()->find(id)) return *found;
  const auto synthetic = id < media::kFirstIngestedLecture ? library.find(id) : std::nullopt;
  if (!synthetic) return std::nullopt;
  return Lecture{.id = id,
                 .title = fmt::format("Synthetic lecture {}", id),
                 .recording = {.frames = synthetic->frames}};
}

// The wait is by this clock, since a student's may be wrong.
HttpResponse not_open_yet(std::int64_t release) {
  if (release == media::kUnscheduled)
    return net::text_response(403, "This lecture is not released yet");
  const std::int64_t wait =
      release - std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  HttpResponse refusal =
      net::text_response(403, "This lecture opens at " + media::time_text(release));
  refusal.headers = {{"Retry-After", std::to_string(std::max<std::int64_t>(wait, 1))},
                     {"Access-Control-Expose-Headers", "Retry-After"}};
  return refusal;
}

std::optional<HttpResponse> refusal(const DiskLibrary& library, const Grant& grant, LectureId id,
                                    const std::optional<Lecture>& lecture) {
  if (!lecture && library.unsure_of(id)) return unreadable(library);
  if (!grant.allows(id, lecture ? lecture->courses : std::vector<std::string>())) {
    return net::text_response(403, "The token does not allow this lecture");
  }
  if (!lecture) return net::text_response(404, "There is no such lecture");
  if (!is_open(*lecture, grant)) return not_open_yet(release_for(*lecture, grant.courses));
  return std::nullopt;
}

std::string read_file_of(const DiskLibrary& library, LectureId id, const std::string& file) {
  return library.storage().read(id, file);
}

// With no language, the first.
std::string captions_file(const Lecture& lecture, const std::string& language) {
  for (const media::CaptionTrack& track : lecture.captions) {
    if (language.empty() || boost::iequals(track.language, language)) return track.file;
  }
  return "";
}

HttpResponse read_part(media::SmallFiles& files, SharedBodies& bodies, const Lecture& lecture,
                       Part part, net::HttpRequest request) {
  const bool captions = part == Part::kCaptions;
  const std::string file =
      captions ? captions_file(lecture, request.query["language"]) : lecture.recording.poster_file;
  if (file.empty()) return net::text_response(404, "The lecture has none");
  // A corrected file has a new name.
  const std::string tag = '"' + file + '"';
  HttpResponse response{
      .content_type = captions ? "text/vtt; charset=utf-8" : "image/jpeg",
      .headers = {
          {"Cache-Control", "private, no-cache"}, {"ETag", tag}, {"Vary", "Authorization"}}};
  if (request.headers["if-none-match"] == tag) {
    response.status = 304;
  } else {
    response.shared_body = bodies.get(fmt::format("{}/{}", lecture.id, file),
                                      [&] { return files.read(lecture.id, file); });
  }
  return response;
}

HttpResponse read_thumbnail(media::SmallFiles& files, const Lecture& lecture,
                            net::HttpFields query) {
  std::string_view text = query["frame"];
  const auto frame = take_id(text);
  if (!frame || !text.empty()) return net::text_response(400, "`frame` must be a frame's number");
  const std::string& name = lecture.recording.thumbnails_file;
  const std::string file = name.empty() ? "" : files.read(lecture.id, name);
  const std::string_view picture = media::find_thumbnail(file, *frame, lecture.bounds());
  if (picture.empty()) return net::text_response(404, "The lecture has none");
  return {.content_type = "image/jpeg",
          .body = std::string(picture),
          .headers = {{"Cache-Control", "no-store"}}};
}

// An edit deletes the files that it replaces, which this edge may not have heard of yet.
HttpResponse read_latest(const DiskLibrary& library, const Grant& grant, Lecture lecture,
                         const std::function<HttpResponse(const Lecture&)>& read) {
  for (;;) {
    try {
      return read(lecture);
    } catch (const std::exception&) {
      Lecture latest = library.storage().describe(lecture.id);
      if (latest.edition.number <= lecture.edition.number) throw;
      lecture = std::move(latest);
    }
    const auto shown = lecture.binned == 0 ? std::optional(lecture) : std::nullopt;
    if (auto refused = refusal(library, grant, lecture.id, shown)) return *std::move(refused);
  }
}

}  // namespace

std::optional<HttpResponse> refuse_lecture(const DiskLibrary& library, const Grant& grant,
                                           LectureId id) {
  return refusal(library, grant, id, find_lecture(library, id));
}

class LectureSite::Worker {
 public:
  Worker(Post post, std::size_t threads, std::size_t max_of_a_student)
      : post_(std::move(post)), max_of_a_student_(max_of_a_student), threads_(threads) {}

  ~Worker() {
    threads_.stop();
    threads_.join();
  }

  void answer(const StudentId& student, net::HttpReply reply, std::function<HttpResponse()> make) {
    if (auto busy = enter(student)) return reply(*std::move(busy));
    boost::asio::post(
        threads_, [this, student, reply = std::move(reply), make = std::move(make)]() mutable {
          ::setpriority(PRIO_PROCESS, 0, kNiceness);  // On Linux, of this thread alone.
          HttpResponse response = net::text_response(500, "The lecture's files cannot be read");
          try {
            response = make();
          } catch (const std::exception& error) {
            spdlog::error("cannot answer a browser: {}", error.what());
          }
          leave(student);
          post_([reply = std::move(reply), response = std::move(response)] { reply(response); });
        });
  }

 private:
  std::optional<HttpResponse> enter(const StudentId& student) {
    const std::scoped_lock lock(mutex_);
    // Not 503, for which a proxy would pass this edge over and take the request to the next.
    if (waiting_.count(student) >= max_of_a_student_) {
      return net::text_response(429, "Too many requests at once: try again shortly");
    }
    if (waiting_.size() >= kMaxWaiting) return net::text_response(503, "Busy: try again shortly");
    waiting_.insert(student);
    return std::nullopt;
  }

  void leave(const StudentId& student) {
    const std::scoped_lock lock(mutex_);
    waiting_.erase(waiting_.find(student));
  }

  Post post_;
  std::size_t max_of_a_student_;
  std::mutex mutex_;
  std::multiset<StudentId> waiting_;  // Once for each request.
  boost::asio::thread_pool threads_;
};

LectureSite::LectureSite(const DiskLibrary& library, net::TokenCheck judge, Post post)
    : library_(library),
      judge_(std::move(judge)),
      files_(std::bind_front(read_file_of, std::cref(library))),
      thumbnails_(std::bind_front(read_file_of, std::cref(library))),
      captions_(std::bind_front(read_file_of, std::cref(library))),
      lister_(std::make_unique<Worker>(post, 1, kMaxListsOfAStudent)),
      searcher_(std::make_unique<Worker>(post, 1, kMaxListsOfAStudent)),
      reader_(std::make_unique<Worker>(std::move(post), kFileThreads, kMaxFilesOfAStudent)) {}

LectureSite::~LectureSite() = default;

bool LectureSite::handle(const net::HttpRequest& request, const net::HttpReply& reply) {
  if (request.method != "GET") return false;
  // Tokens travel in a header, never a cookie, so another site's script gains nothing by asking.
  net::HttpReply send = [reply](HttpResponse response) {
    response.allow_any_origin = true;
    reply(std::move(response));
  };
  if (auto file = serve_web_file(student_web_files(), request)) {
    file->headers.emplace("Content-Security-Policy",
                          std::string(kPagePolicy) + "; form-action 'none'");
    send(*std::move(file));
    return true;
  }
  const auto target = parse_target(request.path);
  if (!target) return false;

  const TokenVerdict verdict = judge_(request.bearer_token());
  const Grant* grant = std::get_if<Grant>(&verdict);
  if (grant == nullptr) {
    send(refuse_token(std::get<TokenFault>(verdict)));
  } else if (target->part == Part::kList) {
    lister_->answer(grant->student, std::move(send), [this, grant = *grant, query = request.query] {
      return list_lectures(library_, forms_, grant, query);
    });
  } else if (target->part == Part::kMoments) {
    searcher_->answer(grant->student, std::move(send),
                      [this, grant = *grant, query = request.query] {
                        return list_moments(library_, captions_, grant, query);
                      });
  } else if (const auto lecture = find_lecture(library_, target->lecture);
             auto refused = refusal(library_, *grant, target->lecture, lecture)) {
    send(*std::move(refused));
  } else if (target->part == Part::kDescription) {
    send({.body = describe(*lecture, grant->courses).dump()});
  } else {
    auto read = [this, part = target->part, request](const Lecture& its) {
      return part == Part::kThumbnail ? read_thumbnail(thumbnails_, its, request.query)
                                      : read_part(files_, bodies_, its, part, request);
    };
    reader_->answer(
        grant->student, std::move(send),
        std::bind_front(read_latest, std::cref(library_), *grant, *lecture, std::move(read)));
  }
  return true;
}

}  // namespace convoy
