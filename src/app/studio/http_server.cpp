#include "app/studio/http_server.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <list>
#include <thread>

#include "adapters/net/http_codec.h"
#include "base/config/config.h"

namespace convoy::studio {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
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
  Stream(tcp::socket accepted, const tcp& protocol, const std::stop_token& stop)
      : socket_(io_, protocol, accepted.release()), stop_(stop) {
    socket_.set_option(tcp::no_delay(true));
  }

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
    while (!io_.stopped()) {
      if (stop_.stop_requested() || Clock::now() > deadline_) socket_.close();
      io_.run_for(100ms);
    }
    return count;
  }

  asio::io_context io_{1};
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  std::stop_token stop_;
  Clock::time_point deadline_;
};

// One request.
class Exchange final : public Body {
 public:
  Exchange(Stream& stream, boost::beast::flat_buffer& unread) : stream_(stream), unread_(unread) {
    parser_.header_limit(net::kMaxHttpHeaderBytes);
    parser_.body_limit(std::numeric_limits<std::uint64_t>::max());
  }

  std::optional<net::HttpRequest> read_header() {
    stream_.allow(kTimeForHeader);
    while (!parser_.is_header_done()) {
      if (!advance()) return std::nullopt;
    }
    const auto& header = parser_.get();
    const std::string_view target = header.target();
    const std::size_t mark = target.find('?');
    net::HttpRequest request{.method = header.method_string(),
                             .path = std::string(target.substr(0, mark))};
    if (mark != std::string_view::npos) request.query = net::parse_form(target.substr(mark + 1));
    for (const auto& field : header) {
      request.headers.emplace(boost::to_lower_copy(std::string(field.name_string())),
                              field.value());
    }
    awaits_consent_ = request.header("expect") == "100-continue";
    return request;
  }

  std::optional<std::uint64_t> length() const override {
    const auto stated = parser_.content_length();
    return stated ? std::optional(*stated) : std::nullopt;
  }

  std::string read(std::size_t most) override {
    stream_.allow(net::kExchangeTimeout);
    if (std::exchange(awaits_consent_, false)) stream_.write("HTTP/1.1 100 Continue\r\n\r\n");
    std::string bytes(std::min<std::uint64_t>(most, length().value_or(most)), '\0');
    auto& room = parser_.get().body();
    room = {.data = bytes.data(), .size = bytes.size()};
    while (!done() && room.size > 0 && advance()) stream_.allow(net::kExchangeTimeout);
    bytes.resize(bytes.size() - room.size);
    return bytes;
  }

  bool done() const override { return parser_.is_done(); }

  // False if the connection is over.
  bool answer(const net::HttpResponse& response) {
    const bool stays = done() && parser_.keep_alive();
    http::response<http::empty_body> header(static_cast<http::status>(response.status), 11);
    for (const auto& [name, value] : response.headers) header.set(name, value);
    header.set("Access-Control-Allow-Origin", "*");
    header.set("Access-Control-Expose-Headers", "*");
    header.set("Cache-Control", "no-store");
    header.set("X-Content-Type-Options", "nosniff");
    header.keep_alive(stays);
    if (header.result() != http::status::no_content) {
      header.set(http::field::content_type, response.content_type);
      header.content_length(response.content().size());
    }
    std::ostringstream text;
    text << header.base();
    if (parser_.get().method() != http::verb::head) text << response.content();
    stream_.allow(net::kExchangeTimeout);
    if (!stream_.write(text.view())) return false;
    stream_.allow(kLinger);
    while (!done() && !broken_) stream_.read_some(unread_.prepare(kReadBytes), broken_);
    return stays;
  }

 private:
  bool advance() {
    error_code error = http::error::need_more;
    if (unread_.size() > 0 && !broken_) unread_.consume(parser_.put(unread_.data(), error));
    if (error != http::error::need_more) {
      if (error != http::error::need_buffer) broken_ = error;
    } else if (!broken_) {
      unread_.commit(stream_.read_some(unread_.prepare(kReadBytes), broken_));
    }
    return !broken_;
  }

  Stream& stream_;
  boost::beast::flat_buffer& unread_;
  http::request_parser<http::buffer_body> parser_;
  error_code broken_;
  bool awaits_consent_ = false;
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
        if (connections.size() == kMostConnections) continue;
        connections.push_back(
            std::async(std::launch::async, &State::serve, this, std::move(socket), stop));
      } catch (const std::exception&) {
        std::this_thread::sleep_for(10ms);  // Out of descriptors or threads, or stopping.
      }
    }
  }

  void serve(tcp::socket socket, const std::stop_token& stop) const {
    Stream stream(std::move(socket), endpoint_.protocol(), stop);
    stream.allow(kTimeForHeader);
    if (tls_ && !stream.begin_tls(tls_)) return;
    for (boost::beast::flat_buffer unread;;) {
      Exchange exchange(stream, unread);
      const auto request = exchange.read_header();
      if (!request || !exchange.answer(handler_(*request, exchange))) return;
    }
  }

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
