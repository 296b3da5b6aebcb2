#include "app/site/place_lists.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace convoy {
namespace {

// Lecture 2's shard has no quorum, and nothing is saved in the others.
class PlaceListsTest : public ::testing::Test, private PositionStore {
 protected:
  net::HttpResponse get(const std::string& lectures, const StudentId& student = "ana") {
    net::HttpResponse answer{.status = 0};
    lists_.answer(now, {student, {{1, 2}}}, {{"lectures", lectures}},
                  [&](net::HttpResponse given) { answer = std::move(given); });
    for (const auto& [lecture, done] : std::exchange(asked_, {}))
      done(now, {.quorum = lecture != 2});
    return answer;
  }

  Time now;
  std::size_t reads = 0;

 private:
  void submit(Time /*now*/, Request request, Callback done) override {
    EXPECT_FALSE(request.written.has_value());
    ++reads;
    asked_.emplace_back(request.key.lecture, std::move(done));
  }

  std::vector<std::pair<LectureId, Callback>> asked_;
  const media::DiskLibrary library_{std::filesystem::path()};
  PlaceLists lists_{library_, *this};
};

TEST_F(PlaceListsTest, LeavesOutWhatIsNotPermittedOrNotKnown) {
  EXPECT_EQ(nlohmann::json::parse(get("1,2,3").body), R"({"places": {"1": null}})"_json);
  EXPECT_EQ(nlohmann::json::parse(get("3").body), R"({"places": {}})"_json);
  EXPECT_EQ(reads, 2);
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
