// How the lectures' newest editions spread between nodes.

#include <gmock/gmock.h>

#include "control_plane.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr LectureId kLecture = 100'000;
constexpr Edition kClosing{.number = 50, .closed = 50};

class EditionsTest : public ::testing::Test {
 protected:
  EditionsTest() { plane.settle(); }

  std::vector<std::string> unaware(const std::string& order = "50/closes/100000") {
    const auto answer = nlohmann::json::parse(plane.admin("PUT", "editions/" + order).body);
    std::vector<std::string> names;
    for (const auto& edge : answer.at("unaware")) names.push_back(edge.at("name"));
    return names;
  }
  void wait(Duration time) {
    plane.run_until([] { return false; }, time);
  }
  // What the edge knew when it first could serve.
  Edition known_at_start_of(const NodeName& edge) {
    plane.start(edge);
    const MadeUpLibrary& library = plane.node(edge).library;
    plane.run_until([&] { return library.first_lesson.has_value(); });
    return library.first_lesson.value_or(Editions()).lectures[kLecture];
  }

  ControlPlane plane{2, 3, 1};
};

TEST_F(EditionsTest, AnEdgeIsNamedUntilItsLibraryGoesByTheClosing) {
  plane.node("e1").library.stuck = true;
  EXPECT_THAT(unaware(), ElementsAre("e0", "e1", "e2"));
  wait(1s);
  EXPECT_THAT(unaware(), ElementsAre("e1"));
  EXPECT_EQ(plane.node("e0").library.known->lectures.at(kLecture), kClosing);
  plane.kill("e1");
  wait(5s);
  EXPECT_THAT(unaware(), ElementsAre("e1")) << "it may only be cut off";
  EXPECT_EQ(known_at_start_of("e1"), kClosing);
  wait(1s);
  EXPECT_THAT(unaware(), IsEmpty());
}

TEST_F(EditionsTest, AReceiptOfTheLastDirectorProvesNothingToTheNext) {
  unaware("10/closes/100001");
  wait(1s);
  plane.node("e1").library.stuck = true;
  plane.kill(plane.leaders().front());
  plane.settle();
  unaware();
  wait(1s);
  EXPECT_THAT(unaware(), ElementsAre("e1"));
}

TEST_F(EditionsTest, WhatOneEdgeHasReadOutlastsEveryDirector) {
  plane.node("e0").library.read({.lectures = {{kLecture, kClosing}}});
  wait(1s);
  for (const char* director : {"d0", "d1"}) {
    plane.kill(director);
    plane.start(director);
  }
  EXPECT_EQ(known_at_start_of("e3"), kClosing);
}

TEST_F(EditionsTest, AnEdgeThatRestartsWithNoDirectorGoesByItsDisk) {
  unaware();
  wait(1s);
  for (const char* node : {"d0", "d1", "e0"}) plane.kill(node);
  EXPECT_EQ(known_at_start_of("e0"), kClosing);
}

TEST_F(EditionsTest, AnEdgeThatMissedAClosingAndFindsNoDirectorWaitsForAnotherNodesWord) {
  plane.kill("e0");
  unaware();
  wait(1s);
  for (const char* node : {"d0", "d1", "e1", "e2", "s0"}) plane.kill(node);
  known_at_start_of("e0");
  const auto& lesson = plane.node("e0").library.first_lesson;
  EXPECT_FALSE(lesson);
  plane.start("s0");
  wait(3s);
  EXPECT_EQ(lesson.value_or(Editions()).lectures[kLecture], kClosing);
}

TEST_F(EditionsTest, AClosingThatAnEdgeReadsWithNoDirectorOutlastsItsRestart) {
  plane.node("e0").library.read({.library = 7});
  wait(2s);
  for (const char* director : {"d0", "d1"}) plane.kill(director);
  plane.node("e0").library.read({.lectures = {{kLecture, kClosing}}});
  wait(5s);
  plane.kill("e0");
  plane.start("e0");
  EXPECT_THAT(plane.member("e0").editions().closings_of(kLecture), ElementsAre(kClosing.closed));
}

TEST_F(EditionsTest, ADirectorKnowsIdsAndClosingsThoughOnlyANodeThatMissedThemStarts) {
  plane.node("e0").library.read({.library = 7});
  wait(2s);
  plane.kill("s0");
  plane.node("e0").library.read({.lectures = {{kLecture, kClosing}}, .highest_lecture = kLecture});
  wait(2s);
  for (const char* node : {"d0", "d1", "e0", "e1", "e2"}) plane.kill(node);
  for (const char* node : {"d0", "s0"}) plane.start(node);
  wait(15s);
  EXPECT_EQ(plane.member("s0").editions().highest_lecture, kLecture);
  EXPECT_THAT(plane.member("s0").editions().closings_of(kLecture), ElementsAre(kClosing.closed));
}

TEST_F(EditionsTest, ADrainedEdgeThatFallsSilentHasNotConfirmed) {
  plane.admin("PUT", "drains/e1");
  wait(1s);
  plane.kill("e1");
  wait(5s);
  unaware();
  wait(1s);
  EXPECT_THAT(unaware(), ElementsAre("e1"));
}

TEST_F(EditionsTest, OnlyAnOperatorPutsAnotherLibraryInTheClustersPlace) {
  plane.node("e0").library.read({.library = 7, .highest_lecture = kLecture + 5});
  wait(2s);
  for (const char* node : {"d0", "d1", "e0", "e1", "e2", "s0"}) plane.kill(node);
  for (const char* node : {"e3", "d0", "e0"}) plane.start(node);
  plane.node("e3").library.read({.lectures = {{kLecture, kClosing}}, .library = 8});
  wait(15s);
  const Editions own{.library = 7, .adopted = Editions::kSettled, .highest_lecture = kLecture + 5};
  for (const char* edge : {"e0", "e3"}) EXPECT_EQ(plane.member(edge).editions(), own) << edge;
  unaware("60/generation/8");
  wait(1s);
  EXPECT_EQ(plane.node("e0").library.known->library, 8);
  EXPECT_EQ(plane.get("editions").at("highest_lecture"), kLecture + 5);
}

TEST_F(EditionsTest, TheHighestIdOutlastsAnyNumberOfEditsAndGenerations) {
  constexpr LectureId kHighest = kLecture + 1000;
  Editions read{.highest_lecture = kHighest};
  for (LectureId id = kLecture; id <= kHighest; ++id) read.lectures[id] = {kHighest + 1 - id};
  plane.node("e0").library.read(read);
  wait(1s);
  EXPECT_EQ(plane.get("editions").at("highest_lecture"), kHighest);
  unaware("5000/generation");
  EXPECT_EQ(plane.get("editions").at("highest_lecture"), kHighest);
}

TEST_F(EditionsTest, AClosingFromARestoredLibraryIsRefusedUntilANewGeneration) {
  plane.node("e0").library.read({.lectures = {{kLecture, {.number = 90}}}});
  wait(1s);
  EXPECT_EQ(plane.admin("PUT", "editions/50/closes/100000").status, 409);
  EXPECT_EQ(plane.get("editions").at("highest"), 90);
  unaware("91/generation");
  wait(1s);
  EXPECT_THAT(unaware("91/generation"), IsEmpty());
  EXPECT_EQ(*plane.node("e2").library.known, Editions{.generation = 91});
  EXPECT_EQ(plane.admin("PUT", "editions/50/closes/100000").status, 409);
  EXPECT_EQ(plane.admin("PUT", "editions/92/removes/100000").status, 200);
}

TEST_F(EditionsTest, AClosingOutlastsGenerationsRestartsAndAnyNumberOfOthers) {
  unaware();
  unaware("51/removes/100001");
  Editions others;
  for (LectureId id = kLecture + 2; id < kLecture + 2000; ++id) others.lectures[id] = {id, id};
  plane.node("e0").library.read(others);
  wait(1s);
  unaware("500000/generation");
  wait(1s);
  for (const char* node : {"d0", "d1", "e0", "e1", "e2", "s0"}) plane.kill(node);
  for (const char* node : {"d0", "e1"}) plane.start(node);
  wait(15s);
  EXPECT_EQ(known_at_start_of("e3"), Edition());
  const Editions& known = *plane.node("e3").library.known;
  EXPECT_EQ(known.closings_of(kLecture), std::vector{kClosing.closed});
  EXPECT_TRUE(known.closings_of(kLecture + 1).empty() && known.removals.empty())
      << "a deleted lecture may be put back";
  EXPECT_EQ(known.closings.size(), 1999U);
}

TEST_F(EditionsTest, ARemovalOutlastsRestartsAndAnyNumberOfClosings) {
  unaware("51/removes/100001");
  Editions others;
  for (LectureId id = kLecture + 2; id < kLecture + 2000; ++id) others.lectures[id] = {id, id};
  plane.node("e0").library.read(others);
  wait(2s);
  for (const char* node : {"d0", "d1", "e0", "e1", "e2", "s0"}) plane.kill(node);
  for (const char* node : {"d0", "e1"}) plane.start(node);
  wait(15s);
  known_at_start_of("e3");
  EXPECT_EQ(plane.node("e3").library.known->removal_of(kLecture + 1), 51U);
}

TEST(Editions, AFullTableKeepsEachLecturesLastClosing) {
  Editions all;
  for (LectureId id = 1; id <= Editions::kClosingsKept; ++id)
    all.closings.emplace_hint(all.closings.end(), id, 5);
  const Editions news = all.merge({.closings = {{7, 4}, {9, 6}}});
  EXPECT_EQ(news.closings, (decltype(news.closings){{9, 6}}));
  EXPECT_EQ(all.closings.size(), Editions::kClosingsKept);
  EXPECT_EQ(all.closings_of(9), std::vector<EditionNumber>{6});
}

TEST_F(EditionsTest, ALargeLibraryCostsANodeABoundedListOnceAndPushesNoClosingOut) {
  unaware();
  Editions large;
  for (LectureId id = kLecture + 1; id < kLecture + 100'000; ++id) large.lectures[id] = {id};
  for (const char* edge : {"e0", "e1", "e2"}) plane.node(edge).library.read(large);
  wait(10s);
  EXPECT_EQ(plane.node("s0").library.told, Editions::kKept + 1);
  EXPECT_EQ(known_at_start_of("e3"), kClosing);
}

}  // namespace
}  // namespace convoy::testing
