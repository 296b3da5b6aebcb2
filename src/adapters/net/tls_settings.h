#pragma once

#include <openssl/ssl.h>

#include <string>

#include "adapters/net/tls.h"

// Internal to this folder: what all kinds of Tls start from.

namespace convoy::net {

// A null `library` is the process's own.
Tls make_settings(const SSL_METHOD* method, const std::shared_ptr<OSSL_LIB_CTX>& library = {});

// OpenSSL's own algorithms, in tables whose locks no other library shares. Of the decoders it lists
// only those for a certificate's key. OpenSSL 3.0 searches all that are listed for each
// certificate, which is a third of a client's handshake.
std::shared_ptr<OSSL_LIB_CTX> make_lean_library();

// The reason for this thread's last failure in OpenSSL, which it then forgets.
std::string take_error();

}  // namespace convoy::net
