#include "protocol/positions/old_formats.h"

#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/own_facts.h"

namespace convoy::store {
namespace {

using namespace boost::endian;

enum Origin : std::uint8_t { kNoSave, kRestored, kLive };

// Format 2 (0.3.0 to 0.4.0). Format 1 (0.2.0) ends after `frame`, and is a live save. Saves ranked
// by origin, epoch, viewing and sequence.
struct OldValue {
  std::uint8_t format;
  big_uint64_buf_t epoch;
  big_uint64_buf_t viewing;
  big_uint64_buf_t sequence;
  big_uint32_buf_t frame;  // kNoPosition in an erasure.
  std::uint8_t origin;
  big_uint64_buf_t ticket_epoch;
  big_uint64_buf_t ticket_viewing;
  big_uint16_buf_t day;
};

// 0 if `bytes` does not begin with an old format's number.
std::size_t old_size(std::string_view bytes) {
  if (bytes.starts_with('\1')) return offsetof(OldValue, origin);
  return bytes.starts_with('\2') ? sizeof(OldValue) : 0;
}

// The earliest that it can have been made. An epoch of 0.4.0 is its ticket's time. Those before
// 2008 were counted, or made up by a restore above 2^33: they give only the order within a day.
WallTime time_of(const OldValue& old, bool after_restored_ones) {
  if (day_of_epoch(old.epoch.value()) >= 14'000) return old.epoch.value();
  if (old.day.value() == 0) return 0;
  constexpr std::uint64_t kTicks = 1 << 26;
  return epoch_of_day(old.day.value()) + (after_restored_ones ? kTicks : 0) +
         std::min(old.epoch.value() % (std::uint64_t{1} << 33), kTicks - 1);
}

PositionRecord record_of(const OldValue& old, bool is_erasure) {
  PositionRecord record{.day = old.day.value()};
  if (old.origin == kNoSave) return record;
  const bool live = old.origin == kLive;
  const std::uint64_t epoch = old.epoch.value();
  if (is_erasure) {
    record.erased = time_of(old, true);
  } else if (old.frame.value() != kNoPosition) {
    record.places = {{old.viewing.value(), old.sequence.value(), old.frame.value(),
                      time_of(old, live), live ? 0 : kRestoredClient}};
  }
  // Of one epoch, a place outranked a record without one, and that an erasure.
  const std::uint32_t rank = is_erasure ? 0 : 1 + record.places.size();
  record.revision = record.reserved =
      live ? Revision{epoch + 1, 0, rank} : Revision{0, epoch, rank};
  return record;
}

// A proposal was live and a choice restored. 0.3.1 ranked its claims by ~seconds.
Fact first_issuer_of(const OldValue& old) {
  Fact fact;
  if (old.origin == kNoSave) return fact;
  const std::uint64_t round =
      old.epoch.value() % kChosenRound + (old.origin == kRestored ? kChosenRound : 0);
  const std::uint64_t ballot = issuer_ballot(round, old.viewing.value(), old.sequence.value() == 0);
  fact.entries = {{kPromisedBallot, ballot}, {ballot, old.viewing.value()}};
  return fact;
}

}  // namespace

std::optional<Value> upgraded_value(std::string_view key, std::string_view bytes) {
  if (old_size(bytes) == 0) return parse_value(bytes);
  if (bytes.size() != old_size(bytes) || !is_key(key)) return std::nullopt;
  OldValue old{.origin = kLive};
  std::memcpy(&old, bytes.data(), bytes.size());
  if (old.origin > kLive) return std::nullopt;
  const std::string_view student = student_of(key);
  if (student.starts_with(kFirstIssuer.student)) return encode_value(first_issuer_of(old));
  if (student == kSourceOfBackup.student) {
    return encode_value(Fact{
        {{kSourceStore, old.ticket_viewing.value()}, {kSourceTime, old.ticket_epoch.value()}}});
  }
  // An erasure's student is a slot and a hash. Its copies in other shards had a second slot.
  const bool is_erasure = lecture_of(key) == kErasures;
  if (lecture_of(key) == kNoLecture || (is_erasure && student.size() != 2 + 16)) return kAbsent;
  return encode_value(record_of(old, is_erasure));
}

std::optional<std::string> upgraded_entries(std::string_view packed) {
  std::string entries;
  while (!packed.empty()) {
    if (packed.size() < 2) return std::nullopt;
    const std::size_t key_bytes =
        load_big_u16(reinterpret_cast<const unsigned char*>(packed.data()));
    if (packed.size() < 2 + key_bytes) return std::nullopt;
    const std::string_view key = packed.substr(2, key_bytes);
    packed.remove_prefix(2 + key_bytes);
    const std::string_view old = packed.substr(0, old_size(packed));
    packed.remove_prefix(old.size());
    const std::optional<Value> value = old.empty() ? take_value(packed) : upgraded_value(key, old);
    if (!value || !is_key(key)) return std::nullopt;
    if (*value != kAbsent) append_entry(entries, key, *value);
  }
  return entries;
}

}  // namespace convoy::store
