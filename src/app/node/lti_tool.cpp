#include "app/node/lti_tool.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>

#include "adapters/auth/claims.h"
#include "adapters/auth/deep_linking.h"
#include "adapters/auth/key_folder.h"
#include "adapters/auth/sign_in.h"
#include "adapters/auth/token_faults.h"
#include "adapters/crypto/crypto.h"
#include "app/node/numbers.h"
#include "app/site/token_refusal.h"

namespace convoy::node {
namespace {

namespace fault = auth::fault;
using net::percent_encode;

constexpr std::string_view kLoginPath = "/lti/login";
constexpr std::string_view kLaunchPath = "/lti/launch";
constexpr std::string_view kKeysPath = "/lti/keys";
constexpr std::string_view kPickPath = "/lti/pick";
constexpr std::size_t kLongestFrameName = 100;
constexpr std::size_t kLongestTitle = 300;
constexpr std::size_t kLoggedBytes = 200;
constexpr std::size_t kMostLoggedCourses = 10'000;

// One for each launch, since a course page may show several lectures at once.
std::string cookie_name(const std::string& state) { return "__Host-convoy-lti-" + state; }

// Browsers that block other sites' cookies in a frame still keep partitioned ones.
std::string cookie(const std::string& state, std::string_view value, std::chrono::seconds life) {
  return fmt::format("{}={}; Max-Age={}; Path=/; Secure; HttpOnly; SameSite=None; Partitioned",
                     cookie_name(state), value, life.count());
}

std::string find_cookie(std::string_view cookies, const std::string& name) {
  std::vector<std::string> pairs;
  for (std::string& pair : boost::split(pairs, cookies, boost::is_any_of("; "))) {
    if (pair.starts_with(name + "=")) return pair.substr(name.size() + 1);
  }
  return {};
}

// It has the login's time, which the nonce, and so the platform's signature, then covers.
std::string new_secret(const auth::TokenKeyFile& tokens) {
  return tokens.seal(fmt::format("{}.{:.6f}", auth::random_secret(),
                                 auth::seconds_since_1970(std::chrono::system_clock::now())));
}

std::string without_seal(const std::string& secret) {
  return secret.substr(0, secret.find(auth::kSealMark));
}

std::optional<double> seconds_in(const std::string& secret) {
  return parse_number<double>(without_seal(secret.substr(secret.find('.') + 1)));
}

// The platform's storage, unlike a cookie, keeps a secret for as long as it likes.
bool is_too_old(const std::string& secret) {
  const auto made = seconds_in(secret);
  return made &&
         *made < auth::seconds_since_1970(std::chrono::system_clock::now() - auth::kTimeToReturn);
}

// A launch can be posted again, so its token is dated before the platform signed it. If no edge
// vouches for the login's time, that is the earliest that the platform's clock allows.
auth::WallTime login_time(const std::string& secret, const auth::TokenKeyFile& tokens) {
  const auth::WallTime now = std::chrono::system_clock::now();
  const auto made = seconds_in(secret);
  if (!made || !crypto::equal_secrets(tokens.seal(without_seal(secret)), secret))
    return now - 2 * auth::kTimeToReturn;
  return std::min(now, auth::WallTime(std::chrono::round<std::chrono::microseconds>(*made * 1s)));
}

// Whoever sees a launch's messages cannot work back from this to the cookie, and so cannot replay.
std::string nonce_for(const std::string& secret) {
  return boost::algorithm::hex_lower(crypto::hmac_sha256(secret, "nonce"));
}

// The link is the launch address or the catalogue's. The platform checks the result against those
// that were registered with it, so it needs no setting here.
std::string launch_url_for(const std::string& link) {
  std::string base = link.substr(0, link.find_first_of("?#"));
  if (base.ends_with(kLaunchPath)) return base;
  if (base.ends_with('/')) base.pop_back();
  return base.append(kLaunchPath);
}

// The catalogue's query, for the lecture and the moment that the link names.
std::string query_for(const auth::Launch& launch) {
  const std::string address = launch.target.substr(0, launch.target.find('#'));
  const std::size_t mark = address.find('?');
  net::HttpFields link = net::parse_form(mark == std::string::npos ? "" : address.substr(mark + 1));
  const auto lecture =
      parse_number<LectureId>(launch.lecture.empty() ? link["lecture"] : launch.lecture);
  if (!lecture) return {};
  const std::string& moment = launch.moment.empty() ? link["t"] : launch.moment;
  return fmt::format("?lecture={}{}{}", *lecture,
                     moment.empty() ? "" : "&t=", percent_encode(moment));
}

// Not every platform names its storage's frame again with the launch, so the state carries it.
std::string new_state(const std::string& frame) {
  std::string state = auth::random_secret().substr(0, 32);
  if (frame.empty() || frame.size() > kLongestFrameName) return state;
  return state + "-" + absl::WebSafeBase64Escape(frame);
}

// It becomes part of a cookie's name.
bool could_be_state(const std::string& text) {
  return std::ranges::all_of(text, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_';
  });
}

// As a browser writes them.
std::set<std::string, std::less<>> origins_of_proxies(const Config& config) {
  if (config.proxy.url.empty()) return {};
  const auto origin_in = [&config](const std::string& zone) {
    const Address front = proxy_address(config, zone);
    const std::string authority = boost::to_lower_copy(front.substr(0, front.find('/')));
    return "https://" + (port_of(authority) == 443 ? host_of(authority) : authority);
  };
  std::set<std::string, std::less<>> origins{origin_in({})};
  for (const auto& [name, zone] : config.zones) origins.insert(origin_in(name));
  return origins;
}

// Empty if the platform offered no storage.
std::string frame_in(const std::string& state) {
  std::string frame;
  const std::size_t mark = state.find('-');
  if (mark != std::string::npos) absl::WebSafeBase64Unescape(state.substr(mark + 1), &frame);
  return frame;
}

std::string quoted(const std::string& text) {
  return nlohmann::json(text.substr(0, kLoggedBytes))
      .dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

net::HttpResponse redirect(std::string location, std::string set_cookie) {
  net::HttpResponse response = net::text_response(303, "Signing you in.");
  response.headers = {{"Location", std::move(location)},
                      {"Set-Cookie", std::move(set_cookie)},
                      {"Cache-Control", "no-store"}};
  return response;
}

net::HttpResponse no_key() {
  return net::text_response(501,
                            "Picking a lecture is not set up. Please tell support: the video "
                            "service lacks lti.key, which `convoy keys create` makes.");
}

std::vector<auth::PickedLink> links_in(const nlohmann::json& list) {
  std::vector<auth::PickedLink> links;
  for (const nlohmann::json& link : list) {
    links.push_back({.title = link.at("title")});
    if (link.contains("lecture")) links.back().lecture = link["lecture"].get<LectureId>();
  }
  return links;
}

}  // namespace

LtiTool::LtiTool(const Config& config, auth::TokenKeyFile tokens, PlatformKeyFollower& follower)
    : platform_(config.platform),
      proxy_origins_(origins_of_proxies(config)),
      key_file_(auth::KeyFolder{config.keys.folder}.lti_key()),
      tokens_(std::move(tokens)),
      follower_(follower) {}

bool LtiTool::handle(const net::HttpRequest& request, const net::HttpReply& reply) {
  if (request.path == kKeysPath) {
    reply(exists(key_file_)
              ? net::HttpResponse{.body = auth::DeepLinking(key_file_).public_key_set()}
              : no_key());
    return true;
  }
  if (request.path != kLoginPath && request.path != kLaunchPath && request.path != kPickPath)
    return false;
  const bool posted = request.method == "POST";
  if (platform_.client_id.empty()) {
    reply(net::text_response(404, "No course platform is set up: see [platform] in convoy.toml."));
  } else if (request.path == kLoginPath) {
    reply(log_in(posted ? net::parse_form(request.body) : request.query));
  } else if (request.path == kPickPath) {
    reply(answer_pick(request));
  } else if (posted) {
    launch(request, reply);
  } else {
    reply(refuse(fault::kMissing, "the launch address was opened directly"));
  }
  return true;
}

net::HttpResponse LtiTool::log_in(net::HttpFields fields) const {
  if (fields["iss"] != platform_.issuer) {
    return refuse(fault::kWrongIssuer, "a login from " + node::quoted(fields["iss"]));
  }
  if (fields.contains("client_id") && fields["client_id"] != platform_.client_id) {
    return refuse(fault::kWrongAudience, "a login for client " + node::quoted(fields["client_id"]));
  }
  if (fields["login_hint"].empty() || fields["target_link_uri"].empty()) {
    return refuse(fault::kNotALaunch, "a login without login_hint or target_link_uri");
  }
  const std::string state = new_state(fields["lti_storage_target"]);
  const std::string secret = new_secret(tokens_);
  std::string url = fmt::format(
      "{}{}scope=openid&response_type=id_token&response_mode=form_post&prompt=none"
      "&client_id={}&redirect_uri={}&login_hint={}&state={}&nonce={}",
      platform_.login_url, platform_.login_url.find('?') == std::string::npos ? '?' : '&',
      percent_encode(platform_.client_id),
      percent_encode(launch_url_for(fields["target_link_uri"])),
      percent_encode(fields["login_hint"]), state, nonce_for(secret));
  if (fields.contains("lti_message_hint")) {
    url += "&lti_message_hint=" + percent_encode(fields["lti_message_hint"]);
  }
  const std::string set_cookie = cookie(state, secret, auth::kTimeToReturn);
  if (frame_in(state).empty()) return redirect(std::move(url), set_cookie);
  net::HttpResponse page = errand_page(state, {{"secret", secret}, {"next", url}});
  page.headers["Set-Cookie"] = set_cookie;
  return page;
}

// web/launch/launch.ts does the errand: it stores the secret, or fetches it and posts the launch
// again, or hands the token to the catalogue.
net::HttpResponse LtiTool::errand_page(const std::string& state, net::HttpFields errand) const {
  errand.insert(
      {{"platform", platform_.login_url}, {"frame", frame_in(state)}, {"key", cookie_name(state)}});
  std::string encoded;
  for (const auto& [name, value] : errand) encoded += name + "=" + percent_encode(value) + "&amp;";
  return {.content_type = "text/html; charset=utf-8",
          .body = fmt::format(
              R"(<!doctype html><title>Signing you in</title>)"
              R"(<script type="module" src="../launch.js"></script><body data-errand="{}">)",
              encoded),
          .headers = {{"Cache-Control", "no-store"},
                      {"Content-Security-Policy",
                       "default-src 'none'; script-src 'self'; form-action 'self'"}}};
}

// Browsers that lack the first header send the second with a form. A program is nobody's browser.
bool LtiTool::is_from_own_page(const net::HttpRequest& request) const {
  if (const auto site = request.header("sec-fetch-site"); !site.empty())
    return site == "same-origin";
  const std::string_view origin = request.header("origin");
  return origin.empty() || proxy_origins_.contains(origin) ||
         origin.ends_with(fmt::format("://{}", request.header("host")));
}

void LtiTool::launch(const net::HttpRequest& request, const net::HttpReply& reply) {
  net::HttpFields fields = net::parse_form(request.body);
  if (fields.contains("error")) {
    return reply(refuse(fault::kPlatformError,
                        "a launch that the platform ended with " +
                            node::quoted(fields["error"] + " " + fields["error_description"])));
  }
  if (!fields.contains("id_token")) {
    return reply(refuse(fault::kNotALaunch, "a launch with no id_token, as LTI 1.1 makes"));
  }
  if (!could_be_state(fields["state"])) {
    return reply(refuse(fault::kOtherBrowser, "a launch with a state that no login gave"));
  }
  const bool asked_storage = fields.contains("secret");
  if (asked_storage && !is_from_own_page(request)) {
    return reply(refuse(fault::kOtherBrowser, "a launch whose secret another site posted"));
  }
  const Return returned{fields["id_token"], fields["state"],
                        asked_storage
                            ? fields["secret"]
                            : find_cookie(request.header("cookie"), cookie_name(fields["state"])),
                        request.header("accept").find("text/html") != std::string_view::npos};
  if (returned.secret.empty() && !asked_storage && !frame_in(returned.state).empty()) {
    return reply(
        errand_page(returned.state, {{"id_token", returned.id_token}, {"state", returned.state}}));
  }
  if (returned.secret.empty()) {
    return reply(refuse(fault::kOtherBrowser, "a launch that came without its cookie"));
  }
  if (is_too_old(returned.secret)) {
    return reply(refuse(fault::kOtherBrowser, "a launch over ten minutes after its login"));
  }
  const auto verdict = verify(returned);
  const auto* found = std::get_if<TokenFault>(&verdict);
  if (found == nullptr || !PlatformKeyFollower::may_mend(*found))
    return reply(conclude(returned, verdict));
  follower_.refresh([this, returned, reply] { reply(conclude(returned, verify(returned))); });
}

std::variant<auth::Launch, TokenFault> LtiTool::verify(const Return& returned) const {
  return auth::verify_launch(
      returned.id_token, tokens_.platform_keys(),
      {platform_.client_id, platform_.deployments, nonce_for(returned.secret)},
      std::chrono::system_clock::now());
}

net::HttpResponse LtiTool::conclude(const Return& returned,
                                    const std::variant<auth::Launch, TokenFault>& verdict) try {
  if (const auto* found = std::get_if<TokenFault>(&verdict)) {
    clocks_differ_ |= *found == fault::kWrongClock;
    tokens_.note_refusal(*found, "a launch", returned.id_token);
    return refuse_token(*found);
  }
  const auto& launch = std::get<auth::Launch>(verdict);
  const std::string& course = platform_.course == "label" ? launch.course_label : launch.course_id;
  if (course.empty() || course.size() > auth::kMaxStudentBytes) {
    return refuse(fault::kNoPermission, "a launch without a usable course " + platform_.course);
  }
  if (launch.pick && !exists(key_file_)) return no_key();
  ++launches_;
  clocks_differ_ = false;
  // A platform may show its ids nowhere else, and lectures must be filed under them.
  if (logged_courses_.size() < kMostLoggedCourses && logged_courses_.insert(course).second) {
    spdlog::info("first launch from the course with id {} and label {}",
                 node::quoted(launch.course_id), node::quoted(launch.course_label));
  }
  // Whoever edits a course writes its links, so the lecture in one permits nothing.
  const Grant grant{
      launch.student, std::vector<LectureId>(), {course}, launch.teaches, launch.teaches};
  const std::string title = launch.course_title.size() <= kLongestTitle ? launch.course_title : "";
  const auth::WallTime expiry = std::chrono::system_clock::now() + platform_.hours * 1h;
  const std::string token =
      tokens_.keys(net::EventLoop::now())
          .issue_link(grant, expiry, platform_.issuer, title, login_time(returned.secret, tokens_));
  const TokenVerdict standing = tokens_.judge_link(token);
  if (const auto* found = std::get_if<TokenFault>(&standing)) return refuse_token(*found);
  std::string next = "../" + query_for(launch);
  if (launch.pick) {
    next = "../studio.html?pick=" +
           auth::DeepLinking(key_file_).ticket_for(launch, launch_url_for(launch.target), expiry);
  }
  if (!launch.locale.empty()) {
    next += (next.ends_with('/') ? "?lang=" : "&lang=") + percent_encode(launch.locale);
  }
  const std::string set_cookie = cookie(returned.state, "", 0s);
  if (!returned.in_browser) return redirect(next + "#token=" + token, set_cookie);
  net::HttpResponse page =
      errand_page(returned.state, {{"token", tokens_.seal(token)}, {"next", next}});
  page.headers["Set-Cookie"] = set_cookie;
  return page;
} catch (const std::exception& error) {
  // After a wait for the keys, nothing else stands between this and the loop.
  failures_.warn(net::EventLoop::now(), fmt::format("cannot sign a student in: {}", error.what()));
  return net::text_response(500, "The server failed. Its log says why.");
}

net::HttpResponse LtiTool::answer_pick(const net::HttpRequest& request) const try {
  const TokenVerdict verdict = tokens_.judge_viewer(request.bearer_token());
  const auto* grant = std::get_if<Grant>(&verdict);
  if (grant == nullptr) return refuse_token(std::get<TokenFault>(verdict));
  if (!grant->teacher) return net::text_response(403, "Only a teacher can pick a lecture");
  const auto body = nlohmann::json::parse(request.body);
  const auto answer = auth::DeepLinking(key_file_).answer(
      body.at("ticket").get<std::string>(), grant->student, links_in(body.at("links")),
      platform_.client_id, platform_.issuer, std::chrono::system_clock::now());
  if (!answer) return refuse(fault::kExpired, "a pick whose ticket is old, or another's");
  return {.body = nlohmann::json{{"url", answer->url}, {"jwt", answer->jwt}}.dump()};
} catch (const nlohmann::json::exception& error) {
  return net::text_response(400, error.what());
}

net::HttpResponse LtiTool::refuse(const TokenFault& fault, const std::string& detail) const {
  tokens_.note_refusal(fault, detail);
  return refuse_token(fault);
}

}  // namespace convoy::node
