#include "app/site/copy_site.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <future>
#include <nlohmann/json.hpp>

#include "adapters/auth/token_faults.h"
#include "adapters/crypto/crypto.h"
#include "adapters/media/hollow_files.h"
#include "adapters/media/scratch.h"
#include "base/core/clock.h"
#include "base/core/little_endian.h"

namespace convoy {
namespace {

using media::Lecture;
using net::HttpResponse;

// Its one lecture's MP4 file is a header and then the stored frames.
class CopySiteTest : public media::ScratchTest {
 protected:
  CopySiteTest() {
    const media::Storage::Draft draft(folder);
    media::HollowWriter writer(draft.path() / "a.copies");
    writer.begin(kStandardRendition, 10'000);
    writer.keep("header");
    writer.refer(whole.substr(6), 0);
    const media::HollowFile file = writer.finish();
    folder.change(id, draft, [&](Lecture& lecture) {
      lecture.copies = {"a.copies", lecture.cut(), 0, {{media::kMp4Copy, file}}};
    });
    edit([](Lecture& lecture) { lecture.downloads = true; });
    start(1h);
  }

  void start(std::chrono::seconds link_lifetime) {
    const auto judge = [this](std::string_view token) -> TokenVerdict {
      if (signed_out) return auth::fault::kSignedOut;
      return Grant{.student = "ana",
                   .lectures = std::vector<LectureId>(),
                   .courses = {std::string(token)},
                   .proof = {.expiry_s = token_expiry}};
    };
    const auto withdrawal = [this](const Grant&) {
      return signed_out ? std::optional(auth::fault::kSignedOut) : std::nullopt;
    };
    site = std::make_unique<CopySite>(
        library,
        CopySite::Node{judge, withdrawal, [this] { return spare; },
                       [](const auto& work) { work(); }, std::string(32, 'k'), link_lifetime});
  }

  void edit(const media::Storage::Edit& change) {
    const Edition edition = folder.change(id, media::Storage::Draft(folder), change).edition;
    ASSERT_TRUE(eventually([&] {
      const auto seen = library.catalogue()->find(id);
      return seen ? seen->edition.number == edition.number
                  : library.catalogue()->binned.contains(id);
    }));
  }

  HttpResponse ask(const std::string& path, const net::HttpFields& headers = {}) const {
    const auto answer = std::make_shared<std::promise<HttpResponse>>();
    EXPECT_TRUE(
        site->handle({.method = "GET", .path = path, .headers = headers},
                     [answer](HttpResponse given) { answer->set_value(std::move(given)); }));
    return answer->get_future().get();
  }

  HttpResponse ask_for_links(const std::string& course = "course-17") const {
    return ask("/v1/lectures/100000/copies", {{"authorization", "Bearer " + course}});
  }

  std::string link() const {
    return "/v1/" + nlohmann::json::parse(ask_for_links().body).at("mp4").get<std::string>();
  }

  static std::future<Slice> next_part(const HttpResponse& response) {
    const auto part = std::make_shared<std::promise<Slice>>();
    response.stream->next([part](Slice given) { part->set_value(std::move(given)); });
    return part->get_future();
  }

  static std::string body_of(const HttpResponse& response) {
    std::string body;
    while (response.stream && body.size() < response.stream->size()) {
      const Slice part = next_part(response).get();
      if (part.size() == 0) break;
      body += part;
    }
    return body;
  }

  const LectureId id = publish(500, {.title = "Óptica \"1\"", .courses = {"course-17"}});
  const std::string whole = "header" + read_file(frames_path(id));
  media::DiskLibrary library{scratch / "media", SyntheticLibrary(), 10ms};
  std::atomic<bool> signed_out = false;
  std::uint64_t token_expiry = media::kUnscheduled;
  double spare = 1e9;
  std::unique_ptr<CopySite> site;
};

TEST_F(CopySiteTest, GivesTheFileWholeOrByRanges) {
  const std::string path = link();
  EXPECT_TRUE(body_of(ask(path)) == whole);
  EXPECT_EQ(site->counts().bytes_sent, whole.size());
  net::HttpFields headers = ask(path).headers;
  EXPECT_EQ(headers["Content-Disposition"],
            "attachment; filename*=UTF-8''%C3%93ptica%20%221%22.mp4");
  for (const auto& [range, expected] :
       std::map<std::string, std::string>{{"0-1", "he"},
                                          {"9999-30000", whole.substr(9999, 20'002)},
                                          {"100000-", whole.substr(100'000)},
                                          {"5-99999999999", whole.substr(5)},
                                          {"-7", whole.substr(whole.size() - 7)},
                                          {"-99999999", whole},
                                          {"5-2", whole},
                                          {"0-1,5-6", whole},
                                          {"-", whole},
                                          {"x-", whole}}) {
    EXPECT_TRUE(body_of(ask(path, {{"range", "bytes=" + range}})) == expected) << range;
    EXPECT_TRUE(eventually([&] { return site->counts().open == 0; }));
  }
  EXPECT_EQ(
      ask(path, {{"range", "bytes=2-3"}, {"if-range", headers["ETag"]}}).headers["Content-Range"],
      "bytes 2-3/" + std::to_string(whole.size()));
  EXPECT_EQ(ask(path, {{"range", "bytes=2-3"}, {"if-range", "\"old\""}}).status, 200);
  EXPECT_EQ(ask(path, {{"range", "bytes=9999999-"}}).status, 416);
}

TEST_F(CopySiteTest, ALinkMustBeWholeAndEndsByItselfOrWithItsToken) {
  EXPECT_EQ(ask_for_links("another").status, 403);
  const std::string path = link();
  std::string altered = path;
  altered[55] = altered[55] == 'A' ? 'B' : 'A';
  for (const std::string& bad :
       {altered, path + "x", path.substr(0, path.rfind('/')), path.substr(0, 11)})
    EXPECT_EQ(ask(bad).status, 404) << bad;
  token_expiry = std::time(nullptr);
  EXPECT_EQ(ask(link()).status, 410);
  token_expiry = media::kUnscheduled;
  start(0s);
  EXPECT_EQ(ask(link()).status, 410);
  EXPECT_EQ(ask(path).status, 200) << "another edge takes it";
}

TEST_F(CopySiteTest, WhatClosesALectureEndsItsLinksAndTransfers) {
  const Lecture open = folder.describe(id);
  const std::vector<std::pair<int, media::Storage::Edit>> closings{
      {403, [](Lecture& lecture) { lecture.downloads = false; }},
      {403, [](Lecture& lecture) { lecture.release = media::kUnscheduled; }},
      {403, [](Lecture& lecture) { lecture.courses = {"another"}; }},
      {409,
       [](Lecture& lecture) {
         lecture.trim = {0, 100};
       }},
      {410,
       [](Lecture& lecture) {
         lecture.trim = {0, 100};
         lecture.copies.cut = lecture.cut();
         ++lecture.copies.parts.at(media::kMp4Copy).checksum;
       }},
      {401, [this](Lecture&) { signed_out = true; }},
      {403, [](Lecture& lecture) { lecture.binned = 5; }}};
  for (const auto& [status, close] : closings) {
    signed_out = false;
    edit([&](Lecture& lecture) { lecture = open; });
    const std::string path = link();
    const HttpResponse begun = ask(path);
    edit(close);
    EXPECT_EQ(ask(path).status, status);
    EXPECT_EQ(body_of(begun).size(), 10'000) << "only the piece that was read before " << status;
  }
}

TEST_F(CopySiteTest, NoDamagedByteIsSent) {
  const std::filesystem::path file = folder.path_of(id) / "a.copies";
  const std::string sound = read_file(file);
  for (std::size_t at = 0; at < sound.size(); at += 3) {
    std::string damaged = sound;
    damaged[at] ^= 0x18;
    write_file(file, damaged);
    ASSERT_TRUE(whole.starts_with(body_of(ask(link())))) << at;
    ASSERT_TRUE(eventually([&] { return site->counts().open == 0; }));
  }
  EXPECT_GT(site->counts().failed_reads, sound.size() / 6);
}

TEST_F(CopySiteTest, TransfersShareTheRoomThatViewersLeave) {
  spare = 1e6;
  const Time began = monotonic_now();
  const HttpResponse other = ask(link());
  auto beside = std::async(std::launch::async, body_of, std::cref(other));
  EXPECT_TRUE(body_of(ask(link())) == beside.get());
  EXPECT_GT(to_seconds(monotonic_now() - began), 1.8 * whole.size() / spare);

  const HttpResponse begun = ask(link());
  spare = 0;
  site->poll(began);
  auto part = next_part(begun);
  EXPECT_EQ(part.wait_for(100ms), std::future_status::timeout);
  EXPECT_EQ(ask(link()).status, 503);
  EXPECT_EQ(site->counts().refused, 1);
  spare = 1e6;
  site->poll(began + 1s);
  EXPECT_EQ(part.get().size(), 5000) << "which is 5 ms of the room";
}

TEST_F(CopySiteTest, AStudentHasAFewTransfersAtOnce) {
  std::vector<HttpResponse> open;
  while (open.size() < 9) open.push_back(ask(link()));
  EXPECT_EQ(open[7].status, 200);
  EXPECT_EQ(open[8].status, 429);
  open.front() = {};
  EXPECT_EQ(ask(link()).status, 200);
}

TEST_F(CopySiteTest, CopiesWithOtherCaptionsOrChaptersAreNotServed) {
  const Lecture before = folder.describe(id);
  const std::string path = link();
  const HttpResponse begun = ask(path);
  edit([](Lecture& lecture) { lecture.chapters = {{0, "One"}}; });
  EXPECT_EQ(ask_for_links().status, 409);
  EXPECT_EQ(ask(path).status, 409);
  EXPECT_EQ(body_of(begun).size(), 10'000);
  edit([&](Lecture& lecture) {
    lecture = before;
    ++lecture.copies.texts;  // As when a track has been deleted since.
  });
  EXPECT_EQ(ask(path).status, 409);
}

TEST_F(CopySiteTest, ALinkOrATagNamesOneFilesBytes) {
  const std::string path = link();
  const std::string tag = ask(path).headers["ETag"];
  edit([](Lecture& lecture) { lecture.title = "The same bytes"; });
  for (const std::string& known : {tag, std::string("*"), "\"other\", " + tag})
    EXPECT_EQ(ask(path, {{"range", "bytes=9-"}, {"if-match", known}}).status, 206) << known;
  edit([](Lecture& lecture) { ++lecture.copies.parts.at(media::kMp4Copy).checksum; });
  EXPECT_EQ(ask(path, {{"range", "bytes=9-"}}).status, 410);
  EXPECT_EQ(ask(link(), {{"range", "bytes=9-"}, {"if-match", tag}}).status, 412);
}

TEST_F(CopySiteTest, ALinkOfRelease050HoldsWhereItCannotJoinTwoFiles) {
  std::string content;
  little_endian::put(content, std::int64_t{std::time(nullptr) + 3600});
  little_endian::put(content, id);
  little_endian::put(content, folder.describe(id).cut());
  const std::string sealed = crypto::encrypt(std::string(32, 'k'), content + "course-17");
  const std::string path =
      "/v1/copies/" + absl::WebSafeBase64Escape(sealed) + "/" + media::kMp4Copy;
  EXPECT_TRUE(body_of(ask(path)) == whole);
  const net::HttpFields resume{{"range", "bytes=9-"}, {"if-range", ask(path).headers["ETag"]}};
  EXPECT_TRUE(body_of(ask(path, resume)) == whole.substr(9));
  EXPECT_EQ(ask(path, {{"range", "bytes=9-"}}).status, 410);
  const net::HttpFields firefox{{"range", "bytes=9-"}, {"if-match", ask(path).headers["ETag"]}};
  EXPECT_TRUE(body_of(ask(path, firefox)) == whole.substr(9));
  EXPECT_EQ(ask(path, {{"range", "bytes=9-"}, {"if-match", "*"}}).status, 410);
  EXPECT_TRUE(body_of(ask(path, {{"range", "bytes=0-"}})) == whole);
  edit([](Lecture& lecture) { ++lecture.copies.parts.at(media::kMp4Copy).checksum; });
  EXPECT_EQ(ask(path, firefox).status, 412);
  EXPECT_EQ(ask(path, resume).status, 200) << "all of the new file";
}

}  // namespace
}  // namespace convoy
