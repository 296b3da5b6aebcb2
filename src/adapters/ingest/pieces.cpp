#include "adapters/ingest/pieces.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <cstring>
#include <deque>
#include <mutex>
#include <utility>

#include "adapters/media/in_parallel.h"
#include "adapters/media/lecture.h"
#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using Answer = PieceStore::Answer;

// Starting FFmpeg and its run-up then take about 3% of a piece's time.
constexpr Frame kPieceFrames = 20 * kFramesPerSecond;
// No busiest stretch may hold two seams.
static_assert(kPieceFrames >= kPeakSeconds * kFramesPerSecond);
constexpr std::size_t kMostThreads = 4;

void copy_bytes(const File& from, std::uint64_t offset, std::uint64_t size, File& to) {
  constexpr std::uint64_t kStep = 1 << 20;
  for (std::uint64_t done = 0; done < size; done += kStep) {
    to.append(from.read(offset + done, std::min(kStep, size - done)));
  }
}

// A finished piece is one file: these, each after its length.
std::vector<fs::path> parts_of(const PictureFiles& files) {
  std::vector<fs::path> parts{files.seams, files.captioned, files.times};
  parts.insert(parts.end(), files.pictures.begin(), files.pictures.end());
  return parts;
}

void pack(const PictureFiles& files, const fs::path& path) {
  File packed(path, O_WRONLY | O_CREAT | O_TRUNC);
  for (const fs::path& part : parts_of(files)) {
    const std::uint64_t size = fs::file_size(part);
    packed.append({reinterpret_cast<const char*>(&size), sizeof size});
    copy_bytes(File(part, O_RDONLY), 0, size, packed);
  }
}

void unpack_onto(const fs::path& path, const PictureFiles& files) {
  const File packed(path, O_RDONLY);
  std::uint64_t offset = 0;
  for (const fs::path& part : parts_of(files)) {
    std::uint64_t size = 0;
    std::memcpy(&size, packed.read(offset, sizeof size).data(), sizeof size);
    File whole(part, O_WRONLY | O_CREAT | O_APPEND);
    copy_bytes(packed, offset + sizeof size, size, whole);
    offset += sizeof size + size;
  }
}

// From lines of "stream, dts, pts, length, size, hash". Empty if that frame has none.
std::string hash_of(Frame frame, const fs::path& seams) {
  std::string hash;
  read_lines(seams, [&](std::string_view line) {
    std::vector<std::string> fields;
    boost::split(fields, line, boost::is_any_of(", "), boost::token_compress_on);
    if (hash.empty() && fields.size() >= 6 && fields[2] == std::to_string(frame)) hash = fields[5];
  });
  return hash;
}

Frame frames_in(const fs::path& picture) {
  double frames = 0;
  ffprobe(picture, {"-count_packets", "-show_entries", "stream=nb_read_packets"},
          [&](std::string_view line) { frames = number_after(line, "packets=").value_or(frames); });
  return static_cast<Frame>(frames);
}

class Pieces {
 public:
  Pieces(const PicturePass& pass, const fs::path& folder, Progress progress)
      : pass_(pass),
        crew_(pass.source().crew),
        folder_(folder / "pieces"),
        pieces_(cut_into_pieces(pass.source(), pass.key_interval())),
        progress_(std::move(progress)),
        done_(pieces_.size()) {
    fs::create_directory(folder_);
  }
  Pieces(const Pieces&) = delete;
  Pieces& operator=(const Pieces&) = delete;
  ~Pieces() {
    std::error_code goes_with_its_draft;
    fs::remove_all(folder_, goes_with_its_draft);
  }

  // Those that others have begun come last. It never waits for them, as they may have died.
  bool make_all(const std::function<void()>& beside) {
    std::deque<std::pair<std::size_t, bool>> due;  // Each with whether it was passed over.
    for (std::size_t piece = 0; piece < pieces_.size(); ++piece) due.emplace_back(piece, false);
    const auto work = [&](std::size_t worker) {
      if (worker == 0) beside();
      for (std::unique_lock lock(mutex_); !due.empty();) {
        const auto [piece, passed_over] = due.front();
        due.pop_front();
        lock.unlock();
        const bool obtained = obtain(piece, passed_over);
        lock.lock();
        if (!obtained) due.emplace_back(piece, true);
      }
    };
    const auto work_or_stop_all = [&](std::size_t worker) {
      try {
        work(worker);
      } catch (const std::exception&) {
        failed_ = true;
        throw;
      }
    };
    in_parallel(at_once(), work_or_stop_all, at_once());
    return !failed_;
  }

  void help() {
    in_parallel(
        pieces_.size(),
        [&](std::size_t piece) {
          obtain(piece, /*even_if_begun=*/false);
          fs::remove(file_of(piece));
        },
        at_once());
  }

  bool join(const PictureFiles& files, const fs::path& captioned) const {
    for (const fs::path& earlier : parts_of(files)) fs::remove(earlier);
    std::string seam;
    for (std::size_t piece = 0; piece < pieces_.size(); ++piece) {
      unpack_onto(file_of(piece), files);
      fs::remove(file_of(piece));
      if (piece != 0 && (seam.empty() || seam != hash_of(pieces_[piece].first, files.seams)))
        return false;
      seam = hash_of(pieces_[piece].end, files.seams);
      fs::remove(files.seams);
      fs::rename(files.captioned, captioned / fmt::format("{:04}.mkv", piece));
    }
    return true;
  }

 private:
  std::size_t at_once() const { return pass_.source().processes(); }

  std::string name_of(std::size_t piece) const {
    const std::string recipe = pass_.recipe(pieces_[piece]);
    return fmt::format("{:04}-{:016x}", piece, XXH3_64bits(recipe.data(), recipe.size()));
  }

  fs::path file_of(std::size_t piece) const { return folder_ / name_of(piece); }

  // False if it is left to whoever has begun it.
  bool obtain(std::size_t piece, bool even_if_begun) {
    if (failed_) return true;
    const Answer answer =
        crew_.store != nullptr ? crew_.store->ask(name_of(piece), file_of(piece)) : Answer::kYours;
    if (answer == Answer::kBegun && !even_if_begun) return false;
    if (answer != Answer::kMade) {
      if (!make(piece)) {
        failed_ = true;
      } else if (crew_.store != nullptr) {
        crew_.store->keep(name_of(piece), file_of(piece));
      }
    }
    advance(piece, 1);
    return true;
  }

  bool make(std::size_t number) {
    const Piece piece = pieces_[number];
    const fs::path folder = folder_ / std::to_string(number);
    fs::create_directory(folder);
    const PictureFiles files(folder, pass_.rungs());
    // One thread each does the most with a core. More only fill cores that would be idle.
    const std::size_t threads =
        std::clamp<std::size_t>(crew_.cores / std::min(at_once(), pieces_.size()), 1, kMostThreads);
    try {
      if (pass_.met_damage(ffmpeg(pass_.arguments(piece, folder, threads), piece.end - piece.first,
                                  [&](double done) { advance(number, done); })))
        return false;
      // Where FFmpeg starts its filters afresh it drops what they hold, and only a later picture
      // fills the hole.
      if (frames_in(files.pictures.back()) != piece.end - piece.first) return false;
    } catch (const std::runtime_error&) {
      return false;  // It may be for beginning in the middle. If not, the whole gives the reason.
    }
    pack(files, file_of(number));
    fs::remove_all(folder);
    return true;
  }

  void advance(std::size_t piece, double share) {
    const std::scoped_lock lock(mutex_);
    const auto frames = static_cast<Frame>(share * (pieces_[piece].end - pieces_[piece].first));
    if (frames <= done_[piece]) return;
    all_done_ += frames - std::exchange(done_[piece], frames);
    if (progress_) progress_(static_cast<double>(all_done_) / pass_.source().frames);
  }

  const PicturePass& pass_;
  const Crew& crew_;
  const fs::path folder_;
  const std::vector<Piece> pieces_;
  const Progress progress_;
  std::atomic<bool> failed_ = false;
  std::mutex mutex_;
  std::vector<Frame> done_;
  Frame all_done_ = 0;
};

}  // namespace

// A piece begins soon after one of the source's key frames, so that little is decoded twice.
std::vector<Piece> cut_into_pieces(const Source& source, Frame key_interval) {
  const Frame shortest = std::max<Frame>(kPieceFrames, source.frames / (kMostPieces - 1) + 1);
  // Two key frames in a row must differ in a number that x264 makes 0 and 1 in turn.
  const Frame step = std::max<Frame>(key_interval, 2);
  std::vector<Piece> pieces{{0, source.frames}};
  for (const KeyFrame& key : source.entries) {
    const double earliest = (key.shown_at + 2 * kRunUpSeconds) * kFramesPerSecond;
    const double seam = std::ceil(earliest / step) * step;
    if (seam + shortest / 2.0 > source.frames) break;
    if (seam < pieces.back().first + shortest) continue;
    pieces.back().end = static_cast<Frame>(seam);
    pieces.push_back({static_cast<Frame>(seam), source.frames});
  }
  return pieces;
}

bool make_in_pieces(const PicturePass& pass, const fs::path& folder, const fs::path& captioned,
                    const std::function<void()>& beside, const Progress& progress) {
  Pieces pieces(pass, folder, progress);
  return pieces.make_all(beside) && pieces.join(PictureFiles(folder, pass.rungs()), captioned);
}

void help_with_pieces(const PicturePass& pass, const fs::path& folder) {
  Pieces(pass, folder, {}).help();
}

}  // namespace convoy::media
