#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/types.h"

namespace convoy::media {

// A bucket's latest changes, from which nodes learn which descriptions to read again.
//
// A write is entered before it is made, and counted afterwards. Nodes read its description at every
// look in between, so they miss nothing if the writer dies or the store fails at any point.
struct ChangeLog {
  static constexpr std::size_t kKept = 200;

  struct Write {
    std::uint32_t token = 0;
    LectureId id = 0;
    std::uint64_t begun_at = 0;  // The count then.
  };

  // A write that shuts some students out. A description whose `edits` lack `edit` is from before
  // it.
  struct Closing {
    std::uint32_t edit = 0;
    LectureId id = 0;
    std::uint64_t count = 0;
  };

  // Any other text gives an empty log with epoch 0.
  static ChangeLog parse(const std::string& text);
  std::string text() const;

  // Both may be repeated.
  void begin(std::uint32_t token, LectureId id);
  void finish(std::uint32_t token, LectureId id, std::optional<std::uint32_t> closing_edit = {});

  // Whose writes were finished. Nothing if this log does not reach back so far.
  std::optional<std::set<LectureId>> since(const ChangeLog& earlier) const;
  // The latest closing edit of each of those that had one.
  std::map<LectureId, std::uint32_t> closed_since(const ChangeLog& earlier) const;
  std::set<LectureId> under_way() const;

  std::uint32_t epoch = 0;  // Tells logs apart, if one is lost and another begun.
  std::uint64_t count = 0;
  std::vector<LectureId> latest;  // The last of them is the count's.
  std::vector<Write> unfinished;
  std::vector<Closing> closings;  // Among `latest`. A writer of an earlier release drops them.
};

}  // namespace convoy::media
