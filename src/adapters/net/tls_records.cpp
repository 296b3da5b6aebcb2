#include "adapters/net/tls_records.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <cstring>
#include <utility>

#include "base/core/invariant.h"

namespace convoy::net {
namespace {

using namespace std::string_view_literals;
using crypto::AesGcm;
using Status = Transfer::Status;

constexpr std::size_t kHeaderBytes = 5;
constexpr std::size_t kMostContentBytes = 16 << 10;
constexpr std::size_t kOverheadBytes = kHeaderBytes + 1 + AesGcm::kTagBytes;
constexpr std::size_t kMostRecordBytes = kMostContentBytes + kOverheadBytes;
static_assert(kLeastChannelSpaceBytes >= 2 * kMostRecordBytes);

// A record's true type is its last byte that is not padding.
constexpr char kAlert = 21;
constexpr char kHandshake = 22;
constexpr char kData = 23;

constexpr std::size_t kHandshakeHeaderBytes = 4;
constexpr char kSessionTicket = 4;
constexpr std::size_t kMostTicketBytes = 128 << 10;
constexpr std::string_view kKeyUpdate = "\x18\0\0\x01\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\x01\x01"sv;
// An update costs as much as 100 KB of data, so a peer may not send them at will.
constexpr std::uint64_t kFreeKeyUpdates = 32;
constexpr std::uint64_t kBytesForEachKeyUpdate = 1 << 20;

constexpr std::string_view kCloseNotice = "\x01\0"sv;
constexpr char kUserCancelled = 90;  // Announces a close notice.

// HKDF-Expand-Label with no context. No length that TLS asks for takes a second block.
std::string expand(const std::string& secret, std::string_view label, std::size_t length) {
  std::string input{'\0', static_cast<char>(length), static_cast<char>(6 + label.size())};
  input.append("tls13 ").append(label).append("\0\x01"sv);
  std::string block(secret.size(), '\0');
  invariant(
      HMAC(secret.size() == 32 ? EVP_sha256() : EVP_sha384(), secret.data(),
           static_cast<int>(secret.size()), reinterpret_cast<const unsigned char*>(input.data()),
           input.size(), reinterpret_cast<unsigned char*>(block.data()), nullptr) != nullptr,
      "OpenSSL has HMAC");
  block.resize(length);
  return block;
}

// Of the first record, which may not all be there.
std::size_t record_size(std::string_view bytes) {
  return kHeaderBytes + (bytes.size() < kHeaderBytes ? 0 : read_big_endian(bytes.substr(3, 2)));
}

bool open_record(const AesGcm& cipher, const AesGcm::Nonce& nonce, std::string_view record,
                 char* plain) {
  return cipher.open(nonce, record.substr(0, kHeaderBytes), record.substr(kHeaderBytes), plain);
}

void wipe(std::string& secret) { OPENSSL_cleanse(secret.data(), secret.size()); }

// Unlike assignment, this frees the memory when the rest is empty.
void keep(std::string& store, std::string_view rest) {
  if (!store.empty() || !rest.empty()) std::string(rest).swap(store);
}

}  // namespace

TrafficKey::TrafficKey(std::string secret) : secret_(std::move(secret)) {
  invariant(secret_.size() == 32 || secret_.size() == 48, "a secret is as long as its hash");
  derive();
}

TrafficKey::~TrafficKey() { wipe(secret_); }

void TrafficKey::derive() {
  std::string key = expand(secret_, "key", secret_.size() == 32 ? 16 : 32);
  cipher_.emplace(key);
  wipe(key);
  std::ranges::copy(expand(secret_, "iv", base_nonce_.size()), base_nonce_.begin());
}

void TrafficKey::update() {
  std::string next = expand(secret_, "traffic upd", secret_.size());
  wipe(secret_);
  secret_ = std::move(next);
  records_used_ = 0;
  derive();
}

AesGcm::Nonce TrafficKey::nonce() const {
  AesGcm::Nonce nonce = base_nonce_;
  for (std::size_t index = 0; index < sizeof records_used_; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(records_used_ >> (8 * index));
  }
  return nonce;
}

AesGcm::Nonce TrafficKey::next_nonce() {
  const AesGcm::Nonce unused = nonce();
  ++records_used_;
  return unused;
}

// A record opens only under the key and nonce that sealed it, so this takes nobody's word.
void TrafficKey::pass_nonces_in(std::string_view records) {
  std::string plain(records.size(), '\0');
  while (!records.empty()) {
    const std::size_t size = record_size(records);
    invariant(size <= records.size(), "a handshake sends whole records");
    if (size >= kOverheadBytes &&
        open_record(*cipher_, nonce(), records.substr(0, size), plain.data())) {
      ++records_used_;
    }
    records.remove_prefix(size);
  }
}

TlsRecords::TlsRecords(int socket, Start start)
    : socket_(socket),
      is_server_(start.is_server),
      records_for_each_key_(start.records_for_each_key),
      sending_(std::move(start.sending_secret)),
      receiving_(std::move(start.receiving_secret)) {
  sending_.pass_nonces_in(start.sent);
}

Transfer TlsRecords::write(const Outbox& outbox, std::span<char> scratch) {
  if (!unsent_.empty()) return send_unsent();
  std::size_t filled = 0;
  if (std::exchange(owes_key_update_, false) || sending_.records_used() >= records_for_each_key_) {
    filled = seal({kKeyUpdate}, kHandshake, scratch.data());
    sending_.update();
  }
  Outbox::Reader reader(outbox);
  scratch = scratch.first(std::min(scratch.size(), kFullWriteBytes));
  while (!reader.at_end() && filled + kOverheadBytes < scratch.size()) {
    filled += seal_data(reader, scratch.subspan(filled));
  }
  Transfer sent = send_some(socket_, scratch.first(filled));
  if (sent.status == Status::kEnded) return sent;
  // A nonce is used once, so what has been sealed cannot be taken back.
  keep(unsent_, {scratch.data() + sent.bytes, filled - sent.bytes});
  return {Status::kMoved, outbox.size() - reader.left()};
}

Transfer TlsRecords::send_unsent() {
  Transfer sent = send_some(socket_, unsent_);
  if (sent.status != Status::kMoved) return sent;
  keep(unsent_, std::string_view(unsent_).substr(sent.bytes));
  return {unsent_.empty() ? Status::kMoved : Status::kWantsWrite};
}

std::size_t TlsRecords::seal_data(Outbox::Reader& reader, std::span<char> room) {
  Parts parts;
  for (std::size_t left = std::min(room.size() - kOverheadBytes, kMostContentBytes);
       left > 0 && !reader.at_end(); left -= parts.back().size()) {
    parts.push_back(reader.take(left));
  }
  return seal(std::move(parts), kData, room.data());
}

std::size_t TlsRecords::seal(Parts&& content, char type, char* record) {
  content.emplace_back(&type, 1);
  std::size_t length = AesGcm::kTagBytes;
  for (const std::string_view part : content) length += part.size();
  const std::array<char, kHeaderBytes> header{kData, 3, 3, static_cast<char>(length >> 8),
                                              static_cast<char>(length)};
  std::ranges::copy(header, record);
  sending_.cipher().seal(sending_.next_nonce(), {record, kHeaderBytes},
                         std::span(content.data(), content.size()), record + kHeaderBytes);
  return kHeaderBytes + length;
}

void TlsRecords::send_close_notice() {
  invariant(unsent_.empty(), "a close notice follows whole records");
  std::array<char, kCloseNotice.size() + kOverheadBytes> record{};
  seal({kCloseNotice}, kAlert, record.data());
  send_some(socket_, record);
}

Transfer TlsRecords::read(std::span<char> space, std::span<char> scratch) {
  if (end_) return {Status::kEnded, 0, *end_};
  receiving_.cipher().prefetch();
  scratch = scratch.first(std::min(scratch.size(), space.size()));
  const std::size_t kept = partial_record_.copy(scratch.data(), scratch.size());
  Transfer received = receive_some(socket_, scratch.subspan(kept));
  if (received.status == Status::kEnded && received.failure.empty()) {
    received.failure = "the connection ended without a TLS close notice";
  }
  if (received.status != Status::kMoved) return received;
  bytes_received_ += received.bytes;

  std::string_view rest(scratch.data(), kept + received.bytes);
  std::size_t filled = 0;
  while (!end_ && rest.size() >= kHeaderBytes) {
    const std::size_t size = record_size(rest);
    if (rest[0] != kData || size < kOverheadBytes || size > kMostRecordBytes) {
      end_ = "a TLS record has a bad header";
    } else if (rest.size() < size) {
      break;
    } else {
      filled += open(rest.substr(0, size), space.data() + filled);
      rest.remove_prefix(size);
    }
  }
  keep(partial_record_, end_ ? "" : rest);
  return {Status::kMoved, filled};
}

std::size_t TlsRecords::open(std::string_view record, char* plain) {
  if (!open_record(receiving_.cipher(), receiving_.next_nonce(), record, plain)) {
    end_ = "a TLS record was altered";
    return 0;
  }
  const std::string_view inner(plain, record.size() - kHeaderBytes - AesGcm::kTagBytes);
  const std::size_t size = inner.find_last_not_of('\0');
  const char type = size == std::string_view::npos ? '\0' : inner[size];
  if (type == kHandshake && size > 0) {
    take_handshake_bytes(inner.substr(0, size));
  } else if (type == kData && partial_handshake_message_.empty()) {
    return size;
  } else if (type != kAlert || size != kCloseNotice.size()) {
    end_ = "a TLS record was not expected";
  } else if (inner[1] == kCloseNotice[1]) {
    end_ = "";
  } else if (inner[1] != kUserCancelled) {
    end_ = "the peer sent TLS alert " + std::to_string(static_cast<unsigned char>(inner[1]));
  }
  return 0;
}

// Nothing here resumes a session, so a client skips tickets.
void TlsRecords::take_handshake_bytes(std::string_view bytes) {
  partial_handshake_message_ += bytes;
  std::string_view rest = partial_handshake_message_;
  while (!end_ && rest.size() >= kHandshakeHeaderBytes) {
    const std::size_t size = kHandshakeHeaderBytes + read_big_endian(rest.substr(1, 3));
    const bool is_ticket = !is_server_ && rest[0] == kSessionTicket && size <= kMostTicketBytes;
    if (!is_ticket && size != kKeyUpdate.size()) end_ = "a TLS message was not expected";
    if (end_ || rest.size() < size) break;
    // An update must end its record, so it is given all that is left.
    if (!is_ticket) take_key_update(rest);
    rest.remove_prefix(size);
  }
  keep(partial_handshake_message_, rest);
}

void TlsRecords::take_key_update(std::string_view message) {
  if (message != kKeyUpdate && message != kKeyUpdateWithRequest) {
    end_ = "a TLS message was not expected";
  } else if (++key_updates_received_ > kFreeKeyUpdates + bytes_received_ / kBytesForEachKeyUpdate) {
    end_ = "the peer changes its TLS key too often";
  } else {
    receiving_.update();
    owes_key_update_ = owes_key_update_ || message == kKeyUpdateWithRequest;
  }
}

}  // namespace convoy::net
