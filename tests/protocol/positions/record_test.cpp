#include <gmock/gmock.h>

#include "base/core/random.h"
#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

// Few values for each field, so that ties are common. No reviser would write some of these.
PositionRecord any_record(Random& random) {
  const auto small = [&] { return static_cast<std::uint16_t>(random_below(random, 2)); };
  PositionRecord record{.revision = {small(), small(), small()}, .erased = small(), .day = small()};
  record.reserved = std::max(record.revision, {small(), small(), small()});
  record.places.resize(random_below(random, kMostPlaces + 1));
  for (Place& place : record.places) {
    place = {small(), small(), small() == 0 ? kNoPosition : small(), small(), small()};
  }
  return record;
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

TEST(Values, ARecordWithOnePlaceHas56Bytes) {
  const PositionRecord record{.places = {{1, 2, 3, 4, 5}}, .revision = {6, 7, 8}, .day = 9};
  const Value expected{3, 1, 0, 0, 0, 0, 0, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0, 7, 0,
                       0, 0, 8, 0, 9, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0,
                       0, 2, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 5};
  EXPECT_EQ(encode_value(record), expected);
}

TEST(Updates, AdvanceOnlyAPlaceThatIsListedAndNeverSetItBack) {
  const PositionRecord held{.places = {{1, 5, 100, 50}, {2, 5, 200, 50}}, .revision = {1, 1}};
  EXPECT_EQ(accepted(std::nullopt, {{1, 6, 110}}), std::nullopt);
  EXPECT_EQ(accepted(held, {{3, 6, 110}}), std::nullopt);
  EXPECT_EQ(accepted(held, {{2, 5, 210}}), std::nullopt);
  EXPECT_EQ(accepted(held, {{2, 6, 10, 40}}).value().places,
            (Places{{1, 5, 100, 50}, {2, 6, 10, 51}}));
}

TEST(Room, IsMadeByTheClientWithMostPlacesAndOtherwiseByTheLast) {
  const auto viewings_left = [](const std::vector<std::uint32_t>& clients) {
    std::vector<Place> places;
    places.reserve(clients.size());
    for (const std::uint32_t client : clients)
      places.push_back({.viewing = places.size() + 1, .client = client});
    std::string left;
    for (const Place& place : with_room(places)) left += std::to_string(place.viewing);
    return left;
  };
  EXPECT_EQ(viewings_left({1, 2, 3, 4, 5}), "1234");
  EXPECT_EQ(viewings_left({1, 1, 1, 1, 2}), "1235");
  EXPECT_EQ(viewings_left({1, 1, 2, 3, 4}), "1345");
  EXPECT_EQ(viewings_left({1, 2, 2, 2, 1, 3}), "1236");
}

}  // namespace
}  // namespace convoy::store
