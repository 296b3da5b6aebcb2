#include <boost/algorithm/string/replace.hpp>

#include "adapters/ingest/captions.h"
#include "adapters/media/frame_file.h"
#include "adapters/media/media_folder.h"
#include "adapters/net/http_codec.h"
#include "app/studio/course_routes.h"
#include "app/studio/lecture_routes.h"
#include "app/studio/upload_routes.h"
#include "base/core/invariant.h"
#include "fuzz/target.h"
#include "tools/local/scratch_folder.h"

// A teacher of the course C sends requests to a studio's routes, over a library in a folder. In a
// request, ID stands for the latest upload's, and REVISION for that of the course's lecture.

namespace convoy::fuzz {
namespace {

using namespace studio;
namespace fs = std::filesystem;

constexpr LectureId kOwn = media::kFirstIngestedLecture;
constexpr LectureId kForeign = kOwn + 1;

class WholeBody : public Body {
 public:
  explicit WholeBody(std::string bytes) : bytes_(std::move(bytes)) {}

  std::optional<std::uint64_t> length() const override { return bytes_.size(); }
  std::string read(std::size_t most) override {
    std::string part = bytes_.substr(taken_, most);
    taken_ += part.size();
    return part;
  }
  bool done() const override { return taken_ == bytes_.size(); }

 private:
  std::string bytes_;
  std::size_t taken_ = 0;
};

void publish(const media::Storage& storage, const char* course) {
  const media::Storage::Draft draft(storage);
  media::Lecture lecture{.title = "A lecture", .courses = {course}, .recording = {.frames = 100}};
  media::FrameFileWriter frames(draft.path(), 1);
  for (Frame frame = 0; frame < lecture.recording.frames; ++frame) frames.append("frame");
  lecture.recording.renditions.push_back(frames.finish());
  lecture.captions.push_back(
      {"en", media::write_captions(draft.path(), media::to_webvtt({{1000, 3000, "words"}}))});
  storage.publish(draft, lecture);
}

fs::path fresh_library() {
  static const local::ScratchFolder scratch;
  const fs::path model = scratch.path() / "model";
  fs::path library = scratch.path() / "library";
  if (!fs::exists(model)) {
    const media::MediaFolder folder(model);
    folder.create();
    for (const char* course : {"C", "D"}) publish(folder, course);
  }
  fs::remove_all(library);
  fs::copy(model, library, fs::copy_options::recursive);
  return library;
}

struct Routes {
  void serve(const Call& call) {
    const std::string& path = call.request.path;
    if (path.starts_with(kUploadsPath)) {
      upload_routes.serve(call);
    } else if (path.starts_with(kLecturesPath)) {
      // That starts a confined process, whose parsers have targets of their own.
      if (call.request.method != "PUT") lecture_routes.serve(call, "C");
    } else if (call.request.method == "POST") {
      course_routes.take_over(call, "C");
    } else {
      json_response(course_routes.overview(call, "C"));
    }
  }

  const Config config{.library = {.folder = fresh_library()}};
  const media::MediaFolder storage{config.library.folder};
  const std::unique_ptr<const uploads::Objects> objects = uploads::open_objects({}, storage);
  const uploads::Uploads uploads{*objects};
  const Visits visits{*objects, "", [](const Grant&) { return std::nullopt; }};
  const ViewingArchive archive{*objects, 1};
  Shelves shelves{storage};
  UploadRoutes upload_routes{config, storage, uploads, shelves, [] {}};
  LectureRoutes lecture_routes{storage, archive, 0, [](LectureId, const Edition&) { return true; }};
  const CourseRoutes course_routes{storage, shelves, uploads, visits};
};

std::optional<net::HttpRequest> parsed(std::string_view bytes) {
  net::RequestParser parser;
  for (std::size_t used = 1; used > 0 && parser.state() == net::ParseState::kIncomplete;)
    bytes.remove_prefix(used = parser.put(bytes));
  return parser.state() == net::ParseState::kDone ? parser.take_request() : std::nullopt;
}

// Any other exception would have the studio blame its library.
void studio(std::string_view input) {
  Routes routes;
  const Grant grant{.student = "tom", .courses = {"C"}, .teacher = true};
  const std::string foreign = encode(routes.storage.describe(kForeign));
  for (const std::string_view message : split_messages(input)) {
    std::string text(message);
    if (const auto all = routes.uploads.list(); !all.empty())
      boost::replace_first(text, "ID", all.back().id);
    boost::replace_first(text, "REVISION", std::to_string(routes.storage.describe(kOwn).revision));
    const auto request = parsed(text);
    if (!request) continue;
    WholeBody body(request->body);
    try {
      routes.serve({*request, body, grant, [](InOutage) {}});
    } catch (const Refusal& refusal) {
      refuse(refusal);
    } catch (const media::NoSuchLecture&) {
    }
  }
  const auto catalogue = routes.shelves.look();
  invariant(catalogue->lectures.size() + catalogue->binned.size() == 2,
            "every lecture can be read");
  invariant(encode(routes.storage.describe(kForeign)) == foreign, "another course's is unchanged");
}

const Target target("studio", studio);

}  // namespace
}  // namespace convoy::fuzz
