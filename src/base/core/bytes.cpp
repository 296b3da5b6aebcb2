#include "base/core/bytes.h"

#include <algorithm>

namespace convoy {

Slice::Slice(std::string content) : size_(content.size()) {
  const auto owner = std::make_shared<const std::string>(std::move(content));
  data_ = {owner, owner->data()};
}

void Parcel::append(const Slice& slice) {
  constexpr std::size_t kUsualLoans = 6;  // A batch of frames.
  if (slice.size() < kLeastBytesUncopied) return append(slice.view());
  loans_.reserve(kUsualLoans);
  loans_.push_back({size(), own_.size(), slice});
  lent_bytes_ += slice.size();
}

std::string_view Parcel::part_from(std::size_t offset) const {
  const std::string_view own = own_;
  const auto next = std::ranges::partition_point(
      loans_, [offset](const Loan& loan) { return loan.start + loan.slice.size() <= offset; });
  if (next == loans_.end()) return own.substr(offset - lent_bytes_);
  if (offset >= next->start) return next->slice.view().substr(offset - next->start);
  const std::size_t length = next->start - offset;
  return own.substr(next->own_before - length, length);
}

std::string Parcel::joined() const {
  std::string all;
  all.reserve(size());
  while (all.size() < size()) all += part_from(all.size());
  return all;
}

}  // namespace convoy
