// Times the steps that a viewer's bytes cannot avoid, each by itself, for the rooflines of
// docs/viewer-cost.md. Prints microseconds of processor time as one line of JSON.

#include <arpa/inet.h>
#include <isa-l/crc.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cmath>
#include <cstring>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "adapters/crypto/aes_gcm.h"
#include "base/core/invariant.h"

namespace convoy {
namespace {

constexpr std::size_t kFrameBytes = 7500;
constexpr std::size_t kFramesInSecond = 25;
constexpr std::size_t kDeliveryBytes = 64 << 10;
constexpr std::size_t kFramesBeyondCache = (512 << 20) / kFrameBytes;
constexpr int kRounds = 2000;

double thread_micros() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

double micros_for(std::size_t times, auto step) {
  const double start = thread_micros();
  for (std::size_t count = 0; count < kRounds * times; ++count) step(count);
  return (thread_micros() - start) / kRounds;
}

std::array<int, 2> connected_sockets() {
  sockaddr_in address{AF_INET, 0, in_addr{htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  const int dialler = ::socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  ::setsockopt(dialler, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(dialler, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  invariant(::bind(listener, name, size) == 0 && ::listen(listener, 1) == 0 &&
                ::getsockname(listener, name, &size) == 0 && ::connect(dialler, name, size) == 0,
            "loopback works");
  return {dialler, ::accept(listener, nullptr, nullptr)};
}

// The sender's time and the receiver's, for a second of one stream.
std::pair<double, double> cross_node_link() {
  const auto [from, to] = connected_sockets();
  double receiving = 0;
  std::jthread receiver([&, socket = to] {
    std::string space(kDeliveryBytes, '\0');
    receiving =
        micros_for(1, [&](auto) { ::recv(socket, space.data(), space.size(), MSG_WAITALL); });
  });
  const std::string delivery(kDeliveryBytes, 'x');
  const double sending = micros_for(
      1, [&, socket = from](auto) { ::send(socket, delivery.data(), delivery.size(), 0); });
  receiver.join();
  const double deliveries = static_cast<double>(kFramesInSecond * kFrameBytes) / kDeliveryBytes;
  return {sending * deliveries, receiving * deliveries};
}

void measure() {
  std::string frame(kFrameBytes, 'x');
  std::string sealed(kFrameBytes + crypto::AesGcm::kTagBytes, '\0');
  std::string memory(kFramesBeyondCache * kFrameBytes, 'y');
  const auto cold = [&](std::size_t count) {
    return memory.data() + count * 7919 % kFramesBeyondCache * kFrameBytes;
  };
  const crypto::AesGcm cipher(std::string(16, 'k'));
  const auto [sending, receiving] = cross_node_link();
  const auto in_second = [](auto step) { return micros_for(kFramesInSecond, step); };

  nlohmann::ordered_json result;
  result["cipher"] = in_second([&](auto) { cipher.seal({}, {}, frame, sealed.data()); });
  result["checksum"] = in_second([&](auto) {
    crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(frame.data()), kFrameBytes);
  });
  result["copy_to_memory"] =
      in_second([&](auto count) { std::memcpy(cold(count), frame.data(), kFrameBytes); });
  result["copy_from_memory"] =
      in_second([&](auto count) { std::memcpy(frame.data(), cold(count), kFrameBytes); });
  result["node_link_sender"] = sending;
  result["node_link_receiver"] = receiving;
  result["one_wake_up"] = micros_for(1, [](auto) { ::usleep(500); });
  for (auto& micros : result) micros = std::round(micros.get<double>() * 10) / 10;
  std::cout << result << '\n';
}

}  // namespace
}  // namespace convoy

int main() {
  try {
    convoy::measure();
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "roofline: " << error.what() << '\n';
    return 2;
  }
}
