// An edge, and a course platform that changes its keys, goes away, or is imitated.

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <mutex>
#include <thread>

#include "adapters/auth/signer.h"
#include "adapters/crypto/crypto.h"
#include "adapters/media/frame_file.h"
#include "adapters/media/media_folder.h"
#include "adapters/net/fixture.h"
#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using auth::lti;
using auth::Signer;
using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kIssuer = "https://courses.example.edu";

std::int64_t seconds_since_1970() {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

class CoursePlatform : public ClusterTest {
 protected:
  struct Login {
    std::string state;
    std::string nonce;
    std::string secret;
  };

  CoursePlatform() {
    const Address address = loop_.listen_http(net::kFreePort, [this](const auto&, auto reply) {
      const std::scoped_lock lock(mutex_);
      reply(keys_);
    });
    Config::Platform& platform = cluster_.config().platform;
    platform.issuer = kIssuer;
    platform.client_id = "tool";
    platform.deployments = {"1"};
    platform.keys_url = platform.login_url = "http://" + address + "/";
    server_ = std::jthread([this] { loop_.run(); });
  }

  ~CoursePlatform() override { loop_.stop(); }

  void start() { ClusterTest::start({.edges = 1, .stream_servers = 1}); }
  const Address& edge() { return cluster_.config().cluster.edges.front(); }

  void publish(const std::vector<Signer>& signers) {
    json keys = json::array();
    for (const Signer& signer : signers) keys.push_back(signer.public_key());
    const std::scoped_lock lock(mutex_);
    keys_ = {.body = json{{"keys", keys}}.dump()};
  }

  net::HttpResponse ask(const std::string& path, net::HttpCall call = {}) {
    call.url = "http://" + edge() + path;
    call.timeout = 30s;
    return net::fetch_blocking(call).response.value_or(net::text_response(0, "no answer"));
  }

  int status_with(const std::string& token) {
    return ask("/v1/map", {.headers = {{"Authorization", "Bearer " + token}}}).status;
  }

  static std::string token_of(const Signer& signer, const json& patch = json::object()) {
    return signer.sign({{"iss", kIssuer},
                        {"aud", "convoy"},
                        {"sub", "ada"},
                        {"exp", seconds_since_1970() + 600},
                        {"lectures", "all"}},
                       patch);
  }

  Login log_in() {
    net::HttpFields headers =
        ask(fmt::format("/lti/login?iss={}&login_hint=1&target_link_uri=a", kIssuer)).headers;
    net::HttpFields fields = net::parse_form(headers["location"]);
    const std::string cookie = headers["set-cookie"].substr(0, headers["set-cookie"].find(';'));
    return {fields["state"], fields["nonce"], cookie.substr(cookie.find('=') + 1)};
  }

  // As the page does that has the secret from the platform's storage.
  net::HttpResponse launch(const Signer& signer, const Login& login, net::HttpFields headers = {}) {
    const std::string id_token = token_of(signer, {{"aud", "tool"},
                                                   {"nonce", login.nonce},
                                                   {lti("version"), "1.3.0"},
                                                   {lti("message_type"), "LtiResourceLinkRequest"},
                                                   {lti("deployment_id"), "1"},
                                                   {lti("resource_link"), {{"id", 5}}},
                                                   {lti("context"), {{"id", 17}}}});
    return ask("/lti/launch",
               {.method = "POST",
                .headers = std::move(headers),
                .body = fmt::format("id_token={}&state={}&secret={}", id_token,
                                    net::percent_encode(login.state), login.secret)});
  }

  Signer key_ = Signer::curve("main");

 private:
  std::mutex mutex_;
  net::HttpResponse keys_ = net::text_response(503, "away");
  net::EventLoop loop_;
  std::jthread server_;
};

TEST_F(CoursePlatform, ReplacesAKeyUnderItsOldIdAndThenWithdrawsIt) {
  publish({key_});
  start();
  EXPECT_EQ(launch(key_, log_in()).status, 303);
  const Signer next = Signer::curve("main");
  publish({next});
  ASSERT_EQ(launch(next, log_in()).status, 303);
  EXPECT_EQ(status_with(token_of(next)), 200);
  publish({});
  EXPECT_EQ(launch(key_, log_in()).status, 401);
  EXPECT_EQ(launch(next, log_in()).status, 401);
  EXPECT_EQ(status_with(token_of(next)), 401);
}

TEST_F(CoursePlatform, IsAwayAsAnEdgeStartsAndNoTokenIsCalledBad) {
  start();
  ASSERT_EQ(status_with(token_of(key_)), 503);
  EXPECT_EQ(launch(key_, log_in()).status, 503);
  EXPECT_EQ(status_with(token_for({"ada"})), 200) << "those who were launched earlier go on";
  net::Recorder player;
  net::EventLoop loop;
  loop.dial_edge(edge(), token_of(key_), "", player);
  run_until(loop, [&] { return !player.closed.empty(); });
  EXPECT_THAT(player.messages, testing::IsEmpty());
  wait_until("the status says so", [&] {
    return testing::Value(convoy({"status", "--config", cluster_.config_file()}).output,
                          HasSubstr("cannot fetch the course platform's keys"));
  });
  publish({key_});
  wait_until("the edge has the keys", [&] { return status_with(token_of(key_)) == 200; });
}

TEST_F(CoursePlatform, ALaunchNeedsARecentLoginInTheSameBrowser) {
  publish({key_});
  start();
  const Login login = log_in();
  EXPECT_EQ(launch(key_, login, {{"Sec-Fetch-Site", "same-origin"}}).status, 303);
  EXPECT_EQ(launch(key_, login, {{"Origin", "http://" + edge()}}).status, 303);
  for (const auto& from : net::HttpFields{{"Sec-Fetch-Site", "same-site"},
                                          {"Origin", "https://elsewhere.example"},
                                          {"origin", "null"}}) {
    EXPECT_THAT(launch(key_, login, {from}).headers["www-authenticate"],
                HasSubstr("other_browser"));
  }
  const auto made_ago = [&](int seconds) {
    EXPECT_THAT(login.secret, HasSubstr("."));
    const std::string secret = fmt::format("random.{}", seconds_since_1970() - seconds);
    return Login{login.state, boost::algorithm::hex_lower(crypto::hmac_sha256(secret, "nonce")),
                 secret};
  };
  EXPECT_EQ(launch(key_, made_ago(540)).status, 303);
  EXPECT_EQ(launch(key_, made_ago(601)).status, 401);
  const net::HttpResponse odd =
      launch(key_, {"a=b; Domain=example.edu", login.nonce, login.secret});
  EXPECT_EQ(odd.status, 401);
  EXPECT_FALSE(odd.headers.contains("set-cookie"));
}

TEST_F(CoursePlatform, ALaunchFromBeforeASignOutCannotBePostedAgain) {
  publish({key_});
  start();
  const Login login = log_in();
  const std::string secret = fmt::format("random.{}", seconds_since_1970() + 500);
  const Login postdated{login.state,
                        boost::algorithm::hex_lower(crypto::hmac_sha256(secret, "nonce")), secret};
  for (const Login& each : {login, postdated}) ASSERT_EQ(launch(key_, each).status, 303);
  operate({"sign-out", "ada"});
  wait_until("the edge knows", [&] { return status_with(token_of(key_)) == 401; });
  for (const Login& each : {login, postdated})
    EXPECT_THAT(launch(key_, each).headers["www-authenticate"], HasSubstr("signed_out"));
  EXPECT_EQ(launch(key_, log_in()).status, 303);
}

TEST_F(CoursePlatform, ATokenInWholeSecondsWorksAsSoonAsASignOutHasReturned) {
  publish({key_});
  start();
  std::this_thread::sleep_until(
      std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()));
  operate({"sign-out", "ada"});
  const std::string token = token_of(key_, {{"iat", seconds_since_1970()}});
  wait_until("the edge knows", [&] { return status_with(token_of(key_)) == 401; });
  EXPECT_EQ(status_with(token), 200);
}

TEST_F(CoursePlatform, ALaunchThatWaitedForAKeyAndCannotBeSignedEndsNoEdge) {
  const auth::KeyFolder keys{cluster_.config().keys.folder};
  publish({key_});
  start();
  const std::string own = token_for({"ada"});
  write_file(keys.token_keys(), "admin-only " + auth::random_secret() + "\n");
  wait_until("the students' key is gone", [&] { return status_with(own) == 401; });
  const Signer next = Signer::curve("next");
  publish({next});
  EXPECT_EQ(launch(next, log_in()).status, 500);
  EXPECT_EQ(status_with(token_of(next)), 200);
}

TEST_F(CoursePlatform, OnlyATeacherStartsALectureBeforeItsRelease) {
  std::filesystem::create_directories(cluster_.config().library.folder);
  const media::MediaFolder library(cluster_.config().library.folder);
  const media::Storage::Draft draft(library);
  media::FrameFileWriter frames(draft.path(), 7);
  frames.append("frame");
  const LectureId id = library.publish(
      draft, {.title = "Later",
              .release = 32'503'680'000,
              .recording = {.frames = 1, .key_interval = 50, .renditions = {frames.finish()}}});
  start();
  const auto start_with = [&](const Grant& grant) {
    return ask(fmt::format("/v1/lectures/{}/start", id),
               {.headers = {{"Authorization", "Bearer " + token_for(grant)}}});
  };
  wait_until("a teacher can",
             [&] { return start_with({.student = "tom", .preview = true}).status == 200; });
  const net::HttpResponse refusal = start_with({"ada"});
  EXPECT_EQ(refusal.status, 403);
  EXPECT_TRUE(refusal.headers.contains("retry-after"));
}

}  // namespace
}  // namespace convoy::end_to_end
