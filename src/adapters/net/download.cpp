#include "adapters/net/download.h"

#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/ssl.h>

#include <array>

#include "base/core/invariant.h"

namespace convoy::net {
namespace {

constexpr long kMostRedirects = 5;

struct Body {
  std::size_t max_bytes;
  std::string bytes;
};

std::size_t take_bytes(char* bytes, std::size_t /*one*/, std::size_t count, void* taker) {
  Body& body = *static_cast<Body*>(taker);
  if (count > body.max_bytes - body.bytes.size()) return 0;
  body.bytes.append(bytes, count);
  return count;
}

int should_stop(void* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<const std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

CURLcode prepare_tls(CURL* /*handle*/, void* settings, void* trusting) {
  auto* const tls = static_cast<SSL_CTX*>(settings);
  // Some servers end a body of no stated length without a close notice.
  SSL_CTX_set_options(tls, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set1_cert_store(tls, SSL_CTX_get_cert_store(static_cast<SSL_CTX*>(trusting)));
  return CURLE_OK;
}

}  // namespace

HttpResult download(const HttpCall& call, std::size_t max_bytes, const std::stop_token& stop) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(),
                                                                   &curl_easy_cleanup);
  if (started != CURLE_OK || !handle) return {.error = "libcurl does not start"};
  const auto set = [&](CURLoption option, auto value) {
    invariant(curl_easy_setopt(handle.get(), option, value) == CURLE_OK, "libcurl has the option");
  };
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr,
                                                                      &curl_slist_free_all);
  for (const auto& [name, value] : call.headers) {
    headers.reset(curl_slist_append(headers.release(), fmt::format("{}: {}", name, value).c_str()));
  }
  const Tls tls = call.tls ? call.tls : make_client_tls();
  Body body{max_bytes};
  std::array<char, CURL_ERROR_SIZE> error{};
  set(CURLOPT_URL, call.url.c_str());
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_PROXY, "");
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_REDIR_PROTOCOLS_STR, "https");
  set(CURLOPT_FOLLOWLOCATION, 1L);
  set(CURLOPT_MAXREDIRS, kMostRedirects);
  set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  set(CURLOPT_CAINFO, static_cast<const char*>(nullptr));
  set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  set(CURLOPT_SSL_CTX_FUNCTION, prepare_tls);
  set(CURLOPT_SSL_CTX_DATA, tls.get());
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, static_cast<long>(call.timeout / 1ms));
  set(CURLOPT_QUICK_EXIT, 1L);  // Or the timeout would wait for a slow look-up.
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, should_stop);
  set(CURLOPT_XFERINFODATA, &stop);
  set(CURLOPT_WRITEFUNCTION, take_bytes);
  set(CURLOPT_WRITEDATA, &body);
  set(CURLOPT_ERRORBUFFER, error.data());
  const CURLcode result = curl_easy_perform(handle.get());
  set(CURLOPT_ERRORBUFFER, static_cast<char*>(nullptr));
  if (result == CURLE_WRITE_ERROR) {
    return {.error = fmt::format("the answer has over {} bytes", max_bytes)};
  }
  // The details name a bad certificate's fault, but elsewhere hold times, which differ on each try.
  if (result == CURLE_PEER_FAILED_VERIFICATION) return {.error = error.data()};
  if (result != CURLE_OK) return {.error = curl_easy_strerror(result)};
  long status = 0;
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
  return {HttpResponse{.status = static_cast<int>(status), .body = std::move(body.bytes)}};
}

}  // namespace convoy::net
