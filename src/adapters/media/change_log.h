#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/editions.h"

namespace convoy::media {

// A bucket's latest changes, from which nodes learn which descriptions to read again.
//
// A write is entered before it is made, and counted afterwards. Nodes read its description at every
// look in between, so they miss nothing if the writer dies or the store fails at any point.
struct ChangeLog {
  static constexpr std::size_t kKept = 200;
  // Fewer, as every node reads the log at each look.
  static constexpr std::size_t kEditionsKept = 50;

  struct Write {
    std::uint32_t token = 0;
    LectureId id = 0;
    std::uint64_t begun_at = 0;  // The count then.
  };

  // Any other text gives an empty log with epoch 0.
  static ChangeLog parse(const std::string& text);
  std::string text() const;

  // Both may be repeated.
  void begin(std::uint32_t token, LectureId id);
  void finish(std::uint32_t token, LectureId id, const Edition& edition = {});

  // Whose writes were finished. Nothing if this log does not reach back so far.
  std::optional<std::set<LectureId>> since(const ChangeLog& earlier) const;
  Editions newest() const;
  std::set<LectureId> under_way() const;

  std::uint32_t epoch = 0;  // Tells logs apart, if one is lost and another begun.
  std::uint64_t count = 0;
  std::vector<LectureId> latest;  // The last of them is the count's.
  std::vector<Write> unfinished;
  // A writer of release 0.4.0 drops these two.
  std::vector<Edition> editions;  // Of the last few in `latest`.
  EditionNumber generation = 0;
  LibraryId library = 0;  // A copy of `identity`, which spares nodes a read. 0.5.0 drops it.
};

}  // namespace convoy::media
