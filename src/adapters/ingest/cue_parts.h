#pragma once

#include <boost/regex.hpp>
#include <functional>
#include <optional>
#include <set>

#include "adapters/ingest/captions.h"

// What the readers of caption formats share.

namespace convoy::media {

inline constexpr std::int64_t kNoEndMs = 24LL * 3'600'000;  // No lecture is longer.
inline constexpr const char* kEndsBeforeItBegins = "the cue ends before it begins";

// Lines count from 0.
[[noreturn]] void refuse_line(std::size_t line, std::string_view problem);

// Of [[HOURS:]MINUTES:]SECONDS[.FRACTION], or nothing.
std::optional<std::int64_t> clock_ms(const std::string& text);

// The times at which the screen is cleared.
using Stops = std::set<std::int64_t>;
void end_at_next(Cue& cue, const Stops& stops);

// In order, the matches and the runs of text around them.
void for_each_piece(const std::string& text, const boost::regex& pattern,
                    const std::function<void(const std::string&)>& on_run,
                    const std::function<void(const boost::smatch&)>& on_match);

using Faces = std::set<char>;  // Of 'b', 'i' and 'u'.

// Turns faces that are switched on and off into tags that nest, and hold something.
struct CueWords {
  void set_face(char face, bool on);
  void add(const std::string& run);
  // Leaves it empty, in the same faces.
  std::string finish();

  Faces faces;  // Of the next run.
  Faces open;
  std::string text;  // It does not begin with a space.
};

}  // namespace convoy::media
