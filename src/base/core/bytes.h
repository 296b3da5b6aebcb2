#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

// Video passes through a node by reference: it stays where it was read or decrypted, until it is
// encrypted for the next link.

namespace convoy {

// Bytes that stay where they are, unchanged, while any thread holds a slice of their memory.
class Slice {
 public:
  Slice() = default;
  explicit Slice(std::string content);
  // `bytes` lie in memory that `owner` keeps.
  Slice(std::shared_ptr<const void> owner, std::string_view bytes)
      : data_(std::move(owner), bytes.data()), size_(bytes.size()) {}

  // `part` lies in this slice.
  Slice narrowed_to(std::string_view part) const { return {data_, part}; }

  std::size_t size() const { return size_; }
  std::string_view view() const { return {data_.get(), size_}; }
  operator std::string_view() const { return view(); }  // NOLINT(google-explicit-constructor)
  bool operator==(const Slice& other) const { return view() == other.view(); }
  bool operator==(std::string_view other) const { return view() == other; }

 private:
  std::shared_ptr<const char> data_;
  std::size_t size_ = 0;
};

// Copying fewer bytes costs less than keeping them apart, down to another call of the cipher.
inline constexpr std::size_t kLeastBytesUncopied = 2 << 10;

// What goes on a link: bytes of its own, with slices among them.
class Parcel {
 public:
  Parcel() = default;
  explicit Parcel(std::string content) : own_(std::move(content)) {}

  void append(std::string_view bytes) { own_.append(bytes); }
  // Copies it only if it is short.
  void append(const Slice& slice);

  std::size_t size() const { return own_.size() + lent_bytes_; }
  // As many bytes as lie together from `offset`, which is at most the size.
  std::string_view part_from(std::size_t offset) const;
  std::string joined() const;

 private:
  struct Loan {
    std::size_t start;       // In the parcel.
    std::size_t own_before;  // So many of the bytes before it are in `own_`.
    Slice slice;
  };

  std::string own_;
  std::vector<Loan> loans_;
  std::size_t lent_bytes_ = 0;
};

// Shared, so that a message is encoded once however many links it goes to.
using Bytes = std::shared_ptr<const Parcel>;

inline Bytes make_bytes(std::string content) {
  return std::make_shared<const Parcel>(std::move(content));
}

}  // namespace convoy
