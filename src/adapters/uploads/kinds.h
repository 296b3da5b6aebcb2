#pragma once

#include <array>

namespace convoy::uploads {

inline constexpr const char* kRecords = "uploads/";
inline constexpr const char* kOriginals = "originals/";
inline constexpr const char* kPieces = "pieces/";
inline constexpr const char* kDeletions = "deletions/";
inline constexpr const char* kWaits = "waits/";
inline constexpr const char* kFigures = "figures/";
inline constexpr const char* kViewings = "viewings/";
inline constexpr const char* kBatches = "viewings/new/";
inline constexpr const char* kVisits = "visits/";
inline constexpr const char* kCopyNotes = "copied-objects/";

struct Kind {
  const char* folder;
  bool mirrored = true;  // `lectures copy` takes each of its objects along.
};

// No object can be written elsewhere, so a copy cannot miss a new kind.
inline constexpr std::array kKinds{
    Kind{kRecords},          Kind{kFigures},          Kind{kViewings},
    Kind{kVisits},           Kind{kOriginals, false},  // Each goes with its lecture or record.
    Kind{kDeletions, false},                           // What they delete is not copied.
    Kind{kWaits, false},                               // They begin again.
    Kind{kPieces, false},                              // They are made again.
    Kind{kCopyNotes, false}};

}  // namespace convoy::uploads
