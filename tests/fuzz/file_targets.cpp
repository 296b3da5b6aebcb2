#include <fcntl.h>

#include <sstream>

#include "adapters/backups/backup_file.h"
#include "adapters/media/frame_file.h"
#include "base/core/file.h"
#include "base/core/invariant.h"
#include "fuzz/scratch_file.h"
#include "fuzz/target.h"
#include "protocol/positions/entry.h"
#include "protocol/positions/old_formats.h"
#include "protocol/positions/update.h"
#include "tools/load/audience.h"

// Parsers of files. Each may refuse its input with an exception.

namespace convoy::fuzz {
namespace {

void trace(std::string_view input) {
  Trace trace;
  try {
    std::istringstream file{std::string(input)};
    trace = read_trace(file);
  } catch (const TraceError& error) {
    return invariant(std::string_view(error.what()).starts_with("line "),
                     "an error names its line");
  }
  std::stringstream file;
  write_trace(trace, file);
  const Trace again = read_trace(file);
  invariant(std::ranges::equal(trace.rows, again.rows,
                               [&](TraceRow row, const TraceRow& other) {
                                 const StudentId& student = trace.students[row.student];
                                 row.student = other.student;
                                 return row == other && student == again.students[other.student];
                               }),
            "a trace survives a round trip");
  if (trace.end() < 1h) load::forecast_audience(trace, trace.end());
}

// The lecture's description, its index and its frames.
void lecture(std::string_view input) try {
  std::vector<std::string_view> files = split_messages(input);
  files.resize(3);
  const media::Lecture lecture = media::decode_lecture(media::kFirstIngestedLecture, files[0]);

  const auto read = [&](const std::string& name, std::uint64_t offset, std::size_t size) {
    const auto path = scratch_file("part", files[name.ends_with("index") ? 1 : 2]);
    return File(path, O_RDONLY).read(offset, size);
  };
  media::read_block(read, lecture.recording, kStandardRendition, 0);
} catch (const std::exception&) {
}

void backup(std::string_view input) try {
  PositionRecord held;
  for (const store::Entry& entry :
       store::unpack_entries(input).value_or(std::vector<store::Entry>{})) {
    store::decode_key(entry.key);
    // As a replica takes what it is sent, and an edge reads the result.
    held = merged(held, store::decode_value(entry.value).value_or(PositionRecord()));
    held.shown();
    held = accepted(held, {.place = {1, 1, 1}, .from = 0, .cut = {.frames = {0, 1000}}})
               .value_or(held);
    invariant(store::parse_value(store::bytes_of(store::encode_value(held))).has_value(),
              "what a replica stores can be read");
  }
  store::unpack_trusted(store::upgraded_entries(input).value_or(""));
  store::BackupFileReader reader(scratch_file("backup", input));
  while (const auto entries = reader.next()) store::unpack_trusted(*entries);
} catch (const std::runtime_error&) {
}

const Target targets[]{{"trace", trace}, {"lecture", lecture}, {"backup", backup}};

}  // namespace
}  // namespace convoy::fuzz
