// Fills one replica's database with the records that real saves make, and prints its size.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "adapters/rocksdb/database.h"
#include "base/core/random.h"
#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/update.h"

namespace convoy::store {
namespace {

constexpr Frame kLectureFrames = 90'000;

// Each viewing continues from the last, days later. It skips a little, and plays for minutes.
PositionRecord record_after(Random& random, int viewings, std::uint32_t browser) {
  std::optional<PositionRecord> record;
  WallTime time = epoch_of_day(20'800);
  for (int viewing = 0; viewing < viewings; ++viewing) {
    time += random_below(random, epoch_of_day(10));
    const std::optional<Frame> from = record ? record->place() : std::nullopt;
    const auto first = static_cast<Frame>(from.value_or(0) + random_below(random, 250));
    const auto end =
        static_cast<Frame>(first + 1 + random_below(random, kLectureFrames / viewings));
    const WallTime pressed = time - random_below(random, 1h / 1us);
    record = accepted(record.value_or(PositionRecord()),
                      {.place = {.viewing = random_below(random, std::uint64_t{1} << 53),
                                 .sequence = 1 + (end - first) / 125,
                                 .frame = end,
                                 .time = time,
                                 .client = browser,
                                 .generation = pressed,
                                 .clock = time},
                       .played_after = pressed + random_below(random, 1s / 1us),
                       .claim = true,
                       .from = from,
                       .runs = PlayedRuns{{first, end}},
                       .cut = {browser % 7 + 1, {0, kLectureFrames}}});
  }
  return decode_value(dated(encode_value(record.value_or(PositionRecord())), day_of_epoch(time)))
      .value_or(PositionRecord());
}

void require(const rocksdb::Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

int run(int argc, char** argv) {
  CLI::App app("Prints the size of one replica's files, once they are compacted");
  std::filesystem::path folder;
  std::uint64_t students = 4'000'000;
  int lectures = 1;
  int viewings = 1;
  app.option_defaults()->always_capture_default();
  app.add_option("folder", folder, "It is left behind")->required()->check(CLI::NonexistentPath);
  app.add_option("--students", students)->check(CLI::PositiveNumber);
  app.add_option("--lectures", lectures, "For each student")->check(CLI::Range(1, 1000));
  app.add_option("--viewings", viewings, "Of each of those")->check(CLI::Range(1, 1000));
  CLI11_PARSE(app, argc, argv);

  std::filesystem::create_directories(folder);
  std::unique_ptr<rocksdb::DB> database;
  require(open_database(folder, database));
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  Random random(1);
  std::uint64_t value_bytes = 0;
  for (std::uint64_t student = 0; student < students; ++student) {
    const StudentId id =
        fmt::format("{:018x}{:018x}", random_below(random, ~0ULL), random_below(random, ~0ULL));
    const auto browser = static_cast<std::uint32_t>(random());
    for (int lecture = 0; lecture < lectures; ++lecture) {
      const Value value = encode_value(record_after(random, viewings, browser));
      value_bytes += value.size();
      require(database->Put(unlogged, encode_key({id, static_cast<LectureId>(lecture)}),
                            bytes_of(value)));
    }
  }
  require(database->CompactRange({}, nullptr, nullptr));
  database.reset();
  std::uint64_t bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) bytes += file.file_size();
  const std::uint64_t records = students * lectures;
  std::cout << fmt::format("{} records of {} bytes take {} MB, or {} bytes each\n", records,
                           value_bytes / records, bytes / 1'000'000, bytes / records);
  return 0;
}

}  // namespace
}  // namespace convoy::store

int main(int argc, char** argv) {
  try {
    return convoy::store::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "store_size: " << error.what() << '\n';
    return 2;
  }
}
