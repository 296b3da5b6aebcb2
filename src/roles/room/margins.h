#pragma once

#include "base/core/promises.h"

// What a node leaves unbooked. Admission and the sizing of a cluster both go by these.

namespace convoy {

// A core's speed varies with what its neighbours do, and newcomers need their answers.
inline constexpr double kUsableProcessor = 0.8;
// The rest absorbs bursts and handshakes.
inline constexpr double kUsableLink = 0.85;
// A failure brings its victims' handshakes all at once. So each place also keeps the bytes of one,
// over the time that a recovery may take. That is little beside video, and much beside slides.
inline constexpr double kSpareBytes = 3000 / to_seconds(promise::kRecovery);
// Of a core, beyond its handshake: with its save, its stream's opening and its connection's end.
// A node that starts under a crowd would otherwise charge all that to its first few viewers.
inline constexpr double kMostForARequest = 400e-6;

}  // namespace convoy
