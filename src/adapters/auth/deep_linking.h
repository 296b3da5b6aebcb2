#pragma once

#include <cjose/jwk.h>

#include "adapters/auth/launch.h"

namespace convoy::auth {

// What a teacher puts into a course page: one lecture, or with none the course's list.
struct PickedLink {
  std::optional<LectureId> lecture;
  std::string title;
};

// The form that a teacher's browser posts to the platform.
struct PickAnswer {
  std::string url;
  std::string jwt;
};

// The tool's side of LTI Deep Linking, with the RSA key by which the platform knows its answers.
class DeepLinking {
 public:
  // A private JSON Web Key.
  static std::string generate_key();
  // Throws std::runtime_error if the file holds none.
  explicit DeepLinking(const std::filesystem::path& key_file);

  std::string public_key_set() const;
  // Carries a launch's request through the browser to any edge. Requires that it has one.
  std::string ticket_for(const Launch& launch, const std::string& launch_url,
                         WallTime expiry) const;
  // Nothing if the ticket is not that teacher's, or has expired.
  std::optional<PickAnswer> answer(std::string_view ticket, const StudentId& teacher,
                                   const std::vector<PickedLink>& links,
                                   const std::string& client_id, const std::string& issuer,
                                   WallTime now) const;

 private:
  std::string sign(const std::string& claims) const;

  std::string secret_;
  std::shared_ptr<cjose_jwk_t> key_;
};

}  // namespace convoy::auth
