#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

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
// An update's.
constexpr unsigned char kClaim = 1;
constexpr unsigned char kPaused = 2;
constexpr unsigned char kHasFrom = 4;
constexpr unsigned char kHasBeganAt = 8;
constexpr unsigned char kHasRuns = 16;

constexpr unsigned char flag_if(bool set, unsigned char flag) { return set ? flag : 0; }

struct Writer {
  Value value;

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
    if (valid) {
      (take(numbers), ...);
    } else {
      ((numbers = 0), ...);
    }
  }
  void take(auto& number) {
    std::memcpy(&number, rest.data(), sizeof number);
    boost::endian::big_to_native_inplace(number);
    rest.remove_prefix(sizeof number);
  }
  void require(bool holds) { valid = valid && holds; }
};

void row_fields(auto& io, auto& row, auto& flags, auto& later_bytes) {
  io(row.viewing, row.sequence, row.frame, row.time, row.client, row.rank, row.generation,
     row.played, row.inherited, flags, later_bytes);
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
  return flag_if(row.restored, kRestored) | flag_if(row.migrated, kMigrated);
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

void write_in_order(Writer& out, const PositionRecord& record) {
  const unsigned char flags = flags_of(record);
  out.value.reserve(64 * (1 + record.rows.size()) + 44 * record.marks.size() - 24);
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

void read(Reader& in, Place& row) {
  unsigned char flags = 0;
  std::uint8_t later_bytes = 0;
  row_fields(in, row, flags, later_bytes);
  row.restored = (flags & kRestored) != 0;
  row.migrated = (flags & kMigrated) != 0;
  in.require(flags == flags_of(row) && later_bytes <= in.rest.size());
  if (!in.valid || later_bytes == 0) return;
  row.later = in.rest.substr(0, later_bytes);
  in.rest.remove_prefix(later_bytes);
}

void read(Reader& in, PlayedRuns& runs) {
  std::uint8_t count = 0;
  in(count);
  runs.resize(count);
  for (PlayedRun& run : runs) in(run.first, run.end);
}

PositionRecord read_record(Reader& in) {
  unsigned char flags = 0;
  std::uint16_t rows = 0;
  std::uint8_t marks = 0;
  PositionRecord record;
  in(flags, record.day, rows, marks);
  optional_fields(in, record, flags);
  record.progress.watched = (flags & kIsWatched) != 0;
  record.rows.reserve(std::min<std::size_t>(rows, kMostRows));
  while (in.valid && record.rows.size() < rows) read(in, record.rows.emplace_back());
  record.marks.resize(marks);
  for (PlaceMark& mark : record.marks) mark_fields(in, mark);
  read(in, record.progress.runs);
  in.require(flags == flags_of(record) && is_in_order(record));
  return record;
}

PlaceUpdate read_update(Reader& in) {
  PlaceUpdate update;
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
  return update;
}

Fact read_fact(Reader& in) {
  Fact fact;
  std::uint16_t count = 0;
  in(fact.keep_until, count);
  in.valid = in.valid && count <= Fact::kMostEntries;
  while (in.valid && fact.entries.size() < count) {
    std::pair<std::uint64_t, std::uint64_t> entry;
    in(entry.first, entry.second);
    in.valid = in.valid && (fact.entries.empty() || fact.entries.rbegin()->first < entry.first);
    fact.entries.insert(fact.entries.end(), entry);
  }
  return fact;
}

template <typename Thing>
std::optional<Thing> decode(const Value& value, unsigned char kind, Thing (*read_thing)(Reader&)) {
  if (value.empty() || value.front() != kind) return std::nullopt;
  Reader in{bytes_of(value).substr(1)};
  return read_thing(in);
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
  return encode_value(*record);
}

// Records and updates have their day at one offset, so neither is decoded for it.
constexpr std::size_t kDayAt = 2;

bool has_day(const Value& value) {
  return value.size() >= kDayAt + sizeof(Day) && (value[0] == kRecord || value[0] == kUpdate);
}

}  // namespace

Value encode_value(const Written& written) {
  Writer out;
  std::visit([&](const auto& thing) { write(out, thing); }, written);
  return std::move(out.value);
}

std::optional<PositionRecord> decode_value(const Value& value) {
  return decode(value, kRecord, read_record);
}

std::optional<PlaceUpdate> decode_update(const Value& value) {
  return decode(value, kUpdate, read_update);
}

std::optional<Fact> decode_fact(const Value& value) { return decode(value, kFact, read_fact); }

std::optional<Value> take_value(std::string_view& bytes) {
  Reader in{bytes};
  unsigned char kind = 0;
  in(kind);
  if (kind == kRecord) {
    read_record(in);
  } else if (kind == kUpdate) {
    read_update(in);
  } else if (kind == kFact) {
    read_fact(in);
  } else if (kind != kAbsent.front()) {
    return std::nullopt;
  }
  if (!in.valid) return std::nullopt;
  std::optional<Value> value(std::in_place, bytes.size() - in.rest.size(),
                             boost::container::default_init);
  std::memcpy(value->data(), bytes.data(), value->size());
  bytes = in.rest;
  return value;
}

std::optional<Value> parse_value(std::string_view bytes) {
  std::optional<Value> value = take_value(bytes);
  return bytes.empty() ? value : std::nullopt;
}

std::optional<std::vector<Value>> unpack_values(std::string_view bytes) {
  std::vector<Value> values;
  values.reserve(bytes.size() / Value::static_capacity);
  while (!bytes.empty()) {
    std::optional<Value> value = take_value(bytes);
    if (!value) return std::nullopt;
    values.push_back(*std::move(value));
  }
  return values;
}

Value merged(const Value& one, const Value& other) {
  if (one == other || other == kAbsent) return one;
  if (one == kAbsent) return other;
  if (const auto first = decode_value(one), second = decode_value(other); first && second) {
    return encode_value(convoy::merged(*first, *second));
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
