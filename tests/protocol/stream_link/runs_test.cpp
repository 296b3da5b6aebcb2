#include "protocol/stream_link/runs.h"

#include <gmock/gmock.h>

// Release 0.4.0 has the generated code at its end of the link.

namespace convoy::stream_link {
namespace {

using testing::ElementsAreArray;

Delivery example() {
  Delivery delivery;
  delivery.set_used_millislots(7);
  for (const auto& [stream, first] : {std::pair<StreamId, Frame>{1, 0}, {1ULL << 52, 90'000}}) {
    Run& run = *delivery.add_runs();
    run.set_stream(stream);
    run.set_first(first);
    for (const int size : {0, 127, 128, 2047, 2048, 70'000}) {
      run.add_payloads(std::string(size, static_cast<char>(size + first)));
    }
  }
  return delivery;
}

TEST(Runs, AreWrittenAsTheGeneratedCodeReadsThem) {
  Delivery rest = example();
  Parcel parcel;
  for (const auto& run : rest.runs()) {
    std::vector<Slice> payloads(run.payloads().begin(), run.payloads().end());
    append_run(parcel, {run.stream(), run.first(), payloads});
  }
  rest.clear_runs();
  parcel.append(rest.SerializeAsString());
  Delivery parsed;
  ASSERT_TRUE(parsed.ParseFromString(parcel.joined()));
  EXPECT_TRUE(parsed.SerializeAsString() == example().SerializeAsString());
}

TEST(Runs, AreReadWhereTheGeneratedCodeWroteThem) {
  const Delivery sent = example();
  const Slice message(sent.SerializeAsString());
  DeliveryReader reader;
  ASSERT_TRUE(reader.read(message));
  EXPECT_EQ(reader.rest().used_millislots(), 7);
  ASSERT_EQ(reader.runs().size(), 2);
  for (int index = 0; const RunOfSlices& run : reader.runs()) {
    EXPECT_EQ(run.stream, sent.runs(index).stream());
    EXPECT_EQ(run.first, sent.runs(index).first());
    EXPECT_THAT(std::vector(run.payloads.begin(), run.payloads.end()),
                ElementsAreArray(sent.runs(index++).payloads()));
  }
  const std::string_view last = reader.runs().back().payloads.back();
  EXPECT_EQ(message.view().end() - last.end(), reader.rest().ByteSizeLong());
}

TEST(Runs, AreMalformedIfCutShortOrAfterTheRest) {
  const std::string whole = example().SerializeAsString();
  DeliveryReader reader;
  for (const int size : {1, 2, 5, 300, 70'000})
    EXPECT_FALSE(reader.read(Slice(whole.substr(0, size))));
  EXPECT_FALSE(reader.read(Slice("\x0A\x03\x1A\x02xy")));  // A payload reaches beyond its run.
  EXPECT_FALSE(reader.read(Slice(whole + whole)));
  EXPECT_TRUE(reader.read(Slice("")));
}

}  // namespace
}  // namespace convoy::stream_link
