#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "adapters/net/http.h"

namespace convoy {

// What a page with a player may load.
inline constexpr const char* kPagePolicy =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; "
    "connect-src * ws: wss:; img-src 'self' blob:; media-src * blob:; base-uri 'none'";

// A text file built into the program by convoy_embed_web (cmake/web.cmake).
struct WebFile {
  std::string_view name;
  std::string_view content_type;
  std::string_view hash;
  std::string_view content;
  std::string_view gzipped;
};

// The answer for "/NAME", where "/" is index.html. Absent if the path names none of the files.
std::optional<net::HttpResponse> serve_web_file(std::span<const WebFile> files,
                                                const net::HttpRequest& request);

}  // namespace convoy
