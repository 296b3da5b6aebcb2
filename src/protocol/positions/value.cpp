#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

// A value's first byte. 1 and 2 were records of earlier formats.
constexpr unsigned char kRecord = 3;
constexpr unsigned char kUpdate = 4;
constexpr unsigned char kFact = 5;

// A record's second byte.
constexpr unsigned char kCountOfPlaces = 7;
constexpr unsigned char kHasReservation = 8;
constexpr unsigned char kHasErasure = 16;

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
    (take(numbers), ...);
  }
  void take(auto& number) {
    valid = valid && rest.size() >= sizeof number;
    number = 0;
    if (!valid) return;
    std::memcpy(&number, rest.data(), sizeof number);
    boost::endian::big_to_native_inplace(number);
    rest.remove_prefix(sizeof number);
  }
};

void place_fields(auto& io, auto& place) {
  io(place.viewing, place.sequence, place.frame, place.time, place.client);
}

void revision_fields(auto& io, auto& revision) {
  io(revision.generation, revision.counter, revision.author);
}

void record_fields(auto& io, auto& record, unsigned char flags) {
  revision_fields(io, record.revision);
  io(record.day);
  if ((flags & kHasReservation) != 0) revision_fields(io, record.reserved);
  if ((flags & kHasErasure) != 0) io(record.erased);
  for (auto& place : record.places) place_fields(io, place);
}

unsigned char flags_of(const PositionRecord& record) {
  return record.places.size() | (record.reserved > record.revision ? kHasReservation : 0) |
         (record.erased != 0 ? kHasErasure : 0);
}

void write(Writer& out, const PositionRecord& record) {
  out(kRecord, flags_of(record));
  record_fields(out, record, flags_of(record));
}

void write(Writer& out, const PlaceUpdate& update) {
  out(kUpdate, update.day);
  place_fields(out, update.place);
}

void write(Writer& out, const Fact& fact) {
  out(kFact, fact.keep_until, static_cast<std::uint16_t>(fact.entries.size()));
  for (const auto& [name, value] : fact.entries) out(name, value);
}

// Each thing has one encoding, as replicas compare values by their bytes.
PositionRecord read_record(Reader& in) {
  unsigned char flags = 0;
  in(flags);
  PositionRecord record;
  record.places.resize(std::min<std::size_t>(flags & kCountOfPlaces, kMostPlaces));
  record_fields(in, record, flags);
  record.reserved = std::max(record.reserved, record.revision);
  in.valid = in.valid && flags == flags_of(record);
  return record;
}

PlaceUpdate read_update(Reader& in) {
  PlaceUpdate update;
  in(update.day);
  place_fields(in, update.place);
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
std::optional<Thing> decode(const Value& value, unsigned char kind, Thing (*read)(Reader&)) {
  if (value.empty() || value.front() != kind) return std::nullopt;
  Reader in{bytes_of(value).substr(1)};
  return read(in);
}

// A list that is dated today may hold a place that has expired by its own time.
Value blanked_like(const Value& answer, const Value& sent) {
  std::optional<PositionRecord> record = decode_value(sent);
  if (!record) return sent;
  const Places held = decode_value(answer).value_or(PositionRecord()).places;
  for (std::size_t index = 0; index < std::min(held.size(), record->places.size()); ++index) {
    if (held[index].frame == kNoPosition) record->places[index].frame = kNoPosition;
  }
  return encode_value(*record);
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
  if (one == other) return one;
  if (const auto first = decode_value(one), second = decode_value(other); first && second) {
    return encode_value(convoy::merged(*first, *second));
  }
  if (const auto first = decode_fact(one), second = decode_fact(other); first && second) {
    return encode_value(convoy::merged(*first, *second));
  }
  return std::max(one, other);
}

Day day_of(const Value& value) { return decode_value(value).value_or(PositionRecord()).day; }

Value dated(const Value& value, Day day) {
  const auto with_day = [day](auto thing) {
    if (thing.day == 0) thing.day = day;
    return encode_value(thing);
  };
  if (const auto update = decode_update(value)) return with_day(*update);
  const auto record = decode_value(value);
  return record ? with_day(*record) : value;
}

bool is_proposal(const Value& value) { return !value.empty() && value.front() == kUpdate; }

bool honours(const Value& answer, const Value& sent) {
  const std::optional<Fact> fact = decode_fact(sent);
  const bool may_expire = fact ? fact->keep_until != Fact::kForever : day_of(sent) != 0;
  return is_proposal(sent) || may_expire || includes(answer, blanked_like(answer, sent));
}

}  // namespace convoy::store
