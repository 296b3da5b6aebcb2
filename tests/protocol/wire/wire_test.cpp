#include <gmock/gmock.h>

#include "protocol/wire/viewer_messages.h"

namespace convoy::wire {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

Error error_of(std::string_view text) {
  const Decoded<PlayerMessage> decoded = decode_player_message(text);
  const auto* error = std::get_if<Error>(&decoded);
  return error != nullptr ? *error : Error{"accepted", ""};
}

// The texts are written from docs/protocol.md, so they pin the format as well as the round trip.
TEST(Wire, PlayerMessagesSurviveARoundTrip) {
  const std::string recover =
      R"({"type":"play","request":2,"lecture":7,"frame":9,"speed":150,"reason":"recover",)"
      R"("viewing":9007199254740991,"feed":false,"patience_ms":20,"stream":5,)"
      R"("due_in_ms":30,"save":{"sequence":4,"position":8,"epoch":3},"acknowledged":0})";
  const std::string late_pause =
      R"({"type":"save","sequence":4,"position":9,"epoch":0,"paused_ms":900000000,"stamp":7,)"
      R"("stamp_ms":40,"played":9,"runs":[0,9],"rank":6})";
  for (const std::string_view text :
       {R"({"type":"play","request":1,"lecture":7})", recover.c_str(), R"({"type":"halt"})",
        R"({"type":"halt","before":0})",
        R"({"type":"save","sequence":4,"position":1200,"epoch":0})",
        R"({"type":"save","sequence":4,"position":1200,"interrupted":1210,"epoch":2,"claim":true})",
        late_pause.c_str(), R"({"type":"beat"})"}) {
    const Decoded<PlayerMessage> decoded = decode_player_message(text);
    ASSERT_EQ(decoded.index(), 0) << text;
    EXPECT_EQ(encode(std::get<PlayerMessage>(decoded)), text);
  }
}

TEST(Wire, EdgeMessagesSurviveARoundTrip) {
  for (const std::string_view text :
       {R"({"type":"admitted","request":1,"frame":2,"frames":3,"viewing":4})",
        R"({"type":"refused","request":1,"reason":"too_many_requests","retry_ms":250})",
        R"({"type":"ended"})", R"({"type":"saved","sequence":1,"position":2,"epoch":3})",
        R"({"type":"unsaved","sequence":1,"reason":"superseded"})",
        R"({"type":"unsaved","sequence":1,"reason":"superseded","kept":true,"epoch":0})",
        R"({"type":"source","server":"a \"b\"\n"})", R"({"type":"interrupted","frame":5})",
        R"({"type":"rewound","frame":5})",
        R"({"type":"detached","reason":"edge_stalled","retry_ms":0})",
        R"({"type":"handover","edge":"b:7400","stream":1,"frame":2,"due_in_ms":3})",
        R"({"type":"route","speed":100,"frames":9,"bands":[{"start":0,"edges":["a","b"]}]})",
        R"({"type":"beat"})", R"({"type":"error","code":"flooding","message":"slow down"})"}) {
    EXPECT_EQ(encode(decode_edge_message(text).value_or(Error{})), text);
  }
}

TEST(Wire, IgnoresUnknownFieldsAndTakesNullForAbsent) {
  const auto decoded =
      decode_player_message(R"({"type":"play","request":1,"lecture":7,"frame":null,"new":[{}]})");
  EXPECT_EQ(encode(std::get<PlayerMessage>(decoded)), R"({"type":"play","request":1,"lecture":7})");
}

TEST(Wire, EscapesWhatATextNeeds) {
  const std::vector<std::pair<std::string, std::string>> cases = {{"a/b ~", "a/b ~"},
                                                                  {"\"", R"(\")"},
                                                                  {"\\", R"(\\)"},
                                                                  {"\n", R"(\n)"},
                                                                  {"\xff", "\xef\xbf\xbd"}};
  for (const auto& [text, written] : cases) {
    EXPECT_EQ(encode(EdgeMessage(Source{text})),
              R"({"type":"source","server":")" + written + "\"}");
  }
}

TEST(Wire, SaysWhatIsWrongWithAPlayersMessage) {
  const std::string play = R"({"type":"play","request":1,"lecture":7,)";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "one JSON object"},
      {"[]", "one JSON object"},
      {std::string(2000, '['), "one JSON object"},
      {"{\"type\":\"\xff\"}", "one JSON object"},
      {"{}", R"("type" is required)"},
      {R"({"type":"dance"})", "play, halt, save, beat"},
      {R"({"type":"play","request":1})", R"("lecture" is required)"},
      {play + R"("frame":-1})", R"("frame" must be an integer from 0 to 4294967295)"},
      {play + R"("frame":1.5})", R"("frame" must be an integer)"},
      {play + R"("frame":"1"})", R"("frame" must be an integer)"},
      {play + R"("frame":4294967296})", R"("frame" must be an integer)"},
      {play + R"("viewing":9007199254740992})", R"("viewing" must be an integer)"},
      {play + R"("patience_ms":86400001})", R"("patience_ms" must be an integer)"},
      {play + R"("speed":65636})", R"("speed" must be)"},
      {play + R"("speed":110})", R"("speed" must be 75)"},
      {play + R"("feed":0})", "true or false"},
      {play + R"("reason":"seek"})", R"("viewing" is required)"},
      {play + R"("reason":"recover","viewing":1})", R"("frame" is required)"},
      {play + R"("save":3})", "must be an object"},
      {R"({"type":"save","sequence":0,"position":1,"epoch":0})", "starts at 1"},
      {R"({"type":"save","sequence":1,"position":1,"epoch":0,"runs":[3]})", "pairs of frames"},
      {R"({"type":"save","sequence":1,"position":1})", R"("epoch" is required)"},
      {play + R"("save":{"sequence":1,"position":1}})", R"("epoch" is required)"},
  };
  for (const auto& [text, problem] : cases) {
    EXPECT_EQ(error_of(text).code, "malformed") << text;
    EXPECT_THAT(error_of(text).message, HasSubstr(problem)) << text;
  }
}

TEST(Wire, RefusesOnlyMessagesOverTheSizeLimit) {
  std::string text = R"({"type":"beat"})";
  text.resize(kMaxPlayerMessageBytes, ' ');
  EXPECT_EQ(error_of(text).code, "accepted");
  EXPECT_EQ(error_of(text + " ").code, "too_large");
}

TEST(Wire, DropsEdgeMessagesThatCannotBeUsed) {
  EXPECT_FALSE(decode_edge_message(R"({"type":"news"})"));
  EXPECT_FALSE(decode_edge_message(R"({"type":"route","speed":100,"frames":9,"bands":[]})"));
}

TEST(Wire, FramesHaveTheDocumentedLayout) {
  const std::string binary = encode(Frames{
      .shared = true, .stream = 0x0807, .first = 0x0605, .period = 40ms, .payloads = {"ab"}});
  EXPECT_EQ(binary, std::string("\1\1\1\0\5\6\0\0\7\x08\0\0\0\0\0\0\x40\x9c\0\0\2\0\0\0ab", 26));
}

TEST(Wire, FramesSurviveARoundTripAndNoOtherLengthDoes) {
  const std::string binary = encode(
      Frames{.lead_in = true, .stream = 9, .first = 3, .period = 1ms, .payloads = {"x", "", "yz"}});
  Frames frames;
  ASSERT_TRUE(decode_frames(binary, frames));
  EXPECT_EQ(encode(frames), binary);
  EXPECT_THAT(frames.payloads, ElementsAre("x", "", "yz"));
  for (std::size_t size = 0; size < binary.size(); ++size) {
    EXPECT_FALSE(decode_frames(std::string_view(binary).substr(0, size), frames)) << size;
  }
  EXPECT_FALSE(decode_frames(binary + "!", frames));
}

TEST(Wire, BandsMoveWithTheClockAndWrapRound) {
  const Route route{.speed = 200, .frames = 1000, .bands = {{100, {"a"}}, {600, {"b"}}}};
  EXPECT_THAT(route.edges_for(100, 0s), ElementsAre("a"));
  EXPECT_THAT(route.edges_for(99, 0s), ElementsAre("b"));
  EXPECT_THAT(route.edges_for(649, 1s), ElementsAre("a"));
  EXPECT_THAT(route.edges_for(650, 1s), ElementsAre("b"));
  EXPECT_THAT(route.edges_for(0, 10s), ElementsAre("a"));
}

}  // namespace
}  // namespace convoy::wire
