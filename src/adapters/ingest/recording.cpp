#include "adapters/ingest/recording.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <random>

#include "adapters/ingest/extras.h"
#include "adapters/ingest/pieces.h"
#include "adapters/ingest/ready_picture.h"
#include "adapters/media/frame_file.h"
#include "adapters/media/in_parallel.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// Late enough to be past a fade from black.
constexpr Frame kPosterFrame = 20 * kFramesPerSecond;
// The rest of the work is to write the renditions' files.
constexpr double kTranscodingShare = 0.96;

// One of FFmpeg's outputs, read a frame at a time. With no file, its packets are empty.
class Packets {
 public:
  Packets(const fs::path& path, Frame frames) {
    if (path.empty()) return;
    file_.emplace(path, O_RDONLY);
    ffprobe(
        path, {"-of", "compact=p=0", "-show_entries", "packet=pos,size,flags"},
        [&](std::string_view line) {
          const auto size = number_after(line, "size=");
          if (!size) return;
          places_.push_back({static_cast<std::uint64_t>(number_after(line, "pos=").value_or(0)),
                             static_cast<std::size_t>(*size), boost::contains(line, "flags=K")});
        });
    if (places_.size() != frames) {
      throw std::runtime_error(fmt::format("FFmpeg made {} frames of {}, not {}", places_.size(),
                                           path.stem().string(), frames));
    }
  }

  std::string at(Frame frame) const {
    return file_ ? file_->read(places_[frame].offset, places_[frame].size) : "";
  }
  bool decodes_alone(Frame frame) const { return !file_ || places_[frame].key; }

 private:
  struct Place {
    std::uint64_t offset = 0;
    std::size_t size = 0;
    bool key = false;
  };

  std::optional<File> file_;
  std::vector<Place> places_;
};

// From the profile, constraint and level bytes of the parameter set that opens a key frame.
std::string codec_name(std::string_view key_frame) {
  constexpr std::string_view kParameterSet("\0\0\1\x67", 4);
  const auto bytes = key_frame.substr(key_frame.find(kParameterSet)).substr(4, 3);
  return fmt::format("avc1.{:02x}",
                     fmt::join(std::vector<unsigned char>(bytes.begin(), bytes.end()), ""));
}

StoredRendition write_rendition(const Recording& recording, const Packets& sound,
                                const fs::path& picture_file, Size size, const fs::path& folder) {
  const Packets picture(picture_file, recording.frames);
  FrameFileWriter writer(folder, std::random_device()());
  for (Frame frame = 0; frame < recording.frames; ++frame) {
    if (frame % recording.key_interval == 0 && !picture.decodes_alone(frame)) {
      throw std::runtime_error(fmt::format("FFmpeg made no key frame at frame {}", frame));
    }
    writer.append(make_payload(sound.at(frame), picture.at(frame)));
  }
  StoredRendition rendition = writer.finish();
  if (!picture_file.empty()) rendition.picture_codec = codec_name(picture.at(0));
  rendition.width = size.width;
  rendition.height = size.height;
  return rendition;
}

std::vector<Rung> still_to_encode(std::vector<Rung> ladder,
                                  const std::optional<ReadyPicture>& ready) {
  if (ready) ladder.erase(ladder.begin() + static_cast<std::ptrdiff_t>(ready->rung));
  return ladder;
}

// As transcode(), but a picture that is ready for its rung is kept. Making the others decodes it,
// and so shows whether it is sound.
Transcoded copy_or_transcode(const Source& source, const std::vector<Rung>& ladder,
                             Frame key_interval, const fs::path& folder, const Progress& progress,
                             Warnings& warnings) {
  if (const auto ready = find_ready_picture(source, ladder, key_interval, folder)) {
    Warnings with_its_own = warnings;
    Transcoded files = transcode(source, still_to_encode(ladder, ready), key_interval, folder,
                                 progress, with_its_own);
    if (!files.flawed_picture) {
      files.pictures.insert(files.pictures.begin() + static_cast<std::ptrdiff_t>(ready->rung),
                            ready->file);
      warnings = std::move(with_its_own);
      return files;
    }
  }
  return transcode(source, ladder, key_interval, folder, progress, warnings);
}

}  // namespace

void help_with_recording(const Source& source, Frame key_interval, const fs::path& folder) {
  if (cut_into_pieces(source, key_interval).size() < 2) return;
  Warnings not_its_business;
  const std::vector<Rung> ladder = choose_ladder(source, not_its_business);
  const std::vector<Rung> rungs =
      still_to_encode(ladder, find_ready_picture(source, ladder, key_interval, folder));
  help_with_pieces(PicturePass(source, rungs, key_interval), folder);
}

Recording make_recording(const Source& source, Frame key_interval, const fs::path& folder,
                         const Progress& progress, Warnings& warnings) {
  Recording recording{.frames = source.frames,
                      .key_interval = source.picture ? key_interval : 1,
                      .sound = source.sound.has_value()};
  const auto ladder = source.picture ? choose_ladder(source, warnings) : std::vector<Rung>{};
  const Transcoded files = copy_or_transcode(source, ladder, key_interval, folder,
                                             part_of(progress, 0, kTranscodingShare), warnings);
  const Packets sound(files.sound, recording.frames);
  if (ladder.empty()) {
    recording.renditions.push_back(write_rendition(recording, sound, {}, {}, folder));
    return recording;
  }
  std::vector<StoredRendition> written(ladder.size());
  const auto write = [&](std::size_t rung) {
    written[rung] =
        write_rendition(recording, sound, files.pictures[rung], ladder[rung].size, folder);
  };
  in_parallel(ladder.size(), write, source.processes());
  for (std::size_t rung = 0; rung < ladder.size(); ++rung) {
    StoredRendition& rendition = written[rung];
    const bool lower = ladder[rung].ceiling_kbit_s < ladder.front().ceiling_kbit_s;
    if (!lower || rendition.peak_bits_per_second <=
                      kWorthwhileShare * recording.renditions.back().peak_bits_per_second) {
      recording.renditions.push_back(std::move(rendition));
    }
  }
  recording.poster_file = recording.standard().prefix + "poster.jpg";
  make_poster(files.pictures.front(), std::min(kPosterFrame, recording.frames / 3),
              folder / recording.poster_file);
  add_extras(recording, folder);
  return recording;
}

}  // namespace convoy::media
