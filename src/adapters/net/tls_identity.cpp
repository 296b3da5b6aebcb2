// How each end of a TLS connection proves who it is, and whom it trusts.

#include <openssl/err.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ssl/context.hpp>
#include <cstring>
#include <fstream>
#include <mutex>
#include <utility>

#include "adapters/crypto/crypto.h"
#include "adapters/net/tls_settings.h"
#include "base/core/invariant.h"

namespace convoy::net {
namespace {

namespace ssl = boost::asio::ssl;

constexpr std::string_view kSharedKeyName = "convoy";

std::string content_of(const std::filesystem::path& file) {
  std::ifstream stream(file);
  if (!stream) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + file.string());
  }
  return {std::istreambuf_iterator<char>(stream), {}};
}

// Settings that hold nothing but the certificate and its key.
Tls parse(const TlsIdentity& identity) {
  const auto holder = std::make_shared<ssl::context>(ssl::context::tls);
  boost::system::error_code error;
  // Without this, OpenSSL would ask the terminal for an encrypted key's password.
  holder->set_password_callback([](auto...) { return std::string(); });
  holder->use_certificate_chain(boost::asio::buffer(identity.chain), error);
  if (error) {
    throw std::runtime_error(
        fmt::format("cannot use {} as a certificate: {}", identity.name, error.message()));
  }
  holder->use_private_key(boost::asio::buffer(identity.private_key), ssl::context::pem, error);
  if (error || SSL_CTX_check_private_key(holder->native_handle()) != 1) {
    throw std::runtime_error(fmt::format("cannot use the key given for {}: {}", identity.name,
                                         error ? error.message() : take_error()));
  }
  return {holder, holder->native_handle()};
}

// Judges a renewal by content, because a file can become readable or right with its time unchanged.
class Follower {
 public:
  explicit Follower(TlsIdentitySource source)
      : source_(std::move(source)), last_seen_(source_()), loaded_(parse(last_seen_)) {}

  Tls current() {
    const std::scoped_lock lock(mutex_);
    try {
      if (TlsIdentity seen = source_(); seen != last_seen_) {
        last_seen_ = std::move(seen);
        loaded_ = parse(last_seen_);
        last_error_.clear();
        spdlog::info("now using the new certificate in {}", last_seen_.name);
      }
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_error_, error.what()) != error.what()) {
        spdlog::warn("keeping the old certificate: {}", last_error_);
      }
    }
    return loaded_;
  }

 private:
  TlsIdentitySource source_;
  std::mutex mutex_;
  TlsIdentity last_seen_;
  Tls loaded_;
  std::string last_error_;
};

// Settings that own `data`, which their callbacks find with `data_of`.
template <typename Data>
Tls with_data(Tls settings, std::unique_ptr<Data> data) {
  SSL_CTX_set_app_data(settings.get(), data.get());
  const auto owner =
      std::make_shared<std::pair<Tls, std::unique_ptr<Data>>>(std::move(settings), std::move(data));
  return {owner, owner->first.get()};
}

template <typename Data>
Data& data_of(const SSL_CTX* settings) {
  return *static_cast<Data*>(SSL_CTX_get_app_data(settings));
}

int present_certificate(SSL* connection, void* /*unused*/) {
  const Tls held = data_of<Follower>(SSL_get_SSL_CTX(connection)).current();
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(held.get(), &chain);
  return SSL_use_cert_and_key(connection, SSL_CTX_get0_certificate(held.get()),
                              SSL_CTX_get0_privatekey(held.get()), chain, 1);
}

Tls following(TlsIdentitySource source, Tls settings) {
  SSL_CTX_set_cert_cb(settings.get(), present_certificate, nullptr);
  return with_data(std::move(settings), std::make_unique<Follower>(std::move(source)));
}

unsigned give_shared_key(SSL* connection, const char* /*name*/, unsigned char* key, unsigned room) {
  const auto& shared = data_of<std::string>(SSL_get_SSL_CTX(connection));
  invariant(shared.size() <= room, "OpenSSL has room for a key of 256 bits");
  std::ranges::copy(shared, key);
  return shared.size();
}

}  // namespace

TlsIdentitySource identity_in(const std::filesystem::path& certificate_chain,
                              const std::filesystem::path& private_key) {
  return [=] {
    return TlsIdentity{certificate_chain, content_of(certificate_chain), content_of(private_key)};
  };
}

Tls make_server_tls(TlsIdentitySource source) {
  Tls settings = make_settings(TLS_server_method());
  SSL_CTX_set_session_cache_mode(settings.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(settings.get(), 1);
  return following(std::move(source), std::move(settings));
}

Tls make_server_tls(const std::filesystem::path& certificate_chain,
                    const std::filesystem::path& private_key) {
  return make_server_tls(identity_in(certificate_chain, private_key));
}

std::chrono::system_clock::time_point certificate_expiry(const Tls& server) {
  const Tls held = data_of<Follower>(server.get()).current();
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(held.get())), &expiry);
  return std::chrono::system_clock::from_time_t(timegm(&expiry));
}

Tls make_identified_client_tls(const std::filesystem::path& trusted, TlsIdentitySource source) {
  return following(std::move(source), make_client_tls(trusted));
}

Tls make_client_tls_trusting(std::string_view authority) {
  Tls settings = make_settings(TLS_client_method());
  SSL_CTX_set_verify(settings.get(), SSL_VERIFY_PEER, nullptr);
  ssl::context holder(ssl::context::tls);
  holder.add_certificate_authority(boost::asio::buffer(authority));
  SSL_CTX_set1_cert_store(settings.get(), SSL_CTX_get_cert_store(holder.native_handle()));
  return settings;
}

Tls make_shared_key_tls(std::string_view secret) {
  Tls settings = make_settings(TLS_method());
  SSL_CTX_set_min_proto_version(settings.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(settings.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(settings.get(), 0);
  SSL_CTX_set_psk_server_callback(settings.get(), give_shared_key);
  SSL_CTX_set_psk_client_callback(
      settings.get(), [](SSL* connection, const char* /*hint*/, char* name, unsigned name_room,
                         unsigned char* key, unsigned room) {
        // No authority is trusted, so a certificate cannot take the key's place.
        SSL_set_verify(connection, SSL_VERIFY_PEER, nullptr);
        name[kSharedKeyName.copy(name, name_room - 1)] = '\0';
        return give_shared_key(connection, name, key, room);
      });
  return with_data(std::move(settings),
                   std::make_unique<std::string>(crypto::hmac_sha256(secret, "link key")));
}

}  // namespace convoy::net
