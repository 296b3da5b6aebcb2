#include "protocol/positions/old_formats.h"

#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/encoded.h"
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

// Format 3 (0.5.0 and 0.6.0) is this head, any reserved name, any erasure's time, and the places.
struct OldName {
  big_uint64_buf_t generation;
  big_uint64_buf_t counter;
  big_uint32_buf_t author;
};
struct OldHead {
  std::uint8_t format;
  std::uint8_t flags;
  OldName name;
  big_uint16_buf_t day;
};
struct OldPlace {
  big_uint64_buf_t viewing;
  big_uint64_buf_t sequence;
  big_uint32_buf_t frame;
  big_uint64_buf_t time;
  big_uint32_buf_t client;
};
constexpr std::uint8_t kCountOfPlaces = 7;
constexpr std::uint8_t kHasReservation = 8;
constexpr std::uint8_t kHasErasure = 16;
constexpr std::uint32_t kFirstRestoredClient = 0xffff'0000;
constexpr std::uint32_t kUnknownRestoredClient = 0xffff'ffff;

// What a record of any earlier format says. A higher name replaced the whole list.
struct OldList {
  ListName name;
  std::vector<Place> places;  // The first was the position. The others went by their times.
  WallTime erased = 0;
  Day day = 0;
};

// 0 if `bytes` does not begin with an old format's number.
std::size_t old_size(std::string_view bytes) {
  if (bytes.starts_with('\1')) return offsetof(OldValue, origin);
  if (bytes.starts_with('\2')) return sizeof(OldValue);
  if (!bytes.starts_with('\3')) return 0;
  const std::uint8_t flags = bytes.size() < 2 ? 0 : bytes[1];
  return sizeof(OldHead) + ((flags & kHasReservation) != 0 ? sizeof(OldName) : 0) +
         ((flags & kHasErasure) != 0 ? sizeof(WallTime) : 0) +
         (flags & kCountOfPlaces) * sizeof(OldPlace);
}

template <typename Part>
Part take(std::string_view& bytes) {
  Part part;
  std::memcpy(&part, bytes.data(), sizeof part);
  bytes.remove_prefix(sizeof part);
  return part;
}

// Requires as many bytes as `old_size` says.
std::optional<OldList> list_of_format_3(std::string_view bytes) {
  const auto [format, flags, name, day] = take<OldHead>(bytes);
  if ((flags & ~(kHasReservation | kHasErasure)) > int{kMostPlaces}) return std::nullopt;
  OldList list{.name = {name.generation.value(), name.counter.value(), name.author.value()},
               .day = day.value()};
  if ((flags & kHasReservation) != 0) take<OldName>(bytes);
  if ((flags & kHasErasure) != 0) list.erased = take<big_uint64_buf_t>(bytes).value();
  while (!bytes.empty()) {
    const auto [viewing, sequence, frame, time, client] = take<OldPlace>(bytes);
    list.places.push_back(
        {viewing.value(), sequence.value(), frame.value(), time.value(), client.value()});
  }
  return list;
}

// Epochs before 2008 were counted, and told no time.
bool is_time(std::uint64_t epoch) { return day_of_epoch(epoch) >= 14'000; }

// An erasure covered the lists whose names were lower than its own. This one number keeps that
// order: first what was restored, which had its epoch as the counter, then counted generations, and
// then those that are times.
WallTime generation_of(const ListName& name) {
  constexpr std::uint64_t kBand = std::uint64_t{1} << 48;
  if (is_time(name.generation)) return name.generation;
  if (name.generation != 0) return 2 * kBand + std::min(name.generation, 2 * kBand);
  return is_time(name.counter) ? kBand + std::min(name.counter / 16, kBand)
                               : std::min(name.counter, kBand);
}

PositionRecord record_of(OldList list, bool is_erasure) {
  const WallTime generation = generation_of(list.name);
  PositionRecord record{.erased = list.erased, .day = list.day};
  if (is_erasure) {
    record.generation = generation;
    return record;
  }
  record.origin = {generation, list.name.counter, list.name.author};
  OldPlaces old{generation, record.origin};
  const auto is_restored = [](const Place& place) { return place.client >= kFirstRestoredClient; };
  const bool all_restored = std::ranges::all_of(list.places, is_restored);
  for (std::size_t index = 0; index < list.places.size(); ++index) {
    Place& row = list.places[index];
    // A rank is a date, if one is known.
    const WallTime date = index == 0 && is_time(list.name.generation) ? row.time : 0;
    row.rank = std::max<std::uint64_t>(date, kMostPlaces - index);
    row.generation = generation;
    row.restored = index == 0 ? all_restored : is_restored(row);  // The first stays first.
    row.migrated = true;
    row.written = row.clock = row.time;
    row.day = day_at(row.time);
    old.saves += row.sequence;
    if (row.frame != kNoPosition) {
      if (index == 0) old.first = row.frame;
      old.furthest = std::max(old.furthest, row.frame);
    }
    record.rows.push_back(std::move(row));
  }
  if (!record.rows.empty()) record.old_places = old;
  return merged(record, PositionRecord());
}

// The earliest that it can have been made. An epoch of 0.4.0 is its ticket's time. Earlier ones
// were counted, or made up by a restore above 2^33: they give only the order within a day.
WallTime time_of(const OldValue& old, bool after_restored_ones) {
  if (is_time(old.epoch.value())) return old.epoch.value();
  if (old.day.value() == 0) return 0;
  constexpr std::uint64_t kTicks = 1 << 26;
  return epoch_of_day(old.day.value()) + (after_restored_ones ? kTicks : 0) +
         std::min(old.epoch.value() % (std::uint64_t{1} << 33), kTicks - 1);
}

OldList list_of(const OldValue& old, bool is_erasure) {
  OldList list{.day = old.day.value()};
  if (old.origin == kNoSave) return list;
  const bool live = old.origin == kLive;
  const std::uint64_t epoch = old.epoch.value();
  if (is_erasure) {
    list.erased = time_of(old, true);
  } else if (old.frame.value() != kNoPosition) {
    list.places = {{old.viewing.value(), old.sequence.value(), old.frame.value(),
                    time_of(old, live), live ? 0 : kUnknownRestoredClient}};
  }
  // Of one epoch, a place outranked a record without one, and that an erasure.
  const std::uint32_t rank = is_erasure ? 0 : 1 + list.places.size();
  list.name = live ? ListName{epoch + 1, 0, rank} : ListName{0, epoch, rank};
  return list;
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

// Format 3 kept a fact about each place that had left its list, under a hash of the viewing.
std::optional<Value> unless_note(std::string_view key, std::optional<Value> value) {
  const bool is_note = value && is_key(key) && lecture_of(key) == kNoLecture &&
                       student_of(key) != kSourceOfBackup.student;
  if (is_note) return kAbsent;
  return value;
}

// Takes a value of 0.7.0 or later from the start of `bytes`.
std::optional<Value> take_recent(std::string_view key, std::string_view& bytes) {
  if (!bytes.starts_with(kMarkedRecord)) return unless_note(key, take_value(bytes));
  const std::optional<PositionRecord> record = take_marked_record(bytes);
  return record ? unless_note(key, encode_record(*record)) : std::nullopt;
}

}  // namespace

std::optional<Value> upgraded_value(std::string_view key, std::string_view bytes) {
  if (old_size(bytes) == 0) {
    std::optional<Value> value = take_recent(key, bytes);
    if (!bytes.empty()) value.reset();
    return value;
  }
  if (bytes.size() != old_size(bytes) || !is_key(key)) return std::nullopt;
  if (bytes.starts_with('\3')) {
    std::optional<OldList> list = list_of_format_3(bytes);
    if (!list) return std::nullopt;
    return encode_value(record_of(*std::move(list), lecture_of(key) == kErasures));
  }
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
  return encode_value(record_of(list_of(old, is_erasure), is_erasure));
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
    const std::optional<Value> value =
        old.empty() ? take_recent(key, packed) : upgraded_value(key, old);
    if (!value || !is_key(key)) return std::nullopt;
    if (*value != kAbsent) append_entry(entries, key, *value);
  }
  return entries;
}

}  // namespace convoy::store
