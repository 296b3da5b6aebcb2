#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "protocol/positions/encoded.h"
#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

// A value's first byte. The others up to 7 were records and updates of earlier formats.
constexpr unsigned char kFact = 5;
constexpr unsigned char kRecord = 8;

// A record's flags. Each says that some fields are there, as they are not all zero.
constexpr unsigned char kHasErasure = 1;
constexpr unsigned char kHasOrigin = 2;
constexpr unsigned char kHasOldPlaces = 4;
constexpr unsigned char kIsRedated = 8;
constexpr unsigned char kHasFloor = 16;
constexpr unsigned char kIsClaimed = 32;
// A row's.
constexpr unsigned char kRestored = 1;
constexpr unsigned char kMigrated = 2;
constexpr unsigned char kPaused = 4;
constexpr unsigned char kPushedOut = 8;
constexpr unsigned char kHasClock = 16;  // It differs from `written`.
constexpr unsigned char kHasFrom = 32;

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

// LEB128, in its shortest form.
void write_short(Writer& out, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7) out.value.push_back(number | 0x80);
  out.value.push_back(number);
}

std::uint64_t read_short(Reader& in) {
  std::uint64_t number = 0;
  std::uint8_t byte = 0x80;
  for (int shift = 0; byte >= 0x80 && in.valid; shift += 7) {
    in(byte);
    in.require((byte != 0 || shift == 0) && (shift < 63 || byte == 1));
    number |= std::uint64_t{byte & 0x7fU} << shift;
  }
  return number;
}

void row_fields(auto& io, auto& row, auto& flags) {
  io(row.viewing, row.frame, row.time, row.client, row.rank, row.generation, row.written,
     row.played, row.inherited, row.day, flags);
  if ((flags & kHasClock) != 0) io(row.clock);
  if ((flags & kHasFrom) != 0) io(*row.from);
}

void optional_fields(auto& io, auto& record, unsigned char flags) {
  const auto name_fields = [&](auto& name) { io(name.generation, name.counter, name.author); };
  if ((flags & kHasErasure) != 0) io(record.generation, record.erased);
  if ((flags & kHasOrigin) != 0) name_fields(record.origin);
  if (auto& old = record.old_places) {
    name_fields(old->name);
    io(old->generation, old->saves, old->first, old->furthest, old->recording);
  }
  if ((flags & kIsRedated) != 0) io(record.redated);
  if ((flags & kHasFloor) != 0) io(record.floor);
  if ((flags & kIsClaimed) != 0) io(record.claimed);
}

unsigned char flags_of(const PositionRecord& record) {
  return flag_if(record.generation != 0 || record.erased != 0, kHasErasure) |
         flag_if(record.origin != ListName(), kHasOrigin) |
         flag_if(record.old_places.has_value(), kHasOldPlaces) |
         flag_if(record.redated != 0, kIsRedated) | flag_if(record.floor != 0, kHasFloor) |
         flag_if(record.claimed != 0, kIsClaimed);
}

unsigned char flags_of(const Place& row) {
  return flag_if(row.restored, kRestored) | flag_if(row.migrated, kMigrated) |
         flag_if(row.paused, kPaused) | flag_if(row.pushed_out, kPushedOut) |
         flag_if(row.clock != row.written, kHasClock) | flag_if(row.from.has_value(), kHasFrom);
}

void write(Writer& out, const Place& row) {
  const unsigned char flags = flags_of(row);
  row_fields(out, row, flags);
  for (const std::uint64_t number : {row.sequence, row.since, row.left, row.later.size()})
    write_short(out, number);
  out.value.insert(out.value.end(), row.later.begin(), row.later.end());
}

void write(Writer& out, const LectureProgress& part) {
  out(part.recording);
  write_short(out, 2 * part.runs.size() + (part.watched ? 1 : 0));
  if (part.watched) out(*part.watched);
  PlayedRun last;
  for (const PlayedRun& run : part.runs) {
    write_short(out, run.first - last.end);
    write_short(out, run.end - run.first);
    write_short(out, run.generation ^ last.generation);
    last = run;
  }
}

[[gnu::flatten]] void write_in_order(Writer& out, const PositionRecord& record) {
  const unsigned char flags = flags_of(record);
  out.value.reserve(32 + 72 * record.rows.size());
  out(kRecord, flags, record.day);
  optional_fields(out, record, flags);
  write_short(out, record.rows.size());
  for (const Place& row : record.rows) write(out, row);
  write_short(out, record.progress.size());
  for (const LectureProgress& part : record.progress) write(out, part);
}

// Each record has one encoding, as replicas compare values by their bytes.
void write(Writer& out, const PositionRecord& record) {
  record.is_in_order() ? write_in_order(out, record) : write_in_order(out, merged(record, {}));
}

void write(Writer& out, const Fact& fact) {
  out(kFact, fact.keep_until, static_cast<std::uint16_t>(fact.entries.size()));
  for (const auto& [name, value] : fact.entries) out(name, value);
}

void read(Reader& in, Place& row) {
  unsigned char flags = 0;
  row.from.emplace();
  row_fields(in, row, flags);
  if ((flags & kHasFrom) == 0) row.from.reset();
  if ((flags & kHasClock) == 0) row.clock = row.written;
  row.restored = (flags & kRestored) != 0;
  row.migrated = (flags & kMigrated) != 0;
  row.paused = (flags & kPaused) != 0;
  row.pushed_out = (flags & kPushedOut) != 0;
  in.require(flags == flags_of(row));
  for (std::uint64_t* number : {&row.sequence, &row.since, &row.left}) *number = read_short(in);
  if (const std::string_view later = in.bytes(read_short(in)); !later.empty()) row.later = later;
}

void read(Reader& in, LectureProgress& part) {
  in(part.recording);
  const std::uint64_t count = read_short(in);
  if (count % 2 == 1) in(part.watched.emplace());
  part.runs.reserve(std::min<std::uint64_t>(count / 2, in.rest.size()));
  const auto frame_after = [&](Frame frame) {
    const std::uint64_t more = read_short(in);
    in.require(more <= kNoPosition - frame);
    return static_cast<Frame>(frame + more);
  };
  for (PlayedRun run; in.valid && part.runs.size() < count / 2; part.runs.push_back(run)) {
    run.first = frame_after(run.end);
    run.end = frame_after(run.first);
    run.generation ^= read_short(in);
  }
}

// It leaves the order of the lists to take_encoded, which every Value has passed.
[[gnu::flatten]] void read(Reader& in, PositionRecord& record) {
  unsigned char flags = 0;
  in(flags, record.day);
  if ((flags & kHasOldPlaces) != 0) record.old_places.emplace();
  optional_fields(in, record, flags);
  in.require(flags == flags_of(record));
  const std::uint64_t rows = read_short(in);
  record.rows.reserve(std::min<std::uint64_t>(rows, in.rest.size() / sizeof(WallTime)));
  while (in.valid && record.rows.size() < rows) read(in, record.rows.emplace_back());
  const std::uint64_t recordings = read_short(in);
  while (in.valid && record.progress.size() < recordings) read(in, record.progress.emplace_back());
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

// A record that is dated today may hold rows that have expired by their own days.
Value blanked_like(const Value& answer, const Value& sent) {
  std::optional<PositionRecord> record = decode_value(sent);
  if (!record) return sent;
  const PositionRecord held = decode_value(answer).value_or(PositionRecord());
  if (held.empty()) record->origin = held.origin;  // An erasure leaves not even that.
  for (Place& row : record->rows) {
    const auto has_expired = [&](const Place& kept) {
      return kept.viewing == row.viewing && kept.frame == kNoPosition;
    };
    if (std::ranges::any_of(held.rows, has_expired)) row.frame = kNoPosition;
  }
  return encode_record(*record);
}

constexpr std::size_t kDayAt = 2;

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

std::optional<Fact> decode_fact(const Value& value) { return decode<Fact>(value, kFact); }

std::string_view take_encoded(std::string_view& bytes) {
  Reader in{bytes};
  unsigned char kind = 0;
  in(kind);
  if (kind == kRecord) {
    PositionRecord record;
    read(in, record);
    in.require(record.is_in_order());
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
  const bool has_day = value.size() >= kDayAt + sizeof(Day) && value[0] == kRecord;
  return has_day ? boost::endian::load_big_u16(&value[kDayAt]) : 0;
}

Value dated(const Value& value, Day day) {
  std::optional<PositionRecord> record = day_of(value) == 0 ? decode_value(value) : std::nullopt;
  if (!record) return value;
  record->day = day;
  for (Place& row : record->rows) {
    if (row.day == 0) row.day = day;
  }
  return encode_record(*record);
}

bool honours(const Value& answer, const Value& sent) {
  if (sent == kAbsent) return true;
  const std::optional<Fact> fact = decode_fact(sent);
  const bool may_expire = fact ? fact->keep_until != Fact::kForever : day_of(sent) != 0;
  return may_expire || includes(answer, blanked_like(answer, sent));
}

}  // namespace convoy::store
