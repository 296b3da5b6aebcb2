#pragma once

#include <boost/container/deque.hpp>
#include <string>
#include <string_view>

#include "merging/timeshift/shelf.h"
#include "tools/player/digests.h"
#include "tools/player/player_host.h"

namespace convoy::player {

// Consecutive frames [oldest, end), as payloads or as their digests, and a shelf of earlier ones.
class FrameBuffer {
 public:
  explicit FrameBuffer(const PlayerSettings& settings);

  Frame capacity() const { return capacity_; }
  Frame oldest() const { return clip_.oldest; }
  Frame end() const { return clip_.end; }
  bool holds(Frame frame) const { return frame >= oldest() && frame < end(); }
  // Requires holds(frame). Valid until the next call.
  std::string_view at(Frame frame) const;

  // Adds frame end(), and makes room by forgetting frames before `screen`. False if those from
  // `screen` on already take all the memory.
  bool append(std::string_view payload, Frame screen);
  // Makes `frame` the next one to append, and keeps the earlier frames that lead up to it.
  void continue_from(Frame frame);
  // If only the shelf has `count` frames from `first` on, makes them the present ones. Then end()
  // has moved, so the caller must halt its stream.
  bool recall(Frame first, Frame count);
  // Where the video from `first` on ends, here or on the shelf, if there are `count` frames of it.
  std::optional<Frame> end_from(Frame first, Frame count) const;
  void clear();

 private:
  struct Clip {
    Frame oldest = 0;
    Frame end = 0;
    Digests digests;
    boost::container::deque<std::string> payloads;  // Takes no memory while it is empty.

    void cut_at(Frame frame);
  };

  void switch_to(Clip clip);

  // Beyond the capacity, for frames that are on their way when a full buffer halts its stream, and
  // for the jitter that even a player with no time-shift must ride out.
  static constexpr Frame kSpareFrames = 500;

  std::uint32_t (*digest_)(std::string_view);
  Frame capacity_;
  mutable std::uint32_t last_read_ = 0;
  Clip clip_;
  Shelf<Clip> shelf_;
};

}  // namespace convoy::player
