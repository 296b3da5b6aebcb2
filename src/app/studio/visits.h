#pragma once

#include "adapters/uploads/objects.h"
#include "base/core/grant.h"

namespace convoy::studio {

// Which courses each teacher has shown a token for, while that token holds. A launch is for one
// course, and a browser may keep two launches apart, so this is how one person proves to teach two.
class Visits {
 public:
  Visits(const uploads::Objects& objects, std::string issuer, Withdrawal withdrawal)
      : objects_(objects), issuer_(std::move(issuer)), withdrawal_(std::move(withdrawal)) {}

  void note(const Grant& grant, const std::string& course, const std::string& title) const;
  // The title of each, by its code. The grant's own are among them.
  std::map<std::string, std::string> courses_of(const Grant& grant) const;
  void forget_expired() const;

 private:
  const uploads::Objects& objects_;
  std::string issuer_;  // Under another, a teacher's id means somebody else.
  Withdrawal withdrawal_;
};

}  // namespace convoy::studio
