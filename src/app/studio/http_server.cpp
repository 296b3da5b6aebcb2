#include "app/studio/http_server.h"

#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <future>
#include <list>
#include <thread>

#include "adapters/net/http_codec.h"
#include "app/studio/call.h"
#include "app/studio/open_sockets.h"
#include "base/config/config.h"

namespace convoy::studio {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMostConnections = 500;
constexpr std::size_t kReadBytes = 64 << 10;
constexpr Duration kTimeForHeader = 10s;
// Closing on unread bytes resets the connection, which could cost the client its answer.
constexpr Duration kLinger = 2s;

// A socket, perhaps with TLS, whose blocking calls end at a deadline.
class Stream {
 public:
  Stream(tcp::socket accepted, const tcp& protocol) : socket_(io_, protocol, accepted.release()) {
    socket_.set_option(tcp::no_delay(true));
  }

  tcp::socket& socket() { return socket_; }
  void allow(Duration time) { deadline_ = Clock::now() + time; }

  bool begin_tls(const net::Tls& settings) {
    auto& tls = tls_.emplace(socket_, SSL_new(settings.get()));
    error_code error;
    wait(error, [&](auto done) {
      tls.async_handshake(asio::ssl::stream_base::server, [done](error_code its) { done(its, 0); });
    });
    return !error;
  }

  std::size_t read_some(asio::mutable_buffer bytes, error_code& error) {
    return wait(error, [&](auto done) {
      tls_ ? tls_->async_read_some(bytes, done) : socket_.async_read_some(bytes, done);
    });
  }

  bool write(std::string_view text) {
    error_code error;
    wait(error, [&, bytes = asio::buffer(text)](auto done) {
      tls_ ? asio::async_write(*tls_, bytes, done) : asio::async_write(socket_, bytes, done);
    });
    return !error;
  }

 private:
  std::size_t wait(error_code& error, const auto& begin) {
    std::size_t count = 0;
    io_.restart();
    begin([&](error_code its_error, std::size_t its_count) {
      error = its_error;
      count = its_count;
    });
    io_.run_until(deadline_);
    if (!io_.stopped()) {
      ::shutdown(socket_.native_handle(), SHUT_RDWR);
      io_.run();
    }
    return count;
  }

  asio::io_context io_{1};
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  Clock::time_point deadline_;
};

// One request.
class Exchange final : public Body {
 public:
  Exchange(Stream& stream, boost::beast::flat_buffer& unread) : stream_(stream), unread_(unread) {}

  // Nothing if the connection is over. It answers a bad head itself.
  std::optional<net::HttpRequest> read_head() {
    stream_.allow(kTimeForHeader);
    while (!parser_.has_head() && advance()) {
    }
    if (broken_) return std::nullopt;
    if (parser_.state() == net::ParseState::kTooLarge) {
      answer(refuse({431, "too_large", "a request may have 16 KiB of headers"}));
      return std::nullopt;
    }
    auto request =
        parser_.state() == net::ParseState::kMalformed ? std::nullopt : parser_.take_request();
    if (!request) {
      answer(refuse({400, "invalid", "this is not a valid HTTP request"}));
      return std::nullopt;
    }
    awaits_consent_ = request->header("expect") == "100-continue";
    head_only_ = request->method == "HEAD";
    keep_alive_ = parser_.keep_alive();
    return request;
  }

  std::optional<std::uint64_t> length() const override { return parser_.stated_length(); }

  std::string read(std::size_t most) override {
    stream_.allow(net::kExchangeTimeout);
    if (std::exchange(awaits_consent_, false)) stream_.write("HTTP/1.1 100 Continue\r\n\r\n");
    std::string bytes = std::move(surplus_);
    while (bytes.size() < most && advance()) {
      bytes += parser_.take_body_part();
      stream_.allow(net::kExchangeTimeout);
    }
    surplus_ = bytes.substr(std::min(most, bytes.size()));
    bytes.resize(bytes.size() - surplus_.size());
    return bytes;
  }

  bool done() const override {
    return parser_.state() == net::ParseState::kDone && surplus_.empty();
  }

  // False if the connection is over.
  bool answer(net::HttpResponse response) {
    const bool stays = done() && keep_alive_;
    response.allow_any_origin = true;
    response.headers["Access-Control-Expose-Headers"] = "*";
    response.headers["Cache-Control"] = "no-store";
    std::string text = net::format_response_head(response, stays);
    if (!head_only_) text += response.content();
    stream_.allow(net::kExchangeTimeout);
    if (!stream_.write(text)) return false;
    stream_.allow(kLinger);
    while (!done() && !broken_) stream_.read_some(unread_.prepare(kReadBytes), broken_);
    return stays;
  }

 private:
  // False if nothing more will come of this request.
  bool advance() {
    if (broken_ || parser_.state() != net::ParseState::kIncomplete) return false;
    const std::span bytes(static_cast<const char*>(unread_.data().data()), unread_.size());
    const std::size_t used = bytes.empty() ? 0 : parser_.put(bytes);
    unread_.consume(used);
    if (used == 0 && parser_.state() == net::ParseState::kIncomplete)
      unread_.commit(stream_.read_some(unread_.prepare(kReadBytes), broken_));
    return true;
  }

  Stream& stream_;
  boost::beast::flat_buffer& unread_;
  net::RequestParser parser_{net::RequestParser::Body::kInParts};
  std::string surplus_;  // Parsed beyond what the handler has asked for.
  error_code broken_;
  bool awaits_consent_ = false;
  bool head_only_ = false;
  bool keep_alive_ = false;
};

tcp::endpoint endpoint_of(asio::io_context& io, const Address& address) {
  const std::string host = boost::trim_copy_if(host_of(address), boost::is_any_of("[]"));
  return *tcp::resolver(io).resolve(host, std::to_string(port_of(address))).begin();
}

}  // namespace

class HttpServer::State {
 public:
  State(const Address& address, net::Tls tls, Handler handler)
      : tls_(std::move(tls)),
        handler_(std::move(handler)),
        endpoint_(endpoint_of(io_, address)),
        acceptor_(io_, endpoint_),
        accepting_(std::bind_front(&State::accept, this)) {}

  ~State() {
    accepting_.request_stop();
    ::shutdown(acceptor_.native_handle(), SHUT_RDWR);
  }

 private:
  void accept(const std::stop_token& stop) {
    std::list<std::future<void>> connections;
    while (!stop.stop_requested()) {
      try {
        tcp::socket socket = acceptor_.accept();
        connections.remove_if(
            [](const auto& one) { return one.wait_for(0s) == std::future_status::ready; });
        // One that was broken to make room keeps its thread for as long as its handler hangs.
        if (connections.size() == 2 * kMostConnections) continue;
        auto stream = std::make_unique<Stream>(std::move(socket), endpoint_.protocol());
        connections.push_back(
            std::async(std::launch::async, &State::serve, this, std::move(stream)));
      } catch (const std::exception&) {
        std::this_thread::sleep_for(10ms);  // Out of descriptors or threads, or stopping.
      }
    }
    sockets_.break_all();
  }

  void serve(std::unique_ptr<Stream> stream) {
    OpenSockets::Entry entry(sockets_, stream->socket());
    stream->allow(kTimeForHeader);
    if (tls_ && !stream->begin_tls(tls_)) return;
    for (boost::beast::flat_buffer unread;;) {
      Exchange exchange(*stream, unread);
      const auto request = exchange.read_head();
      if (!request) return;
      entry.set_busy(true);
      net::HttpResponse response = handler_(*request, exchange);
      entry.set_busy(false);
      if (!exchange.answer(std::move(response))) return;
    }
  }

  OpenSockets sockets_{kMostConnections};
  const net::Tls tls_;
  const Handler handler_;
  asio::io_context io_;
  const tcp::endpoint endpoint_;
  tcp::acceptor acceptor_;
  std::jthread accepting_;
};

HttpServer::HttpServer(const Address& address, net::Tls tls, Handler handler)
    : state_(std::make_unique<State>(address, std::move(tls), std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace convoy::studio
