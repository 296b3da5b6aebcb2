#pragma once

#include <stop_token>

#include "adapters/media/storage.h"
#include "app/studio/piece_hatch.h"

namespace convoy::studio {

// The work could not be done, for a reason that may lie in the file.
class Unconvertible : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A folder in which a confined process, `convoy confined`, reads one file that a teacher sent.
// Only that process ever parses it. Each method throws Unconvertible, or media::MachineFault.
class Workshop {
 public:
  static constexpr const char* kInput = "input";
  static constexpr const char* kOutput = "output";

  Workshop(const media::Storage& storage, std::uint32_t memory_mib);

  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path input() const { return folder_ / kInput; }
  // Throws if the disk is nearly full.
  void require_disk() const;
  // The same, or if the folder has more files than any recording needs.
  void require_room() const;

  // Gives a lecture's recording, captions, chapters and sources, with their files in `draft`.
  media::Lecture make_lecture(const media::Storage::Draft& draft, const media::Crew& crew,
                              PieceClerk& clerk, const std::stop_token& stop,
                              const std::function<void(double)>& progress);
  // Makes those of its pieces that nobody has begun, for another studio's make_lecture().
  void make_pieces(const media::Crew& crew, PieceClerk& clerk, const std::stop_token& stop);
  // Strict WebVTT, for a lecture of that length.
  std::string make_captions(const std::string& language, Frame frames);
  // A JPEG of a key frame.
  std::string make_poster();
  // For media::update_copies. The stored frames, too, came of a teacher's file.
  void mux_copies(const media::Lecture& lecture, const std::stop_token& stop);

  const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  struct Watch {
    Duration longest{};
    std::size_t cores = 0;  // It may have a process more for each.
    std::stop_token stop;
    std::function<void(std::string_view)> on_line;
    std::function<void()> check;
  };

  void run(const std::vector<std::string>& task, const Watch& watch);
  void run_conversion(const std::string& kind, const media::Crew& crew, PieceClerk& clerk,
                      const std::stop_token& stop, const std::function<void(double)>& progress);
  std::string small_output() const;

  media::Storage::Draft draft_;
  // Shut to other users, who as writers may have to look into the draft itself.
  std::filesystem::path folder_ = draft_.path() / "workshop";
  std::uint32_t memory_mib_;
  std::vector<std::string> warnings_;
};

}  // namespace convoy::studio
