#pragma once

#include <array>

#include "base/core/grant.h"

// Every reason for which a token is refused. The messages hold no quotation mark or backslash,
// because they go into JSON as they are.

namespace convoy::auth::fault {

// clang-format off
inline constexpr TokenFault kMissing{"missing",
    "You are not signed in. Open the lecture from your course page."};
inline constexpr TokenFault kExpired{"expired",
    "Your sign-in has expired. Open the lecture again from your course page."};
inline constexpr TokenFault kMalformed{"malformed",
    "Your sign-in is incomplete or damaged. Open the lecture again from your course page."};
inline constexpr TokenFault kTooLarge{"too_large",
    "Your sign-in is too long: a token may have 8,192 bytes. Please tell your course's support."};
inline constexpr TokenFault kUnknownKey{"unknown_key",
    "Your sign-in was made with a key that the video service does not know. Open the lecture "
    "again from your course page, and tell your course's support if that does not help."};
// The edge's fault, and not the token's.
inline constexpr TokenFault kNoKeys{"no_keys",
    "The video service cannot reach the course platform to check your sign-in. Try again shortly."};
inline constexpr TokenFault kBadAlgorithm{"bad_algorithm",
    "Your sign-in is signed in a way that is not accepted. Please tell your course's support."};
inline constexpr TokenFault kBadSignature{"bad_signature",
    "Your sign-in has the wrong signature. Please tell your course's support."};
inline constexpr TokenFault kWrongIssuer{"wrong_issuer",
    "Your sign-in is from an unknown course platform. Please tell your course's support."};
inline constexpr TokenFault kWrongAudience{"wrong_audience",
    "Your sign-in is meant for another service. Please tell your course's support."};
inline constexpr TokenFault kBadExpiry{"bad_expiry",
    "Your sign-in needs an expiry, in seconds and at most 400 days away. Please tell your "
    "course's support."};
inline constexpr TokenFault kNotYetValid{"not_yet_valid",
    "Your sign-in is not valid yet, so a server's clock is wrong. Please tell your course's "
    "support."};
inline constexpr TokenFault kWrongClock{"wrong_clock",
    "The clocks of the course platform and the video service differ, so you cannot be signed in. "
    "Please tell your course's support."};
inline constexpr TokenFault kBadSubject{"bad_subject",
    "Your sign-in does not say who you are. Please tell your course's support."};
inline constexpr TokenFault kNoPermission{"no_permission",
    "Your sign-in does not say which lectures or courses you may watch. Please tell your course's "
    "support."};
inline constexpr TokenFault kOtherBrowser{"other_browser",
    "This sign-in is too old, or your browser blocks its cookie inside the course page. Open the "
    "lecture again from your course page, in a new window if this happens again."};
inline constexpr TokenFault kPlatformError{"platform_error",
    "The course platform did not sign you in. Sign in there, and open the lecture again."};
inline constexpr TokenFault kNotALaunch{"not_a_launch",
    "This is not an LTI 1.3 resource link. Please tell your course's support."};
inline constexpr TokenFault kUsedLink{"used_link",
    "This link has been used, and works only once. Open the lecture again from your course page."};
inline constexpr TokenFault kOldLink{"old_link",
    "This link is too old. Open the lecture again from your course page."};
inline constexpr TokenFault kNotALink{"not_a_link",
    "This address has a token that is not marked and dated as a link. Please tell your course's "
    "support."};
inline constexpr TokenFault kOnlyALink{"only_a_link",
    "A link's token does nothing but sign in. Open the lecture again from your course page."};
inline constexpr TokenFault kSignedOut{"signed_out",
    "You have been signed out. Open the lecture again from your course page, and tell your "
    "course's support if that does not help."};
// clang-format on

inline constexpr std::array kAll{
    kMissing,      kExpired,      kMalformed,     kTooLarge,   kUnknownKey,  kBadAlgorithm,
    kBadSignature, kWrongIssuer,  kWrongAudience, kBadExpiry,  kNotYetValid, kBadSubject,
    kNoPermission, kOtherBrowser, kPlatformError, kNotALaunch, kWrongClock,  kNoKeys,
    kUsedLink,     kSignedOut,    kOldLink,       kNotALink,   kOnlyALink};

}  // namespace convoy::auth::fault
