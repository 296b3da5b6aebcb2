#include "app/site/place_lists.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "protocol/wire/viewer_messages.h"

namespace convoy {
namespace {

// Lecture 2's shard has no quorum.
class PlaceListsTest : public ::testing::Test, private PositionStore {
 protected:
  net::HttpResponse get(const std::string& lectures, const StudentId& student = "ana") {
    lists_.answer(now, {student, {{1, 2}}}, {{"lectures", lectures}}, reply_);
    return await_answer();
  }
  net::HttpResponse post(LectureId lecture, const std::string& viewing, const std::string& body) {
    lists_.save(now, {"ana", {{1, 2}}}, lecture, {.query = {{"viewing", viewing}}, .body = body},
                reply_);
    return await_answer();
  }
  nlohmann::json save(const std::string& viewing, const wire::Save& save) {
    now += 1s;
    return nlohmann::json::parse(post(1, viewing, wire::encode(save)).body);
  }
  nlohmann::json first_place() { return nlohmann::json::parse(get("1").body)["places"]["1"]; }

  Time now;
  std::size_t reads = 0;
  std::size_t writes = 0;
  PositionRecord record;

 private:
  net::HttpResponse await_answer() {
    while (!asked_.empty()) {
      for (const auto& [lecture, done] : std::exchange(asked_, {}))
        done(now, {.quorum = lecture != 2, .record = record});
    }
    return std::exchange(answer_, {.status = 0});
  }
  void submit(Time /*now*/, Request request, Callback done) override {
    ++(request.written ? writes : reads);
    if (request.written && request.key.lecture != 2)
      record = merged(record, std::get<PositionRecord>(*request.written));
    asked_.emplace_back(request.key.lecture, std::move(done));
  }
  WallTime clock(Time then, const PositionKey& /*key*/) const override {
    return (480'000h + then.time_since_epoch()) / 1us;
  }

  std::vector<std::pair<LectureId, Callback>> asked_;
  net::HttpResponse answer_{.status = 0};
  const net::HttpReply reply_ = [this](net::HttpResponse given) { answer_ = std::move(given); };
  const media::DiskLibrary library_{std::filesystem::path()};
  PlaceLists lists_{library_, *this};
};

TEST_F(PlaceListsTest, LeavesOutWhatIsNotPermittedAndNamesWhatIsNotKnown) {
  EXPECT_EQ(nlohmann::json::parse(get("1,2,3").body),
            R"({"places": {"1": null}, "unknown": [2]})"_json);
  EXPECT_EQ(nlohmann::json::parse(get("3").body), R"({"places": {}})"_json);
  EXPECT_EQ(reads, 2);
  EXPECT_EQ(writes, 0);
}

TEST_F(PlaceListsTest, APageSavesByTheRulesOfAWebSocket) {
  EXPECT_EQ(
      save("7", {.sequence = 1, .position = 81'000, .played = 81'000, .runs = {0, 81'000}})["type"],
      "saved");
  wire::Save glance{.sequence = 1, .position = 50, .claim = true, .stamp = 0, .played = 25};
  const nlohmann::json ticket = save("8", glance);
  ASSERT_EQ(ticket["type"], "ticket");
  EXPECT_EQ(first_place()["frame"], 81'000);
  glance.stamp = ticket["stamp"].get<std::uint64_t>();
  EXPECT_EQ(save("8", glance)["type"], "saved");
  EXPECT_EQ(save("7", {.sequence = 2, .position = 81'100})["kept"], true);
  const nlohmann::json first = first_place();
  EXPECT_EQ(record.place(), 50);
  EXPECT_EQ(first["frame"], 81'100) << "a glance is no progress";
  EXPECT_EQ(first["watched"], true);
  EXPECT_EQ(writes, 5) << "one for each, and the takeover's announcement";
}

TEST_F(PlaceListsTest, AGlanceIsTheProgressOfAStudentWhoHasNoOtherPlace) {
  save("8", {.sequence = 1, .position = 50, .played = 25});
  EXPECT_EQ(first_place()["frame"], 50);
  EXPECT_EQ(first_place()["glance"], true);
}

TEST_F(PlaceListsTest, PlayOfAnotherRecordingDoesNotCount) {
  wire::Save whole{.sequence = 1, .position = 89'000, .played = 89'000, .runs = {0, 89'000}};
  whole.untrimmed_recording = 5;
  EXPECT_EQ(save("7", whole)["type"], "saved");
  EXPECT_FALSE(first_place().contains("watched"));
  whole.sequence = 2;
  whole.untrimmed_recording = 0;
  save("7", whole);
  EXPECT_EQ(first_place()["watched"], true);
}

TEST_F(PlaceListsTest, ABadOrForbiddenSaveWritesNothing) {
  const std::string good = wire::encode(wire::Save{.sequence = 1, .position = 5});
  for (const char* viewing : {"", "0", "-1", "7x", "9007199254740992"})
    EXPECT_EQ(post(1, viewing, good).status, 400) << viewing;
  for (const char* body : {"", "{}", R"({"type":"beat"})", R"({"type":"save"})"})
    EXPECT_EQ(post(1, "7", body).status, 400) << body;
  EXPECT_EQ(post(3, "7", good).status, 403);
  EXPECT_EQ(writes, 0);
}

TEST_F(PlaceListsTest, ASaveWithNoQuorumSaysSo) {
  const net::HttpResponse answer =
      post(2, "7", wire::encode(wire::Save{.sequence = 1, .position = 5}));
  EXPECT_EQ(answer.status, 503);
  EXPECT_EQ(nlohmann::json::parse(answer.body)["reason"], "no_quorum");
}

TEST_F(PlaceListsTest, ALectureThatATrimHasMadeWatchedStaysSoWhenThatIsUndone) {
  record = {.rows = {{.viewing = 7, .frame = 85'000}}, .progress = {{.runs = {{0, 85'000}}}}};
  const LectureCut untrimmed{0, {0, 200'000}};
  ASSERT_FALSE(record.watched(untrimmed));
  for (int look = 0; look < 2; ++look) EXPECT_EQ(first_place()["watched"], true);
  EXPECT_TRUE(record.watched(untrimmed));
  EXPECT_EQ(writes, 1);
}

TEST_F(PlaceListsTest, RefusesABadList) {
  std::string many = "0";
  for (int id = 1; id <= 48; ++id) many += ',' + std::to_string(id);
  for (const char* list : {"", "1,", "1;2", "x", many.c_str()})
    EXPECT_EQ(get(list).status, 400) << list;
}

TEST_F(PlaceListsTest, ACrowdGetsNoMoreOfTheStoreThanItsAllowance) {
  int refused = 0;
  for (int student = 0; student < 10'000; ++student, now += 1ms)
    refused += get("1,2", std::to_string(student)).status == 429 ? 1 : 0;
  EXPECT_NEAR(reads, 10 * PlaceLists::kReadsASecond, 300);
  EXPECT_NEAR(refused, 5000, 150);
}

TEST_F(PlaceListsTest, AStudentMayReadFivePagesAtOnce) {
  std::string page = "1";
  for (int id = 2; id <= 48; ++id) page += "," + std::to_string(id);
  for (int read = 0; read < 5; ++read) EXPECT_EQ(get(page).status, 200);
  EXPECT_EQ(get(page).status, 429);
}

TEST_F(PlaceListsTest, OneStudentLeavesTheOthersTheirShare) {
  for (const char* his : {"1,2", "3,4,5,6"}) {
    for (int turn = 0; turn < 100; ++turn, now += 100ms) {
      for (int request = 0; request < 200; ++request) get(his, "mal");
      ASSERT_EQ(get(his, "mal").status, 429);
      ASSERT_EQ(get("1").status, 200) << his << " at " << turn;
    }
  }
  EXPECT_EQ(get("1", "mal").status, 200);
}

}  // namespace
}  // namespace convoy
