#pragma once

#include <algorithm>
#include <compare>
#include <limits>
#include <optional>
#include <tuple>

#include "base/core/types.h"

// What the store keeps for one student and lecture. docs/positions.md, "Which device owns a
// position", gives the rules.

namespace convoy {

struct PositionKey {
  StudentId student;
  LectureId lecture = 0;
  auto operator<=>(const PositionKey&) const = default;
};

// One viewing's right to save. It is granted when a quorum has it and holds no higher one.
struct Ticket {
  std::uint64_t epoch = 0;
  std::uint64_t viewing = 0;
  auto operator<=>(const Ticket&) const = default;
};

// The ticket that a save was made under, and its place among that viewing's saves.
struct PositionVersion {
  std::uint64_t epoch = 0;
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  auto operator<=>(const PositionVersion&) const = default;
};

// The position of a record that was erased.
inline constexpr Frame kNoPosition = std::numeric_limits<Frame>::max();

// Three parts, of which a replica keeps the highest of each: a save, a ticket and a day.
struct PositionRecord {
  // Ranks saves before their versions do. A backup's tickets mean nothing to the present store.
  // A proposed save is never stored as such: see `accepted`.
  enum class Origin : std::uint8_t { kNone, kRestored, kLive, kProposed };

  PositionVersion version;
  Frame position = 0;
  Origin origin = Origin::kLive;
  Ticket ticket;
  std::uint16_t day = 0;  // Of the last write, since 1970. 0 if unknown. It orders nothing.

  bool operator==(const PositionRecord&) const = default;

  // Where the student left off.
  std::optional<Frame> place() const {
    const bool saved = origin != Origin::kNone && position != kNoPosition;
    return saved ? std::optional(position) : std::nullopt;
  }
  // The ticket of the save. It is the lowest if there is none, or only a restored one.
  Ticket owner() const {
    return origin == Origin::kLive ? Ticket{version.epoch, version.viewing} : Ticket{};
  }
  Ticket highest_ticket() const { return std::max(ticket, owner()); }
  // A restored save's counts too, so that what follows it still does in the next backup.
  std::uint64_t highest_epoch() const { return std::max(ticket.epoch, version.epoch); }
};

inline PositionRecord ticket_alone(const Ticket& ticket) {
  return {.origin = PositionRecord::Origin::kNone, .ticket = ticket};
}

// What a replica that holds `held` merges for `sent`. A proposed save counts only under the
// record's highest ticket, so one that was given for another student, lecture or store, or before
// the record expired, is worth nothing.
inline std::optional<PositionRecord> accepted(const std::optional<PositionRecord>& held,
                                              PositionRecord sent) {
  if (sent.origin != PositionRecord::Origin::kProposed) return sent;
  sent.origin = PositionRecord::Origin::kLive;
  return held && held->highest_ticket() == sent.owner() ? std::optional(sent) : std::nullopt;
}

// Outranks `highest`, and every save under a ticket that it knows of. No viewing has the id 0.
inline PositionRecord tombstone_above(const PositionRecord& highest) {
  return {.version = {.epoch = highest.highest_ticket().epoch + 1}, .position = kNoPosition};
}

// Commutative, associative and idempotent, so replicas agree whatever order writes come in.
inline PositionRecord merged(const PositionRecord& one, const PositionRecord& other) {
  PositionRecord both = std::ranges::max(one, other, {}, [](const PositionRecord& record) {
    return std::tie(record.origin, record.version, record.position);
  });
  both.ticket = std::max(one.ticket, other.ticket);
  both.day = std::max(one.day, other.day);
  return both;
}

}  // namespace convoy
