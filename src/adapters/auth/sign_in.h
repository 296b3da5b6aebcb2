#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A link is a JWT with the claim `link`, and opens nothing by itself. A sign-in is a link with a
// seal: "JWT~SEAL". An edge adds the seal at a launch, or the first time that it is shown the link.
// So the bare JWT, which a browser's history keeps, is then of no use, while the sealed one expires
// and is withdrawn as any token is.

namespace convoy::auth {

inline constexpr char kSealMark = '~';

std::string sealed(std::string_view secret, std::string_view token);

// What the store calls a student and a link. It keeps them, so they must never change. A link is
// named by its claims alone, as one JWT's header and signature can be written in several ways.
std::uint64_t name_of_student(std::string_view student);
std::uint64_t name_of_link(std::string_view token);

}  // namespace convoy::auth
