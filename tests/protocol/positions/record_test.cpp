#include <gmock/gmock.h>

#include <utility>

#include "base/core/random.h"
#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

using ::testing::ElementsAre;

// Few values for each field, so that ties are common. One that `removes` may have an erasure, marks
// of the cap, another recording or a replaced list.
PositionRecord any_record(Random& random, bool removes = false) {
  const auto small = [&] { return static_cast<std::uint16_t>(random_below(random, 3)); };
  const auto cause = [&] { return removes ? small() : std::uint16_t{0}; };
  const auto flag = [&] { return small() == 0; };
  PositionRecord record{
      .progress = {cause(), small(), {{small(), small()}, {2U + small(), 4}}, flag()},
      .generation = cause(),
      .erased = small(),
      .origin = {cause(), cause(), cause()},
      .migrated_frame = small(),
      .day = small(),
      .redated = small()};
  for (int count = small(); count > 0; --count) {
    record.rows.push_back({small(), small(), flag() ? kNoPosition : small(), small(), small(),
                           small(), small(), small(), small(), flag(), flag(), flag() ? "x" : ""});
    record.rows.back().renew(small());
    record.rows.back().turns = small();
    record.rows.back().crowd = small();
  }
  for (int count = small(); count > 0; --count)
    record.marks.push_back(
        {small(), small(), small(), small(), small(), cause(), small(), small()});
  return convoy::merged(record, record);
}

Value any_value(Random& random) {
  const std::uint64_t kind = random_below(random, 8);
  if (kind == 0) return kAbsent;
  if (kind > 2) return encode_value(any_record(random));
  Fact fact{.keep_until = static_cast<Day>(random_below(random, 3))};
  for (int entry = 0; entry < 2; ++entry)
    fact.entries[random_below(random, 3)] = random_below(random, 3);
  return encode_value(fact);
}

TEST(Merging, IsAssociativeCommutativeAndIdempotent) {
  Random random;
  for (int trial = 0; trial < 50'000; ++trial) {
    const Value a = any_value(random);
    const Value b = any_value(random);
    const Value c = any_value(random);
    const Value both = merged(a, b);
    ASSERT_EQ(both, merged(b, a)) << trial;
    ASSERT_EQ(merged(both, c), merged(a, merged(b, c))) << trial;
    ASSERT_EQ(merged(both, a), both) << trial;
    ASSERT_EQ(merged(a, kAbsent), a) << trial;
    const PositionRecord record = any_record(random);
    ASSERT_EQ(convoy::merged(record, record), record) << trial;
  }
}

TEST(Merging, ReplicasAgreeAfterOneExchangeWhateverWasRemoved) {
  Random random;
  for (int trial = 0; trial < 20'000; ++trial) {
    const Value a = encode_value(any_record(random, /*removes=*/true));
    const Value b = encode_value(any_record(random, /*removes=*/true));
    const Value both = merged(a, b);
    ASSERT_EQ(both, merged(b, a)) << trial;
    ASSERT_EQ(merged(both, a), both) << trial;
    ASSERT_EQ(merged(both, b), both) << trial;
  }
}

TEST(Merging, AFullFactKeepsItsHighestValuesInAnyOrder) {
  Fact full;
  for (std::uint64_t name = 0; name < Fact::kMostEntries; ++name) full.entries[name] = name + 10;
  const Fact added{{{9000, 11}}};
  const Fact raised{{{0, 50}}};
  const Fact all = convoy::merged(convoy::merged(full, added), raised);
  EXPECT_EQ(all, convoy::merged(convoy::merged(full, raised), added));
  EXPECT_EQ(all.entries.size(), Fact::kMostEntries);
  EXPECT_EQ(all.entries.at(0), 50);
  EXPECT_FALSE(all.entries.contains(1));
}

TEST(Values, ComeBackAsTheyWereAndNoShorterOneParses) {
  Random random;
  for (int trial = 0; trial < 500; ++trial) {
    const PositionRecord record = any_record(random, /*removes=*/true);
    ASSERT_EQ(decode_value(encode_value(record)), record);
    const Value value = any_value(random);
    const std::string bytes(bytes_of(value));
    ASSERT_EQ(unpack_values(bytes + bytes), std::vector(2, value));
    ASSERT_EQ(parse_value(bytes + '\0'), std::nullopt);
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      ASSERT_EQ(parse_value(bytes.substr(0, size)), std::nullopt);
    }
  }
}

TEST(Values, ARecordWithOneRowAndOneRunHas82Bytes) {
  const PositionRecord record{
      .rows = {{1, 2, 3, 4, 5, 6, 7, 8, 9}}, .progress = {10, 11, {{12, 13}}}, .day = 14};
  const Value expected{6, 4, 0, 14, 0,  1, 0,                  // The head,
                       0, 0, 0, 10, 0,  0, 0, 0, 0, 0, 0, 11,  // the progress,
                       0, 0, 0, 0,  0,  0, 0, 1, 0, 0, 0, 0,  0, 0, 0, 2, 0, 0, 0, 3,  // the row,
                       0, 0, 0, 0,  0,  0, 0, 4, 0, 0, 0, 5,  0, 0, 0, 0, 0, 0, 0, 6,  //
                       0, 0, 0, 0,  0,  0, 0, 7, 0, 8, 0, 9,  0, 0,                    //
                       1, 0, 0, 0,  12, 0, 0, 0, 13};  // and the runs.
  EXPECT_EQ(encode_value(record), expected);
}

TEST(Values, RowsOutOfOrderDoNotParse) {
  Value value = encode_value(PositionRecord{.rows = {{.viewing = 2}, {.viewing = 1}}});
  ASSERT_EQ(decode_value(value).value().rows.front().viewing, 1);
  ASSERT_EQ(parse_value(bytes_of(value)), value);
  value.at(14) = 2;
  EXPECT_EQ(parse_value(bytes_of(value)), std::nullopt);
}

TEST(Values, AnUpdateComesBackAsItWas) {
  for (const PlaceUpdate& update :
       {PlaceUpdate{},
        PlaceUpdate{{1, 2, 3, 4, 5}, 6, 7, true, true, 8, 9, PlayedRuns{{1, 5}}, {2, {3, 4}}}}) {
    const Value value = encode_value(update);
    EXPECT_EQ(decode_update(value), update);
    const std::string_view bytes = bytes_of(value);
    EXPECT_EQ(parse_value(bytes), value);
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_EQ(parse_value(bytes.substr(0, size)), std::nullopt);
  }
}

TEST(Room, IsMadeByTheClientWithMostPlacesAndOtherwiseByTheLast) {
  const auto viewings_left = [](const std::vector<std::uint32_t>& clients) {
    PositionRecord record;
    for (const std::uint32_t client : clients) {
      const std::uint64_t viewing = record.rows.size() + 1;
      record.rows.push_back({.viewing = viewing, .client = client, .rank = 9 - viewing});
    }
    std::string left;
    for (const Place& place : record.shown()) left += std::to_string(place.viewing);
    return left;
  };
  EXPECT_EQ(viewings_left({1, 2, 3, 4, 5}), "1234");
  EXPECT_EQ(viewings_left({1, 1, 1, 1, 2}), "1235");
  EXPECT_EQ(viewings_left({1, 1, 2, 3, 4}), "1345");
  EXPECT_EQ(viewings_left({1, 2, 2, 2, 1, 3}), "1236");
}

// One replica's record. Each save is ten minutes after the last.
class Rows : public ::testing::Test {
 protected:
  static constexpr LectureCut kCut{5, {0, 10'000}};

  PlaceUpdate update(std::uint64_t viewing, Frame frame, std::uint16_t played = kGlanceFrames) {
    clock += 10min / 1us;
    const auto client = static_cast<std::uint32_t>(viewing);
    return {.place = {viewing, ++sequence, frame, clock, client, 0, generation, played},
            .runs = PlayedRuns(),
            .cut = kCut};
  }
  void apply(const PlaceUpdate& update) {
    const PositionRecord next = accepted(record, update).value_or(record);
    ASSERT_EQ(convoy::merged(record, next), next) << "a save only adds";
    record = next;
  }
  PlaceUpdate press(std::uint64_t viewing, Frame frame, std::uint16_t played = kGlanceFrames,
                    std::optional<Frame> from = {}) {
    PlaceUpdate claim = update(viewing, frame, played);
    claim.claim = true;
    claim.played_after = clock;
    claim.from = from;
    apply(claim);
    return claim;
  }
  void play(std::uint64_t viewing, PlayedRun run, const LectureCut& cut = kCut) {
    PlaceUpdate save = update(viewing, run.end);
    save.runs = PlayedRuns{run};
    save.cut = cut;
    apply(save);
  }
  // So many glances that every earlier glance and hidden row is dropped.
  void glance_often() {
    for (Frame turn = 0; turn < kMostRows; ++turn) press(1000 + sequence, 9000 + turn, 10);
  }
  std::vector<Frame> places(bool with_glances = true) const {
    std::vector<Frame> frames;
    for (const Place& place : record.shown()) {
      if (with_glances || !place.is_glance()) frames.push_back(place.frame);
    }
    return frames;
  }

  PositionRecord record;
  WallTime clock = 480'000h / 1us;
  WallTime generation = 0;
  std::uint64_t sequence = 0;
};

TEST_F(Rows, ASaveMovesOnlyItsOwnRowAndNeverBack) {
  press(1, 100);
  const PlaceUpdate earlier = press(2, 200);
  const Place other = record.rows.at(0);
  apply(update(2, 10));
  EXPECT_EQ(accepted(record, earlier), std::nullopt);
  EXPECT_EQ(record.rows.at(0), other);
  EXPECT_THAT(places(), ElementsAre(10, 100));
}

// A page that starts again keeps its viewing's id, and counts its play afresh.
TEST_F(Rows, ALateSaveOfALongerSittingMakesAGlanceARealPlaceButRevivesNone) {
  PlaceUpdate longer = update(1, 800);
  longer.runs = PlayedRuns{{0, 800}};
  press(1, 50, 50);
  const PositionRecord overtaken = record;
  apply(longer);
  glance_often();
  EXPECT_THAT(places(false), ElementsAre(50));

  record = overtaken;
  press(2, 75, 25, 50);
  apply(longer);
  EXPECT_THAT(places(), ElementsAre(75));
}

TEST_F(Rows, AGlancePushesOutOnlyGlancesAndMayBeAFifth) {
  for (const Frame viewing : {1, 2, 3, 4}) press(viewing, 100 * viewing);
  for (Frame viewing = 5; viewing < 50; ++viewing) {
    press(viewing, viewing, 50);
    ASSERT_THAT(places(), ElementsAre(viewing, 400, 300, 200, 100));
    ASSERT_LE(record.rows.size(), kMostRows);
    ASSERT_LE(record.marks.size(), kMostMarks);
  }
  press(4, 450);
  EXPECT_THAT(places(), ElementsAre(450, 300, 200, 100));
}

// Two tabs of one browser, of which the second plays on behind the first.
TEST_F(Rows, AGlanceChangesNoChoiceAmongTooManyPlaces) {
  for (const Frame viewing : {1, 2, 3, 4}) press(viewing, 100 * viewing);
  PlaceUpdate behind = update(5, 500);
  behind.place.client = 4;
  apply(behind);
  ASSERT_THAT(places(), ElementsAre(400, 500, 300, 200));
  press(6, 60, 50);
  EXPECT_THAT(places(), ElementsAre(60, 500, 400, 300, 200));
}

TEST_F(Rows, GlancesThatContinueEachOtherAddUpToAPlace) {
  press(1, 300, 300);
  press(2, 600, 300, 300);
  EXPECT_TRUE(record.shown().at(0).is_glance());
  press(3, 900, 300, 600);
  EXPECT_THAT(places(), ElementsAre(900));
  EXPECT_FALSE(record.shown().at(0).is_glance());
}

TEST_F(Rows, AShortViewingThatContinuedAPlaceStaysOneWhenThatRowIsDropped) {
  press(1, 5000);
  press(2, 5025, 25, 5000);
  glance_often();
  ASSERT_EQ(record.row_of(1), nullptr);
  EXPECT_THAT(places(false), ElementsAre(5025));
}

TEST_F(Rows, AViewingWhoseRowWasDroppedGoesOnAsAPlaceAndItsRetriesBringNothingBack) {
  press(1, 5000);
  const PlaceUpdate late = press(2, 5025, 25, 5000);
  const PositionRecord old_disk = record;
  press(3, 5050, 25, 5025);
  glance_often();
  ASSERT_EQ(record.row_of(2), nullptr);
  record = convoy::merged(record, old_disk);
  apply(late);
  apply(update(2, 5025, 25));
  EXPECT_THAT(places(false), ElementsAre(5050));
  apply(update(2, 5030, 30));
  EXPECT_THAT(places(false), ElementsAre(5030, 5050));
}

TEST_F(Rows, AGlanceWhoseRowWasDroppedGoesOnWithWhatItHadPlayed) {
  press(1, 200, 200);
  press(2, 500, 300, 200);
  glance_often();
  ASSERT_EQ(record.row_of(2), nullptr);
  apply(update(2, 600, 400));
  EXPECT_EQ(record.row_of(2)->all_played(), 600);
}

TEST_F(Rows, ALateSaveStillTellsWhatItPlayed) {
  PlaceUpdate late = update(1, 300);
  late.runs = PlayedRuns{{0, 300}};
  play(1, {500, 600});
  apply(late);
  EXPECT_EQ(record.progress.runs, (PlayedRuns{{0, 300}, {500, 600}}));
  EXPECT_THAT(places(), ElementsAre(600));
}

TEST_F(Rows, AReplicaThatMissedASaveDropsNoPlaceAsAGlance) {
  press(1, 5000);
  const PositionRecord lagging = record;
  press(2, 5025, 25, 5000);
  const PlaceUpdate second = update(2, 5100, 100);
  apply(second);
  const PositionRecord quorum = std::exchange(record, lagging);
  apply(second);
  glance_often();
  ASSERT_EQ(record.row_of(2), nullptr);
  record = convoy::merged(record, quorum);
  EXPECT_THAT(places(false), ElementsAre(5100));
}

TEST_F(Rows, AReplicaThatSeesTooManyPlacesDropsNone) {
  for (Frame viewing = 1; viewing <= 2 * kMostRows; ++viewing) press(viewing, 100 * viewing);
  EXPECT_NE(record.row_of(1), nullptr);
}

TEST_F(Rows, TwoThatContinueFromOneFrameDoNotHideEachOther) {
  press(1, 500);
  const PositionRecord before = record;
  const PlaceUpdate one = press(2, 500, 0, 500);
  const PlaceUpdate other = press(3, 500, 0, 500);
  record = convoy::merged(record, accepted(accepted(before, other), one).value());
  EXPECT_THAT(places(false), ::testing::Contains(500));
}

// It takes each edge's waiting saves in turn. The chain is of real places, and then of glances.
TEST_F(Rows, AReplicaThatTakesSavesInAnyOrderBringsNoReplacedPlaceBack) {
  for (const std::uint16_t played : {kGlanceFrames, std::uint16_t{50}}) {
    record = {};
    std::vector<PlaceUpdate> saves{press(1, 100, played), update(1, 125, played)};
    apply(saves.back());
    saves.push_back(press(2, 150, played, 125));
    saves.push_back(press(3, 175, played, 150));
    saves.push_back(press(4, 200, played, 175));
    // A retry of the first viewing's pause, which was held up on its way to the edge.
    saves.push_back(update(1, 125, played));
    saves.back().paused = true;
    apply(saves.back());
    const PositionRecord quorum = record;
    std::vector<std::size_t> order{0, 1, 2, 3, 4, 5};
    do {
      PositionRecord woken;
      for (const std::size_t index : order) {
        woken = accepted(woken, saves[index]).value_or(woken);
        record = convoy::merged(quorum, woken);
        ASSERT_THAT(places(), ElementsAre(200)) << ::testing::PrintToString(order) << played;
      }
    } while (std::ranges::next_permutation(order).found);
  }
}

// The rank is an hour ahead, as was the clock of an earlier save or erasure.
TEST_F(Rows, APauseThatIsRepeatedAtAFastClockBringsNoReplacedPlaceBack) {
  const auto places_with_an_edge_ahead_by = [&](Duration error) {
    const WallTime rank = clock + 1h / 1us;
    record = {.rows = {{.viewing = 1, .frame = 100, .time = rank, .rank = rank, .played = 750}}};
    record.rows[0].renew(clock);
    PlaceUpdate retry = update(1, 100);
    retry.paused = true;
    retry.played_after = rank;
    retry.place.time += error / 1us;
    const PositionRecord lagging = accepted(record, retry).value_or(record);
    press(2, 125, kGlanceFrames, 100);
    record = convoy::merged(record, lagging);
    return places();
  };
  EXPECT_THAT(places_with_an_edge_ahead_by(0s), ElementsAre(125));
  EXPECT_THAT(places_with_an_edge_ahead_by(1h), ElementsAre(125));
}

TEST_F(Rows, AReplicaThatTakesASaveLateBringsNoDroppedRowBack) {
  const PlaceUpdate late = press(1, 100);
  apply(update(1, 125));
  press(2, 150, 25, 125);
  PositionRecord woken = accepted({}, press(3, 900)).value();
  glance_often();
  ASSERT_EQ(record.row_of(1), nullptr);
  woken = accepted(accepted(woken, press(3, 925)), late).value();
  record = convoy::merged(record, woken);
  EXPECT_THAT(places(false), ElementsAre(925, 150));
}

// Five viewings in the browsers 1, 2, 1, 4 and 5.
class FivePlaces : public Rows {
 protected:
  void press_in(std::uint32_t browser, std::uint64_t viewing, Frame frame,
                std::optional<Frame> from = {}) {
    PlaceUpdate claim = update(viewing, frame);
    claim.place.client = browser;
    claim.claim = true;
    claim.played_after = clock;
    claim.from = from;
    apply(claim);
  }
  void SetUp() override {
    for (const Frame viewing : {1, 2, 3, 4, 5})
      press_in(viewing == 3 ? 1 : viewing, viewing, 100 * viewing);
    ASSERT_THAT(places(), ElementsAre(500, 400, 300, 200));
  }
};

TEST_F(FivePlaces, OneThatWasPushedOutDoesNotReturnInsteadOfAnother) {
  press_in(4, 6, 325, 300);
  EXPECT_THAT(places(), ElementsAre(325, 500, 400, 200));
  PlaceUpdate retry = update(1, 100);
  retry.paused = true;
  apply(retry);
  EXPECT_THAT(places(), ElementsAre(325, 500, 400, 200));
}

TEST_F(FivePlaces, ItReturnsWhenItsViewingPlaysOnOrThereIsRoom) {
  const PositionRecord before = record;
  apply(update(1, 125));
  EXPECT_THAT(places(), ElementsAre(500, 125, 400, 200));
  record = before;
  press_in(7, 7, 325, 300);
  press_in(5, 5, 425, 400);
  EXPECT_THAT(places(), ElementsAre(425, 325, 200, 100));
  press_in(5, 6, 600);
  EXPECT_THAT(places(), ElementsAre(600, 325, 200, 100)) << "it is a place like any other again";
}

// It offers a place that was replaced, and lacks a browser's second.
TEST_F(Rows, ALaggingReplicaDoesNotChooseWhichOfOtherPlacesIsPushedOut) {
  for (const Frame viewing : {1, 2, 3}) press(viewing, 100 * viewing);
  PlaceUpdate reload = update(4, 400);
  reload.from = 300;
  apply(reload);
  PositionRecord lagging = record;
  reload = update(5, 500);
  reload.place.client = 2;
  apply(reload);
  lagging.marks.clear();
  lagging = accepted(lagging, update(6, 600)).value();
  ASSERT_EQ(std::ranges::count(lagging.shown(), Frame{100}, &Place::frame), 0);
  record = convoy::merged(record, lagging);
  EXPECT_THAT(places(), ElementsAre(400, 600, 500, 100));
}

TEST_F(Rows, ALaggingReplicaDoesNotPushOutAPlaceThatHasMoved) {
  for (const Frame viewing : {1, 2, 3, 4}) press(viewing, 100 * viewing);
  const PositionRecord lagging = record;
  apply(update(1, 125));
  record = convoy::merged(record, accepted(lagging, update(5, 500)).value());
  EXPECT_THAT(places(), ElementsAre(400, 500, 125, 300));
}

TEST_F(FivePlaces, AReplicaThatPushedOutAnotherCostsNoPlace) {
  PositionRecord lagging = record;
  lagging.rows.erase(lagging.rows.begin());
  lagging.rows.push_back({.viewing = 9, .frame = 900, .time = clock, .client = 9});
  lagging = accepted(lagging, update(5, 525)).value();
  ASSERT_EQ(std::ranges::count(lagging.shown(), Frame{200}, &Place::frame), 0);
  lagging.rows.pop_back();
  record = convoy::merged(record, lagging);
  EXPECT_THAT(places(), ElementsAre(525, 400, 300, 200));
  press_in(5, 6, 600);
  EXPECT_THAT(places(), ElementsAre(600, 400, 300, 200));
}

TEST_F(Rows, AReplicaThatMissedAnErasureLetsNoErasedViewingBackIn) {
  press(1, 500);
  const PositionRecord erasure = erasure_at(clock + 1);
  press(2, 525, 25, 500);
  record = convoy::merged(record, erasure);
  EXPECT_TRUE(record.empty());
  EXPECT_EQ(accepted(record, update(1, 600)), std::nullopt);
  generation = erasure.generation;
  press(1, 700);
  EXPECT_THAT(places(), ElementsAre(700));
}

TEST_F(Rows, NoGenerationThatASaveNamesRemovesAnotherRow) {
  press(1, 500);
  generation = std::numeric_limits<WallTime>::max();
  press(2, 900);
  EXPECT_THAT(places(), ElementsAre(900, 500));
  EXPECT_LE(record.latest(), clock);
}

TEST_F(Rows, ARestoredRowIsNeverAboveALiveOne) {
  record.rows = {
      {.viewing = 9, .frame = 70, .time = 2 * clock, .rank = 2 * clock, .restored = true}};
  apply(update(1, 100));
  EXPECT_THAT(places(), ElementsAre(100, 70));
}

TEST_F(Rows, WatchedTakesNineTenthsAndOutlivesTheCapAndAnUndoneTrim) {
  const LectureCut trimmed{kCut.recording, {1000, 2000}};
  play(1, {0, 1500}, trimmed);
  play(2, {1400, 1899}, trimmed);
  EXPECT_FALSE(record.watched(trimmed));
  play(3, {1999, 2000}, trimmed);
  EXPECT_TRUE(record.watched(trimmed));
  glance_often();
  EXPECT_TRUE(record.watched(kCut));
}

TEST_F(Rows, ANewRecordingIsNotWatched) {
  play(1, {0, 10'000});
  const LectureCut next{kCut.recording - 1, kCut.frames};
  EXPECT_FALSE(record.watched(next));
  play(1, {0, 100}, next);
  EXPECT_FALSE(record.watched(next));
}

TEST_F(Rows, ALectureThatEndedAtItsFirstPlaceBeforeRowsStaysWatched) {
  record.migrated_frame = 9799;
  EXPECT_FALSE(record.watched(kCut));
  record.migrated_frame = 9800;
  glance_often();
  EXPECT_TRUE(record.watched(kCut));
}

TEST_F(Rows, ALectureThatWasBegunBeforeRowsIsWatchedOnceItsRestIsPlayed) {
  record.migrated_frame = 6000;
  play(1, {6000, 9599});
  EXPECT_FALSE(record.watched(kCut));
  play(1, {9599, 9600});
  EXPECT_TRUE(record.watched(kCut));

  record = {.migrated_frame = 9500};
  play(1, {9990, 10'000});
  EXPECT_FALSE(record.watched(kCut)) << "a jump to the end";
  play(1, {9500, 9790});
  EXPECT_TRUE(record.watched(kCut));
}

TEST_F(Rows, APlayerThatTellsNoRunsHasPlayedBetweenItsSavesButNotWhatItSkipped) {
  for (const Frame frame : {0, 125, 250, 9000, 9125}) {
    PlaceUpdate save = update(1, frame);
    save.runs.reset();
    apply(save);
  }
  EXPECT_EQ(record.progress.runs, (PlayedRuns{{0, 250}, {9000, 9125}}));
}

TEST(Runs, OfTooManyTheLongestStay) {
  PlayedRuns runs{{5000, 6000}};
  for (Frame first = 0; first < 1000; first += 2) runs.push_back({first, first + 1});
  runs = joined(runs);
  EXPECT_EQ(runs.size(), kMostPlayedRuns);
  EXPECT_EQ(frames_within(runs, {5500, 7000}), 500);
}

}  // namespace
}  // namespace convoy::store
