#include "app/site/lecture_site.h"

#include <gmock/gmock.h>

#include <future>
#include <nlohmann/json.hpp>

#include "adapters/auth/key_folder.h"
#include "adapters/auth/token_key_file.h"
#include "adapters/media/scratch.h"
#include "adapters/media/thumbnails.h"

namespace convoy {
namespace {

using nlohmann::json;
using ::testing::ElementsAre;

class LectureSiteTest : public media::ScratchTest {
 protected:
  void start(Duration rescan = media::DiskLibrary::kFolderRescan) {
    const auth::KeyFolder keys{scratch / "keys"};
    keys.create_missing();
    tokens_ = std::make_unique<auth::TokenKeyFile>(keys.token_keys());
    library_ = std::make_unique<media::DiskLibrary>(scratch / "media", SyntheticLibrary(), rescan);
    const auto judge = std::bind_front(&auth::TokenKeyFile::judge_viewer, *tokens_);
    site_ = std::make_unique<LectureSite>(*library_, judge, [this](const auto& work) {
      held.wait();
      work();
    });
    sign_in({"ana"});
  }

  void sign_in(const Grant& grant) {
    headers["authorization"] =
        "Bearer " + tokens_->keys({}).issue_viewer(grant, std::chrono::system_clock::now() + 1h);
  }

  // Status 0 if the path is not the site's.
  std::future<net::HttpResponse> ask(const std::string& path, const net::HttpFields& query = {}) {
    auto answer = std::make_shared<std::promise<net::HttpResponse>>();
    auto response = answer->get_future();
    const bool handled =
        site_->handle({.method = "GET", .path = path, .query = query, .headers = headers},
                      [answer](net::HttpResponse given) { answer->set_value(std::move(given)); });
    if (!handled) answer->set_value({.status = 0});
    return response;
  }

  net::HttpResponse get(const std::string& path, const net::HttpFields& query = {}) {
    return ask(path, query).get();
  }

  std::vector<LectureId> listed(const net::HttpFields& query = {}) {
    const json page = json::parse(get("/v1/lectures", query).body);
    more = page.at("more");
    std::vector<LectureId> ids;
    for (const json& lecture : page.at("lectures")) ids.push_back(lecture.at("id"));
    return ids;
  }

  net::HttpFields headers;
  bool more = false;
  // The site's threads wait for it before they deliver an answer.
  std::shared_future<void> held = std::async(std::launch::deferred, [] {}).share();

 private:
  std::unique_ptr<auth::TokenKeyFile> tokens_;
  std::unique_ptr<media::DiskLibrary> library_;
  std::unique_ptr<LectureSite> site_;
};

TEST_F(LectureSiteTest, DescribesIngestedAndSyntheticLectures) {
  const media::Storage::Draft draft(folder);
  media::Lecture lecture{.title = "<b>\"Óptica\"</b>",
                         .courses = {"PHY 2", "PHY 3"},
                         .release = 86'400,
                         .recording = make_up(draft, 25, 2),
                         .captions = {{"pt", "a.vtt"}, {"en-GB", "b.vtt"}}};
  lecture.recording.key_interval = 25;
  for (int width = 64; media::StoredRendition & rendition : lecture.recording.renditions) {
    rendition = {rendition.prefix, 7, width * 1000U, width * 9000U, "avc1.64001f", width, 36};
    width /= 2;
  }
  write_file(draft.path() / "a.vtt", "WEBVTT");
  write_file(draft.path() / "b.vtt", "WEBVTT en");
  folder.publish(draft, lecture);
  start();
  EXPECT_EQ(json::parse(get("/v1/lectures/100000").body), R"({
    "id": 100000, "title": "<b>\"Óptica\"</b>", "frames": 25, "key_interval": 25,
    "course": "PHY 2", "courses": ["PHY 2", "PHY 3"], "release": "1970-01-02T00:00:00Z", "recording": 7,
    "synthetic": false, "picture": {"codec": "avc1.64001f", "width": 64, "height": 36},
    "renditions": [
      {"id": 1, "codec": "avc1.64001f", "width": 32, "height": 36, "mean_kbit_s": 256, "peak_kbit_s": 288},
      {"id": 0, "codec": "avc1.64001f", "width": 64, "height": 36, "mean_kbit_s": 512, "peak_kbit_s": 576}],
    "sound_rendition": null, "thumbnail_interval": null,
    "sound": null, "captions": {"language": "pt"}, "chapters": [],
    "owner": "PHY 2", "course_title": null, "order": 100000, "trim": null, "downloads": false,
    "download_bytes": null, "untrimmed_recording": 7,
    "caption_tracks": [{"language": "pt"}, {"language": "en-GB"}]})"_json);
  EXPECT_EQ(get("/v1/lectures/100000/captions", {{"language", "en-GB"}}).content(), "WEBVTT en");
  EXPECT_EQ(get("/v1/lectures/100000/captions", {{"language", "fr"}}).status, 404);
  EXPECT_EQ(get("/v1/lectures/100000/captions").content(), "WEBVTT");
  EXPECT_EQ(get("/v1/lectures/100000/captions").content().data(),
            get("/v1/lectures/100000/captions").content().data())
      << "answers that wait for slow clients share one copy";
  EXPECT_EQ(json::parse(get("/v1/lectures/7").body).at("synthetic"), true);
  for (const char* missing : {"12000", "100001", "7/captions", "100000/poster"}) {
    EXPECT_EQ(get(std::string("/v1/lectures/") + missing).status, 404) << missing;
  }
}

TEST_F(LectureSiteTest, AStudentSeesOnlyPermittedLectures) {
  publish(1);
  publish(1);
  start();
  sign_in({"ana", {{100'001}}});
  EXPECT_THAT(listed(), ElementsAre(100'001));
  // The same answer whether or not the lecture exists.
  for (const char* path : {"100000", "100000/captions", "100000/poster", "100002", "7"}) {
    EXPECT_EQ(get(std::string("/v1/lectures/") + path).status, 403) << path;
  }
}

TEST_F(LectureSiteTest, OnlyTheWebFilesNeedNoToken) {
  start();
  headers.clear();
  for (const char* path : {"/v1/lectures", "/v1/lectures/7", "/v1/lectures/7/captions"}) {
    const net::HttpResponse response = get(path);
    EXPECT_EQ(response.status, 401) << path;
    EXPECT_TRUE(response.allow_any_origin) << "a course page must be able to read the refusal";
  }
  EXPECT_THAT(get("/").content(), ::testing::HasSubstr("player.js"));
  EXPECT_EQ(get("/player.js").content().data(), get("/player.js").content().data());
  headers["if-none-match"] = get("/player.js").headers.at("ETag");
  EXPECT_EQ(get("/player.js").status, 304);
  EXPECT_EQ(get("/sound-worklet.js").status, 200);
  for (const char* path : {"/v1/lectures/7/start", "/v1/lectures/x", "/v1/lectures/7/frames"}) {
    EXPECT_EQ(get(path).status, 0) << path;
  }
}

TEST_F(LectureSiteTest, CompressesTheWebFilesForThoseWhoAsk) {
  start();
  const net::HttpResponse plain = get("/player.js");
  headers["accept-encoding"] = "gzip, deflate, br";
  const net::HttpResponse packed = get("/player.js");
  EXPECT_EQ(packed.headers.at("Content-Encoding"), "gzip");
  EXPECT_NE(packed.headers.at("ETag"), plain.headers.at("ETag"));
  EXPECT_LT(packed.content().size(), plain.content().size() / 2);
  headers["accept-encoding"] = "gzip;q=0";
  EXPECT_EQ(get("/player.js").content(), plain.content());
}

TEST_F(LectureSiteTest, ListsEachCourseInItsTeachersOrderAcrossPages) {
  for (int week = 0; week < 50; ++week) {
    media::Lecture lecture{.title = "Week", .courses = {"17", "18"}};
    if (week == 49) lecture.listings["17"].order = 1;
    if (week == 0) lecture.listings["17"].order = 200'000;
    publish(1, lecture);
  }
  start();
  sign_in({"ana", std::vector<LectureId>(), {"17"}});
  const auto first = listed({{"order", "course"}});
  EXPECT_THAT(std::vector(first.begin(), first.begin() + 2), ElementsAre(100'049, 100'001));
  EXPECT_THAT(listed({{"order", "course"}, {"before", std::to_string(first.back())}}),
              ElementsAre(100'048, 100'000));
  sign_in({"bea", std::vector<LectureId>(), {"18"}});
  EXPECT_EQ(listed({{"order", "course"}}).front(), 100'000);
  EXPECT_EQ(get("/v1/lectures", {{"order", "size"}}).status, 400);
}

TEST_F(LectureSiteTest, FindsMomentsOnlyInWhatTheTokenMayOpen) {
  for (const auto& [course, release] :
       {std::pair<const char*, std::int64_t>("17", 0), {"18", 0}, {"17", media::kUnscheduled}}) {
    const media::Storage::Draft draft(folder);
    write_file(draft.path() / "a.vtt", "WEBVTT\n\n00:02.000 --> 00:03.000\nEigenvalues\n");
    folder.publish(draft, {.title = "Algebra",
                           .courses = {course},
                           .release = release,
                           .recording = make_up(draft, 100),
                           .captions = {{"en", "a.vtt"}}});
  }
  start();
  const auto found = [&](const std::string& course = "") {
    return json::parse(get("/v1/moments", {{"words", "eigen"}, {"course", course}}).body);
  };
  sign_in({.student = "teacher", .preview = true});
  ASSERT_TRUE(eventually([&] { return found().at("lectures").size() == 3; }));
  sign_in({"ana", std::vector<LectureId>(), {"17"}});
  EXPECT_EQ(found(), R"({"more": false, "unread": 0, "lectures": [{"id": 100000, "title": "Algebra",
    "moments": [{"frame": 50, "text": "Eigenvalues", "language": "en"}]}]})"_json);
  EXPECT_EQ(found("18").at("lectures"), json::array());
  EXPECT_EQ(get("/v1/moments", {{"words", std::string(1025, 'a')}}).status, 400);
  headers.clear();
  EXPECT_EQ(get("/v1/moments").status, 401);
}

TEST_F(LectureSiteTest, ServesNoThumbnailOfATrimmedPart) {
  const media::Storage::Draft draft(folder);
  media::Lecture lecture{.recording = make_up(draft, 200), .trim = {50, 150}};
  lecture.recording.thumbnails_file = "a.thumbnails";
  std::string file;
  for (const Frame frame : {0, 50, 100, 150})
    media::append_thumbnail(file, frame, std::to_string(frame));
  write_file(draft.path() / "a.thumbnails", file);
  folder.publish(draft, lecture);
  start();
  const auto at = [&](const char* frame) {
    return get("/v1/lectures/100000/thumbnail", {{"frame", frame}});
  };
  EXPECT_EQ(at("0").body, "50");
  EXPECT_EQ(at("99").body, "50");
  EXPECT_EQ(at("100").body, "100");
  EXPECT_EQ(at("199").body, "100");
  EXPECT_EQ(at("-1").status, 400);
  EXPECT_THROW(media::find_thumbnail(file.substr(0, 18), 60, {0, 200}), std::runtime_error);
  sign_in({"ana", {{100'001}}});
  EXPECT_EQ(at("50").status, 403);
}

TEST_F(LectureSiteTest, ListsNewestFirstInPagesAndByTitle) {
  for (int week = 0; week < 50; ++week) publish(1, {.title = "Week " + std::to_string(week)});
  start();
  const std::vector<LectureId> first = listed();
  ASSERT_EQ(first.size(), 48);
  EXPECT_EQ(first.front(), 100'049);
  EXPECT_TRUE(more);
  EXPECT_THAT(listed({{"before", std::to_string(first.back())}}), ElementsAre(100'001, 100'000));
  EXPECT_FALSE(more);
  EXPECT_THAT(listed({{"title", "37  wEEk"}}), ElementsAre(100'037));
  EXPECT_EQ(get("/v1/lectures", {{"before", "1x"}}).status, 400);
}

TEST_F(LectureSiteTest, SearchIgnoresCaseAccentsFormOrderAndBlanks) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> cases{
      {"Álgebra lineal", {"algebra", "álgebra", "A\u0301LGEBRA", " lineal\u00A0 algebra "}},
      {"Введение в ёмкость", {"введение", "ЕМКОСТЬ"}},
      {"Straße: Łódź", {"STRASSE lodz"}},
      {"Οδός ΙΣΤΟΡΙΑΣ", {"οδος ιστορίας"}},
      {"İstanbul ırmak", {"istanbul IRMAK"}},
      {"Newton’s laws (C++)", {"newton's", "newtons c++"}},
      {"E-mail in the U.S.A.", {"email", "usa", "e-mail"}},
      {"線形代数 ＡＢＣ", {"代数 abc"}},
      {"其中。国家", {"国家", "其中。国家"}},
      {"مُقَدِّمَة", {"مقدمة"}}};
  for (const auto& [title, queries] : cases) publish(1, {.title = title});
  const LectureId in_course = publish(1, {.title = "Week 1", .courses = {"17", "MAT-204"}});
  start();
  for (LectureId id = 100'000; const auto& [title, queries] : cases) {
    for (const auto& query : queries)
      EXPECT_THAT(listed({{"title", query}}), ElementsAre(id)) << query;
    ++id;
  }
  EXPECT_THAT(listed({{"title", "algebra week"}}), ElementsAre());
  EXPECT_THAT(listed({{"title", "中国"}}), ElementsAre());
  EXPECT_THAT(listed({{"title", "mat 204 week"}}), ElementsAre(in_course));
  EXPECT_THAT(listed({{"course", "MAT-204"}}), ElementsAre(in_course));
}

TEST_F(LectureSiteTest, ALectureIsClosedUntilItsRelease) {
  publish(1, {.title = "Later", .release = 32'503'680'000});
  start();
  EXPECT_THAT(listed(), ElementsAre());
  for (const char* path : {"100000", "100000/captions", "100000/poster"}) {
    const net::HttpResponse response = get(std::string("/v1/lectures/") + path);
    EXPECT_EQ(response.status, 403) << path;
    EXPECT_THAT(response.body, ::testing::HasSubstr("3000-01-01T00:00:00Z"));
  }
}

TEST_F(LectureSiteTest, EachOfItsCoursesHasALectureAndTheirTeachersHaveItEarly) {
  publish(1, {.courses = {"21", "22"}});
  publish(1, {.courses = {"22"}, .release = 32'503'680'000});
  start();
  for (const std::string course : {"21", "22"}) {
    sign_in({"ana", std::vector<LectureId>(), {course}});
    EXPECT_THAT(listed(), ElementsAre(100'000));
    EXPECT_EQ(json::parse(get("/v1/lectures/100000").body).at("course"), course);
  }
  sign_in({"tom", std::vector<LectureId>(), {"22"}, true});
  EXPECT_THAT(listed(), ElementsAre(100'001, 100'000));
  EXPECT_EQ(get("/v1/lectures/100001").status, 200);
  sign_in({"tom", std::vector<LectureId>(), {"21"}, true});
  EXPECT_THAT(listed(), ElementsAre(100'000));
  EXPECT_EQ(get("/v1/lectures/100001").status, 403);
}

TEST_F(LectureSiteTest, EachCourseHasItsOwnRelease) {
  publish(1, {.courses = {"17", "18"}, .listings = {{"18", {.release = 32'503'680'000}}}});
  start();
  sign_in({"ana", std::vector<LectureId>(), {"18"}});
  EXPECT_THAT(listed(), ElementsAre());
  EXPECT_THAT(get("/v1/lectures/100000").body, ::testing::HasSubstr("opens at 3000-01-01"));
  sign_in({"ana", std::vector<LectureId>(), {"18", "17"}});
  EXPECT_THAT(listed(), ElementsAre(100'000));
  EXPECT_EQ(json::parse(get("/v1/lectures/100000").body).at("release"), nullptr);
}

TEST_F(LectureSiteTest, TheBestMatchComesFirstAndPagesKeepThatOrder) {
  for (const char* title :
       {"Networks 1", "Networks 1: links", "Neural networks 1", "1 word on networks"}) {
    publish(1, {.title = title});
  }
  for (int week = 100; week < 150; ++week)
    publish(1, {.title = "Networks " + std::to_string(week)});
  start();
  std::vector<LectureId> all = listed({{"title", "networks 1"}});
  for (const LectureId id :
       listed({{"title", "networks 1"}, {"before", std::to_string(all.back())}})) {
    all.push_back(id);
  }
  std::vector<LectureId> expected{100'000, 100'001, 100'002, 100'003};
  for (LectureId id = 100'053; id > 100'003; --id) expected.push_back(id);
  EXPECT_EQ(all, expected);
  EXPECT_FALSE(more);
}

TEST_F(LectureSiteTest, PagingTellsNothingOfAHiddenLecturesTitle) {
  publish(1, {.title = "Trees and graphs", .courses = {"17"}});
  publish(1, {.title = "Exam on trees", .courses = {"18"}});
  publish(1, {.title = "Exam on trees", .courses = {"17"}, .release = 32'503'680'000});
  start();
  sign_in({"ana", std::vector<LectureId>(), {"17"}});
  for (const char* word : {"trees", "graphs"}) {
    for (const char* hidden : {"100001", "100002"}) {
      const auto answer = get("/v1/lectures", {{"title", word}, {"before", hidden}});
      const auto for_none = get("/v1/lectures", {{"title", word}, {"before", "100003"}});
      EXPECT_EQ(answer.status, for_none.status);
      EXPECT_EQ(answer.body, for_none.body);
    }
  }
}

TEST_F(LectureSiteTest, OneStudentCannotKeepTheCatalogueFromAnother) {
  publish(1);
  start();
  EXPECT_EQ(get("/v1/lectures", {{"title", std::string(1024, 'a')}}).status, 200);
  EXPECT_EQ(get("/v1/lectures", {{"title", std::string(1025, 'a')}}).status, 400);
  std::promise<void> go_on;
  held = go_on.get_future().share();
  std::vector<std::future<net::HttpResponse>> flood(2000);
  for (auto& request : flood) request = ask("/v1/lectures");
  sign_in({"bob"});
  auto other = ask("/v1/lectures");
  go_on.set_value();
  EXPECT_EQ(other.get().status, 200);
  EXPECT_EQ(flood.front().get().status, 200);
  EXPECT_EQ(flood[100].get().status, 429);
  sign_in({"ana"});
  EXPECT_EQ(get("/v1/lectures").status, 200);
}

TEST_F(LectureSiteTest, WithoutItsFolderAnEdgeDoesNotSayThatALectureIsAbsent) {
  start();
  EXPECT_EQ(get("/v1/lectures/100000").status, 503);
  EXPECT_EQ(get("/v1/lectures").status, 503);
  EXPECT_EQ(get("/v1/lectures/7").status, 200);
}

TEST_F(LectureSiteTest, AListIsEmptyOnlyIfNoUnreadableLectureCouldBeInIt) {
  write_file(folder.path_of(publish(1, {.courses = {"A"}})) / "lecture.json", "{");
  start();
  sign_in({"ana", std::vector<LectureId>(), {"A"}});
  EXPECT_EQ(get("/v1/lectures").status, 503);
  sign_in({"ana", {{100'001}}});
  EXPECT_THAT(listed(), ElementsAre());
}

TEST_F(LectureSiteTest, AnEmptyMountPointIsNoListWithoutLectures) {
  std::filesystem::create_directory(scratch / "media");
  start();
  EXPECT_EQ(get("/v1/lectures").status, 503);
}

TEST_F(LectureSiteTest, ThePageAfterAHiddenLectureRepeatsNone) {
  publish(1, {.title = "Week 1", .courses = {"17"}});
  publish(1, {.title = "Week 2", .courses = {"17"}, .release = media::kUnscheduled});
  publish(1, {.title = "Week 3", .courses = {"17"}});
  start();
  EXPECT_THAT(listed({{"before", "100001"}}), ElementsAre(100'000));
  EXPECT_THAT(listed({{"order", "course"}, {"before", "100001"}}), ElementsAre(100'002));
  EXPECT_EQ(get("/v1/lectures", {{"title", "week"}, {"before", "100001"}}).status, 409);
  EXPECT_EQ(get("/v1/lectures", {{"order", "course"}, {"before", "100009"}}).status, 409);
}

TEST_F(LectureSiteTest, CaptionsThatWereReplacedSinceTheLastScanAreServedIfStillOpen) {
  const auto put = [&](LectureId id, const std::string& file, std::int64_t release = 0) {
    const media::Storage::Draft draft(folder);
    write_file(draft.path() / file, "WEBVTT " + file);
    folder.change(id, draft, [&](media::Lecture& lecture) {
      lecture.captions = {{"en", file}};
      lecture.release = release;
    });
  };
  put(publish(1), "a.vtt");
  put(publish(1), "a.vtt");
  start(1h);
  put(100'000, "b.vtt");
  put(100'001, "b.vtt", media::kUnscheduled);
  EXPECT_EQ(get("/v1/lectures/100000/captions").content(), "WEBVTT b.vtt");
  EXPECT_EQ(get("/v1/lectures/100001/captions").status, 403);
}

TEST_F(LectureSiteTest, ASearchLeavesOutTheCodeOfAStudentsOnlyCourse) {
  for (const char* title : {"Tema 1", "Tema 2"}) publish(1, {.title = title, .courses = {"BIG-1"}});
  start();
  sign_in({"ana", std::vector<LectureId>(), {"BIG-1"}});
  EXPECT_THAT(listed({{"title", "tema 1"}}), ElementsAre(100'000));
  sign_in({"ana", std::vector<LectureId>(), {"BIG-1", "NET"}});
  EXPECT_THAT(listed({{"title", "big1 2"}}), ElementsAre(100'001));
}

}  // namespace
}  // namespace convoy
