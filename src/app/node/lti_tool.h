#pragma once

#include <set>

#include "adapters/auth/launch.h"
#include "adapters/net/throttled_log.h"
#include "app/node/platform_key_follower.h"

namespace convoy::node {

// The tool's side of an LTI 1.3 launch (docs/course-platform.md). It keeps nothing between the two
// steps, so each may reach a different edge: a cookie holds the secret from which the nonce is
// made. So does the platform's storage in the browser, where that is offered.
class LtiTool {
 public:
  LtiTool(const Config& config, auth::TokenKeyFile tokens, PlatformKeyFollower& follower);

  // False, with no reply, if the path is not one of its own.
  bool handle(const net::HttpRequest& request, const net::HttpReply& reply);
  std::uint64_t launches() const { return launches_; }
  // A launch was refused for that, and none has succeeded since.
  bool clocks_differ() const { return clocks_differ_; }

 private:
  struct Return {
    std::string id_token;
    std::string state;
    std::string secret;       // From the cookie, or the platform's storage.
    bool in_browser = false;  // Any other program runs no script, and is given a link.
  };

  net::HttpResponse log_in(net::HttpFields fields) const;
  void launch(const net::HttpRequest& request, const net::HttpReply& reply);
  bool is_from_own_page(const net::HttpRequest& request) const;
  net::HttpResponse errand_page(const std::string& state, net::HttpFields errand) const;
  std::variant<auth::Launch, TokenFault> verify(const Return& returned) const;
  net::HttpResponse conclude(const Return& returned,
                             const std::variant<auth::Launch, TokenFault>& verdict);
  net::HttpResponse answer_pick(const net::HttpRequest& request) const;
  net::HttpResponse refuse(const TokenFault& fault, const std::string& detail) const;

  Config::Platform platform_;
  std::set<std::string, std::less<>> proxy_origins_;
  std::filesystem::path key_file_;
  auth::TokenKeyFile tokens_;
  PlatformKeyFollower& follower_;
  std::uint64_t launches_ = 0;
  bool clocks_differ_ = false;
  net::ThrottledLog failures_;
  std::set<std::string> logged_courses_;
};

}  // namespace convoy::node
