#include "adapters/net/http.h"
#include <sstream>

#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Http : public ClusterTest {
 protected:
  Http() { start({.edges = 1, .stream_servers = 1}); }

  static net::HttpResponse get(const Address& address, const std::string& path,
                               const std::string& token = "") {
    return net::fetch_blocking({.url = "http://" + address + path,
                                .headers = {{"authorization", "Bearer " + token}},
                                .timeout = 30s})
        .response.value_or(net::text_response(0, "no answer"));
  }

  const Address& edge() { return cluster_.config().cluster.edges.front(); }
};

TEST_F(Http, AdminPortsShowNothingButHealthWithoutAnOperatorsToken) {
  const std::string operator_token = local::issue_admin_token(cluster_.config(), 1h);
  for (const auto& [name, node] : cluster_.config().nodes) {
    const Address admin = admin_address(node);
    EXPECT_EQ(get(admin, "/healthz").status, 200);
    for (const char* path : {"/metrics", "/v1/stats", "/v1/admin/status"}) {
      EXPECT_EQ(get(admin, path).status, 401) << name << path;
      EXPECT_EQ(get(admin, path, token_for({"student"})).status, 401) << name << path;
    }
    EXPECT_THAT(get(admin, "/metrics", operator_token).body,
                HasSubstr("convoy_ready{role=\"" + node.role + "\",node=\"" + name + "\"} 1"));
    EXPECT_EQ(get(admin, "/v1/stats?lecture=x", operator_token).status, 400);
  }
}

TEST_F(Http, AdminPortsSpeakTlsWithACertificateFromTheClustersAuthority) {
  const std::string url = "https://" + admin_address(cluster_.config().nodes.at("stream-1"));
  const net::Tls trusting = net::make_client_tls(write("ca.crt", operate({"keys", "authority"})));
  EXPECT_TRUE(net::fetch_blocking({.url = url + "/healthz", .tls = trusting}).response);
  EXPECT_FALSE(net::fetch_blocking({.url = url + "/healthz"}).response);
}

TEST_F(Http, AMonitoringTokenReadsEverythingAndChangesNothing) {
  const Address director =
      admin_address(cluster_.config().nodes.at(cluster_.probe().busiest("director")));
  const auto status = [&](const char* method, const std::string& path, const char* kind) {
    const std::string token = operate({"token", "grace", kind});
    return net::fetch_blocking(
               {.method = method,
                .url = "http://" + director + path,
                .headers = {{"authorization", "Bearer " + token.substr(0, token.find('\n'))}}})
        .response.value_or(net::HttpResponse{0})
        .status;
  };
  EXPECT_EQ(status("GET", "/metrics", "--monitor"), 200);
  EXPECT_EQ(status("GET", "/v1/admin/status", "--monitor"), 200);
  EXPECT_EQ(status("PUT", "/v1/admin/drains/edge-1", "--monitor"), 403);
  EXPECT_EQ(status("DELETE", "/v1/admin/drains/edge-1", "--monitor"), 403);
  EXPECT_EQ(status("DELETE", "/v1/admin/drains/edge-1", "--admin"), 200);
  EXPECT_THAT(convoy({"token", "prometheus", "--admin", "--hours", "8760"}).errors,
              HasSubstr("--monitor"));
}

TEST_F(Http, ARefusedTokensReasonReachesItsBearerAndAMetric) {
  net::HttpResponse refusal = get(edge(), "/v1/lectures/7", token_for({"ada"}) + "A");
  EXPECT_THAT(refusal.body, HasSubstr("wrong signature"));
  EXPECT_THAT(refusal.headers["www-authenticate"], HasSubstr("bad_signature"));
  EXPECT_THAT(get(admin_address(cluster_.config().nodes.at("edge-1")), "/metrics",
                  local::issue_admin_token(cluster_.config(), 1h))
                  .body,
              HasSubstr(R"(convoy_refused_tokens_total{role="edge",node="edge-1",)"
                        R"(reason="bad_signature"} 1)"));
}

TEST_F(Http, ALecturesStartGivesItsRouteAndTheStudentsOwnPosition) {
  save({{"ada", 1234}});
  const json start = json::parse(get(edge(), "/v1/lectures/7/start", token_for({"ada"})).body);
  EXPECT_EQ(start.at("position"), 1234);
  ASSERT_EQ(start.at("places").size(), 1);
  EXPECT_EQ(start["places"][0].at("frame"), 1234);
  EXPECT_NEAR(start["places"][0].at("time").get<double>(), start.at("time").get<double>(), 60);
  EXPECT_NEAR(start.at("time").get<double>(), static_cast<double>(std::time(nullptr)), 60);
  EXPECT_EQ(start.at("route").at("bands").at(0).at("edges").at(0), edge());

  const std::string other = token_for({"bob", std::vector<LectureId>{7, 99'999}});
  EXPECT_EQ(json::parse(get(edge(), "/v1/lectures/7/start", other).body).at("position"), nullptr);
  EXPECT_EQ(get(edge(), "/v1/lectures/8/start", other).status, 403);
  EXPECT_EQ(get(edge(), "/v1/lectures/99999/start", other).status, 404);
  EXPECT_EQ(get(edge(), "/v1/lectures/7/start?speed=99", other).status, 400);
  EXPECT_EQ(get(edge(), "/v1/lectures/7/start").status, 401);
  EXPECT_EQ(get(edge(), "/v1/map").status, 401);
}

TEST_F(Http, TokenKeysRotateWithoutARestart) {
  const std::string old_token = token_for({"ada"});
  std::istringstream listed(operate({"keys", "list"}));
  std::string old_key;
  for (std::string line; std::getline(listed, line);) {
    if (!line.starts_with("admin-")) old_key = line;
  }
  operate({"keys", "rotate"});
  wait_until("the new key works",
             [&] { return get(edge(), "/v1/map", token_for({"ada"})).status == 200; });
  EXPECT_EQ(get(edge(), "/v1/map", old_token).status, 200);
  operate({"keys", "retire", old_key.substr(0, old_key.find(' '))});
  wait_until("the old key is gone",
             [&] { return get(edge(), "/v1/map", old_token).status == 401; });
}

}  // namespace
}  // namespace convoy::end_to_end
