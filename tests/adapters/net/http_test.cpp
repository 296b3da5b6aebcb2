#include "adapters/net/fixture.h"
#include "adapters/net/raw_socket.h"

namespace convoy::net {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

struct Http : testing::Test {
  EventLoop loop{{.handshake_timeout = 60s}};
  std::vector<HttpRequest> requests;
  std::function<void(HttpReply)> answer = [](const HttpReply& reply) { reply({.body = "hello"}); };
  HttpHandler handler = [this](const HttpRequest& request, HttpReply reply) {
    requests.push_back(request);
    answer(std::move(reply));
  };
  Address address = loop.listen_http(kFreePort, handler);

  HttpResult fetch(HttpCall call) {
    if (call.timeout == HttpCall().timeout) call.timeout = 60s;
    return run_beside(loop, [&] { return fetch_blocking(call); });
  }

  HttpResponse get(HttpCall call) {
    const HttpResult result = fetch(std::move(call));
    EXPECT_EQ(result.error, "");
    return result.response.value_or(HttpResponse{.status = 0});
  }

  std::string exchange(const std::string& bytes) {
    return run_beside(loop, [&] {
      const RawSocket socket(address);
      socket.send(bytes);
      return socket.receive_until_closed();
    });
  }
};

TEST_F(Http, CallsShareAKeptConnectionAndReplaceOneThatHasClosed) {
  LinkId kept = 0;
  const auto link_of_call = [&] {
    std::optional<HttpResult> result;
    loop.fetch(
        {.url = "http://" + address + "/", .timeout = 60s},
        [&](HttpResult answered) { result = std::move(answered); }, &kept);
    run_until(loop, [&] { return result.has_value(); });
    EXPECT_EQ(result.value().response.value().body, "hello");
    return kept;
  };
  const LinkId first = link_of_call();
  EXPECT_EQ(link_of_call(), first);
  EXPECT_EQ(link_of_call(), first);
  loop.reset(first);
  run_until(loop, [&] { return loop.counters().http.connections == 0; });
  EXPECT_NE(link_of_call(), first);
  EXPECT_EQ(requests.size(), 4);
}

TEST_F(Http, DecodesTheRequestAndCarriesALateLargeReply) {
  answer = [&](const HttpReply& reply) {
    loop.post([reply] { reply({.status = 201, .body = patterned(5'000'000)}); });
  };
  const HttpResponse response =
      get({.method = "POST",
           .url = "http://" + address + "/a%20b?x=" + percent_encode("1&2 +") + "&flag",
           .headers = {{"Authorization", "bearer abc"}},
           .body = "content"});
  EXPECT_EQ(response.status, 201);
  EXPECT_TRUE(response.body == patterned(5'000'000));
  EXPECT_FALSE(response.headers.contains("access-control-allow-origin"));
  const HttpRequest& request = requests.at(0);
  EXPECT_EQ(request.method, "POST");
  EXPECT_EQ(request.path, "/a b");
  EXPECT_EQ(request.query, (HttpFields{{"x", "1&2 +"}, {"flag", ""}}));
  EXPECT_EQ(request.bearer_token(), "abc");
  EXPECT_EQ(request.body, "content");
}

TEST_F(Http, KeepsAConnectionForTheNextRequest) {
  run_beside(loop, [&] {
    const RawSocket socket(address);
    socket.send("HEAD / HTTP/1.1\r\n\r\n");
    EXPECT_THAT(socket.receive_through("\r\n\r\n"), HasSubstr("Content-Length: 5"));
    socket.send("GET / HTTP/1.1\r\n\r\n");
    EXPECT_THAT(socket.receive_through("hello"), StartsWith("HTTP/1.1 200 OK"));
  });
}

// Parts of a megabyte, of which it has `available`.
struct Megabytes : HttpStream {
  Megabytes(int promised, int available) : promised(promised), available(available) {}
  std::uint64_t size() const override { return promised * part.size(); }
  void next(Deliver deliver) override { deliver(++asked <= available ? part : Slice()); }

  const Slice part{patterned(1'000'000)};
  const std::uint64_t promised;
  const int available;
  std::atomic<int> asked = 0;
};

TEST_F(Http, SendsAStreamWholeOrCutsItOff) {
  auto stream = std::make_shared<Megabytes>(2, 2);
  answer = [&](const HttpReply& reply) { reply({.stream = stream}); };
  EXPECT_EQ(get({.method = "HEAD", .url = "http://" + address}).headers["content-length"],
            "2000000");
  EXPECT_TRUE(get({.url = "http://" + address}).body ==
              patterned(1'000'000) + patterned(1'000'000));
  stream = std::make_shared<Megabytes>(2, 1);
  EXPECT_FALSE(fetch({.url = "http://" + address}).response);
}

TEST_F(Http, AStreamIsMadeNoFasterThanItIsReadAndEndsWithItsClient) {
  const auto stream = std::make_shared<Megabytes>(100'000, 100'000);
  answer = [&](const HttpReply& reply) { reply({.stream = stream}); };
  run_beside(loop, [&] {
    {
      const RawSocket socket(address);
      socket.send("GET / HTTP/1.1\r\n\r\n");
      socket.receive_through("\r\n\r\n");
      std::this_thread::sleep_for(100ms);
    }
    while (stream.use_count() > 1) std::this_thread::sleep_for(1ms);
  });
  EXPECT_LT(stream->asked, 50);
}

TEST_F(Http, RefusesBadRequestsBeforeTheHandlerSeesThem) {
  for (const std::string target :
       {"/../x", "/a/%2e%2e/x", "/a/..%2fx", "/a%00", "/%zz", "/?a=%", "x"}) {
    EXPECT_THAT(exchange("GET " + target + " HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  }
  EXPECT_THAT(exchange("\x16\x03\x01 nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  const std::string huge(200'000, 'a');
  for (const std::string& rest :
       {"X: " + huge, "X: " + huge + "\r\n\r\n", std::string("Content-Length: 65537\r\n\r\nabc"),
        "Transfer-Encoding: chunked\r\n\r\n1;" + huge}) {
    EXPECT_THAT(exchange("POST / HTTP/1.1\r\n" + rest), StartsWith("HTTP/1.1 413"));
  }
  EXPECT_TRUE(requests.empty());
}

TEST_F(Http, TurnsAnExceptionIntoAnErrorThatRevealsNothing) {
  answer = [](const HttpReply&) { throw std::runtime_error("private detail"); };
  const HttpResponse response = get({.url = "http://" + address});
  EXPECT_EQ(response.status, 500);
  EXPECT_THAT(response.body, Not(HasSubstr("private")));
}

TEST_F(Http, LetsOtherOriginsReadWhereAskedAndKeepsLineBreaksOutOfHeaders) {
  answer = [](const HttpReply& reply) {
    reply({.headers = {{"Location", "/x\r\nSet-Cookie: a"}}, .allow_any_origin = true});
  };
  HttpResponse response = get({.url = "http://" + address});
  EXPECT_EQ(response.headers["access-control-allow-origin"], "*");
  EXPECT_FALSE(response.headers.contains("set-cookie"));
  response = get({.method = "OPTIONS",
                  .url = "http://" + address,
                  .headers = {{"Access-Control-Request-Method", "GET"}}});
  EXPECT_EQ(response.headers["access-control-allow-headers"], "Authorization, Range");
}

TEST_F(Http, TimesOut) {
  answer = [](const HttpReply&) {};
  EXPECT_THAT(fetch({.url = "http://" + address, .timeout = 30ms}).error, HasSubstr("timed out"));
}

TEST_F(Http, IgnoresAReplyToAClientThatHasGone) {
  HttpReply kept;
  answer = [&](HttpReply reply) { kept = std::move(reply); };
  {
    const RawSocket client(address);
    client.send("GET /left HTTP/1.1\r\n\r\n");
    run_until(loop, [&] { return kept != nullptr; });
    client.abandon();
  }
  run_until(loop, [&] { return loop.counters().http.connections == 0; });
  kept({});
  EXPECT_EQ(loop.counters().http.bytes_sent, 0);
}

TEST_F(Http, LetsGoOfAClientThatClosedInOrderOnceItsReplyIsMade) {
  HttpReply kept;
  answer = [&](HttpReply reply) { kept = std::move(reply); };
  RawSocket(address).send("GET /left HTTP/1.1\r\n\r\n");
  run_until(loop, [&] { return kept != nullptr; });
  kept({});
  run_until(loop, [&] { return loop.counters().http.connections == 0; });
}

TEST_F(Http, NamesWhatIsWrongWithAUrlOrAPort) {
  for (const std::string& url : {address, std::string("http5:\x13"), std::string("http://"),
                                 "http://" + address + "/a b", "http://" + address + "0000/"}) {
    EXPECT_THAT(fetch({.url = url}).error, HasSubstr("not an http or https URL")) << url;
  }
  EXPECT_THAT([&] { loop.listen_http(address, handler); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("already in use")));
}

TEST_F(Http, AcceptsOnlyATrustedCertificateForTheRightHost) {
  const TemporaryKeys keys({"localhost"});
  const TemporaryKeys strangers;
  const Address secure = loop.listen_http(kFreePort, handler, keys.server());
  const std::string by_name = "https://localhost" + secure.substr(secure.find(':'));
  EXPECT_EQ(get({.url = by_name, .tls = keys.client()}).body, "hello");
  EXPECT_THAT(fetch({.url = "https://" + secure, .tls = keys.client()}).error,
              HasSubstr("mismatch"));
  EXPECT_THAT(fetch({.url = by_name, .tls = strangers.client()}).error, HasSubstr("self-signed"));
  EXPECT_THAT(fetch({.url = by_name}).error, HasSubstr("self-signed"));
  Recorder edge;
  const Address viewers = loop.listen_viewers({kFreePort, {}, handler, keys.server()}, edge);
  EXPECT_FALSE(fetch({.url = "http://" + viewers}).response);
  EXPECT_EQ(requests.size(), 1);
  EXPECT_THROW(make_server_tls(keys.certificate(), strangers.private_key()), std::runtime_error);
}

TEST_F(Http, ALoadGeneratorChecksTheServerAsStrictly) {
  const TemporaryKeys keys({"localhost"});
  const TemporaryKeys strangers;
  const Tls trusting = make_unshared_client_tls(keys.certificate());
  const Tls distrusting = make_unshared_client_tls(strangers.certificate());
  EventLoop both({.handshake_threads = 0});
  const Address secure = both.listen_http(kFreePort, handler, keys.server());
  const auto error_of = [&](const std::string& host, const Tls& tls) {
    std::optional<std::string> error;
    both.fetch({.url = "https://" + host + secure.substr(secure.find(':')), .tls = tls},
               [&](const HttpResult& result) { error = result.error; });
    run_until(both, [&] { return error.has_value(); });
    return error.value_or("no answer");
  };
  EXPECT_EQ(error_of("localhost", trusting), "");
  EXPECT_THAT(error_of("127.0.0.1", trusting), HasSubstr("mismatch"));
  EXPECT_THAT(error_of("localhost", distrusting), HasSubstr("self-signed"));
}

TEST_F(Http, PresentsARenewedCertificateOnceBothFilesAreThere) {
  const TemporaryKeys keys;
  const TemporaryKeys renewed;
  const Tls trusts_old = keys.client();
  const std::string url = "https://" + loop.listen_http(kFreePort, handler, keys.server());
  const auto install = [](const auto& from, const auto& to) {
    const auto later = last_write_time(to) + 1s;
    copy_file(from, to, std::filesystem::copy_options::overwrite_existing);
    last_write_time(to, later);
  };
  install(renewed.certificate(), keys.certificate());
  EXPECT_EQ(get({.url = url, .tls = trusts_old}).body, "hello");
  install(renewed.private_key(), keys.private_key());
  EXPECT_EQ(get({.url = url, .tls = renewed.client()}).body, "hello");
}

TEST_F(Http, PresentsARenewedCertificateThatBecomesUsableWithItsTimeUnchanged) {
  const TemporaryKeys keys;
  const TemporaryKeys renewed;
  const Tls trusts_old = keys.client();
  const std::string url = "https://" + loop.listen_http(kFreePort, handler, keys.server());
  const auto overwrite = std::filesystem::copy_options::overwrite_existing;
  copy_file(renewed.certificate(), keys.certificate(), overwrite);
  resize_file(keys.private_key(), 0);
  const auto time = last_write_time(keys.private_key());
  EXPECT_EQ(get({.url = url, .tls = trusts_old}).body, "hello");
  copy_file(renewed.private_key(), keys.private_key(), overwrite);
  last_write_time(keys.private_key(), time);
  EXPECT_EQ(get({.url = url, .tls = renewed.client()}).body, "hello");
}

TEST_F(Http, LeavesOptionsToTheHandlerUnlessABrowserAsksBeforeItsRequest) {
  const std::string url = "http://" + loop.listen_http(kFreePort, [](auto&, auto reply) {
    reply(text_response(503, "draining"));
  });
  EXPECT_EQ(get({.method = "OPTIONS", .url = url + "/readyz"}).status, 503);
}

TEST_F(Http, KnowsALoopbackPeerOfIpv4AtAnIpv6Port) {
  Recorder edge;
  const Address both =
      loop.listen_viewers({"[::]:0", [](std::string_view) { return Grant{"ada"}; }, handler}, edge);
  const Address over_ipv4 = "127.0.0.1" + both.substr(both.rfind(':'));
  get({.url = "http://" + over_ipv4});
  EXPECT_TRUE(requests.at(0).is_confidential);
  Recorder player;
  loop.dial_edge(over_ipv4, "token", "", player);
  run_until(loop, [&] { return !edge.opened.empty(); });
  EXPECT_EQ(loop.peer_host(edge.opened.at(0)), "127.0.0.1");
}

TEST(Certificates, TellWhenTheyExpire) {
  const auto left = certificate_expiry(TemporaryKeys().server()) - std::chrono::system_clock::now();
  EXPECT_EQ(std::chrono::round<std::chrono::days>(left).count(), 824);
}

}  // namespace
}  // namespace convoy::net
