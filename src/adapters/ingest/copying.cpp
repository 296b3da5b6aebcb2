#include "adapters/ingest/copying.h"

#include <fmt/format.h>

#include <random>

#include "adapters/ingest/hls.h"
#include "adapters/ingest/muxed.h"
#include "adapters/ingest/stored_frames.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStartCode{"\0\0\1", 3};
// A stored frame's size and checksum, and the size of its sound.
constexpr std::size_t kBytesBeforeSound = 10;
// It costs less to keep a smaller one than to refer to it.
constexpr std::size_t kLeastUnitBytes = 32;
constexpr std::uint32_t kLeastPieceBytes = 32 << 10;

// Both containers have each of a picture's NAL units as it is stored.
void pass_pictures(const ReadRange& read, const Lecture& lecture, Rendition rendition,
                   Muxed& muxed) {
  const Trim kept = lecture.bounds();
  std::uint64_t end = 0;  // Of the frame, in the stored file.
  const auto pass = [&](Frame frame, std::string_view sound, std::string_view picture) {
    end += kBytesBeforeSound + sound.size() + picture.size();
    while (frame >= kept.first && frame < kept.end && !picture.empty()) {
      const std::string_view padded = picture.substr(0, picture.find(kStartCode));
      const std::string_view unit = padded.substr(0, padded.find_last_not_of('\0') + 1);
      if (unit.size() >= kLeastUnitBytes) muxed.pass_through(unit, end - picture.size());
      picture.remove_prefix(std::min(padded.size() + kStartCode.size(), picture.size()));
    }
  };
  read_frames(read, lecture.recording, rendition, pass);
}

Copies store_hollow(const ReadRange& read, const Unpacked& unpacked, const fs::path& draft) {
  const auto& [lecture, folder] = unpacked;
  Copies copies{.file = fmt::format("{:08x}.copies", std::random_device()()),
                .cut = lecture.cut(),
                .texts = lecture.texts()};
  HollowWriter writer(draft / copies.file);
  auto files = hls_files(lecture);
  files.emplace(kMp4Copy, largest_picture(lecture.recording));
  const Frame segments =
      (lecture.bounds().end - lecture.bounds().first) / kFramesPerSecond / kSegmentSeconds + 1;
  for (const auto& [name, rendition] : files) {
    // A request for a segment should not rebuild many others.
    const bool in_segments = name.ends_with(".ts");
    const std::uint64_t asked = fs::file_size(folder / name) / (in_segments ? segments : 1);
    writer.begin(rendition.value_or(kStandardRendition),
                 std::clamp<std::uint64_t>(asked, kLeastPieceBytes, kLargestPieceBytes));
    Muxed muxed(folder / name, in_segments && rendition, writer);
    if (rendition) pass_pictures(read, lecture, *rendition, muxed);
    muxed.pass_rest();
    copies.parts[name] = writer.finish();
  }
  return copies;
}

struct NotDue : std::exception {};

// It may have been edited meanwhile, or another studio may have been quicker. Nothing is written
// then, as an edition with no new copies is a new revision.
void keep_if_due(const Storage& storage, const Lecture& lecture, const Storage::Draft& draft,
                 const Copies& copies) try {
  storage.change(lecture.id, draft, [&](Lecture& latest) {
    const bool fit = latest.downloads == lecture.downloads && latest.cut() == lecture.cut() &&
                     latest.texts() == lecture.texts();
    if (!fit || !copies_are_due(latest)) throw NotDue();
    latest.copies = copies;
  });
} catch (const NotDue&) {
  return;
}

}  // namespace

bool copies_are_due(const Lecture& lecture) {
  if (!lecture.downloads) return !lecture.copies.file.empty();
  return !lecture.has_copies();
}

void mux_copies(const Unpacked& unpacked) {
  const fs::path mp4 = unpacked.folder / kMp4Copy;
  unpacked.mux_mp4({"-b:a", std::to_string(kAacBitsPerSecond), "-aac_coder", "fast"}, mp4);
  mux_hls(unpacked, mp4);
}

bool update_copies(const Storage& storage, const Lecture& lecture, const fs::path& folder,
                   const std::function<void()>& mux, const std::function<void()>& check) {
  if (!copies_are_due(lecture)) return false;
  const Storage::Draft draft(storage);
  Copies copies;
  if (lecture.downloads) {
    const auto read = [&](const std::string& file, std::uint64_t offset, std::size_t size) {
      if (check) check();
      return storage.read(lecture.id, file, offset, size);
    };
    const Unpacked unpacked{lecture, folder};
    const std::vector<Rendition> pictures = pictures_of(lecture.recording);
    for (const Rendition each : pictures) unpacked.write_rendition(read, each);
    if (pictures.empty()) unpacked.write_rendition(read, kStandardRendition);
    unpacked.write_texts(storage);
    write_hls_texts(unpacked, storage);
    mux();
    check_hls(unpacked);
    copies = store_hollow(read, unpacked, draft.path());
  }
  keep_if_due(storage, lecture, draft, copies);
  return true;
}

bool update_copies(const Storage& storage, const Lecture& lecture) {
  if (!copies_are_due(lecture)) return false;
  const Storage::Draft folder(storage);
  const auto mux = [&] { mux_copies({lecture, folder.path()}); };
  return update_copies(storage, lecture, folder.path(), mux, {});
}

}  // namespace convoy::media
