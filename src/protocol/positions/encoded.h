#pragma once

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <optional>
#include <string_view>

#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/entry.h"

// The bytes of values, for the code of this folder.

namespace convoy::store {

// Reads big-endian numbers, and zeros once the bytes have run out.
struct Reader {
  std::string_view rest;
  bool valid = true;

  template <std::integral... Numbers>
  void operator()(Numbers&... numbers) {
    valid = valid && rest.size() >= (sizeof numbers + ...);
    if (!valid) return static_cast<void>(((numbers = 0), ...));
    const char* next = rest.data();
    rest.remove_prefix((sizeof numbers + ...));
    (take(next, numbers), ...);
  }
  template <typename Number>
  static void take(const char*& next, Number& number) {
    Number big = 0;
    std::memcpy(&big, next, sizeof big);
    number = boost::endian::big_to_native(big);
    next += sizeof big;
  }
  std::string_view bytes(std::size_t count) {
    require(count <= rest.size());
    const std::string_view taken = rest.substr(0, valid ? count : 0);
    rest.remove_prefix(taken.size());
    return taken;
  }
  void require(bool holds) { valid = valid && holds; }
};

// Like take_value, but it gives a view into `bytes`, which is empty if there is no such value.
std::string_view take_encoded(std::string_view& bytes);
// Requires what take_encoded gave.
void set_encoded(Value& value, std::string_view encoded);
// What encode_value gives for it.
Value encode_record(const PositionRecord& record);

inline Day day_at(WallTime time) { return std::min<std::uint64_t>(day_of_epoch(time), 0xffff); }

// The first byte of a record of release 0.7.0.
inline constexpr char kMarkedRecord = 6;
// Takes such a record from the start of `bytes`. Nothing if it is malformed.
std::optional<PositionRecord> take_marked_record(std::string_view& bytes);

}  // namespace convoy::store
