// A sender for benchmarks/fanout on Beast's WebSocket stream and Asio's TLS stream, with a queue
// for each viewer. Not adopted: see journal/transport.md.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <deque>

#include "adapters/net/event_loop.h"
#include "fanout/sender.h"

namespace convoy::fanout {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

template <typename Stream>
class Viewer {
 public:
  explicit Viewer(Stream stream) : socket_(std::move(stream)) {}

  // Returns the viewer's stream.
  std::size_t shake_hands() {
    beast::flat_buffer buffer;
    beast::http::request<beast::http::empty_body> request;
    beast::http::read(socket_.next_layer(), buffer, request);
    socket_.accept(request);
    socket_.binary(true);
    socket_.auto_fragment(false);
    socket_.async_read(input_, [](beast::error_code /*error*/, std::size_t /*bytes*/) {});
    const std::string target = request.target();
    return std::stoul(target.substr(target.find('=') + 1));
  }

  // Requires a message that is in one part.
  void send(Bytes message) {
    queue_.push_back(std::move(message));
    if (queue_.size() == 1) write_front();
  }

 private:
  void write_front() {
    const std::string_view whole = queue_.front()->part_from(0);
    socket_.async_write(asio::buffer(whole), [this](auto error, std::size_t /*bytes*/) {
      queue_.pop_front();
      if (!error && !queue_.empty()) write_front();
    });
  }

  beast::websocket::stream<Stream, false> socket_;
  beast::flat_buffer input_;
  std::deque<Bytes> queue_;
};

template <typename Wrap>
void serve(const SenderSettings& settings, Wrap wrap) {
  asio::io_context io(1);
  asio::ip::tcp::acceptor acceptor(
      io, {asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(settings.port)});
  using Connected = Viewer<std::invoke_result_t<Wrap, Socket>>;
  std::vector<std::vector<std::unique_ptr<Connected>>> viewers(settings.feed.streams);
  for (std::size_t count = 0; count < settings.viewers; ++count) {
    Socket socket = acceptor.accept(io);
    socket.set_option(asio::ip::tcp::no_delay(true));
    auto viewer = std::make_unique<Connected>(wrap(std::move(socket)));
    const std::size_t stream = viewer->shake_hands();
    viewers.at(stream).push_back(std::move(viewer));
  }
  Feed feed(settings.feed, [&](std::size_t stream, const Bytes& message) {
    const Bytes whole = make_bytes(message->joined());
    for (const auto& viewer : viewers[stream]) viewer->send(whole);
  });
  run_turns([&](Time now) {
    const Time next = feed.poll(now);
    io.poll();
    return next;
  });
}

void send_through_beast(const SenderSettings& settings) {
  if (!settings.tls) return serve(settings, [](Socket socket) { return socket; });
  asio::ssl::context tls(asio::ssl::context::tls_server);
  tls.use_certificate_chain_file(settings.tls->certificate());
  tls.use_private_key_file(settings.tls->private_key(), asio::ssl::context::pem);
  serve(settings, [&](Socket socket) {
    asio::ssl::stream<Socket> stream(std::move(socket), tls);
    stream.handshake(asio::ssl::stream_base::server);
    return stream;
  });
}

}  // namespace
}  // namespace convoy::fanout

int main(int argc, char** argv) {
  return convoy::fanout::sender_main(argc, argv, convoy::fanout::send_through_beast);
}
