#pragma once

#include "protocol/positions/fact.h"

// A place leaves its list only once a note of it is stored, so that a late or repeated save of its
// viewing can be told from one that has played on. A note is a fact whose entries are the sequences
// of the saves that left, each with its frame.

namespace convoy {

inline constexpr Day kDaysToKeepNotes = 30;

// `clock` is the present time.
Fact note_of(const Place& leaving, WallTime clock);
// The latest save of `viewing` that its note names.
std::optional<Place> former_place(std::uint64_t viewing, const std::optional<Fact>& note);

}  // namespace convoy
