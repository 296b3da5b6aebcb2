#include "adapters/etcd/etcd_gateway.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "adapters/auth/certificate.h"
#include "tools/local/node_probe.h"
#include "tools/local/ports.h"
#include "tools/local/process.h"
#include "tools/local/scratch_folder.h"

namespace convoy {
namespace {

constexpr std::string_view kSecret = "the cluster's secret";

// A real etcd, behind a first endpoint at which nothing listens.
class RealEtcd : public testing::Test {
 protected:
  static Address address(int port) { return "127.0.0.1:" + std::to_string(port); }

  void SetUp() override {
    ASSERT_FALSE(ask<std::string>([&](auto reply) { gateway.get("k", reply); }));
    ASSERT_EQ(answer<std::string>([&](auto reply) { gateway.get("k", reply); }), "");
  }

  template <typename Value>
  std::optional<Value> ask(const std::function<void(Etcd::Reply<Value>)>& call) {
    std::optional<Value> result;
    call([&](std::optional<Value> value) {
      result = std::move(value);
      loop.stop();
    });
    loop.run();
    return result;
  }

  // Asks again, as a director would, while etcd is starting or too busy to answer.
  template <typename Value>
  Value answer(const std::function<void(Etcd::Reply<Value>)>& call) {
    for (const Time deadline = net::EventLoop::now() + 60s; net::EventLoop::now() < deadline;) {
      if (const auto result = ask<Value>(call)) return *result;
      std::this_thread::sleep_for(20ms);
    }
    throw std::runtime_error("etcd does not answer");
  }

  Etcd::Lease grant(Duration lifetime) {
    return answer<Etcd::Lease>([&](auto reply) { gateway.grant(lifetime, reply); });
  }
  bool keep_alive(Etcd::Lease lease) {
    return answer<bool>([&](auto reply) { gateway.keep_alive(lease, reply); });
  }
  std::string claim(const std::string& name, Etcd::Lease lease) {
    return answer<std::string>([&](auto reply) { gateway.claim("k", name, lease, reply); });
  }
  void revoke(Etcd::Lease lease) {
    const auto result = net::fetch_blocking({.method = "POST",
                                             .url = client_url + "/v3/lease/revoke",
                                             .body = R"({"ID":")" + std::to_string(lease) + R"("})",
                                             .timeout = 60s});
    ASSERT_TRUE(result.response && result.response->status == 200);
  }

  local::ScratchFolder folder;
  local::PortPool ports{static_cast<std::size_t>(getpid())};
  int port = ports.take_pair();
  std::string client_url = "http://" + address(port);
  std::string peer_url = "http://" + address(port + 1);
  local::Process etcd{
      {"etcd", "--data-dir=" + (folder.path() / "data").string(),
       "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
       "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
       "--initial-cluster=default=" + peer_url},
      folder.path() / "etcd.log"};
  net::EventLoop loop;
  Address dead = address(ports.take_pair());
  EtcdGateway gateway{loop, {dead, address(port)}, kSecret};
};

TEST_F(RealEtcd, NamesAMemberThatStaysSilent) {
  const Time deadline = net::EventLoop::now() + 60s;
  while (gateway.silent_members() != std::vector{dead}) {
    ASSERT_LT(net::EventLoop::now(), deadline);
    answer<std::string>([&](auto reply) { gateway.get("k", reply); });
    std::this_thread::sleep_for(100ms);
  }
}

TEST_F(RealEtcd, StoresAnyBytes) {
  const std::string value("\0\xff\"\n", 4);
  answer<bool>([&](auto reply) { gateway.put("k", value, reply); });
  EXPECT_EQ(answer<std::string>([&](auto reply) { gateway.get("k", reply); }), value);
}

TEST_F(RealEtcd, GivesAKeyToOneHolderUntilItsLeaseEnds) {
  const Etcd::Lease first = grant(600s);
  const Etcd::Lease rival = grant(600s);
  EXPECT_EQ(claim("a", first), "a");
  EXPECT_EQ(claim("b", rival), "a");
  EXPECT_TRUE(keep_alive(first));

  // The holder restarts, and moves the key to its new lease.
  const Etcd::Lease second = grant(600s);
  EXPECT_EQ(claim("a", second), "a");
  revoke(first);
  EXPECT_FALSE(keep_alive(first));
  EXPECT_EQ(claim("b", rival), "a");

  revoke(second);
  EXPECT_EQ(claim("b", rival), "b");
}

TEST_F(RealEtcd, WhatIsWrittenWithoutTheSecretCountsForNothing) {
  EtcdGateway stranger(loop, {address(port)}, "another secret");
  answer<bool>([&](auto reply) { stranger.put("k", "forged", reply); });
  EXPECT_EQ(answer<std::string>([&](auto reply) { gateway.get("k", reply); }), "");
  EXPECT_EQ(claim("a", grant(600s)), "a");
}

using KnownBugOfEtcd = RealEtcd;

TEST_F(KnownBugOfEtcd, WhoeverReachesAnOpenEtcdCanVoidAValue) {
  answer<bool>([&](auto reply) { gateway.put("k", "an order", reply); });
  ASSERT_EQ(answer<std::string>([&](auto reply) { gateway.get("k", reply); }), "an order");
  EtcdGateway stranger(loop, {address(port)}, "another secret");
  answer<bool>([&](auto reply) { stranger.put("k", "forged", reply); });
  EXPECT_EQ(answer<std::string>([&](auto reply) { gateway.get("k", reply); }), "")
      << "it is mended";
}

// The first call of a gateway that gives an answer, or names `trouble`.
bool is_answered(net::EventLoop& loop, EtcdGateway& gateway, std::string_view trouble) {
  for (const Time deadline = net::EventLoop::now() + 60s; net::EventLoop::now() < deadline;) {
    bool answered = false;
    gateway.get("k", [&](const std::optional<std::string>& value) {
      answered = value.has_value();
      loop.stop();
    });
    loop.run();
    if (answered || gateway.trouble().find(trouble) != std::string::npos) return answered;
    std::this_thread::sleep_for(20ms);
  }
  throw std::runtime_error(gateway.trouble());
}

TEST_F(RealEtcd, IsNotUsedIfItStartedAloneInsteadOfWithTheOthers) {
  EtcdGateway of_three(
      loop, {address(port), address(ports.take_pair()), address(ports.take_pair())}, kSecret);
  EXPECT_FALSE(is_answered(loop, of_three, "is in a cluster of 1, and cluster.etcd lists 3"));
}

TEST(EtcdMembers, OfDifferentClustersAreNotUsed) {
  net::EventLoop loop;
  std::vector<Address> endpoints;
  for (const std::string id : {"1", "2"}) {
    endpoints.push_back(loop.listen_http("127.0.0.1:0", [id](auto&, const net::HttpReply& reply) {
      reply({.body = R"({"members":[{},{},{}],"header":{"cluster_id":")" + id + R"("}})"});
    }));
  }
  EtcdGateway gateway(loop, endpoints, kSecret);
  while (gateway.trouble().empty()) is_answered(loop, gateway, "different clusters");
  EXPECT_FALSE(is_answered(loop, gateway, "different clusters"));
}

TEST(EtcdOverTls, ServesOnlyAClientWithACertificateFromItsAuthority) {
  const local::ScratchFolder folder;
  const auth::ClusterAuthority authority(std::string(32, 's'));
  const auth::Certificate issued = authority.issue({"127.0.0.1"});
  const std::string trusted = folder.path() / "authority.crt";
  const std::string own = folder.path() / "own.pem";
  std::ofstream(trusted) << authority.certificate();
  std::ofstream(own) << issued.private_key << issued.certificate;
  local::PortPool ports{static_cast<std::size_t>(getpid())};
  const int port = ports.take_pair();
  const Address address = "127.0.0.1:" + std::to_string(port);
  const std::string peer = "http://127.0.0.1:" + std::to_string(port + 1);
  const local::Process etcd(
      {"etcd", "--data-dir=" + (folder.path() / "data").string(),
       "--listen-client-urls=https://" + address, "--advertise-client-urls=https://" + address,
       "--listen-peer-urls=" + peer, "--initial-advertise-peer-urls=" + peer,
       "--initial-cluster=default=" + peer, "--cert-file=" + own, "--key-file=" + own,
       "--trusted-ca-file=" + trusted, "--client-cert-auth"},
      folder.path() / "etcd.log");
  net::EventLoop loop;
  EtcdGateway known(loop, {address}, kSecret,
                    net::make_identified_client_tls(trusted, net::identity_in(own, own)));
  EXPECT_TRUE(is_answered(loop, known, "never"));
  EtcdGateway stranger(loop, {address}, kSecret, net::make_client_tls(trusted));
  EXPECT_FALSE(is_answered(loop, stranger, "failed"));

  Config config;
  config.cluster.etcd = {address};
  config.etcd.authority = trusted;
  config.etcd.certificate = config.etcd.private_key = own;
  EXPECT_TRUE(local::NodeProbe(config).stats("etcd-1").has_value());
}

}  // namespace
}  // namespace convoy
