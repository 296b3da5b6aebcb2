#pragma once

#include "adapters/auth/tokens.h"

namespace convoy::auth {

// From a login to its launch. The nonce shows that a launch is fresh, so the platform's clock may
// be off by as much, although Moodle's launches expire after a minute.
inline constexpr std::chrono::seconds kTimeToReturn = std::chrono::minutes(10);

// Deep Linking: the platform asks what to put into a course page.
struct PickRequest {
  std::string return_url;
  std::string deployment;
  std::string data;                   // As JSON, to be given back. Empty if there is none.
  std::chrono::seconds clock_lead{};  // Of the platform's over this machine's.
};

// What an LTI 1.3 launch says: who clicked, in which course, and perhaps for which lecture.
struct Launch {
  StudentId student;
  std::string course_id;
  std::string course_label;  // Empty if the platform withholds it.
  std::string lecture;       // The custom parameters `lecture` and `t`, as text.
  std::string moment;
  std::string target;    // The link's address.
  bool teaches = false;  // In this course.
  std::string course_title;
  std::string locale;
  std::optional<PickRequest> pick;
};

struct ExpectedLaunch {
  std::string client_id;
  std::vector<std::string> deployments;  // "all" by itself allows any.
  std::string nonce;
};

std::variant<Launch, TokenFault> verify_launch(std::string_view id_token,
                                               const PlatformKeys& platform,
                                               const ExpectedLaunch& expected, WallTime now);

}  // namespace convoy::auth
