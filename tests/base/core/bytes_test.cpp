#include "base/core/bytes.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

TEST(Parcel, GivesTheSameBytesFromEveryOffset) {
  Parcel parcel;
  std::string expected;
  for (char letter = 'a'; const std::size_t size : {3000, 2500, 1, 0, 700, 2048, 5}) {
    const std::string part(size, letter++);
    parcel.append(Slice(part));
    expected += part;
  }
  ASSERT_EQ(parcel.joined(), expected);
  for (std::size_t offset = 0; offset < expected.size(); ++offset) {
    const std::string_view part = parcel.part_from(offset);
    ASSERT_TRUE(!part.empty() && std::string_view(expected).substr(offset).starts_with(part));
  }
}

TEST(Parcel, KeepsALongSliceWhereItIsAndLetsAShortOneGo) {
  auto memory = std::make_shared<const std::string>(kLeastBytesUncopied, 'x');
  Parcel parcel("head");
  parcel.append(Slice(memory, std::string_view(*memory).substr(1)));
  EXPECT_EQ(memory.use_count(), 1);
  const std::size_t offset = parcel.size();
  parcel.append(Slice(memory, *memory));
  EXPECT_EQ(memory.use_count(), 2);
  EXPECT_TRUE(parcel.part_from(offset).data() == memory->data());
}

}  // namespace
}  // namespace convoy
