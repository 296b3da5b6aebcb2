// Links that open once, and sign-ins that an operator ends, through faults of the store and edges.

#include <absl/strings/escaping.h>

#include <future>
#include <thread>

#include "adapters/auth/key_file.h"
#include "adapters/auth/key_folder.h"
#include "adapters/crypto/crypto.h"
#include "adapters/net/fixture.h"
#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using testing::HasSubstr;

// It plays on one connection, and says so often enough to be kept.
class Watcher final : LinkHandler {
 public:
  Watcher(const Address& edge, const std::string& token) {
    loop_.dial_edge(edge, token, R"({"type":"play","request":1,"lecture":7,"frame":0})", *this);
    thread_ = std::jthread([this] { loop_.run(); });
    wait_until("it is answered", [&] { return frames_ > 0 || closed_; });
  }
  ~Watcher() override { loop_.stop(); }

  std::string last_word() {
    wait_until("the connection is closed", [&] { return closed_.load(); });
    return last_word_;
  }

  bool plays_on() {
    const int enough = frames_ + 10;
    wait_until("frames come or it is closed", [&] { return frames_ >= enough || closed_; });
    return !closed_;
  }

 private:
  void on_message(Time /*now*/, LinkId link, Encoding encoding, std::string_view text) override {
    if (encoding == Encoding::kText) last_word_ = text;
    if (encoding == Encoding::kBinary && ++frames_ % 10 == 0)
      loop_.send(link, Encoding::kText, make_bytes(R"({"type":"beat"})"));
  }
  void on_close(Time /*now*/, LinkId /*link*/) override { closed_ = true; }

  net::EventLoop loop_;
  std::atomic<int> frames_ = 0;
  std::atomic<bool> closed_ = false;
  std::string last_word_;
  std::jthread thread_;
};

class SignIns : public ClusterTest {
 protected:
  void SetUp() override { start({.edges = 2, .stream_servers = 1}); }

  Address edge(int number) {
    return cluster_.config().nodes.at("edge-" + std::to_string(number)).listen;
  }

  static net::HttpResponse ask(const Address& edge, const std::string& path,
                               const std::string& token, const std::string& body = "") {
    return net::fetch_blocking({.method = body.empty() ? "GET" : "POST",
                                .url = "http://" + edge + path,
                                .headers = {{"Authorization", "Bearer " + token}},
                                .body = body})
        .response.value_or(net::text_response(0, "no answer"));
  }

  net::HttpResponse exchange(int number, const std::string& link, const std::string& attempt) {
    net::HttpResponse answer;
    wait_until("the store answers", [&] {
      answer = ask(edge(number), "/v1/sign-in", link, attempt);
      return answer.status != 503;
    });
    return answer;
  }

  bool is_signed_out(int number, const std::string& token) {
    return ask(edge(number), "/v1/map", token).headers["www-authenticate"].find("signed_out") !=
           std::string::npos;
  }

  void kill(const char* role, bool with_disks = false) {
    for (const std::string& name : cluster_.probe().names(role)) {
      cluster_.stop(name);
      if (with_disks) std::filesystem::remove_all(cluster_.config().nodes.at(name).data);
    }
    if (with_disks && std::string_view(role) == "store") cluster_.begin_new_store();
  }
};

TEST_F(SignIns, ALinkIsExchangedOnceAndItsTokenIsThenRefusedAtEveryEdge) {
  const std::string link = token_for({"ada"});
  const net::HttpResponse first = exchange(1, link, "11");
  ASSERT_EQ(first.status, 200);
  EXPECT_EQ(exchange(1, link, "12").status, 401);
  EXPECT_EQ(exchange(1, link, "11").body, first.body) << "its answer may have been lost";
  EXPECT_EQ(exchange(2, first.body, "13").status, 401);
  EXPECT_THAT(Watcher(edge(2), link).last_word(), HasSubstr("has been used"));
  EXPECT_TRUE(Watcher(edge(2), first.body).plays_on());

  const std::string listed = token_for({"ada"});
  const std::string started = token_for({"ada"});
  for (const std::string& used : {listed, started}) ASSERT_EQ(exchange(1, used, "1").status, 200);
  EXPECT_THAT(ask(edge(2), "/v1/lectures", listed).headers["www-authenticate"],
              HasSubstr("used_link"));
  wait_until("the edge has asked the store",
             [&] { return ask(edge(2), "/v1/lectures/7/start", started).status == 401; });
}

TEST_F(SignIns, OfTwoWhoOpenALinkTogetherExactlyOneIsSignedIn) {
  for (int round = 0; round < 20; ++round) {
    const std::string link = token_for({"ada"});
    auto rival = std::async(std::launch::async, [&] { return exchange(2, link, "2").status; });
    const int own = exchange(1, link, "1").status;
    EXPECT_EQ(own + rival.get(), 200 + 401);
  }
}

TEST_F(SignIns, AfterARestoreANewLinkOpensWhateverItsDate) {
  using nlohmann::json;
  const auto keys =
      auth::read_token_keys(auth::KeyFolder{cluster_.config().keys.folder}.token_keys());
  const auth::TokenKey& key = *auth::signing_key(keys, auth::Audience::kViewer);
  const std::time_t now = std::time(nullptr);
  const auto link_with = [&](json claims) {
    claims.update({{"aud", "convoy"}, {"sub", "ada"}, {"exp", now + 3600}, {"lectures", "all"}});
    const json header{{"alg", "HS256"}, {"kid", key.id}};
    const std::string content =
        absl::WebSafeBase64Escape(header.dump()) + "." + absl::WebSafeBase64Escape(claims.dump());
    return content + "." + absl::WebSafeBase64Escape(crypto::hmac_sha256(key.secret, content));
  };
  const std::string used = link_with({{"jti", "used"}});
  ASSERT_EQ(exchange(1, used, "1").status, 200);
  const std::string backup = folder_.path() / "backup";
  operate({"positions", "backup", backup});
  operate({"positions", "restore", backup});
  EXPECT_EQ(exchange(2, used, "2").status, 401);
  EXPECT_EQ(exchange(1, link_with({{"jti", "undated"}}), "1").status, 200);
  EXPECT_EQ(exchange(1, link_with({{"iat", now - 30 * 24h / 1s}}), "1").status, 200)
      << "the store's clocks are ahead of the platform's";
}

TEST_F(SignIns, TheEdgeThatOpenedALinkKeepsItSpentThroughTheLossOfTheStore) {
  std::vector<std::string> links;
  for (int each = 0; each < 30; ++each) {
    links.push_back(token_for({"ada"}));
    ASSERT_EQ(exchange(1, links.back(), "1").status, 200);
  }
  cluster_.stop("edge-1");
  kill("edge");
  kill("store", true);
  cluster_.launch({"edge-1"});
  wait_until("it answers", [&] { return ask(edge(1), "/v1/map", "").status != 0; });
  EXPECT_THAT(Watcher(edge(1), links[0]).last_word(), HasSubstr("has been used"))
      << "with no store";

  cluster_.start_all();
  EXPECT_EQ(exchange(1, links[1], "2").status, 401);
  wait_until("the other edge hears of each", [&] {
    return std::ranges::all_of(links, [&](const std::string& link) {
      return ask(edge(2), "/v1/lectures", link).status == 401;
    });
  });
  EXPECT_EQ(exchange(2, links[2], "2").status, 401);
  EXPECT_EQ(exchange(2, token_for({"ada"}), "1").status, 200);
}

using KnownBugOfSignIns = SignIns;

TEST_F(KnownBugOfSignIns, AnEdgeThatReachesNoReplicaServesALinkThatWasSpentAtAnother) {
  const std::string link = token_for({"ada"});
  ASSERT_EQ(exchange(1, link, "1").status, 200);
  kill("store");
  Watcher watcher(edge(2), link);
  EXPECT_TRUE(watcher.plays_on()) << "it is mended";
  EXPECT_NE(ask(edge(2), "/v1/sign-in", link, "2").status, 200);
  cluster_.launch(cluster_.probe().names("store"));
  EXPECT_THAT(watcher.last_word(), HasSubstr("has been used"));
}

TEST_F(SignIns, WithoutAQuorumALinkWaitsAndPlaybackGoesOn) {
  const std::string sign_in = exchange(1, token_for({"ada"}), "1").body;
  const std::string link = token_for({"bob"});
  kill("store");
  EXPECT_EQ(ask(edge(1), "/v1/sign-in", link, "1").status, 503);
  EXPECT_TRUE(Watcher(edge(2), sign_in).plays_on());
  EXPECT_TRUE(Watcher(edge(2), token_for({"eve"})).plays_on());
  EXPECT_EQ(ask(edge(2), "/v1/lectures", token_for({"eve"})).status, 200);
  cluster_.start_all();
  EXPECT_EQ(exchange(2, link, "2").status, 200);
}

TEST_F(SignIns, OneReplicasWordClosesASpentLinksConnection) {
  const std::vector<std::string> stores = cluster_.probe().names("store");
  const std::string link = token_for({"ada"});
  // The last one must be in the link's quorum.
  std::size_t stopped = 0;
  while (stopped < stores.size() / 2) cluster_.stop(stores[stopped++]);
  ASSERT_EQ(exchange(1, link, "1").status, 200);
  while (stopped + 1 < stores.size()) cluster_.stop(stores[stopped++]);
  EXPECT_THAT(Watcher(edge(2), link).last_word(), HasSubstr("has been used"));
}

TEST_F(SignIns, AnEdgeAsksAboutALinkUntilTheStoreAnswers) {
  const std::string link = token_for({"ada"});
  ASSERT_EQ(exchange(1, link, "1").status, 200);
  kill("store");
  Watcher watcher(edge(2), link);
  ASSERT_EQ(ask(edge(2), "/v1/lectures", link).status, 200) << "it waits for the question to fail";
  cluster_.launch(cluster_.probe().names("store"));
  EXPECT_THAT(watcher.last_word(), HasSubstr("has been used"));
}

TEST_F(SignIns, ASignOutClosesOneStudentsConnectionsAtEveryEdge) {
  const std::string token = token_for({"ada"});
  const std::string link = token_for({"ada"});
  Watcher embedded(edge(1), token);
  Watcher signed_in(edge(2), exchange(1, token_for({"ada"}), "1").body);
  Watcher other(edge(1), token_for({"bob"}));
  operate({"sign-out", "ada"});
  EXPECT_THAT(embedded.last_word(), HasSubstr("signed out"));
  EXPECT_THAT(signed_in.last_word(), HasSubstr("signed out"));
  EXPECT_TRUE(other.plays_on());
  EXPECT_THAT(Watcher(edge(2), token).last_word(), HasSubstr("signed_out"));
  EXPECT_EQ(exchange(1, link, "1").status, 401);
  EXPECT_TRUE(Watcher(edge(1), token_for({"ada"})).plays_on());
  EXPECT_THAT(operate({"positions", "export", "ada"}), HasSubstr("signed_out"));
}

TEST_F(SignIns, AnEdgeLearnsOfASignOutThatItMissedAndKeepsItThroughAnOutage) {
  const std::string token = token_for({"ada"});
  cluster_.stop("edge-2");
  operate({"sign-out", "ada"});
  cluster_.start("edge-2");
  wait_until("the late edge knows", [&] { return is_signed_out(2, token); });
  cluster_.stop("edge-2");
  kill("store");
  cluster_.launch({"edge-2"});
  wait_until("it answers", [&] { return ask(edge(2), "/v1/map", "").status != 0; });
  EXPECT_TRUE(is_signed_out(2, token));
}

TEST_F(SignIns, NeitherAnErasureNorARestoreRevivesOne) {
  const std::string backup = folder_.path() / "positions.backup";
  const std::string link = token_for({"eve"});
  const std::string ada = token_for({"ada"});
  const std::string bob = token_for({"bob"});
  save({{"ada", 100}, {"eve", 100}});
  ASSERT_EQ(exchange(1, link, "1").status, 200);
  operate({"sign-out", "ada"});
  for (const char* student : {"ada", "eve"}) operate({"positions", "erase", student});
  operate({"positions", "backup", backup});
  const auto lose_all_and_restore = [&](bool edges_disks) {
    kill("edge", edges_disks);
    kill("store", true);
    cluster_.start_all();
    operate({"positions", "restore", backup});
  };

  lose_all_and_restore(true);
  wait_until("the backup has told of it", [&] { return is_signed_out(2, ada); });
  EXPECT_EQ(exchange(2, link, "2").status, 401);

  operate({"sign-out", "bob"});
  wait_until("an edge knows", [&] { return is_signed_out(1, bob); });
  lose_all_and_restore(false);
  wait_until("the edge has told the store", [&] {
    return testing::Value(operate({"positions", "export", "bob"}), HasSubstr("signed_out"));
  });
}

TEST_F(SignIns, RetiringAKeyClosesTheConnectionsThatRestOnIt) {
  const auth::KeyFolder keys{cluster_.config().keys.folder};
  const std::string old_key = auth::read_token_keys(keys.token_keys()).back().id;
  const std::string old_link = token_for({"ada"});
  Watcher embedded(edge(1), token_for({"ada"}));
  operate({"keys", "rotate"});
  Watcher signed_in(edge(2), exchange(1, old_link, "1").body);
  wait_until("the new key works",
             [&] { return ask(edge(1), "/v1/map", token_for({"bob"})).status == 200; });
  Watcher newer(edge(1), token_for({"bob"}));
  EXPECT_TRUE(embedded.plays_on());
  operate({"keys", "retire", old_key});
  EXPECT_THAT(embedded.last_word(), HasSubstr("unauthorized"));
  EXPECT_THAT(signed_in.last_word(), HasSubstr("unauthorized"));
  EXPECT_TRUE(newer.plays_on());
}

}  // namespace
}  // namespace convoy::end_to_end
