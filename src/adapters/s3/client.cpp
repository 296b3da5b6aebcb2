#include "adapters/s3/client.h"

#include <curl/curl.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <mutex>
#include <sstream>
#include <thread>
#include <vector>

#include "adapters/s3/signature.h"
#include "base/core/file.h"

namespace convoy::s3 {
namespace {

using boost::property_tree::ptree;
using Handle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;

constexpr long kConnectSeconds = 2;
constexpr long kSilentReadSeconds = 3;
// A store answers a write only when it is durable.
constexpr long kSilentWriteSeconds = 60;
constexpr long kSlowestBytesPerSecond = 1024;
constexpr std::chrono::milliseconds kFirstBackOff(50);
// One request may carry 5 GB, and one upload 10,000 parts. A failure costs only its own part.
constexpr std::uint64_t kPartBytes = 16 << 20;
constexpr std::size_t kMaxResponseBytes = 16 << 20;
// Stores allow 5 to 15 minutes.
constexpr std::time_t kHarmlessSkewSeconds = 60;

std::pair<std::string, std::string> read_key(const std::filesystem::path& file) {
  std::pair<std::string, std::string> key;
  std::string rest;
  std::istringstream words(read_file(file));
  if (!(words >> key.first >> key.second) || words >> rest) {
    throw std::runtime_error(
        fmt::format("{} must hold an access key's id and its secret", file.string()));
  }
  return key;
}

ptree parse_xml(const std::string& text) {
  ptree tree;
  std::istringstream input(text);
  try {
    boost::property_tree::read_xml(input, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();  // Such as a proxy's page.
  }
  return tree;
}

std::string escaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> result(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), &curl_free);
  return result.get();
}

std::size_t take_bytes(char* bytes, std::size_t /*one*/, std::size_t size, void* body) {
  auto& text = *static_cast<std::string*>(body);
  if (text.size() + size > kMaxResponseBytes) return 0;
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

int count_attempt(void* attempts, char* /*peer*/, char* /*self*/, int /*its_port*/, int /*port*/) {
  ++*static_cast<int*>(attempts);
  return CURL_PREREQFUNC_OK;
}

}  // namespace

struct Client::Request {
  const char* method = "GET";
  std::string target;  // A query is signed as it is, so its names must be in order.
  std::string header;
  std::optional<std::string_view> body;
  const char* result = nullptr;  // The element of XML without which status 200 is no success.
  bool just_written = false;     // A store that lacks the object is lagging.
  bool polled = false;
};

struct Client::Response {
  long status = 0;  // 0 if there was no answer.
  Object object;
  std::string silence;    // Why not.
  std::time_t date = -1;  // By the store's clock, if it said.
  bool repeated = false;  // An earlier attempt may have been carried out, or be yet.

  // 409 is for a write that raced with another. The answer that completes an upload begins before
  // its outcome is known, and so may be an error, or break off, under status 200.
  bool worth_repeating(const Request& request) const {
    return status == 0 || status == 408 || status == 409 || status == 429 ||
           (status >= 500 && status != 501) ||
           (status == 400 && error_code() == "RequestTimeout") ||
           (status == 404 && request.just_written) ||
           (status == 200 && request.result != nullptr &&
            parse_xml(object.bytes).count(request.result) == 0);
  }
  std::string problem() const {
    if (status == 0) return "the store does not answer: " + silence;
    return boost::trim_copy(fmt::format("the store answers {} {}", status, error_code()));
  }
  std::string error_code() const { return parse_xml(object.bytes).get("Error.Code", ""); }
  bool no_such_key() const { return status == 404 && error_code() == "NoSuchKey"; }
  Response& expect_success() {
    if (status / 100 == 2) return *this;
    throw Unavailable(problem());
  }
};

// Each keeps its connection open, which saves a cold start two round trips.
class Client::Handles {
 public:
  Handle take() {
    const std::scoped_lock lock(mutex_);
    if (idle_.empty()) return {curl_easy_init(), &curl_easy_cleanup};
    Handle handle = std::move(idle_.back());
    idle_.pop_back();
    return handle;
  }

  void give_back(Handle handle) {
    curl_easy_reset(handle.get());
    const std::scoped_lock lock(mutex_);
    idle_.push_back(std::move(handle));
  }

 private:
  std::mutex mutex_;
  std::vector<Handle> idle_;
};

Client::Client(Settings settings, std::chrono::milliseconds patience)
    : settings_(std::move(settings)), patience_(patience), handles_(std::make_unique<Handles>()) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (started != CURLE_OK) throw std::runtime_error(curl_easy_strerror(started));
  std::string& url = settings_.bucket_url;
  boost::trim_right_if(url, boost::is_any_of("/"));
  if ((!url.starts_with("https://") && !url.starts_with("http://")) ||
      url.find_first_of("?#@ ") != std::string::npos || std::ranges::count(url, '/') > 3) {
    throw std::runtime_error("a bucket is a URL such as https://s3.example.edu/lectures");
  }
  read_key(settings_.key_file);
}

Client::~Client() = default;

Client::Response Client::send(const Request& request) const {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point begun = Clock::now();
  Response response = send_dated(request);
  const Clock::time_point give_up = (request.polled ? begun : Clock::now()) + patience_;
  for (auto wait = kFirstBackOff; response.worth_repeating(request); wait *= 2) {
    if (Clock::now() + wait > give_up) throw Unanswered(response.problem());
    if (wait > std::chrono::seconds(1)) spdlog::warn("{}; trying again", response.problem());
    std::this_thread::sleep_for(wait);
    response = send_dated(request);
    response.repeated = true;
  }
  return response;
}

// A signature holds the time, which must be the store's.
Client::Response Client::send_dated(const Request& request) const {
  const std::time_t signed_at = std::time(nullptr) + skew_;
  Response response = send_once(request);
  if ((response.status != 400 && response.status != 403) || response.date < 0 ||
      std::abs(response.date - signed_at) < kHarmlessSkewSeconds) {
    return response;
  }
  const std::time_t skew = response.date - std::time(nullptr);
  if (std::abs(skew_.exchange(skew) - skew) >= kHarmlessSkewSeconds) {
    spdlog::warn("the store's clock is {:+} s from this machine's; requests go by the store's",
                 skew);
  }
  return send_once(request);
}

Client::Response Client::send_once(const Request& request) const {
  const auto [key_id, secret] = read_key(settings_.key_file);
  Handle handle = handles_->take();
  const auto set = [&](CURLoption option, auto value) {
    if (curl_easy_setopt(handle.get(), option, value) != CURLE_OK) {
      throw std::runtime_error("this libcurl lacks an option that S3 needs");
    }
  };
  const std::string url = settings_.bucket_url + '/' + request.target;
  auto lines = Signer{key_id, secret, settings_.region}.headers(request.method, url,
                                                                std::time(nullptr) + skew_);
  if (!request.header.empty()) lines.push_back(request.header);
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr,
                                                                      &curl_slist_free_all);
  for (const std::string& line : lines)
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  Response response;
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_PROXY, "");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CUSTOMREQUEST, request.method);
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
  set(CURLOPT_LOW_SPEED_LIMIT, kSlowestBytesPerSecond);
  set(CURLOPT_LOW_SPEED_TIME, request.body ? kSilentWriteSeconds : kSilentReadSeconds);
  // libcurl repeats a request by itself if a connection that it had kept closes with no answer.
  int attempts = 0;
  set(CURLOPT_PREREQFUNCTION, count_attempt);
  set(CURLOPT_PREREQDATA, &attempts);
  set(CURLOPT_WRITEFUNCTION, take_bytes);
  set(CURLOPT_WRITEDATA, &response.object.bytes);
  std::istringstream text{std::string(request.body.value_or(""))};
  std::istream* body = &text;
  if (request.body) {
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
    set(CURLOPT_READFUNCTION, give_bytes);
    set(CURLOPT_READDATA, body);
    set(CURLOPT_SEEKFUNCTION, seek_bytes);
    set(CURLOPT_SEEKDATA, body);
  }
  if (const CURLcode result = curl_easy_perform(handle.get()); result != CURLE_OK) {
    return {.silence = curl_easy_strerror(result)};
  }
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
  const auto header = [&](const char* name) {
    curl_header* found = nullptr;
    const CURLHcode code = curl_easy_header(handle.get(), name, 0, CURLH_HEADER, -1, &found);
    return code == CURLHE_OK ? found->value : "";
  };
  response.repeated = attempts > 1;
  response.object.tag = header("ETag");
  response.date = curl_getdate(header("Date"), nullptr);
  handles_->give_back(std::move(handle));
  return response;
}

std::optional<Object> Client::get(const std::string& key) const {
  return object_for({.target = key});
}

std::optional<Object> Client::poll(const std::string& key) const {
  return object_for({.target = key, .polled = true});
}

std::optional<Object> Client::object_for(const Request& request) const {
  Response response = send(request);
  if (response.no_such_key()) return std::nullopt;
  return std::move(response.expect_success().object);
}

std::optional<std::string> Client::get(const std::string& key, std::uint64_t offset,
                                       std::size_t size) const {
  Response response =
      send({.target = key, .header = fmt::format("Range: bytes={}-{}", offset, offset + size - 1)});
  if (response.no_such_key()) return std::nullopt;
  if (response.status == 416) return "";
  return std::move(response.expect_success().object.bytes);
}

std::map<std::string, std::string> Client::list(const std::string& prefix) const {
  std::map<std::string, std::string> tags;
  for (std::string from;;) {
    Response response =
        send({.target = fmt::format("?{}list-type=2&prefix={}", from, escaped(prefix))});
    const ptree answer = parse_xml(response.expect_success().object.bytes);
    const auto page = answer.get_child_optional("ListBucketResult");
    if (!page) throw Unavailable("the store's answer is not the list of a bucket");
    for (const auto& [name, entry] : *page) {
      if (name == "Contents") tags[entry.get<std::string>("Key")] = entry.get("ETag", "");
    }
    if (!page->get("IsTruncated", false)) return tags;
    from = "continuation-token=" + escaped(page->get<std::string>("NextContinuationToken")) + '&';
  }
}

void Client::put(const std::string& key, std::string_view bytes) const {
  send({.method = "PUT", .target = key, .body = bytes}).expect_success();
}

void Client::upload(const std::string& key, const std::filesystem::path& file) const {
  const std::uint64_t size = file_size(file);
  if (size <= kPartBytes) {
    put(key, read_file(file));
  } else {
    upload_large(key, file);
  }
  if (size == 0) return;
  Response end = send({.target = key,
                       .header = fmt::format("Range: bytes={}-{}", size - 1, size),
                       .just_written = true});
  if (end.status == 416 ||
      end.expect_success().object.bytes != File(file, O_RDONLY).read(size - 1, 1)) {
    throw std::runtime_error(fmt::format("the store has not kept {} whole", key));
  }
}

void Client::upload_large(const std::string& key, const std::filesystem::path& file) const {
  Response begun = send({.method = "POST",
                         .target = key + "?uploads=",
                         .body = "",
                         .result = "InitiateMultipartUploadResult"});
  const std::string upload =
      "uploadId=" + escaped(parse_xml(begun.expect_success().object.bytes)
                                .get<std::string>("InitiateMultipartUploadResult.UploadId"));
  try {
    upload_parts(key, upload, file);
  } catch (const std::exception&) {
    send_once({.method = "DELETE", .target = key + '?' + upload});
    throw;
  }
}

void Client::upload_parts(const std::string& key, const std::string& upload,
                          const std::filesystem::path& file) const {
  const File bytes(file, O_RDONLY);
  const std::uint64_t size = file_size(file);
  ptree parts;
  for (std::uint64_t offset = 0; offset < size; offset += kPartBytes) {
    const std::uint64_t number = offset / kPartBytes + 1;
    Response stored = send({.method = "PUT",
                            .target = fmt::format("{}?partNumber={}&{}", key, number, upload),
                            .body = bytes.read(offset, std::min(kPartBytes, size - offset))});
    ptree& part = parts.add("CompleteMultipartUpload.Part", "");
    part.put("PartNumber", number);
    part.put("ETag", stored.expect_success().object.tag);
  }
  std::ostringstream list;
  boost::property_tree::write_xml(list, parts);
  Response completed = send({.method = "POST",
                             .target = key + '?' + upload,
                             .body = list.str(),
                             .result = "CompleteMultipartUploadResult"});
  // A store forgets an upload that it has completed, also if that answer was lost.
  if (completed.status != 404 || !completed.repeated) completed.expect_success();
}

std::optional<Object> Client::get_after_write(const std::string& key) const {
  try {
    return get(key);
  } catch (const Unavailable& error) {
    throw Undecided(error.what());
  }
}

bool Client::put_if(const std::string& key, std::string_view bytes,
                    const std::optional<std::string>& tag) const {
  std::optional<std::string> doubt;  // Why an attempt may have been carried out, or be yet.
  // Some releases of Ceph know a tag only without the quotes that HTTP requires.
  for (const std::string& form :
       {tag.value_or(""), boost::erase_all_copy(tag.value_or(""), "\"")}) {
    std::optional<std::string> refusal;
    try {
      const Response response = send({.method = "PUT",
                                      .target = key,
                                      .header = tag ? "If-Match: " + form : "If-None-Match: *",
                                      .body = bytes});
      if (response.status / 100 == 2) return true;
      if (response.repeated) doubt = response.problem();
      if (response.status != 412 && !response.no_such_key()) refusal = response.problem();
    } catch (const Unanswered& error) {
      doubt = refusal = error.what();
    }
    if (refusal && !doubt) throw Unavailable(*refusal);
    const std::optional<Object> present = get_after_write(key);
    if (present && present->bytes == bytes) return true;
    if (present && present->tag != tag) return false;
    // This read may lag, or the write be waiting behind a gateway.
    if (doubt && (refusal || !present)) break;
    if (!present && tag) return false;
  }
  // A gateway may have repeated a write that was made, and these reads may lag.
  throw Undecided(doubt.value_or("the store refuses a conditional write whose condition holds"));
}

void Client::remove(const std::string& key) const {
  try {
    Response response = send({.method = "DELETE", .target = key});
    if (response.no_such_key() || response.status / 100 == 2) return;
    if (response.repeated) throw Unanswered(response.problem());  // An earlier one may have worked.
    response.expect_success();
  } catch (const Unanswered& error) {
    if (get_after_write(key)) throw Undecided(error.what());
  }
}

}  // namespace convoy::s3
