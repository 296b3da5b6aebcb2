#include "tools/check/content_ledger.h"

#include <xxhash.h>

#include "tools/check/order_checker.h"

namespace convoy::check {

ContentLedger::Entry ContentLedger::entry_for(std::string_view payload) {
  return {static_cast<std::uint32_t>(XXH3_64bits(payload.data(), payload.size())) | 1,
          payload_digest(payload)};
}

bool ContentLedger::note(LectureId lecture, Frame frame, std::string_view payload) {
  Entry& first = pages_[{lecture, frame - frame % kPageFrames}][frame % kPageFrames];
  const Entry entry = entry_for(payload);
  if (first.hash == 0) first = entry;
  return first == entry;
}

bool ContentLedger::has_digest(LectureId lecture, Frame frame, std::uint32_t digest) const {
  const auto page = pages_.find({lecture, frame - frame % kPageFrames});
  if (page == pages_.end()) return false;
  const Entry& entry = page->second[frame % kPageFrames];
  return entry.hash != 0 && entry.digest == digest;
}

}  // namespace convoy::check
