#include "adapters/s3/transport.h"

#include <curl/curl.h>
#include <fmt/format.h>

#include <boost/asio/ip/address.hpp>
#include <sstream>

#include "adapters/s3/client.h"
#include "adapters/s3/pace.h"

namespace convoy::s3 {
namespace {

using Lines = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

constexpr long kConnectSeconds = 2;
constexpr long kLongestTrickleSeconds = 3600;
constexpr std::int64_t kSlowestBytesPerMs = 1;

std::string part_of(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parts(curl_url(), &curl_url_cleanup);
  char* text = nullptr;
  if (curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK ||
      curl_url_get(parts.get(), part, &text, CURLU_DEFAULT_PORT) != CURLUE_OK) {
    throw std::runtime_error(fmt::format("{} has no usable host and port", url));
  }
  return std::unique_ptr<char, decltype(&curl_free)>(text, &curl_free).get();
}

Lines lines_of(const std::vector<std::string>& texts) {
  Lines lines(nullptr, &curl_slist_free_all);
  for (const std::string& text : texts)
    lines.reset(curl_slist_append(lines.release(), text.c_str()));
  return lines;
}

std::size_t take_bytes(char* bytes, std::size_t /*one*/, std::size_t size, void* body) {
  auto& text = *static_cast<std::string*>(body);
  if (text.size() + size > kLargestObject) return 0;
  text.append(bytes, size);
  return size;
}

std::size_t give_bytes(char* bytes, std::size_t /*one*/, std::size_t size, void* body) {
  auto& input = *static_cast<std::istream*>(body);
  input.read(bytes, static_cast<std::streamsize>(size));
  return input.bad() ? CURL_READFUNC_ABORT : input.gcount();
}

int seek_bytes(void* body, curl_off_t offset, int /*from_the_start*/) {
  auto& input = *static_cast<std::istream*>(body);
  input.clear();
  return input.seekg(offset) ? CURL_SEEKFUNC_OK : CURL_SEEKFUNC_FAIL;
}

// libcurl repeats a request by itself if a connection that it had kept closes with no answer.
struct Attempts {
  const Transport::Call& call;
  int count = 0;
  std::optional<Pace> pace;  // Of the latest.
};

int begin_attempt(void* state, char* /*peer*/, char* /*self*/, int /*its_port*/, int /*port*/) {
  auto& attempts = *static_cast<Attempts*>(state);
  const auto period = attempts.call.longest_stall;
  attempts.pace.emplace(period, attempts.call.trickles ? 1 : kSlowestBytesPerMs * period.count(),
                        Pace::Clock::now());
  ++attempts.count;
  return CURL_PREREQFUNC_OK;
}

int end_if_stalled(void* state, curl_off_t /*to_get*/, curl_off_t got, curl_off_t /*to_send*/,
                   curl_off_t sent) {
  auto& pace = static_cast<Attempts*>(state)->pace;
  return pace && pace->stalled(got + sent, Pace::Clock::now()) ? 1 : 0;
}

}  // namespace

struct Transport::Line {
  Addresses::List addresses;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(), &curl_easy_cleanup};
};

Transport::Transport(const std::string& url) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (started != CURLE_OK) throw std::runtime_error(curl_easy_strerror(started));
  const std::string host = part_of(url, CURLUPART_HOST);
  host_and_port_ = host + ':' + part_of(url, CURLUPART_PORT);
  boost::system::error_code no_address;
  boost::asio::ip::make_address_v4(host, no_address);
  if (no_address && !host.starts_with('[')) addresses_ = Addresses::of(host);
}

Transport::~Transport() = default;

std::unique_ptr<Transport::Line> Transport::take_line(const Addresses::List& addresses) {
  const std::scoped_lock lock(mutex_);
  while (!idle_.empty()) {
    std::unique_ptr<Line> line = std::move(idle_.back());
    idle_.pop_back();
    if (line->addresses == addresses) return line;
  }
  return std::make_unique<Line>(Line{addresses});
}

Transport::Answer Transport::exchange(const Call& call) {
  const auto addresses = addresses_ ? addresses_->get(Addresses::Clock::now()) : Addresses::List();
  if (addresses_ && addresses.empty()) return {.silence = "no address is found for its name"};
  const Lines headers = lines_of(call.headers);
  const Lines resolved =
      lines_of({fmt::format("{}:{}", host_and_port_, fmt::join(addresses, ","))});
  Attempts attempts{call};
  Answer answer;
  std::istringstream text{std::string(call.body.value_or(""))};
  std::istream* body = &text;
  std::unique_ptr<Line> line = take_line(addresses);
  CURL* handle = line->handle.get();
  const auto set = [&](CURLoption option, auto value) {
    if (curl_easy_setopt(handle, option, value) != CURLE_OK) {
      throw std::runtime_error("this libcurl lacks an option that S3 needs");
    }
  };
  set(CURLOPT_URL, call.url.c_str());
  if (addresses_) set(CURLOPT_RESOLVE, resolved.get());
  set(CURLOPT_PROXY, "");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CUSTOMREQUEST, call.method);
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
  if (call.trickles) set(CURLOPT_TIMEOUT, kLongestTrickleSeconds);
  set(CURLOPT_PREREQFUNCTION, begin_attempt);
  set(CURLOPT_PREREQDATA, &attempts);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, end_if_stalled);
  set(CURLOPT_XFERINFODATA, &attempts);
  set(CURLOPT_WRITEFUNCTION, take_bytes);
  set(CURLOPT_WRITEDATA, &answer.body);
  if (call.body) {
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(call.body->size()));
    set(CURLOPT_READFUNCTION, give_bytes);
    set(CURLOPT_READDATA, body);
    set(CURLOPT_SEEKFUNCTION, seek_bytes);
    set(CURLOPT_SEEKDATA, body);
  }
  const CURLcode result = curl_easy_perform(handle);
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &answer.status);
  if (addresses_ && (result != CURLE_OK || answer.status >= 500)) addresses_->doubt();
  if (result == CURLE_WRITE_ERROR) {
    return {.silence = fmt::format("the store's answer has over {} MiB", kLargestObject >> 20),
            .too_large = true};
  }
  if (result != CURLE_OK) {
    const bool stalled = result == CURLE_ABORTED_BY_CALLBACK;
    return {.silence = curl_easy_strerror(stalled ? CURLE_OPERATION_TIMEDOUT : result),
            .stalled = stalled};
  }
  const auto header = [&](const char* name) {
    curl_header* found = nullptr;
    const CURLHcode code = curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &found);
    return code == CURLHE_OK ? found->value : "";
  };
  answer.repeated = attempts.count > 1;
  answer.tag = header("ETag");
  answer.version = header("x-amz-version-id");
  answer.date = curl_getdate(header("Date"), nullptr);
  curl_easy_reset(handle);
  const std::scoped_lock lock(mutex_);
  idle_.push_back(std::move(line));
  return answer;
}

}  // namespace convoy::s3
