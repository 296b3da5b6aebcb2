#include "adapters/net/http_codec.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace convoy::net {
namespace {

constexpr std::array<std::size_t, 7> kReadSizes{1, 7, 1001, 12'000, 16'384, 54'000, 1 << 20};

// As a connection does: what the parser has not used comes again, with the next read behind it.
ParseState feed(auto& parser, const std::vector<std::string>& reads) {
  std::string unused;
  for (const std::string& read : reads) {
    unused += read;
    while (parser.state() == ParseState::kIncomplete && !unused.empty()) {
      const std::size_t used = parser.put(unused);
      if (used == 0) break;
      unused.erase(0, used);
    }
    if (parser.state() != ParseState::kIncomplete) break;
  }
  return parser.state();
}

std::vector<std::string> cut(const std::string& bytes, std::size_t size) {
  std::vector<std::string> reads;
  for (std::size_t at = 0; at < bytes.size(); at += size) reads.push_back(bytes.substr(at, size));
  return reads;
}

std::string repeated(const std::string& text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

template <typename Parser>
struct HttpLimits : testing::Test {
  const std::string first_line =
      std::is_same_v<Parser, RequestParser> ? "POST / HTTP/1.1\r\n" : "HTTP/1.1 200 OK\r\n";
  const std::string chunked = first_line + "Transfer-Encoding: chunked\r\n\r\n";

  std::string head_of(std::size_t size) const {
    const std::string start = first_line + "Content-Length: 2\r\nX: ";
    return start + std::string(size - start.size() - 4, 'a') + "\r\n\r\n";
  }

  static void expect_in_any_pieces(const std::string& bytes, ParseState expected) {
    for (const std::size_t size : kReadSizes) {
      Parser parser;
      EXPECT_EQ(feed(parser, cut(bytes, size)), expected) << "in reads of " << size;
    }
  }
};

using Parsers = testing::Types<RequestParser, ResponseParser>;
TYPED_TEST_SUITE(HttpLimits, Parsers);

TYPED_TEST(HttpLimits, HoldForTheHeadToTheByte) {
  this->expect_in_any_pieces(this->head_of(kMaxHttpHeaderBytes) + "ok", ParseState::kDone);
  this->expect_in_any_pieces(this->head_of(kMaxHttpHeaderBytes + 1) + "ok", ParseState::kTooLarge);
}

TYPED_TEST(HttpLimits, HoldForHeadersWhoseReadsEndInsideTheNextName) {
  std::vector<std::string> reads(100, ": " + std::string(1000, 'a') + "\r\nX");
  reads.front() = this->first_line + "X";
  TypeParam parser;
  EXPECT_EQ(feed(parser, reads), ParseState::kTooLarge);
}

TYPED_TEST(HttpLimits, HoldForATrailerAndForAChunksLine) {
  const std::string last_chunk = this->chunked + "1\r\na\r\n0\r\n";
  this->expect_in_any_pieces(last_chunk + "X: short\r\n\r\n", ParseState::kDone);
  for (const std::size_t size : {20'000, 66'000}) {
    const std::string filler(size, 'a');
    for (const std::string& bytes :
         {fmt::format("{}X: {}\r\n\r\n", last_chunk, filler),
          fmt::format("{}{}: a\r\n\r\n", last_chunk, filler),
          fmt::format("{}1;{}\r\na\r\n0\r\n\r\n", this->chunked, filler)}) {
      this->expect_in_any_pieces(bytes, ParseState::kTooLarge);
    }
  }
}

TYPED_TEST(HttpLimits, LetAnEmptyBodysLastChunkComeByteByByte) {
  this->expect_in_any_pieces(this->chunked + "0\r\n\r\n", ParseState::kDone);
}

using RequestLimits = HttpLimits<RequestParser>;

TEST_F(RequestLimits, HoldForABodyInChunksAndForTheLinesBetweenThem) {
  const std::string full = chunked + repeated("40\r\n" + std::string(64, 'a') + "\r\n", 1024);
  expect_in_any_pieces(full + "0\r\n\r\n", ParseState::kDone);
  expect_in_any_pieces(full + "1\r\na\r\n0\r\n\r\n", ParseState::kTooLarge);
  expect_in_any_pieces(chunked + repeated("1;" + std::string(1000, 'a') + "\r\na\r\n", 100),
                       ParseState::kTooLarge);
}

TEST_F(RequestLimits, ATrailerAddsNoHeader) {
  RequestParser parser;
  ASSERT_EQ(feed(parser, {chunked + "0\r\nOrigin: a\r\n\r\n"}), ParseState::kDone);
  EXPECT_EQ(parser.take_request().value_or(HttpRequest()).headers,
            (HttpFields{{"transfer-encoding", "chunked"}}));
}

}  // namespace
}  // namespace convoy::net
