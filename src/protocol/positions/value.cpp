#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "protocol/positions/encoded.h"
#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

// A value's first byte. 1 to 4 were records and updates of earlier formats.
constexpr unsigned char kFact = 5;
constexpr unsigned char kRecord = 6;
constexpr unsigned char kUpdate = 7;

// A record's flags. Each but the last says that some fields are there, as they are not all zero.
constexpr unsigned char kHasErasure = 1;
constexpr unsigned char kHasOrigin = 2;
constexpr unsigned char kHasProgress = 4;
constexpr unsigned char kIsRedated = 8;
constexpr unsigned char kIsWatched = 16;
// A row's.
constexpr unsigned char kRestored = 1;
constexpr unsigned char kMigrated = 2;
constexpr unsigned char kHasAge = 4;
constexpr unsigned char kHasTurns = 8;
// An update's.
constexpr unsigned char kClaim = 1;
constexpr unsigned char kPaused = 2;
constexpr unsigned char kHasFrom = 4;
constexpr unsigned char kHasBeganAt = 8;
constexpr unsigned char kHasRuns = 16;

constexpr std::size_t kUsualValueBytes = 80;  // Or more.

constexpr unsigned char flag_if(bool set, unsigned char flag) { return set ? flag : 0; }

struct Writer {
  Value& value;

  template <std::integral... Numbers>
  void operator()(Numbers... numbers) {
    const std::size_t used = value.size();
    value.resize(used + (sizeof numbers + ...), boost::container::default_init);
    auto append = [next = value.data() + used](auto... big) mutable {
      ((next = std::copy_n(reinterpret_cast<const unsigned char*>(&big), sizeof big, next)), ...);
    };
    append(boost::endian::native_to_big(numbers)...);
  }
};

// Reads zeros once the bytes have run out.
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
  void require(bool holds) { valid = valid && holds; }
};

void row_fields(auto& io, auto& row, auto& flags, auto& later_bytes) {
  io(row.viewing, row.sequence, row.frame, row.time, row.client, row.rank, row.generation,
     row.played, row.inherited, flags, later_bytes);
  if ((flags & kHasAge) != 0) io(row.age);
  if ((flags & kHasTurns) != 0) io(row.turns, row.crowd);
}

void mark_fields(auto& io, auto& mark) {
  io(mark.viewing, mark.frame, mark.time, mark.played, mark.generation, mark.dropped, mark.serial,
     mark.inherited);
}

void optional_fields(auto& io, auto& record, unsigned char flags) {
  auto& origin = record.origin;
  if ((flags & kHasErasure) != 0) io(record.generation, record.erased);
  if ((flags & kHasOrigin) != 0)
    io(origin.generation, origin.counter, origin.author, record.migrated_frame);
  if ((flags & kHasProgress) != 0) io(record.progress.recording, record.progress.time);
  if ((flags & kIsRedated) != 0) io(record.redated);
}

unsigned char flags_of(const PositionRecord& record) {
  return flag_if(record.generation != 0 || record.erased != 0, kHasErasure) |
         flag_if(record.origin != ListName() || record.migrated_frame != 0, kHasOrigin) |
         flag_if(record.progress.recording != 0 || record.progress.time != 0, kHasProgress) |
         flag_if(record.redated != 0, kIsRedated) | flag_if(record.progress.watched, kIsWatched);
}

unsigned char flags_of(const Place& row) {
  return flag_if(row.restored, kRestored) | flag_if(row.migrated, kMigrated) |
         flag_if(row.age != 0, kHasAge) | flag_if(row.turns != 0 || row.crowd != 0, kHasTurns);
}

unsigned char flags_of(const PlaceUpdate& update) {
  return flag_if(update.claim, kClaim) | flag_if(update.paused, kPaused) |
         flag_if(update.from.has_value(), kHasFrom) |
         flag_if(update.began_at.has_value(), kHasBeganAt) |
         flag_if(update.runs.has_value(), kHasRuns);
}

bool rises(const auto& list) {
  const auto viewing = [](const auto& item) { return item.viewing; };
  return std::ranges::adjacent_find(list, std::greater_equal(), viewing) == list.end();
}

bool are_joined(const PlayedRuns& runs) {
  const auto touch = [](PlayedRun one, PlayedRun next) { return one.end >= next.first; };
  return runs.size() <= kMostPlayedRuns && std::ranges::adjacent_find(runs, touch) == runs.end() &&
         std::ranges::all_of(runs, [](PlayedRun run) { return run.first < run.end; });
}

// Each thing has one encoding, as replicas compare values by their bytes.
bool is_in_order(const PositionRecord& record) {
  return rises(record.rows) && rises(record.marks) && record.marks.size() <= kMostMarks &&
         are_joined(record.progress.runs);
}

void write(Writer& out, const Place& row) {
  const unsigned char flags = flags_of(row);
  const auto later_bytes = static_cast<std::uint8_t>(row.later.size());
  row_fields(out, row, flags, later_bytes);
  if (later_bytes != 0)
    out.value.insert(out.value.end(), row.later.begin(), row.later.begin() + later_bytes);
}

void write(Writer& out, const PlayedRuns& runs) {
  out(static_cast<std::uint8_t>(runs.size()));
  for (const PlayedRun& run : runs) out(run.first, run.end);
}

[[gnu::flatten]] void write_in_order(Writer& out, const PositionRecord& record) {
  const unsigned char flags = flags_of(record);
  out.value.reserve(40 + 68 * record.rows.size() + 44 * record.marks.size());
  out(kRecord, flags, record.day, static_cast<std::uint16_t>(record.rows.size()),
      static_cast<std::uint8_t>(record.marks.size()));
  optional_fields(out, record, flags);
  for (const Place& row : record.rows) write(out, row);
  for (const PlaceMark& mark : record.marks) mark_fields(out, mark);
  write(out, record.progress.runs);
}

void write(Writer& out, const PositionRecord& record) {
  is_in_order(record) ? write_in_order(out, record) : write_in_order(out, merged(record, record));
}

void write(Writer& out, const PlaceUpdate& update) {
  const LectureCut& cut = update.cut;
  out(kUpdate, flags_of(update), update.day, update.played_after, update.from.value_or(0),
      update.began_at.value_or(0), cut.recording, cut.frames.first, cut.frames.end);
  write(out, update.place);
  if (update.runs) write(out, joined(*update.runs));
}

void write(Writer& out, const Fact& fact) {
  out(kFact, fact.keep_until, static_cast<std::uint16_t>(fact.entries.size()));
  for (const auto& [name, value] : fact.entries) out(name, value);
}

// Gives the row's later fields, and does not put them in it.
std::string_view read_known(Reader& in, Place& row) {
  unsigned char flags = 0;
  std::uint8_t later_bytes = 0;
  row_fields(in, row, flags, later_bytes);
  row.restored = (flags & kRestored) != 0;
  row.migrated = (flags & kMigrated) != 0;
  in.require(flags == flags_of(row) && row.age <= row.time && later_bytes <= in.rest.size());
  if (!in.valid) return {};
  const std::string_view later(in.rest.data(), later_bytes);
  in.rest.remove_prefix(later_bytes);
  return later;
}

void read(Reader& in, Place& row) {
  if (const std::string_view later = read_known(in, row); !later.empty()) row.later = later;
}

void read(Reader& in, PlayedRuns& runs) {
  std::uint8_t count = 0;
  in(count);
  runs.resize(count);
  for (PlayedRun& run : runs) in(run.first, run.end);
}

struct Counts {
  std::uint16_t rows = 0;
  std::uint8_t marks = 0;
};

// All that comes before the rows.
Counts read_head(Reader& in, PositionRecord& record) {
  unsigned char flags = 0;
  Counts counts;
  in(flags, record.day, counts.rows, counts.marks);
  optional_fields(in, record, flags);
  record.progress.watched = (flags & kIsWatched) != 0;
  in.require(flags == flags_of(record) && counts.marks <= kMostMarks);
  return counts;
}

// It leaves the order of the lists to check_record, which every Value has passed.
[[gnu::flatten]] void read(Reader& in, PositionRecord& record) {
  const Counts counts = read_head(in, record);
  record.rows.reserve(std::min<std::size_t>(counts.rows, kMostRows));
  while (in.valid && record.rows.size() < counts.rows) read(in, record.rows.emplace_back());
  record.marks.reserve(counts.marks);
  while (record.marks.size() < counts.marks) mark_fields(in, record.marks.emplace_back());
  read(in, record.progress.runs);
}

// Checks a record, and gives its earliest_time. Flattened, it loads only the fields that it tests.
[[gnu::flatten]] WallTime check_record(Reader& outer) {
  Reader in = outer;  // A copy stays in registers.
  PositionRecord head;
  const Counts counts = read_head(in, head);
  WallTime earliest = std::numeric_limits<WallTime>::max();
  std::uint64_t viewing = 0;
  const auto note = [&](const auto& item, std::size_t index) {
    in.require(index == 0 || item.viewing > viewing);
    viewing = item.viewing;
    if (item.time != 0 && item.time < earliest) earliest = item.time;
  };
  for (std::size_t index = 0; in.valid && index < counts.rows; ++index) {
    Place row;
    read_known(in, row);
    note(row, index);
  }
  for (std::size_t index = 0; in.valid && index < counts.marks; ++index) {
    PlaceMark mark;
    mark_fields(in, mark);
    note(mark, index);
  }
  read(in, head.progress.runs);
  in.require(are_joined(head.progress.runs));
  outer = in;
  return earliest;
}

void read(Reader& in, PlaceUpdate& update) {
  LectureCut& cut = update.cut;
  unsigned char flags = 0;
  Frame from = 0;
  Frame began_at = 0;
  in(flags, update.day, update.played_after, from, began_at, cut.recording, cut.frames.first,
     cut.frames.end);
  update.claim = (flags & kClaim) != 0;
  update.paused = (flags & kPaused) != 0;
  if ((flags & kHasFrom) != 0) update.from = from;
  if ((flags & kHasBeganAt) != 0) update.began_at = began_at;
  read(in, update.place);
  if ((flags & kHasRuns) != 0) read(in, update.runs.emplace());
  in.require(flags == flags_of(update) && from == update.from.value_or(0) &&
             began_at == update.began_at.value_or(0) && (!update.runs || are_joined(*update.runs)));
}

void read(Reader& in, Fact& fact) {
  std::uint16_t count = 0;
  in(fact.keep_until, count);
  in.valid = in.valid && count <= Fact::kMostEntries;
  while (in.valid && fact.entries.size() < count) {
    std::pair<std::uint64_t, std::uint64_t> entry;
    in(entry.first, entry.second);
    in.valid = in.valid && (fact.entries.empty() || fact.entries.rbegin()->first < entry.first);
    fact.entries.insert(fact.entries.end(), entry);
  }
}

template <typename Thing>
std::optional<Thing> decode(const Value& value, unsigned char kind) {
  std::optional<Thing> thing;
  if (!value.empty() && value.front() == kind) {
    Reader in{bytes_of(value).substr(1)};
    read(in, thing.emplace());
  }
  return thing;
}

// A record that is dated today may hold rows and marks that have expired by their own times.
Value blanked_like(const Value& answer, const Value& sent) {
  std::optional<PositionRecord> record = decode_value(sent);
  if (!record) return sent;
  const PositionRecord held = decode_value(answer).value_or(PositionRecord());
  if (held.empty()) record->origin = held.origin;  // An erasure leaves not even that.
  for (Place& row : record->rows) {
    const Place* kept = held.row_of(row.viewing);
    if (kept != nullptr && kept->frame == kNoPosition) row.frame = kNoPosition;
  }
  PlaceMarks& marks = record->marks;
  const auto has_expired = [&](const PlaceMark& mark) {
    return held.day != 0 && held.mark_of(mark.viewing) == nullptr;
  };
  marks.erase(std::remove_if(marks.begin(), marks.end(), has_expired), marks.end());
  return encode_record(*record);
}

// Records and updates have their day at one offset, so neither is decoded for it.
constexpr std::size_t kDayAt = 2;

bool has_day(const Value& value) {
  return value.size() >= kDayAt + sizeof(Day) && (value[0] == kRecord || value[0] == kUpdate);
}

}  // namespace

Value encode_value(const Written& written) {
  Value value;
  Writer out{value};
  std::visit([&](const auto& thing) { write(out, thing); }, written);
  return value;
}

Value encode_record(const PositionRecord& record) {
  Value value;
  Writer out{value};
  write(out, record);
  return value;
}

std::optional<PositionRecord> decode_value(const Value& value) {
  return decode<PositionRecord>(value, kRecord);
}

std::optional<PlaceUpdate> decode_update(const Value& value) {
  return decode<PlaceUpdate>(value, kUpdate);
}

std::optional<Fact> decode_fact(const Value& value) { return decode<Fact>(value, kFact); }

WallTime earliest_time(const Value& record) {
  Reader in{bytes_of(record).substr(1)};
  return check_record(in);
}

std::string_view take_encoded(std::string_view& bytes) {
  Reader in{bytes};
  unsigned char kind = 0;
  in(kind);
  if (kind == kRecord) {
    check_record(in);
  } else if (kind == kUpdate) {
    PlaceUpdate update;
    read(in, update);
  } else if (kind == kFact) {
    Fact fact;
    read(in, fact);
  } else if (kind != kAbsent.front()) {
    return {};
  }
  if (!in.valid) return {};
  const std::string_view encoded = bytes.substr(0, bytes.size() - in.rest.size());
  bytes = in.rest;
  return encoded;
}

void set_encoded(Value& value, std::string_view encoded) {
  value.resize(encoded.size(), boost::container::default_init);
  std::memcpy(value.data(), encoded.data(), encoded.size());
}

std::optional<Value> take_value(std::string_view& bytes) {
  std::optional<Value> value;
  if (const std::string_view encoded = take_encoded(bytes); !encoded.empty())
    set_encoded(value.emplace(), encoded);
  return value;
}

std::optional<Value> parse_value(std::string_view bytes) {
  std::optional<Value> value = take_value(bytes);
  if (!bytes.empty()) value.reset();
  return value;
}

std::optional<std::vector<Value>> unpack_values(std::string_view bytes) {
  std::vector<Value> values;
  values.reserve(1 + bytes.size() / kUsualValueBytes);
  while (!bytes.empty()) {
    const std::string_view encoded = take_encoded(bytes);
    if (encoded.empty()) return std::nullopt;
    set_encoded(values.emplace_back(), encoded);
  }
  return values;
}

Value merged(const Value& one, const Value& other) {
  if (one == other || other == kAbsent) return one;
  if (one == kAbsent) return other;
  if (const auto first = decode_value(one), second = decode_value(other); first && second) {
    return encode_record(convoy::merged(*first, *second));
  }
  if (const auto first = decode_fact(one), second = decode_fact(other); first && second) {
    return encode_value(convoy::merged(*first, *second));
  }
  return std::max(one, other);
}

Day day_of(const Value& value) {
  return has_day(value) && value[0] == kRecord ? boost::endian::load_big_u16(&value[kDayAt]) : 0;
}

Value dated(const Value& value, Day day) {
  Value with_day = value;
  if (has_day(value) && boost::endian::load_big_u16(&value[kDayAt]) == 0)
    boost::endian::store_big_u16(&with_day[kDayAt], day);
  return with_day;
}

bool is_proposal(const Value& value) { return !value.empty() && value.front() == kUpdate; }

bool honours(const Value& answer, const Value& sent) {
  if (sent == kAbsent || is_proposal(sent)) return true;
  const std::optional<Fact> fact = decode_fact(sent);
  const bool may_expire = fact ? fact->keep_until != Fact::kForever : day_of(sent) != 0;
  return may_expire || includes(answer, blanked_like(answer, sent));
}

}  // namespace convoy::store
