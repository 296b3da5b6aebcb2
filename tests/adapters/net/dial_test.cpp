#include <gtest/gtest.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "adapters/net/address_race.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;
using asio::ip::make_address;
using asio::ip::tcp;

struct Dialling : testing::Test {
  template <typename Value>
  bool await(const std::optional<Value>& value) {
    const auto end = std::chrono::steady_clock::now() + 20s;
    while (!value && io.run_one_until(end) > 0) continue;
    return value.has_value();
  }

  asio::io_context io;
  asio::executor_work_guard<asio::io_context::executor_type> keep_waiting{io.get_executor()};
};

struct Names : Dialling {
  std::optional<Resolver::Addresses> resolve(const std::string& host) {
    const auto found = std::make_shared<std::optional<Resolver::Addresses>>();
    resolver.resolve(host, [found](const Resolver::Addresses& addresses) { *found = addresses; });
    await(*found);
    return *found;
  }

  const Resolver::Addresses known{make_address("192.0.2.1")};
  // Look-ups of "slow", and all but the first of "once", hang until the test ends.
  std::promise<void> end;
  Resolver resolver{io,
                    [ended = end.get_future().share(), known = known,
                     asked = std::make_shared<std::atomic<bool>>()](const std::string& host) {
                      if (host == "slow" || (host == "once" && asked->exchange(true))) ended.wait();
                      return known;
                    },
                    0s};
};

TEST_F(Names, ASlowOneDelaysNoOther) {
  resolver.resolve("slow", [](const Resolver::Addresses&) {});
  EXPECT_EQ(resolve("quick"), known);
}

TEST_F(Names, TheLastAnswerHoldsWhileANewOneIsSlow) {
  for (int count = 0; count < 3; ++count) EXPECT_EQ(resolve("once"), known);
}

TEST_F(Dialling, PassesOverAnAddressThatRefusesAndOneThatIsSilent) {
  const tcp::acceptor good(io, {make_address("127.0.0.1"), 0});
  const std::uint16_t port = good.local_endpoint().port();
  // Linux drops the packets for a port whose queue is full.
  tcp::acceptor silent(io, {make_address("127.0.0.2"), port});
  silent.listen(0);
  tcp::socket filler(io);
  filler.connect(silent.local_endpoint());

  std::optional<int> connected;
  const auto race = std::make_shared<AddressRace>(
      io.get_executor(), port, [&](int socket, const std::string&) { connected = socket; });
  race->start({make_address("127.0.0.3"), make_address("127.0.0.2"), make_address("127.0.0.1")});
  ASSERT_TRUE(await(connected));
  EXPECT_EQ(tcp::socket(io, tcp::v4(), connected.value_or(-1)).remote_endpoint(),
            good.local_endpoint());
}

}  // namespace
}  // namespace convoy::net
