#pragma once

#include <nlohmann/json.hpp>

#include "app/studio/http_server.h"
#include "base/core/grant.h"

namespace convoy::studio {

// Ends a request with that status. Pages have their own words for each code.
struct Refusal : std::runtime_error {
  Refusal(int its_status, std::string its_code, const std::string& detail)
      : std::runtime_error(detail), status(its_status), code(std::move(its_code)) {}

  int status;
  std::string code;
};

// For a check of what a teacher sent, which throws the rule that it breaks.
auto or_invalid(const auto& check) try { return check(); } catch (const std::exception& error) {
  throw Refusal(400, "invalid", error.what());
}

// Whether to wait for a store that failed its last question about sign-outs.
enum class InOutage : std::uint8_t { kAskAgain, kGoOn };

// A request whose token is a teacher's.
struct Call {
  const net::HttpRequest& request;
  Body& body;
  const Grant& grant;
  std::function<void(InOutage)> check_sign_in;

  // Throws a TokenFault if the grant has been withdrawn. Call it just before each change, as a
  // request may have been open for any time.
  void require_sign_in(InOutage in_outage = InOutage::kAskAgain) const { check_sign_in(in_outage); }

  // Empty if absent.
  std::string parameter(std::string_view name) const {
    const auto found = request.query.find(name);
    return found == request.query.end() ? "" : found->second;
  }

  void require_teacher_of(const std::string& course) const {
    if (!grant.teaches(course))
      throw Refusal(403, "not_teacher", "the token is not that of a teacher of this course");
  }

  // A request may wait for any time, as at a frozen studio. So it names what it means to change.
  void require_revision(std::uint64_t present) const {
    require_sign_in();
    const std::string named = parameter("revision");
    if (named.empty()) throw Refusal(428, "invalid", "name the revision that this changes");
    if (named != std::to_string(present))
      throw Refusal(409, "conflict", "it has changed since that revision");
  }

  std::string whole_body(std::size_t most) const {
    std::string bytes = body.length() > most ? "" : body.read(most + 1);
    if (body.length() > most || bytes.size() > most) {
      throw Refusal(413, "too_large", "this takes at most " + std::to_string(most) + " bytes");
    }
    if (!body.done()) throw Refusal(400, "invalid", "the request broke off");
    return bytes;
  }
};

inline net::HttpResponse json_response(const nlohmann::json& value, int status = 200) {
  return {.status = status,
          .body = value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

inline net::HttpResponse refuse(const Refusal& refusal) {
  return json_response({{"code", refusal.code}, {"detail", refusal.what()}}, refusal.status);
}

inline Refusal no_such_route() {
  return {404, "not_found", "no such path, or not with this method"};
}
inline Refusal no_such_lecture() { return {404, "not_found", "this course has no such lecture"}; }

}  // namespace convoy::studio
