#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>
#include <utility>

#include "base/core/random.h"
#include "protocol/positions/forgetting.h"
#include "protocol/positions/old_formats.h"
#include "protocol/positions/update.h"

namespace convoy::store {
namespace {

using ::testing::ElementsAre;

// Few values for each field, so that ties are common. It may have an erasure, a floor, several
// recordings and a replaced list.
PositionRecord any_record(Random& random) {
  const auto small = [&] { return static_cast<std::uint16_t>(random_below(random, 3)); };
  const auto flag = [&] { return small() == 0; };
  const auto rare = [&] { return flag() ? small() : std::uint16_t{0}; };
  PositionRecord record{.generation = rare(),
                        .erased = small(),
                        .floor = rare(),
                        .claimed = rare(),
                        .origin = {rare(), rare(), rare()},
                        .day = small(),
                        .redated = small()};
  if (flag()) record.old_places = {small(), {small()}, small(), small(), small(), small()};
  for (int count = small() + small(); count > 0; --count) {
    record.rows.push_back({rare(), small(), flag() ? kNoPosition : small(), small(), rare(), rare(),
                           small(), rare(), rare(), flag(), flag(), flag(), flag(), small(),
                           small(), rare(), rare(), rare(), flag() ? "x" : ""});
  }
  for (int count = small(); count > 0; --count) {
    record.progress.push_back({rare(),
                               {{small(), small(), small()}, {1U + small(), 5, small()}},
                               flag() ? std::optional<WallTime>(small()) : std::nullopt});
  }
  return convoy::merged(record, {});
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
    ASSERT_TRUE(record.is_in_order()) << trial;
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
    const PositionRecord record = any_record(random);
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

TEST(Values, KeepTheirBytes) {
  const PositionRecord record{.rows = {{.viewing = 1,
                                        .sequence = 300,
                                        .frame = 3,
                                        .time = 4,
                                        .client = 5,
                                        .rank = 6,
                                        .generation = 7,
                                        .played = 8,
                                        .inherited = 9,
                                        .paused = true,
                                        .clock = 15,
                                        .written = 15,
                                        .since = 16,
                                        .left = 17,
                                        .day = 18}},
                              .progress = {{10, {{12, 13, 7}, {20, 22, 6}}}},
                              .day = 14};
  const std::string expected =
      "08"
      "00"
      "000E"
      "01"
      "0000000000000001"
      "00000003"
      "0000000000000004"
      "00000005"
      "0000000000000006"
      "0000000000000007"
      "000000000000000F"
      "0008"
      "0009"
      "0012"
      "04"
      "AC02"
      "10"
      "11"
      "00"
      "01"
      "0000000A"
      "04"
      "0C0107"
      "070201";
  EXPECT_EQ(boost::algorithm::hex(std::string(bytes_of(encode_value(record)))), expected);
}

TEST(Values, RowsOutOfOrderDoNotParse) {
  Value value = encode_value(PositionRecord{.rows = {{.viewing = 2}, {.viewing = 1}}});
  ASSERT_EQ(decode_value(value).value().rows.front().viewing, 1);
  ASSERT_EQ(parse_value(bytes_of(value)), value);
  value.at(12) = 3;
  EXPECT_EQ(parse_value(bytes_of(value)), std::nullopt);
}

// Each line has a record that 0.7.0 made of random saves, and what it then said of that: whether it
// was watched, how much was played, and the offers, with a "g" for a glance.
TEST(Values, OfRelease070SayWhatTheySaidThere) {
  std::ifstream file(SAMPLES "/records-0.7.0.txt");
  const LectureCut cut{7, {0, 20'000}};
  const std::string key = encode_key({"ada", 7});
  int count = 0;
  for (std::string hex, said; file >> hex && std::getline(file, said); ++count) {
    const std::string bytes = boost::algorithm::unhex(hex);
    const Value value = upgraded_value(key, bytes).value();
    const PositionRecord record = decode_value(value).value();
    std::string says = record.watched(cut) ? " 1 " : " 0 ";
    says += std::to_string(frames_within(record.played(7), cut.frames));
    for (const Place& place : record.shown())
      says += ' ' + std::to_string(place.frame) + (place.is_glance() ? "g" : "");
    EXPECT_EQ(says, said) << count;
    EXPECT_EQ(upgraded_value(key, bytes.substr(0, bytes.size() - 1)), std::nullopt);
  }
  EXPECT_EQ(count, 60);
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

// What a quorum holds. Each save is ten minutes after the last.
class Rows : public ::testing::Test {
 protected:
  static constexpr LectureCut kCut{5, {0, 10'000}};

  PlaceUpdate update(std::uint64_t viewing, Frame frame, std::uint16_t played = kGlanceFrames) {
    clock += 10min / 1us;
    const auto client = static_cast<std::uint32_t>(viewing);
    PlaceUpdate save{.place = {viewing, ++sequence, frame, clock, client, 0, generation, played},
                     .runs = PlayedRuns(),
                     .cut = kCut};
    save.place.clock = clock;
    return save;
  }
  void write(const PositionRecord& written) {
    writes.push_back(written);
    record = convoy::merged(record, written);
  }
  void apply(const PlaceUpdate& update) { write(accepted(record, update).value_or(record)); }
  PlaceUpdate claim(std::uint64_t viewing, Frame frame, std::uint16_t played = kGlanceFrames,
                    std::optional<Frame> from = {}) {
    PlaceUpdate save = update(viewing, frame, played);
    save.claim = true;
    save.played_after = clock;
    save.from = from;
    return save;
  }
  PlaceUpdate press(std::uint64_t viewing, Frame frame, std::uint16_t played = kGlanceFrames,
                    std::optional<Frame> from = {}) {
    PlaceUpdate save = claim(viewing, frame, played, from);
    apply(save);
    return save;
  }
  // The same pause again, with a new sequence.
  PlaceUpdate retry(const PlaceUpdate& pause) {
    PlaceUpdate again = update(pause.place.viewing, pause.place.frame, pause.place.played);
    again.place.time = pause.place.time;
    again.place.paused = again.stored_before = true;
    return again;
  }
  void play(std::uint64_t viewing, PlayedRun run, const LectureCut& cut = kCut) {
    PlaceUpdate save = update(viewing, run.end);
    save.runs = PlayedRuns{run};
    save.cut = cut;
    apply(save);
  }
  // So many glances that every earlier glance and hidden row is removed.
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
  std::vector<PositionRecord> writes;
  WallTime clock = 480'000h / 1us;
  WallTime generation = 0;
  std::uint64_t sequence = 0;
};

TEST_F(Rows, ASaveMovesOnlyItsOwnRowAndNeverBack) {
  press(1, 100);
  const PlaceUpdate earlier = press(2, 200);
  const Place other = record.rows.at(0);
  apply(update(2, 10));
  EXPECT_EQ(accepted(record, earlier), record);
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
  for (Frame viewing = 5; viewing < 100; ++viewing) {
    press(viewing, viewing, 50);
    ASSERT_THAT(places(), ElementsAre(viewing, 400, 300, 200, 100));
    ASSERT_LE(record.rows.size(), kMostRows);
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

TEST_F(Rows, BehindAGlanceABrowserStillLosesItsOldest) {
  for (const Frame viewing : {1, 2, 3, 4}) press(viewing, 100 * viewing);
  press(6, 60, 50);
  PlaceUpdate behind = update(5, 500);
  behind.place.client = 4;
  apply(behind);
  EXPECT_THAT(places(), ElementsAre(60, 500, 300, 200, 100));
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
  ASSERT_FALSE(record.row_of(1));
  EXPECT_THAT(places(false), ElementsAre(5025));
}

TEST_F(Rows, AViewingWhoseRowWasRemovedGoesOnAsAPlaceAndItsRetriesBringNothingBack) {
  press(1, 5000);
  const PlaceUpdate late = press(2, 5025, 25, 5000);
  const PositionRecord old_disk = record;
  press(3, 5050, 25, 5025);
  glance_often();
  ASSERT_FALSE(record.row_of(2));
  write(old_disk);
  EXPECT_THAT(places(false), ElementsAre(5050));
  apply(retry(late));
  EXPECT_THAT(places(false), ElementsAre(5050));
  apply(update(2, 5030, 30));
  EXPECT_THAT(places(false), ElementsAre(5030, 5050));
}

TEST_F(Rows, APauseIsNotBroughtBackByItsRetryAfterAnyNumberOfReloads) {
  const PlaceUpdate pause = press(1, 100);
  for (Frame reloads = 1; reloads < 3 * kMostRows; ++reloads) {
    press(1 + reloads, 100 + reloads, kGlanceFrames, 99 + reloads);
    const PositionRecord before = record;
    apply(retry(pause));
    ASSERT_THAT(places(), ElementsAre(100 + reloads));
    record = before;
  }
}

// As one that was down, or frozen, and has taken each edge's waiting writes in turn.
TEST_F(Rows, AReplicaThatHasAnyOfTheWritesChangesNoOffer) {
  Random random(1);
  for (Frame viewing = 1; viewing < 3 * kMostRows; ++viewing) {
    const std::vector<Frame> offered = places();
    std::optional<Frame> from;
    if (!offered.empty() && random_below(random, 2) == 0)
      from = offered[random_below(random, offered.size())];
    PlaceUpdate first = claim(viewing, 10 * viewing, random_below(random, 2) * 750, from);
    first.place.client = random_below(random, 3);
    apply(first);
    write(own_change(record.row_of(viewing), true, update(viewing, 10 * viewing + 1, 0)));
    PositionRecord lagging;
    for (int count = 0; count < 5; ++count)
      lagging = convoy::merged(lagging, writes[random_below(random, writes.size())]);
    ASSERT_EQ(convoy::merged(record, lagging), record) << viewing;
  }
}

TEST_F(Rows, TwoThatContinueFromDifferentFramesOfAThirdLeaveItLeft) {
  press(1, 1000);
  const PositionRecord stale = accepted(record, claim(3, 1500, kGlanceFrames, 1000)).value();
  apply(update(1, 2000));
  press(2, 3000, kGlanceFrames, 2000);
  write(stale);
  EXPECT_THAT(places(), ElementsAre(3000, 1500));
}

TEST_F(Rows, ASaveThatCrossesTheViewingWhichContinuesFromItShowsOnlyIfItMoved) {
  press(1, 100);
  const std::optional<Place> known = record.row_of(1);
  const PlaceUpdate same = update(1, 100);
  const PlaceUpdate further = update(1, 125);
  press(2, 150, kGlanceFrames, 100);
  const PositionRecord before = record;
  for (const std::optional<Place>& own : {known, std::optional<Place>()}) {
    record = convoy::merged(before, own_change(own, true, same));
    EXPECT_THAT(places(), ElementsAre(150));
    write(own_change(own, true, further));
    EXPECT_THAT(places(), ElementsAre(150, 125));
  }
}

// Its write was on its way for all that time.
TEST_F(Rows, ASaveThatACapMayBeRemovingIsNotYetHeld) {
  press(1, 100);
  press(2, 125, kGlanceFrames, 100);
  const PlaceUpdate save = update(1, 200);
  const PositionRecord delayed = own_change(record.row_of(1), false, save);
  EXPECT_TRUE(holds(convoy::merged(record, delayed), save));
  while (record.rows.size() < kMostRows) press(1000 + sequence, 9000, 10);
  write(delayed);
  EXPECT_FALSE(holds(record, save));
  apply(save);
  EXPECT_TRUE(holds(record, save));
}

TEST_F(Rows, ALateSaveStillTellsWhatItPlayed) {
  PlaceUpdate late = update(1, 300);
  late.runs = PlayedRuns{{0, 300}};
  play(1, {500, 600});
  apply(late);
  EXPECT_EQ(record.played(kCut.recording), (PlayedRuns{{0, 300}, {500, 600}}));
  EXPECT_THAT(places(), ElementsAre(600));
}

TEST_F(Rows, TwoThatContinueFromOneFrameDoNotHideEachOther) {
  press(1, 500);
  const PositionRecord before = record;
  for (const std::uint64_t viewing : {2, 3})
    write(accepted(before, claim(viewing, 500, 0, 500)).value());
  const PositionRecord both = record;
  for (const std::uint64_t viewing : {2, 3})
    write(accepted(both, claim(viewing, 500, 0, 500)).value());
  EXPECT_THAT(places(false), ::testing::Contains(500));
}

TEST_F(Rows, AClaimThatFailedAndTurnsUpLaterDoesNotBeatADeviceThatHasPlayedOn) {
  press(1, 100);
  const PositionRecord stray = accepted(record, claim(2, 900)).value();
  for (const Frame frame : {125, 150}) write(own_change(record.row_of(1), true, update(1, frame)));
  write(stray);
  EXPECT_THAT(places(), ElementsAre(150, 900));
}

TEST_F(Rows, AClaimThatCrossesTheFirstPlacesSaveIsWrittenAgainAndThenStaysFirst) {
  press(1, 100);
  const PlaceUpdate save = claim(2, 900);
  const PositionRecord decided = accepted(record, save).value();
  write(own_change(record.row_of(1), true, update(1, 125)));
  const std::optional<Place> known = record.row_of(1);
  write(decided);
  const PositionRecord again = accepted(record, save).value();
  ASSERT_TRUE(improves(again, record, save));
  write(again);
  EXPECT_FALSE(improves(accepted(record, save).value(), record, save));
  write(own_change(known, true, update(1, 150)));
  EXPECT_THAT(places(), ElementsAre(900, 150));
}

// Five viewings in the browsers 1, 2, 1, 4 and 5.
class FivePlaces : public Rows {
 protected:
  void press_in(std::uint32_t browser, std::uint64_t viewing, Frame frame,
                std::optional<Frame> from = {}) {
    PlaceUpdate save = claim(viewing, frame, kGlanceFrames, from);
    save.place.client = browser;
    apply(save);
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
  PlaceUpdate again = update(1, 100);
  again.place.paused = true;
  apply(again);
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

TEST_F(Rows, APlaceThatMovesWhileItIsPushedOutStays) {
  for (const Frame viewing : {1, 2, 3, 4}) press(viewing, 100 * viewing);
  const PositionRecord fifth = accepted(record, update(5, 500)).value();
  apply(update(1, 125));
  write(fifth);
  EXPECT_THAT(places(), ElementsAre(400, 125, 500, 300));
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
  EXPECT_LE(record.latest(), clock + 1);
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

TEST_F(Rows, EachRecordingHasItsOwnPlay) {
  play(1, {0, 10'000});
  const LectureCut next{kCut.recording - 1, kCut.frames};
  play(2, {0, 100}, next);
  EXPECT_FALSE(record.watched(next));
  play(2, {100, 10'000}, next);
  play(1, {0, 25});
  EXPECT_TRUE(record.watched(next)) << "after a save from an old tab";
}

// As when an old disk or a restore brings one that the store had lost.
TEST_F(Rows, AnErasureThatComesLateTakesOnlyThePlayFromBeforeIt) {
  generation = clock;
  play(1, {0, 10'000});
  const PositionRecord erasure = erasure_at(clock);
  generation = clock + 1;
  play(2, {0, 5000});
  PositionRecord left = convoy::merged(record, erasure);
  EXPECT_EQ(left.played(kCut.recording), (PlayedRuns{{0, 5000}}));
  EXPECT_FALSE(left.watched(kCut));
  play(2, {5000, 9000});
  left = convoy::merged(record, erasure);
  EXPECT_TRUE(left.watched({kCut.recording, {0, 20'000}}));
}

TEST_F(Rows, NoPlayIsDroppedHoweverScattered) {
  const LectureCut hour{kCut.recording, {0, 90'000}};
  for (Frame first = 0; first < 39'000; first += 300) play(1, {first, first + 175}, hour);
  for (Frame first = 45'000; first < 90'000; first += 125) play(1, {first, first + 125}, hour);
  EXPECT_EQ(frames_within(record.played(hour.recording), hour.frames), 130 * 175 + 45'000);
}

TEST_F(Rows, OfTooManyRunsTheSmallestGapsAreClosed) {
  PlaceUpdate save = update(1, 1);
  save.runs = PlayedRuns{{9000, 9001}};
  for (Frame first = 0; first < 2 * kMostPlayedRuns; first += 2)
    save.runs->push_back({first, first + 1});
  apply(save);
  const PlayedRuns runs = record.played(kCut.recording);
  EXPECT_EQ(runs.size(), kMostPlayedRuns);
  EXPECT_EQ(frames_within(runs, kCut.frames), kMostPlayedRuns + 2);
}

TEST_F(Rows, ALectureThatEndedAtItsFirstPlaceBeforeRowsStaysWatched) {
  record.old_places = {.first = 9799};
  EXPECT_FALSE(record.watched(kCut));
  record.old_places = {.first = 9800};
  glance_often();
  EXPECT_TRUE(record.watched(kCut));
}

TEST_F(Rows, ALectureThatWasBegunBeforeRowsIsWatchedOnceItsRestIsPlayed) {
  record.old_places = {.first = 6000};
  play(1, {6000, 9599});
  EXPECT_FALSE(record.watched(kCut));
  play(1, {9599, 9600});
  EXPECT_TRUE(record.watched(kCut));

  record = {.old_places = OldPlaces{.first = 9500}};
  play(1, {9990, 10'000});
  EXPECT_FALSE(record.watched(kCut)) << "a jump to the end";
  play(1, {9500, 9790});
  EXPECT_TRUE(record.watched(kCut));
}

TEST_F(Rows, OldPlacesCountForTheRecordingAndTheTrimThatTheyWerePlayedIn) {
  record.old_places = {.first = 8000};
  EXPECT_TRUE(record.watched({5, {0, 10'000}, 5, {0, 8000}})) << "the trim is undone";
  EXPECT_FALSE(record.watched({6, {0, 8000}, 5, {0, 8000}})) << "the recording is replaced";
  record.old_places->recording = 5;
  EXPECT_FALSE(record.watched({6, {0, 8000}})) << "as 0.7.0 had noted";
}

// A list of 0.6.0, in which each place has that sequence.
PositionRecord old_list(std::uint8_t sequence, const std::vector<Frame>& frames) {
  std::string bytes{3, static_cast<char>(frames.size())};
  bytes.append(22, '\1');
  for (std::size_t index = 0; index < frames.size(); ++index) {
    std::string place(32, '\0');
    place[7] = static_cast<char>(index + 1);
    place[15] = static_cast<char>(sequence);
    place[18] = static_cast<char>(frames[index] >> 8);
    place[19] = static_cast<char>(frames[index]);
    bytes += place;
  }
  return decode_value(upgraded_value(encode_key({"ada", 7}), bytes).value()).value();
}

TEST_F(Rows, AnOldListIsWatchedByAPlaceBehindALookButNotByAnOutdatedCopy) {
  EXPECT_TRUE(old_list(1, {50, 10'000}).watched(kCut));
  EXPECT_FALSE(convoy::merged(old_list(1, {9900}), old_list(2, {1500})).watched(kCut));
}

TEST_F(Rows, APlayerThatTellsNoRunsHasPlayedBetweenItsSavesButNotWhatItSkipped) {
  for (const Frame frame : {0, 125, 250, 9000, 9125}) {
    PlaceUpdate save = update(1, frame);
    save.runs.reset();
    apply(save);
  }
  EXPECT_EQ(record.played(kCut.recording), (PlayedRuns{{0, 250}, {9000, 9125}}));
}

TEST_F(Rows, SuchAPlayerHasPlayedThroughAnOutageUnlessItHadPaused) {
  for (const bool paused : {false, true}) {
    record = {};
    for (const Frame frame : {0, 15'000}) {
      PlaceUpdate save = update(1, frame);
      save.runs.reset();
      save.place.paused = paused;
      apply(save);
    }
    EXPECT_EQ(frames_within(record.played(kCut.recording), {0, 20'000}), paused ? 0 : 15'000);
  }
}

TEST_F(Rows, APlaceThatWasSavedUnderSlowClocksExpiresByTheReplicasDay) {
  const Day today = 20'000;
  Forgetting forgetting;
  forgetting.set_expiry({today - 365, today - 365, today, today});
  const auto store = [&](const PlaceUpdate& save) {
    const Value sent = dated(encode_value(accepted(record, save).value()), today);
    write(decode_value(forgetting.kept(encode_key({"ada", 7}), sent)).value());
    record = decode_value(forgetting.kept(encode_key({"ada", 7}), encode_value(record))).value();
  };
  clock -= 400 * 24h / 1us;
  store(claim(1, 6000));
  clock += 400 * 24h / 1us;
  store(claim(2, 1000, 50));
  EXPECT_THAT(places(), ElementsAre(1000, 6000));
}

TEST(Runs, KeepEachFramesHighestGeneration) {
  EXPECT_EQ(joined({{0, 10, 1}, {2, 4, 3}, {3, 6, 2}, {10, 12, 1}, {20, 20, 9}, {15, 16, 0}}),
            (PlayedRuns{{0, 2, 1}, {2, 4, 3}, {4, 6, 2}, {6, 12, 1}, {15, 16, 0}}));
}

}  // namespace
}  // namespace convoy::store
