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
  const std::string_view accepted = request.header("accept-encoding");
  // Whoever gives it a weight, which may be 0, gets the plain file.
  const bool gzip = accepted.ends_with("gzip") || accepted.find("gzip,") != std::string_view::npos;
  const std::string tag = '"' + std::string(file->hash) + (gzip ? "-gzip\"" : "\"");
  net::HttpResponse response{
      .content_type = std::string(file->content_type),
      .headers = {{"ETag", tag}, {"Cache-Control", "no-cache"}, {"Vary", "Accept-Encoding"}}};
  if (request.header("if-none-match") == tag) {
    response.status = 304;
  } else {
    if (gzip) response.headers.emplace("Content-Encoding", "gzip");
    response.shared_body =
        bodies.get(tag, [&] { return std::string(gzip ? file->gzipped : file->content); });
  }
  return response;
}

}  // namespace convoy
