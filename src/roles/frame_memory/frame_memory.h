#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "base/core/library.h"
#include "roles/frame_memory/arena.h"
#include "roles/frame_memory/forecast.h"

namespace convoy {

// The frames that have passed one edge, for all speeds. When it is full, those that will be wanted
// last make way, and frames that would be wanted later still are not taken in. It never holds more
// than its room, counting every frame of which somebody still has a slice.
class FrameMemory {
  struct Block;
  struct Video;

 public:
  // The owner tells it this often who wants what.
  static constexpr Duration kRound = 4s;
  // A stream claims its frames this far ahead, so that its server is ready when they run out.
  static constexpr Duration kNotice = 3s;
  // It claims none if that would give its server less time than this.
  static constexpr Duration kLeastNotice = 2s;
  // A younger stream is left out of a round. It may be one of a run of seeks.
  static constexpr Duration kYoungest = 2s;
  static constexpr Frame kBlockFrames = 64;

  // One stream's way through one recording. It must not outlive the memory.
  class Cursor {
   public:
    // For a stream that is at `position` and needs `next`, which never goes back. Makes sure of the
    // frames that follow without a gap, as far as the notice reaches. True if it has claimed more.
    bool claim(Frame next, double position);
    Frame claimed_until() const { return claimed_until_; }
    // Appends claimed frames to `payloads`.
    void read(Frame first, Frame end, std::vector<Slice>& payloads) const;
    // The stream needs no frame before `next` any more.
    void pass(Time now, Frame next);
    // Copies those that are worth their room.
    void offer(Time now, Frame first, std::span<const Slice> payloads);
    // The same for a simulation, whose frames have a size and no content. They cannot be read.
    void offer(Time now, Frame first, Frame end, std::size_t frame_bytes);

   private:
    friend FrameMemory;
    Cursor(FrameMemory& memory, std::shared_ptr<Video> video, SpeedPercent speed)
        : memory_(&memory), video_(std::move(video)), speed_(speed) {}

    FrameMemory* memory_;
    std::shared_ptr<Video> video_;
    boost::container::small_vector<std::shared_ptr<Block>, 3> claimed_;  // Consecutive.
    Frame claimed_until_ = 0;
    SpeedPercent speed_;
  };

  explicit FrameMemory(std::uint64_t room_bytes);
  FrameMemory(const FrameMemory&) = delete;
  FrameMemory& operator=(const FrameMemory&) = delete;

  Cursor open(GroupKey group, const LectureInfo& lecture);

  // A round is these three: each stream and each waiting viewer is added in between.
  void begin_round();
  void add(GroupKey group, const LectureInfo& lecture, const Want& want);
  void add(const Cursor& cursor, const Want& want) { cursor.video_->forecast.add(want); }
  void end_round(Time now);

  std::uint64_t used_bytes() const { return used_bytes_; }

 private:
  // The higher, the later a block will be wanted.
  using Rank = std::uint8_t;
  using Key = std::tuple<LectureId, Rendition, std::uint32_t>;  // The last is the recording.

  // Whoever shares it, by a claim or a slice, keeps it from being evicted.
  struct Block : boost::intrusive::list_base_hook<>, std::enable_shared_from_this<Block> {
    Video* video = nullptr;
    Frame first = 0;
    Rank rank = 0;
    std::uint64_t present = 0;  // A bit for each frame.
    std::uint64_t bytes = 0;    // As charged.
    std::vector<std::string_view> frames;
    std::vector<std::span<char>> pieces;  // What those lie in.
    std::shared_ptr<Arena> arena;         // A slice may outlive the memory.
  };
  struct Video {
    Frame frames = 0;
    Forecast forecast;
    bool synthetic = false;
    std::uint32_t number = 0;
    boost::container::flat_map<Frame, std::shared_ptr<Block>> blocks;  // By their first frames.
  };

  const std::shared_ptr<Video>& video_of(GroupKey group, const LectureInfo& lecture);
  Rank rank_of(Time now, const Video& video, Frame first) const;
  void file(Block& block, Rank rank);
  // The block that begins at `first`, charged so much more, and with a new piece of `bytes`, if
  // any. Null if it is not worth them.
  Block* enlarge(Time now, Video& video, Frame first, std::uint64_t charge, std::size_t bytes);
  // False if no block ranks above `rank`.
  bool evict_one(Time now, Rank rank);

  std::shared_ptr<Arena> arena_;
  std::uint64_t room_bytes_;
  std::uint64_t used_bytes_ = 0;
  boost::unordered_flat_map<Key, std::shared_ptr<Video>> videos_;
  // Declared after the blocks' owners, so that it lets go of them first.
  std::array<boost::intrusive::list<Block>, 256> ranks_;
  // Blocks made since the last round, perhaps for somebody who had left by then.
  std::vector<std::pair<Video*, Frame>> fresh_;
  Rank highest_ = 0;  // No block ranks above it.
  std::uint32_t videos_made_ = 0;
  std::uint32_t rounds_ = 0;
  Time last_round_;
  double seconds_known_ = 0;  // Of the recent past, faded as the demand is.
};

}  // namespace convoy
