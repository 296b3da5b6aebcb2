// Links that open once, and sign-ins that an operator ends, through faults of the store and edges.

#include <absl/strings/escaping.h>

#include <future>
#include <thread>

#include "adapters/auth/key_file.h"
#include "adapters/auth/key_folder.h"
#include "adapters/auth/sign_in.h"
#include "adapters/backups/backup_file.h"
#include "adapters/crypto/crypto.h"
#include "adapters/net/fixture.h"
#include "app/commands/store_console.h"
#include "end_to_end/harness.h"
#include "roles/store/first_issuer.h"
#include "roles/store/founding.h"
#include "roles/store/sign_in_records.h"

namespace convoy::end_to_end {
namespace {

using testing::HasSubstr;

constexpr const char* kPlay = R"({"type":"play","request":1,"lecture":7,"frame":0})";

// It plays on one connection, and says so often enough to be kept.
class Watcher final : LinkHandler {
 public:
  Watcher(const Address& edge, const std::string& token, const std::string& first = kPlay) {
    link_ = loop_.dial_edge(edge, token, first, *this);
    thread_ = std::jthread([this] { loop_.run(); });
    if (first == kPlay) wait_until("it is answered", [&] { return frames_ > 0 || closed_; });
  }
  ~Watcher() override { loop_.stop(); }

  void say(const std::string& text) {
    loop_.post([this, text] { loop_.send(link_, Encoding::kText, make_bytes(text)); });
  }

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
  LinkId link_ = 0;
  std::atomic<int> frames_ = 0;
  std::atomic<bool> closed_ = false;
  std::string last_word_;
  std::jthread thread_;
};

// An exchange would itself spend a link that the store lacks.
store::Session::Command await_records_of(store::Session& session, std::vector<std::string> links) {
  co_await session.find_layout();
  for (const std::string& link : links) {
    const PositionKey key = store::key_of_link(auth::name_of_link(link));
    for (bool held = false; !held; co_await session.pause(10ms)) {
      const PositionStore::Result result = co_await session.ask(key);
      held = result.fact.has_value();
    }
    session.note_progress(session.now);
  }
  co_return "";
}

class SignIns : public ClusterTest {
 protected:
  void SetUp() override { start({.edges = 2, .stream_servers = 1}); }

  Address edge(int number) {
    return cluster_.config().nodes.at("edge-" + std::to_string(number)).listen;
  }

  std::string link_for(const std::string& student) {
    return auth::TokenKeys::load(auth::KeyFolder{cluster_.config().keys.folder}.token_keys())
        .issue_link({student}, std::chrono::system_clock::now() + 1h);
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
  const std::string link = link_for("ada");
  const net::HttpResponse first = exchange(1, link, "11");
  ASSERT_EQ(first.status, 200);
  EXPECT_EQ(exchange(1, link, "12").status, 401);
  EXPECT_EQ(exchange(1, link, "11").body, first.body) << "its answer may have been lost";
  EXPECT_EQ(exchange(2, first.body, "13").status, 401);
  EXPECT_EQ(exchange(2, link, "14").status, 401);
  EXPECT_THAT(Watcher(edge(2), link).last_word(), HasSubstr("only_a_link"));
  EXPECT_TRUE(Watcher(edge(2), first.body).plays_on());
}

TEST_F(SignIns, ALinkOnlySignsInAndNothingElseDoesWithOrWithoutTheStore) {
  const std::string spent = link_for("ada");
  ASSERT_EQ(exchange(1, spent, "1").status, 200);
  for (const bool has_store : {true, false}) {
    if (!has_store) kill("store");
    for (const std::string& link : {spent, link_for("ada")}) {
      for (const char* path : {"/v1/lectures/7/captions", "/v1/lectures/7/start", "/v1/lectures"})
        EXPECT_THAT(ask(edge(2), path, link).headers["www-authenticate"], HasSubstr("only_a_link"));
      EXPECT_THAT(Watcher(edge(2), link).last_word(), HasSubstr("only_a_link"));
    }
    EXPECT_THAT(exchange(2, token_for({"ada"}), "1").headers["www-authenticate"],
                HasSubstr("not_a_link"));
  }
}

TEST_F(SignIns, AConnectionStartsNothingOnceItsTokenHasExpired) {
  const std::string token =
      auth::TokenKeys::load(auth::KeyFolder{cluster_.config().keys.folder}.token_keys())
          .issue_viewer({"ada"}, std::chrono::system_clock::now() + 4s);
  Watcher idle(edge(1), token, R"({"type":"stand_by","lecture":7})");
  wait_until("it has expired", [&] { return ask(edge(1), "/v1/map", token).status == 401; });
  idle.say(kPlay);
  EXPECT_FALSE(idle.plays_on());
}

TEST_F(SignIns, OfTwoWhoOpenALinkTogetherExactlyOneIsSignedIn) {
  for (int round = 0; round < 20; ++round) {
    const std::string link = link_for("ada");
    auto rival = std::async(std::launch::async, [&] { return exchange(2, link, "2").status; });
    const int own = exchange(1, link, "1").status;
    EXPECT_EQ(own + rival.get(), 200 + 401);
  }
}

TEST_F(SignIns, AfterARestoreIntoTheSameStoreANewLinkOpensWhateverItsDate) {
  using nlohmann::json;
  const auto keys =
      auth::read_token_keys(auth::KeyFolder{cluster_.config().keys.folder}.token_keys());
  const auth::TokenKey& key = *auth::signing_key(keys, auth::Audience::kViewer);
  const std::time_t now = std::time(nullptr);
  const auto link_with = [&](json claims) {
    claims.update({{"aud", "convoy"}, {"sub", "ada"}, {"exp", now + 3600}, {"lectures", "all"}});
    claims["link"] = true;
    const json header{{"alg", "HS256"}, {"kid", key.id}};
    const std::string content =
        absl::WebSafeBase64Escape(header.dump()) + "." + absl::WebSafeBase64Escape(claims.dump());
    return content + "." + absl::WebSafeBase64Escape(crypto::hmac_sha256(key.secret, content));
  };
  const std::string used = link_with({{"iat", now}});
  ASSERT_EQ(exchange(1, used, "1").status, 200);
  const std::string backup = folder_.path() / "backup";
  // As in a store that was founded long ago. A cut-off stands throughout.
  operate({"links", "--refuse-until", "2020-01-31T09:00:00Z"});
  operate({"positions", "backup", backup});
  operate({"positions", "restore", backup});
  EXPECT_THAT(operate({"links"}), HasSubstr("up to 2020-01-31T09:00:00Z"));
  EXPECT_EQ(exchange(2, used, "2").status, 401);
  EXPECT_EQ(exchange(1, link_with({{"jti", "undated"}}), "1").status, 401);
  EXPECT_EQ(exchange(1, link_with({{"iat", now - 30 * 24h / 1s}}), "1").status, 200)
      << "the store's clocks are ahead of the platform's";
}

TEST_F(SignIns, ARestoreIntoANewStoreShutsEarlierLinksUntilTheOperatorMovesTheTime) {
  const std::string backup = folder_.path() / "backup";
  const std::string used = link_for("ada");
  const std::string unused = link_for("bob");
  operate({"positions", "backup", backup});
  const std::string sign_in = exchange(1, used, "1").body;
  kill("edge", true);
  kill("store", true);
  cluster_.start_all();
  operate({"links", "--refuse-until", "none"});  // Or the founding alone would shut them.
  operate({"positions", "restore", backup});
  for (const std::string& link : {used, unused})
    EXPECT_THAT(exchange(1, link, "2").headers["www-authenticate"], HasSubstr("old_link"));
  EXPECT_EQ(ask(edge(1), "/v1/map", used).status, 401);
  EXPECT_EQ(ask(edge(1), "/v1/map", sign_in).status, 200);
  EXPECT_EQ(exchange(2, link_for("ada"), "1").status, 200);
  EXPECT_THAT(operate({"links"}), HasSubstr("Links that were issued up to 2"));

  EXPECT_THAT(operate({"links", "--refuse-until", "2020-01-31T10:00:00+01:00"}),
              HasSubstr("up to 2020-01-31T09:00:00Z"));
  EXPECT_EQ(exchange(2, unused, "3").status, 200);
}

TEST_F(SignIns, AStoreThatIsNewOrHasLostItsDisksShutsEarlierLinksWithNoRestore) {
  const auto expect_shut_after = [&](const std::function<void()>& loss) {
    const std::string used = link_for("ada");
    ASSERT_EQ(exchange(1, used, "1").status, 200);
    kill("edge", true);
    loss();
    cluster_.start_all();
    EXPECT_THAT(exchange(2, used, "2").headers["www-authenticate"], HasSubstr("old_link"));
  };
  expect_shut_after([&] { kill("store", true); });
  expect_shut_after([&] {
    std::vector<std::string> lost = cluster_.probe().names("store");
    lost.pop_back();
    for (const std::string& name : lost) cluster_.stop(name);
    for (const std::string& name : lost)
      std::filesystem::remove_all(cluster_.config().nodes.at(name).data);
    cluster_.launch(lost);
    wait_until("the loss is accepted", [&] {
      return convoy({"positions", "--config", cluster_.config_file(), "accept-loss"}).exit_code ==
             0;
    });
  });
  const std::string warning = "may open once more";
  EXPECT_THAT(operate({"links", "--refuse-until", "now"}), testing::Not(HasSubstr(warning)));
  EXPECT_THAT(operate({"links", "--refuse-until", "none"}), HasSubstr(warning));
}

TEST_F(SignIns, AcceptingNoLossShutsLinksOnlyIfAnEarlierRunBrokeOff) {
  const std::string first = link_for("ada");
  const std::string second = link_for("bob");
  const std::vector<std::string> stores = cluster_.probe().names("store");
  const auto accept_loss_once_all_serve = [&] {
    wait_until("the store has a quorum", [&] {
      return convoy({"positions", "--config", cluster_.config_file(), "status"}).exit_code == 0;
    });
    operate({"positions", "accept-loss"});
  };
  accept_loss_once_all_serve();
  EXPECT_EQ(exchange(1, first, "1").status, 200);

  for (const std::string& name : stores) {
    if (name != stores.back()) cluster_.stop(name);
  }
  EXPECT_EQ(convoy({"positions", "--config", cluster_.config_file(), "accept-loss"}).exit_code, 2);
  cluster_.start_all();
  accept_loss_once_all_serve();
  EXPECT_THAT(exchange(1, second, "1").headers["www-authenticate"], HasSubstr("old_link"));

  const std::string reissued = link_for("bob");
  accept_loss_once_all_serve();
  EXPECT_EQ(exchange(1, reissued, "1").status, 200);
}

TEST_F(SignIns, ACutOffThatLiesAheadIsNamed) {
  const std::string ahead = "ahead of this machine's clock";
  EXPECT_THAT(operate({"links"}), testing::Not(HasSubstr(ahead)));
  operate({"links", "--refuse-until", "2200-01-31T09:00:00Z"});
  EXPECT_THAT(operate({"links"}), HasSubstr(ahead));
}

TEST_F(SignIns, NoRestoreOpensALinkThatTheStoreRefuses) {
  const std::string backup = folder_.path() / "backup";
  // As under a fast clock, or in a shard that has since lost its orders.
  const Fact latest_of_all{{{UINT64_MAX, 0}}};
  std::string entries;
  store::append_entry(entries, store::encode_key({"\037link cut-offs"}),
                      store::encode_value(latest_of_all));
  const Fact source{{{store::kSourceStore, store::find_layout(cluster_.config()).store}}};
  store::append_entry(entries, store::encode_key(store::kSourceOfBackup),
                      store::encode_value(source));
  store::BackupFileWriter file(backup);
  file.append(entries);
  file.finish();
  const std::string link = link_for("ada");
  operate({"links", "--refuse-until", "now"});
  operate({"positions", "restore", backup, "--without-ledger", "--issuer", "none"});
  EXPECT_THAT(exchange(1, link, "1").headers["www-authenticate"], HasSubstr("old_link"));
}

TEST_F(SignIns, ATokenThatAnEarlierReleaseSpentAsALinkOpensNothingOnceTheFormatIsRaised) {
  const std::string spent = token_for({"ada"});
  const std::string unspent = token_for({"ada"});
  const auto found_as_earlier_releases_did =
      [&](store::Session& session) -> store::Session::Command {
    co_await store::found_store(session, 1);
    const Fact used{{{5, 1}}};
    co_await session.ask(store::key_of_link(auth::name_of_link(spent)), used);
    co_return "";
  };
  kill("edge");
  kill("store");
  for (const std::string& name : cluster_.probe().names("store"))
    std::filesystem::remove_all(cluster_.config().nodes.at(name).data);
  cluster_.launch(cluster_.probe().names("store"));
  store::Console console(cluster_.config());
  console.run(found_as_earlier_releases_did(console.session()));
  cluster_.start_all();
  ASSERT_EQ(ask(edge(1), "/v1/map", spent).status, 200);

  operate({"positions", "raise-format"});
  const auto refuses = [&](int number) {
    return ask(edge(number), "/v1/map", spent).headers["www-authenticate"].find("used_link") !=
           std::string::npos;
  };
  wait_until("both edges refuse it", [&] { return refuses(1) && refuses(2); });
  EXPECT_THAT(Watcher(edge(2), spent).last_word(), HasSubstr("used_link"));
  EXPECT_TRUE(Watcher(edge(2), unspent).plays_on());

  kill("edge");
  kill("store");
  cluster_.launch({"edge-1"});
  wait_until("it answers", [&] { return ask(edge(1), "/v1/map", "").status != 0; });
  EXPECT_TRUE(refuses(1)) << "with no store";
}

TEST_F(SignIns, TheEdgeThatOpenedALinkKeepsItSpentThroughTheLossOfTheStore) {
  std::vector<std::string> links;
  for (int each = 0; each < 30; ++each) {
    links.push_back(link_for("ada"));
    ASSERT_EQ(exchange(1, links.back(), "1").status, 200);
  }
  cluster_.stop("edge-1");
  kill("edge");
  kill("store", true);
  cluster_.launch({"edge-1"});
  wait_until("it answers", [&] { return ask(edge(1), "/v1/map", "").status != 0; });
  EXPECT_EQ(ask(edge(1), "/v1/sign-in", links[0], "2").status, 503) << "with no store";

  cluster_.start_all();
  operate({"links", "--refuse-until", "none"});  // Or the founding alone would shut them.
  EXPECT_EQ(exchange(1, links[1], "2").status, 401);
  store::Console console(cluster_.config());
  console.run(await_records_of(console.session(), links));
  for (const std::string& link : links) EXPECT_EQ(exchange(2, link, "2").status, 401);
  EXPECT_EQ(exchange(2, link_for("ada"), "1").status, 200);
}

TEST_F(SignIns, WithoutAQuorumALinkWaitsAndPlaybackGoesOn) {
  const std::string sign_in = exchange(1, link_for("ada"), "1").body;
  const std::string link = link_for("bob");
  kill("store");
  EXPECT_EQ(ask(edge(1), "/v1/sign-in", link, "1").status, 503);
  EXPECT_TRUE(Watcher(edge(2), sign_in).plays_on());
  EXPECT_TRUE(Watcher(edge(2), token_for({"eve"})).plays_on());
  EXPECT_EQ(ask(edge(2), "/v1/lectures", token_for({"eve"})).status, 200);
  cluster_.start_all();
  EXPECT_EQ(exchange(2, link, "2").status, 200);
}

TEST_F(SignIns, ASignOutClosesOneStudentsConnectionsAtEveryEdge) {
  const std::string token = token_for({"ada"});
  const std::string link = link_for("ada");
  Watcher embedded(edge(1), token);
  Watcher signed_in(edge(2), exchange(1, link_for("ada"), "1").body);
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
  const std::string link = link_for("eve");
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

// Under a ballot that outranks the store's own choice.
store::Session::Command choose_as_031_did(store::Session& session) {
  co_await session.find_layout();
  const store::IssuerId issuer = store::id_of_issuer("https://old");
  Fact choice;
  choice.entries[store::issuer_ballot(store::kChosenRound + 1, issuer, true)] = issuer;
  const std::optional<store::Written> written = choice;
  const PositionKey copy = store::copy_of_first_issuer(session.layout(), 0, {}).key;
  co_await session.ask(store::kFirstIssuer, written);
  co_await session.ask(copy, written);
  co_return "";
}

TEST_F(SignIns, AnEdgeWithNoIssuerEndsUntilItIsToldWhoseAStoresPlainIdsAre) {
  kill("edge");
  store::Console console(cluster_.config());
  console.run(choose_as_031_did(console.session()));
  const Outcome outcome = convoy({"edge", "--name", "edge-1", "--config", cluster_.config_file()});
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.errors, HasSubstr("platform.former_issuer"));
  cluster_.config().platform.former_issuer = "none";
  cluster_.launch({"edge-1"});
  wait_until("it has read a place", [&] {
    return testing::Value(ask(edge(1), "/v1/lectures/7/start", token_for({"ada"})).body,
                          HasSubstr("places"));
  });
}

TEST_F(SignIns, RetiringAKeyClosesTheConnectionsThatRestOnIt) {
  const auth::KeyFolder keys{cluster_.config().keys.folder};
  const std::string old_key = auth::read_token_keys(keys.token_keys()).back().id;
  const std::string old_link = link_for("ada");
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
