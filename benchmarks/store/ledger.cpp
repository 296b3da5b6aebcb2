#include "store/ledger.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <boost/interprocess/file_mapping.hpp>
#include <fstream>
#include <random>

namespace convoy::store_load {
namespace {

namespace ipc = boost::interprocess;

std::uint64_t scramble(std::uint64_t number, std::uint64_t salt) {
  return XXH3_64bits_withSeed(&number, sizeof number, salt);
}

}  // namespace

Ledger::Ledger(const std::filesystem::path& file, std::uint64_t positions) {
  if (!std::filesystem::exists(file)) {
    const Line name{.sent = std::random_device()()};
    std::ofstream(file, std::ios::binary).write(reinterpret_cast<const char*>(&name), sizeof name);
    std::filesystem::resize_file(file, (positions + 1) * sizeof(Line));
  }
  region_ = ipc::mapped_region(ipc::file_mapping(file.c_str(), ipc::read_write), ipc::read_write);
}

PositionKey Ledger::key(std::uint64_t index) const {
  return {fmt::format("{:08x}-{:07}", lines()[0].sent, index / 5),
          static_cast<LectureId>(scramble(index, 0) % 2400 * 5 + index % 5)};
}

PlaceUpdate Ledger::save(std::uint64_t index, std::uint32_t sequence, WallTime time) {
  constexpr Frame kFrames = 90'000;
  constexpr Frame kFramesPerSave = 125;
  const auto from =
      static_cast<Frame>((scramble(index, 1) % kFrames + sequence * kFramesPerSave) % kFrames);
  return {.place = {.viewing = scramble(index, 0) >> 11,
                    .sequence = sequence,
                    .frame = from + kFramesPerSave,
                    .time = time,
                    .clock = time},
          .runs = PlayedRuns{{from, from + kFramesPerSave}},
          .cut = {1, {0, kFrames}}};
}

}  // namespace convoy::store_load
