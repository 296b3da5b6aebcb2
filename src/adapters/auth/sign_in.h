#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A sign-in is a token with a seal: "JWT~SEAL". An edge adds the seal at a launch, or when it is
// first shown the JWT as a link. From then on the bare JWT, which a browser's history keeps, is
// spent, while the sealed one expires and is withdrawn just as the bare one would have been.

namespace convoy::auth {

inline constexpr char kSealMark = '~';

std::string sealed(std::string_view secret, std::string_view token);

// What the store calls a student and a link. It keeps them, so they must never change. A link is
// named by its claims alone, as one JWT's header and signature can be written in several ways.
std::uint64_t name_of_student(std::string_view student);
// 0 for a sealed token.
std::uint64_t name_of_link(std::string_view token);

}  // namespace convoy::auth
