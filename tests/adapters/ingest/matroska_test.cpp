#include "adapters/ingest/matroska.h"

#include <bit>
#include <random>

#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

using namespace std::string_literals;

constexpr std::string_view kCluster = "\x1F\x43\xB6\x75";

class MatroskaTest : public IngestTest {
 protected:
  std::string take(const std::string& options) {
    return read_file(make(
        "take.mkv", "-f lavfi -i testsrc2=s=32x32:r=2:d=3 -c:v libvpx -g 3 -bitexact " + options));
  }

  // As a browser writes it, with the clusters' sizes open too.
  std::string capture() {
    std::string bytes = take("-live 1 -f webm -cluster_time_limit 1000");
    for (std::size_t at = 0; (at = bytes.find(kCluster, at)) != std::string::npos;) {
      at += 4;
      const int length = std::countl_zero(static_cast<unsigned char>(bytes[at])) + 1;
      bytes.replace(at, length, "\x01\xFF\xFF\xFF\xFF\xFF\xFF\xFF");
    }
    return bytes;
  }

  fs::path file_of(const std::string& bytes) {
    fs::remove(scratch / "given.mkv");
    write_file(scratch / "given.mkv", bytes);
    return scratch / "given.mkv";
  }

  bool joined(const std::string& bytes) { return holds_second_matroska(file_of(bytes)); }
};

TEST_F(MatroskaTest, ASecondTakeIsFoundAfterAWholeOneOfAnyKind) {
  const std::array takes{take("-live 0"), take("-live 1"), capture()};
  for (const std::string& first : takes) {
    for (const std::string& second : takes) EXPECT_TRUE(joined(first + second));
  }
  // A disk may add zeros after a crash. The file is searched a mebibyte at a time.
  for (std::size_t start = 1 << 20; start < (1 << 20) + 64; ++start) {
    EXPECT_TRUE(joined(takes[2] + std::string(start - takes[2].size(), '\0') + takes[0])) << start;
  }
}

TEST_F(MatroskaTest, ATakeMayBreakOffAtAnyByte) {
  for (const std::string& whole : {take("-live 0"), take("-live 1"), capture()}) {
    const std::size_t first_cluster = whole.find(kCluster);
    for (std::size_t size = 0; size <= whole.size(); ++size) {
      const std::string first = whole.substr(0, size);
      ASSERT_FALSE(joined(first)) << size;
      if (size < first_cluster) continue;
      ASSERT_TRUE(joined(first + whole)) << size;
      ASSERT_TRUE(joined(fmt::format("{0}{0}{1}", first, whole))) << size;
    }
  }
}

TEST_F(MatroskaTest, AFileWithinAnAttachmentOrAFrameIsNoTake) {
  const fs::path inner = scratch / "inner";
  write_file(inner, capture());
  const fs::path attached = ordinary(
      "a.mkv", "-live 1 -attach " + inner.string() + " -metadata:s:t mimetype=video/webm ");
  add(attached);
  const std::string whole = read_file(attached);
  EXPECT_FALSE(joined(whole.substr(0, whole.size() - 100)));
  EXPECT_TRUE(joined(whole + capture()));
  // An editor may add attachments last, and end each with its file.
  const auto element = [](const std::string& id, const std::string& content) {
    return id + static_cast<char>(0x40 | content.size() >> 8U) + static_cast<char>(content.size()) +
           content;
  };
  EXPECT_FALSE(
      joined(take("-live 1") +
             element("\x19\x41\xA4\x69", element("\x61\xA7", element("\x46\x5C", capture())))));
  fs::resize_file(inner, 64 * 64 * 5);
  add(make("b.mkv", "-f rawvideo -pix_fmt gray -s 64x64 -i " + inner.string() + " -c copy"));
}

TEST_F(MatroskaTest, NoDamageMakesASecondTakeOrAFailure) {
  const std::string whole = capture();
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string bytes = whole;
    for (int flaw = 0; flaw < 20; ++flaw) {
      bytes[random() % bytes.size()] = "\x00\x01\x80\xFF\xA3\xEC"s[random() % 6];
    }
    ASSERT_FALSE(joined(bytes)) << round;
  }
}

}  // namespace
}  // namespace convoy::media
