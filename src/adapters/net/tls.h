#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

struct ssl_ctx_st;

namespace convoy::net {

// OpenSSL's settings for one side of many connections. Threads may share it. Null means no TLS.
using Tls = std::shared_ptr<ssl_ctx_st>;

// A certificate and its key, in PEM.
struct TlsIdentity {
  std::string name;  // For messages.
  std::string chain;
  std::string private_key;
  bool operator==(const TlsIdentity&) const = default;
};
// Asked at each handshake, by one thread at a time. May throw std::runtime_error.
using TlsIdentitySource = std::function<TlsIdentity()>;
TlsIdentitySource identity_in(const std::filesystem::path& certificate_chain,
                              const std::filesystem::path& private_key);

// Throws std::runtime_error if the two cannot be read or do not belong together. When they change,
// new connections get the new certificate; a broken pair is logged and changes nothing.
Tls make_server_tls(TlsIdentitySource source);
Tls make_server_tls(const std::filesystem::path& certificate_chain,
                    const std::filesystem::path& private_key);
// Of the certificate that a server would present now.
std::chrono::system_clock::time_point certificate_expiry(const Tls& server);

// For both ends of a link between nodes: TLS 1.3 with a key derived from the cluster secret, and a
// fresh key exchange for each connection. It needs no certificate and no clock.
Tls make_shared_key_tls(std::string_view secret);

// Accepts only a server whose certificate names the dialled host and leads to one in the PEM file
// `trusted`, or to one of the system's if that is empty. Throws std::runtime_error.
Tls make_client_tls(const std::filesystem::path& trusted = {});
// The same, and shows a certificate of its own to a server that asks.
Tls make_identified_client_tls(const std::filesystem::path& trusted, TlsIdentitySource source);
// The same as make_client_tls, for an authority's certificate in PEM.
Tls make_client_tls_trusting(std::string_view authority);

// The same for one loop of a load generator. It has tables of algorithms of its own: see
// make_lean_library. Every other thread that has used it
// must end before it is freed.
Tls make_unshared_client_tls(const std::filesystem::path& trusted);

}  // namespace convoy::net
