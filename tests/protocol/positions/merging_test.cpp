// Three replicas each get some of the writes that edges have decided, from views that differ.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "base/core/random.h"
#include "protocol/positions/entry.h"
#include "protocol/positions/update.h"

namespace convoy::store {
namespace {

using Replicas = std::array<PositionRecord, 3>;

PlaceUpdate any_save(Random& random, WallTime now, std::uint64_t viewings) {
  const auto below = [&](std::uint64_t bound) { return random_below(random, bound); };
  const auto frame = [&] { return static_cast<Frame>(below(6)); };
  const WallTime clock = now + below(30);
  PlaceUpdate save{.place = {.viewing = 1 + below(viewings),
                             .sequence = now / 10 + below(3),
                             .frame = frame(),
                             .time = clock - below(9),
                             .client = frame(),
                             .generation = clock - below(now),
                             .played = static_cast<std::uint16_t>(below(3) * kGlanceFrames / 2),
                             .paused = below(2) == 0,
                             .clock = clock},
                   .played_after = below(2) * clock,
                   .runs = PlayedRuns{{frame(), frame() + 5}},
                   .cut = {frame() % 2, {0, 10}}};
  if (below(2) == 0) save.from = frame();
  return save;
}

Replicas diverged(Random& random, bool reach_the_cap) {
  Replicas replicas;
  const std::uint64_t writes = reach_the_cap ? 5 * kMostRows : 1 + random_below(random, 20);
  for (WallTime now = 10; now <= 10 * writes; now += 10) {
    const PositionRecord read = replicas.at(random_below(random, replicas.size()));
    const PlaceUpdate save = any_save(random, now, reach_the_cap ? writes : 6);
    PositionRecord write = accepted(read, save).value_or(PositionRecord());
    if (random_below(random, 3) == 0)
      write = own_change(read.row_of(save.place.viewing), true, save);
    if (random_below(random, writes) == 0) write = erasure_at(now / 2);
    for (PositionRecord& replica : replicas) {
      if (random_below(random, 2) == 0) replica = convoy::merged(replica, write);
    }
  }
  return replicas;
}

// A merge that kept nothing would agree with itself too.
void expect_nothing_lost(const PositionRecord& part, const PositionRecord& all) {
  for (const Place& row : part.rows) {
    if (row.generation < all.generation || row.written < all.floor) continue;
    const Place kept = all.row_of(row.viewing).value_or(Place());
    EXPECT_GE(kept.sequence, row.sequence);
    EXPECT_GE(kept.left, row.left);
    EXPECT_GE(kept.all_played(), row.all_played());
  }
  for (const LectureProgress& progress : part.progress) {
    for (const PlayedRun& run : progress.runs) {
      if (run.generation < all.generation) continue;
      EXPECT_EQ(frames_within(all.played(progress.recording), run), run.end - run.first);
    }
  }
}

TEST(Merging, AnyThreeReplicasAgreeInEveryOrderGroupingAndRepetition) {
  int capped = 0;
  int erased = 0;
  for (std::uint32_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Replicas replicas = diverged(random, /*reach_the_cap=*/seed % 100 == 0);
    std::array<Value, 3> values;
    std::ranges::transform(replicas, values.begin(), encode_value);
    std::ranges::sort(values);
    const auto& [a, b, c] = values;
    const Value all = merged(merged(a, b), c);
    do {
      EXPECT_EQ(merged(merged(a, b), c), all);
      EXPECT_EQ(merged(a, merged(b, c)), all);
      EXPECT_EQ(merged(merged(a, b), merged(c, a)), all);
      EXPECT_EQ(merged(all, a), all);
    } while (std::ranges::next_permutation(values).found);
    const PositionRecord record = decode_value(all).value();
    for (const PositionRecord& replica : replicas) expect_nothing_lost(replica, record);
    capped += record.floor != 0 ? 1 : 0;
    erased += record.generation != 0 ? 1 : 0;
  }
  EXPECT_GE(capped, 5);
  EXPECT_GE(erased, 200);
}

// Each viewing continues from the one before, so there is room.
TEST(Cap, ASaveThatWasHeldUpSinceBeforeItBringsNoOlderFrameBack) {
  const auto save_of = [](std::uint32_t viewing, WallTime time) {
    return PlaceUpdate{.place = {viewing, /*sequence=*/2, /*frame=*/100 * viewing, time},
                       .played_after = time,
                       .claim = true,
                       .from = 100 * (viewing - 1)};
  };
  PositionRecord record;
  for (std::uint32_t viewing = 1; viewing <= 2 * kMostRows; ++viewing)
    record = convoy::merged(record, accepted(record, save_of(viewing, 1000 * viewing)).value());
  ASSERT_FALSE(record.row_of(1));
  PlaceUpdate late = save_of(1, 1'000'000);
  late.place.sequence = 1;
  late.place.frame = 50;
  late.played_after = 900;
  late.held_up = 999'100us;
  EXPECT_EQ(convoy::merged(record, accepted(record, late).value()).shown().size(), 1);
}

void save_into(PositionRecord& record, const PlaceUpdate& update) {
  record = convoy::merged(record, accepted(record, update).value());
}

PlaceUpdate sitting(std::uint32_t viewing, Frame frame, WallTime time) {
  PlaceUpdate update{.place = {viewing, /*sequence=*/1, frame, time}, .played_after = time};
  update.place.played = kGlanceFrames;
  update.claim = true;
  return update;
}

std::vector<Frame> frames_of(const PositionRecord& record) {
  std::vector<Frame> frames;
  for (const Place& place : record.shown()) frames.push_back(place.frame);
  return frames;
}

TEST(Cap, NorDoTwoSuchSavesInARow) {
  PositionRecord record;
  for (std::uint32_t viewing = 1; viewing <= 2 * kMostRows; ++viewing) {
    PlaceUpdate update = sitting(viewing, 100 * viewing, 1000 * viewing);
    update.place.client = viewing;
    save_into(record, update);
  }
  const std::vector<Frame> before = frames_of(record);
  for (const std::uint32_t sequence : {2, 3}) {
    PlaceUpdate late = sitting(1, 100 + sequence, 1'000'000);
    late.place.sequence = sequence;
    late.place.client = 2 * kMostRows;
    late.played_after = 900;
    late.held_up = 999'100us;
    save_into(record, late);
    EXPECT_EQ(record.row_of(1).value().is_left(), true) << sequence;
    EXPECT_EQ(frames_of(record), before) << sequence;
  }
}

TEST(ALateSave, ContinuesFromThePlaceThatWasThereAtItsPress) {
  PositionRecord record;
  save_into(record, sitting(1, 90'000, 1000));
  save_into(record, sitting(3, 90'000, 9000));
  PlaceUpdate late = sitting(2, 500, 5000);
  late.claim = false;
  late.place.paused = true;
  late.pressed_by = 2000;
  late.from = 90'000;
  save_into(record, late);
  EXPECT_EQ(frames_of(record), std::vector<Frame>({90'000, 500}));
  EXPECT_EQ(record.first().value().viewing, 3);
}

TEST(KnownBug, TheFirstPlacesHeldUpPauseBeatsALaterPause) {
  PositionRecord record;
  save_into(record, sitting(1, 100, 1'000'000));
  PlaceUpdate held = sitting(1, 200, 8'000'000);
  held.place.sequence = 2;
  held.place.paused = true;
  held.played_after = 2'000'000;
  held.held_up = 6s;
  save_into(record, held);
  PlaceUpdate later = sitting(2, 900, 6'000'000);
  later.place.paused = true;
  save_into(record, later);
  EXPECT_EQ(frames_of(record), std::vector<Frame>({200, 900}));
}

}  // namespace
}  // namespace convoy::store
