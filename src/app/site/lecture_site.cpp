#include "app/site/lecture_site.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <charconv>
#include <nlohmann/json.hpp>
#include <set>

#include "adapters/media/description.h"
#include "app/site/token_refusal.h"
#include "app/site/web_file.h"

namespace convoy {

std::span<const WebFile> student_web_files();

namespace {

using media::DiskLibrary;
using media::Lecture;
using net::HttpResponse;
using nlohmann::json;

constexpr std::string_view kLecturesPath = "/v1/lectures";
constexpr std::size_t kPageLectures = 48;
constexpr std::size_t kMaxWaiting = 1024;
constexpr std::size_t kMaxListsOfAStudent = 16;
constexpr std::size_t kMaxFilesOfAStudent = 2 * kPageLectures;
// Room for the longest title in any Unicode form.
constexpr std::size_t kMaxSearchBytes = 1024;
// A page of the catalogue asks for its posters at once, and each may be a request to a store.
constexpr std::size_t kFileThreads = 16;
constexpr const char* kPagePolicy =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; "
    "connect-src * ws: wss:; img-src 'self' blob:; media-src blob:; "
    "base-uri 'none'; form-action 'none'";

enum class Part : std::uint8_t { kList, kDescription, kCaptions, kPoster };

struct Target {
  Part part = Part::kList;
  LectureId lecture = 0;
};

// Takes the digits off the front of `text`.
std::optional<LectureId> take_id(std::string_view& text) {
  LectureId id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(end - text.data());
  return id;
}

std::optional<Target> parse_target(std::string_view path) {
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

// An empty folder may be a new library, or a mount point with nothing on it.
HttpResponse unreadable(const DiskLibrary& library) {
  if (!library.catalogue()->listed && !library.lost()) {
    return net::text_response(
        503, "No lectures are here yet, or this edge lacks the library: try another");
  }
  return net::text_response(503, "This edge cannot read the lectures: try another");
}

bool is_open(const Lecture& lecture, const Grant& grant) {
  return lecture.id < media::kFirstIngestedLecture || grant.finds_open(lecture.id, lecture.info());
}

bool is_listed(const Lecture& lecture, const Grant& grant) {
  return grant.allows(lecture.id, lecture.courses) && is_open(lecture, grant);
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

HttpResponse list_lectures(const DiskLibrary& library, media::SearchForms& forms,
                           const Grant& grant, net::HttpFields query) {
  const auto catalogue = library.catalogue();
  if (!catalogue->listed) return unreadable(library);
  if (query["title"].size() > kMaxSearchBytes) {
    return net::text_response(400, "A search may have 1,024 bytes");
  }
  const media::Query words(query["title"]);
  // The best match first, and the newest among equals.
  using Place = std::pair<media::Query::Match, std::int64_t>;
  const auto place_of = [&](const Lecture& lecture) {
    return Place(forms.match(words, lecture), -std::int64_t{lecture.id});
  };
  std::optional<Place> after;
  if (query.contains("before")) {
    std::string_view text = query["before"];
    const auto before = take_id(text);
    if (!before || !text.empty()) return net::text_response(400, "`before` must be a lecture's id");
    const auto last = catalogue->find(*before);
    after = last && is_listed(*last, grant) ? place_of(*last) : Place({}, -std::int64_t{*before});
  }
  const std::string& course = query["course"];
  std::map<Place, const Lecture*> found;
  for (auto entry = catalogue->lectures.rbegin(); entry != catalogue->lectures.rend(); ++entry) {
    const Lecture& lecture = *entry->second;
    if (!is_listed(lecture, grant)) continue;
    if (!course.empty() && !lecture.in_course(course)) continue;
    const Place place = place_of(lecture);
    if (place.first == media::Query::Match::kNone || place <= after) continue;
    found.emplace(place, &lecture);
    if (found.size() > kPageLectures + 1) found.erase(std::prev(found.end()));
    if (words.empty() && found.size() > kPageLectures) break;
  }
  // A description that cannot be read costs one lecture, but "there are none" takes knowing them
  // all.
  const auto may_be_open = [&](LectureId id) { return grant.allows(id, grant.courses); };
  if (found.empty() && std::ranges::any_of(catalogue->unreadable, may_be_open))
    return unreadable(library);
  json page{{"lectures", json::array()}, {"more", found.size() > kPageLectures}};
  if (found.size() > kPageLectures) found.erase(std::prev(found.end()));
  for (const auto& [place, lecture] : found)
    page["lectures"].push_back(describe(*lecture, grant.courses));
  return {.body = page.dump()};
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
      files_([&library](LectureId id, const std::string& file) {
        return library.storage().read(id, file);
      }),
      lister_(std::make_unique<Worker>(post, 1, kMaxListsOfAStudent)),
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
    file->headers.emplace("Content-Security-Policy", kPagePolicy);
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
  } else if (const auto lecture = find_lecture(library_, target->lecture);
             auto refused = refusal(library_, *grant, target->lecture, lecture)) {
    send(*std::move(refused));
  } else if (target->part == Part::kDescription) {
    send({.body = describe(*lecture, grant->courses).dump()});
  } else {
    reader_->answer(grant->student, std::move(send),
                    [this, lecture = *lecture, part = target->part, request] {
                      return read_part(files_, bodies_, lecture, part, request);
                    });
  }
  return true;
}

}  // namespace convoy
