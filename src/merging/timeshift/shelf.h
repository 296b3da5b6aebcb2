#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/core/types.h"

namespace convoy {

// The video that far seeks have left behind. Many seeks return to something already seen, and one
// that lands here needs no stream of its own. The shelf has only the room that the present clip
// does not use.
//
// A Clip holds the frames [oldest, end), and has `cut_at(end)` to forget the later ones.
template <typename Clip>
class Shelf {
 public:
  void put(Clip clip) {
    std::erase_if(clips_, [&](const Clip& older) {
      return older.oldest >= clip.oldest && older.end <= clip.end;
    });
    if (clip.end > clip.oldest) clips_.push_back(std::move(clip));
  }

  // The latest clip that has `count` frames from `first` on.
  const Clip* find(double first, Frame count) const {
    const auto found = std::find_if(clips_.rbegin(), clips_.rend(), [&](const Clip& clip) {
      return clip.oldest <= first && first + count <= clip.end;
    });
    return found == clips_.rend() ? nullptr : &*found;
  }

  std::optional<Clip> take(double first, Frame count) {
    const Clip* found = find(first, count);
    if (found == nullptr) return std::nullopt;
    const auto place = clips_.begin() + (found - clips_.data());
    Clip clip = std::move(*place);
    clips_.erase(place);
    return clip;
  }

  // Forgets the earliest clips, each from its end, as its start is the place that was sought.
  void shrink_to(double room) {
    for (double excess = frames() - room; excess > 0 && !clips_.empty();) {
      Clip& clip = clips_.front();
      if (clip.end - clip.oldest > excess) return clip.cut_at(clip.end - excess);
      excess -= clip.end - clip.oldest;
      clips_.erase(clips_.begin());
    }
  }

  double frames() const {
    double frames = 0;
    for (const Clip& clip : clips_) frames += clip.end - clip.oldest;
    return frames;
  }

 private:
  std::vector<Clip> clips_;
};

}  // namespace convoy
