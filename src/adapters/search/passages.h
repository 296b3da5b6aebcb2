#pragma once

#include <map>
#include <span>

#include "adapters/ingest/captions.h"
#include "adapters/search/terms.h"

// A passage is up to five cues in a row. A track is stored in stretches, which overlap so that each
// passage lies wholly in the stretch that it begins in.

namespace convoy::search {

// A track's cues that begin before the lecture ends.
class Stretches {
 public:
  Stretches(const std::string& webvtt, Frame frames);

  std::size_t size() const;
  // As it is stored.
  std::string encode(std::size_t number, Terms& terms) const;

 private:
  media::Cues cues_;
};

// What the index holds of a stretch.
std::string index_terms(std::string_view stretch);

// The passages that begin in it, hold all the words, and need both their first cue and their last
// for that. Each is its first frame, and the text of its cues that have any of the words.
std::map<Frame, std::string> passages_with(std::span<const Sought> words, std::string_view stretch);

}  // namespace convoy::search
