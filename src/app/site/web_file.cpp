#include "app/site/web_file.h"

#include <algorithm>

#include "app/site/shared_bodies.h"

namespace convoy {

std::optional<net::HttpResponse> serve_web_file(std::span<const WebFile> files,
                                                const net::HttpRequest& request) {
  static SharedBodies bodies;
  const std::string name = request.path == "/" ? "index.html" : request.path.substr(1);
  const auto file = std::ranges::find(files, name, &WebFile::name);
  if (file == files.end()) return std::nullopt;
  const std::string tag = '"' + std::string(file->hash) + '"';
  net::HttpResponse response{.content_type = std::string(file->content_type),
                             .headers = {{"ETag", tag}, {"Cache-Control", "no-cache"}}};
  if (request.header("if-none-match") == tag) {
    response.status = 304;
  } else {
    response.shared_body = bodies.get(tag, [&] { return std::string(file->content); });
  }
  return response;
}

}  // namespace convoy
