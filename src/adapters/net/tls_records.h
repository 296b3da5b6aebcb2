#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "adapters/crypto/aes_gcm.h"
#include "adapters/net/channel.h"

// The records of TLS 1.3 with AES-GCM (RFC 8446, sections 4.6.3, 5 and 7), for a connection whose
// handshake OpenSSL has finished. OpenSSL would encrypt each record slowly and write it by
// itself. Here a message is encrypted in the one buffer that is sent.

namespace convoy::net {

// The key of one direction, and its count of records.
class TrafficKey {
 public:
  // The secret's length tells the suite: 32 bytes for AES-128 with SHA-256, and 48 for AES-256 with
  // SHA-384.
  explicit TrafficKey(std::string secret);
  ~TrafficKey();

  const crypto::AesGcm& cipher() const { return *cipher_; }
  std::uint64_t records_used() const { return records_used_; }
  crypto::AesGcm::Nonce next_nonce();
  // Passes the nonces of those among `records` that were sealed with this key.
  void pass_nonces_in(std::string_view records);
  // Moves on to the next key.
  void update();

 private:
  void derive();
  crypto::AesGcm::Nonce nonce() const;

  std::optional<crypto::AesGcm> cipher_;
  std::uint64_t records_used_ = 0;
  crypto::AesGcm::Nonce base_nonce_{};
  std::string secret_;
};

class TlsRecords final : public Channel {
 public:
  struct Start {
    bool is_server = false;
    std::string sending_secret;
    std::string receiving_secret;
    // All that this end has sent, in whole records. A server's tickets are under `sending_secret`.
    std::string_view sent;
    // The RFC allows 2^24.5 full records.
    std::uint64_t records_for_each_key = 1 << 24;
  };

  TlsRecords(int socket, Start start);

  Transfer read(std::span<char> space, std::span<char> scratch) override;
  bool has_buffered_input() const override { return end_.has_value(); }
  Transfer write(const Outbox& outbox, std::span<char> scratch) override;
  std::size_t unsent_bytes() const override { return unsent_.size(); }
  void send_close_notice() override;
  void expect_write() const override { sending_.cipher().prefetch(); }

 private:
  using Parts = boost::container::small_vector<std::string_view, 32>;

  // Each returns the record's size.
  std::size_t seal(Parts&& content, char type, char* record);
  std::size_t seal_data(Outbox::Reader& reader, std::span<char> room);
  Transfer send_unsent();

  // Returns how many bytes of data it put at `plain`.
  std::size_t open(std::string_view record, char* plain);
  void take_handshake_bytes(std::string_view bytes);
  void take_key_update(std::string_view message);

  int socket_;
  bool is_server_;
  bool owes_key_update_ = false;
  std::uint64_t records_for_each_key_;
  std::string unsent_;
  TrafficKey sending_;

  TrafficKey receiving_;
  std::string partial_record_;
  std::string partial_handshake_message_;
  std::uint64_t bytes_received_ = 0;
  std::uint64_t key_updates_received_ = 0;
  // Why reading has ended, told once the data before it is out. Empty for a close in good order.
  std::optional<std::string> end_;
};

}  // namespace convoy::net
