// TlsRecords against a peer that has the keys, so that inputs reach what lies behind the cipher.

#include <sys/socket.h>
#include <unistd.h>

#include "adapters/net/tls_records.h"
#include "base/core/invariant.h"
#include "fuzz/target.h"

namespace convoy::fuzz {
namespace {

using crypto::AesGcm;
using Status = net::Transfer::Status;

constexpr std::size_t kHeaderBytes = 5;
constexpr char kData = 23;
constexpr std::string_view kKeyUpdate("\x18\0\0\x01\0\x16", 6);
const std::string kUp(32, 'u');
const std::string kDown(48, 'd');

std::string sealed(net::TrafficKey& key, std::string_view content_and_type) {
  const std::size_t length = content_and_type.size() + AesGcm::kTagBytes;
  std::string record{kData, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
  record.resize(kHeaderBytes + length);
  key.cipher().seal(key.next_nonce(), {record.data(), kHeaderBytes}, content_and_type,
                    &record[kHeaderBytes]);
  return record;
}

class Peer {
 public:
  explicit Peer(unsigned settings) : first_piece_(1 << (settings >> 4)) {
    invariant(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends_.data()) == 0, "a socket");
    for (unsigned ticket = 0; ticket < (settings >> 1 & 3); ++ticket) {
      arrived_ += sealed(handshakes_key_, {&kData, 1});
    }
    records_.emplace(ends_[0], net::TlsRecords::Start{(settings & 1) != 0, kDown, kUp, arrived_,
                                                      (settings & 8) != 0 ? 2U : 1000U});
  }
  ~Peer() { std::ranges::for_each(ends_, ::close); }

  void send_sealed(std::string_view inner) {
    const std::size_t size = inner.find_last_not_of('\0');
    if (size != std::string_view::npos && inner[size] == kData) sent_ += inner.substr(0, size);
    send(sealed(sending_, inner));
  }
  void update_key() { sending_.update(); }

  void send(std::string_view bytes) {
    for (std::size_t piece = first_piece_; !bytes.empty() && !ended_; piece += piece / 2 + 1) {
      bytes.remove_prefix(net::send_some(ends_[1], bytes.substr(0, piece)).bytes);
      for (net::Transfer transfer; transfer.status == Status::kMoved;) {
        transfer = records_->read(space_, scratch_);
        ended_ = transfer.status == Status::kEnded;
        delivered_.append(space_.data(), transfer.bytes);
      }
    }
    invariant(sent_.starts_with(delivered_), "only sealed data is delivered, in order");
  }

  // Each record must open under the next nonce, so none is used twice.
  void receive(std::string_view message) {
    net::Outbox outbox;
    outbox.push({}, make_bytes(std::string(message)));
    while (outbox.size() + records_->unsent_bytes() > 0) {
      outbox.pop(records_->write(outbox, scratch_).bytes);
      while (const std::size_t bytes = net::receive_some(ends_[1], space_).bytes) {
        arrived_.append(space_.data(), bytes);
      }
    }
    std::string data;
    while (!arrived_.empty()) data += open_next();
    invariant(data == message, "what is written arrives");
  }

 private:
  std::string open_next() {
    const std::string_view bytes = arrived_;
    const std::size_t length = net::read_big_endian(bytes.substr(3, 2));
    std::string inner(length - AesGcm::kTagBytes, '\0');
    invariant(receiving_.cipher().open(receiving_.next_nonce(), bytes.substr(0, kHeaderBytes),
                                       bytes.substr(kHeaderBytes, length), inner.data()),
              "a record has the next nonce");
    arrived_.erase(0, kHeaderBytes + length);
    if (inner != kKeyUpdate) return inner.substr(0, inner.size() - 1);
    receiving_.update();
    return {};
  }

  std::size_t first_piece_;  // In bytes. Later pieces grow, so that long records take few reads.
  std::array<int, 2> ends_{};
  net::TrafficKey sending_{kUp};
  net::TrafficKey receiving_{kDown};
  net::TrafficKey handshakes_key_{kDown};
  std::optional<net::TlsRecords> records_;
  std::vector<char> space_ = std::vector<char>(net::kLeastChannelSpaceBytes);
  std::vector<char> scratch_ = space_;
  std::string sent_;
  std::string delivered_;
  std::string arrived_;
  bool ended_ = false;
};

// The first byte holds settings. Each message's first byte says what to do with the rest.
void tls_records(std::string_view input) {
  if (!AesGcm::is_available()) return;
  Peer peer(take_byte(input));
  for (std::string_view message : split_messages(input)) {
    const unsigned action = take_byte(message);
    // Inputs are short, and records may be long.
    const std::string bytes = std::string((action >> 6) * 8150, 'x').append(message);
    if (action % 4 == 0) peer.send(bytes);
    if (action % 4 == 1 || action % 4 == 2) peer.send_sealed(bytes);
    if (action % 4 == 2) peer.update_key();
    if (action % 4 == 3 && !bytes.empty()) peer.receive(bytes);
  }
}

const Target targets[]{{"tls_records", tls_records}};

}  // namespace
}  // namespace convoy::fuzz
