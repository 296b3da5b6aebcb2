#include "tools/load/lectures.h"

#include <fmt/format.h>

#include "adapters/media/disk_library.h"
#include "adapters/media/frame_file.h"

namespace convoy::load {
namespace {

// At least `count`, unless the lecture ends sooner.
std::vector<Slice> read_frames(const media::Storage* storage, LectureId lecture, Frame first,
                               std::size_t count) {
  std::vector<Slice> payloads;
  if (lecture < media::kFirstIngestedLecture) {
    const auto reader = SyntheticLibrary().open(lecture, first);
    while (payloads.size() < count) payloads.push_back(reader->next().value_or(Slice()));
    return payloads;
  }
  const media::Recording recording = storage->describe(lecture).recording;
  const auto read = [&](const auto&... range) { return storage->read(lecture, range...); };
  while (payloads.size() < count && first + payloads.size() < recording.frames) {
    std::ranges::move(
        media::read_block(read, recording, kStandardRendition, first + payloads.size()),
        std::back_inserter(payloads));
  }
  return payloads;
}

}  // namespace

std::map<LectureId, LectureInfo> find_lectures(Trace& trace, const Config& config) {
  std::map<LectureId, LectureInfo> found;
  if (trace.ingested.empty()) return found;
  const auto storage = media::open_storage(config.library);
  for (auto& [lecture, frames] : trace.ingested) {
    try {
      if (!storage) throw std::runtime_error("there is no library");
      const LectureInfo& info = found[lecture] = storage->describe(lecture).info();
      frames = info.frames;
      if (info.first > 0) trace.first_frames.trimmed[lecture] = info.first;
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format(
          "the trace plays lecture {}, which is not synthetic (0 to {}), and {}; --library names a "
          "media folder",
          lecture, kSyntheticLectures - 1, error.what()));
    }
  }
  return found;
}

void verify_content(const check::ContentLedger& arrived, const Config& config,
                    check::Findings& findings) {
  if (arrived.pages().empty()) return;
  const auto storage = media::open_storage(config.library);
  for (const auto& [place, page] : arrived.pages()) {
    const auto [lecture, first] = place;
    const auto payloads = read_frames(storage.get(), lecture, first, page.size());
    for (Frame frame = first; frame < first + page.size(); ++frame) {
      const auto stored = frame - first < payloads.size()
                              ? check::ContentLedger::entry_for(payloads[frame - first])
                              : check::ContentLedger::Entry{};
      if (page[frame - first].hash == 0 || page[frame - first] == stored) continue;
      findings.add(check::Violation{
          .promise = check::Promise::kOrder,
          .lecture = lecture,
          .what = fmt::format("frame {} arrived with other content than the library has", frame)});
    }
  }
}

}  // namespace convoy::load
