#include "adapters/s3/client.h"

#include <curl/curl.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <random>
#include <sstream>
#include <thread>
#include <utility>
#include <vector>

#include "adapters/s3/signature.h"
#include "adapters/s3/transport.h"
#include "base/core/file.h"
#include "base/core/time.h"

namespace convoy::s3 {
namespace {

using boost::property_tree::ptree;
using std::chrono::milliseconds;

// How long a request may stall. A read is given up soon, as another connection may do better, and
// each repeat gets twice as long, within the client's patience.
constexpr milliseconds kReadStall = 3s;
constexpr milliseconds kListingStall = 30s;
// A store answers a write only when it is durable.
constexpr milliseconds kWriteStall = 60s;
constexpr milliseconds kLongestThrottling = 10s;
constexpr int kMostSendings = 3;  // Of bytes that the store takes, and keeps damaged.
constexpr int kMostReadings = 8;  // Of an object that its tag does not vouch for.
constexpr std::size_t kLongestExplanation = 200;
constexpr std::chrono::milliseconds kFirstBackOff(50);
// One request may carry 5 GB, and one upload 10,000 parts. A failure costs only its own part.
constexpr std::uint64_t kPartBytes = 16 << 20;
// Stores allow 5 to 15 minutes.
constexpr std::time_t kHarmlessSkewSeconds = 60;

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

// So that clients which were refused together do not come back together.
milliseconds spread(milliseconds wait) {
  return wait - milliseconds(std::random_device()() % (wait.count() / 4 + 1));
}

std::runtime_error not_kept(const std::string& key) {
  return std::runtime_error(fmt::format("the store has not kept {} whole", key));
}

}  // namespace

struct Client::Request {
  const char* method = "GET";
  std::string target;  // A query is signed as it is, so its names must be in order.
  std::string header;
  std::optional<Payload> body;
  const char* result = nullptr;  // The element of XML without which status 200 is no success.
  bool just_written = false;     // A store that lacks the object is lagging.
  bool polled = false;
  // Until a conditional write shows, reads give this tag, or with none no object.
  std::optional<std::string> tag_before;
  bool outwaits_throttling = false;
  milliseconds longest_stall = body ? kWriteStall : kReadStall;
};

struct Client::Response : Transport::Answer {
  bool key_changing = false;  // It was refused, perhaps for that.

  // 409 is for a write that raced with another. The answer that completes an upload begins before
  // its outcome is known, and so may be an error, or break off, under status 200.
  bool worth_repeating(const Request& request) const {
    return status == 0 || status == 408 || status == 409 || status == 429 ||
           (status >= 500 && status != 501) || key_changing ||
           (status == 400 && passing(error_code())) || (status == 404 && request.just_written) ||
           (status == 200 && request.result != nullptr &&
            parse_xml(body).count(request.result) == 0);
  }
  // The request was slow or damaged on its way, or its temporary key is yet to be renewed.
  static bool passing(const std::string& code) {
    return code == "RequestTimeout" || code == "BadDigest" || code == "XAmzContentSHA256Mismatch" ||
           code == "ExpiredToken";
  }
  bool throttled() const {
    return status == 429 || (status == 503 && error_code().starts_with("SlowDown"));
  }
  std::string problem() const {
    if (status == 0) return "the store does not answer: " + silence;
    std::string text =
        boost::trim_copy(fmt::format("the store answers {} {}", status, error_code()));
    const std::string why = parse_xml(body).get("Error.Message", "").substr(0, kLongestExplanation);
    if (!why.empty()) text += fmt::format(" ({})", why);
    std::ranges::replace_if(
        text, [](char letter) { return letter < ' ' || letter > '~'; }, ' ');
    return text;
  }
  std::string error_code() const { return parse_xml(body).get("Error.Code", ""); }
  bool no_such_key() const { return status == 404 && error_code() == "NoSuchKey"; }
  Response& expect_success() {
    if (status / 100 == 2) return *this;
    throw Unavailable(problem());
  }
};

Client::Client(Settings settings, std::chrono::milliseconds patience)
    : settings_(std::move(settings)), patience_(patience) {
  std::string& url = settings_.bucket_url;
  boost::trim_right_if(url, boost::is_any_of("/"));
  if ((!url.starts_with("https://") && !url.starts_with("http://")) ||
      url.find_first_of("?#@ ") != std::string::npos || std::ranges::count(url, '/') > 3) {
    throw std::runtime_error("a bucket is a URL such as https://s3.example.edu/lectures");
  }
  transport_ = std::make_unique<Transport>(url);
  key_file_ = std::make_unique<KeyFile>(settings_.key_file);
}

Client::~Client() = default;

Client::Response Client::send(Request request) const {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point begun = Clock::now();
  Response response = send_dated(request);
  if (response.too_large) throw Unavailable(response.silence);
  const Clock::time_point since = request.polled ? begun : Clock::now();
  for (auto wait = kFirstBackOff; response.worth_repeating(request); wait *= 2) {
    const bool outwaited = request.outwaits_throttling && response.throttled();
    if (Clock::now() + wait > since + std::max(patience_, outwaited ? kLongestThrottling : 0ms)) {
      throw Unanswered(response.problem());
    }
    if (wait > 1s) spdlog::warn("{}; trying again", response.problem());
    std::this_thread::sleep_for(response.throttled() ? spread(wait) : wait);
    if (response.stalled && 2 * request.longest_stall <= patience_) request.longest_stall *= 2;
    response = send_dated(request);
    response.repeated = true;
  }
  return response;
}

// A conditional write is proved by its tag, or else by a read. A store that checks no digest keeps
// what arrives. That is replaced under its own tag, so that no later write is undone.
Client::Response Client::send_conditional(Request request) const {
  std::optional<Response> unproved;  // A read gave another object, which may be earlier or later.
  for (int sent = 1;; ++sent) {
    Response response = send(request);
    const bool taken = response.status / 100 == 2;
    if (unproved && (response.status == 412 || response.no_such_key())) return *unproved;
    if (!taken && sent > 1) throw Undecided(not_kept(request.target).what());
    if (!taken || request.body->has_tag(response.tag)) return response;
    const std::optional<Object> kept = read_back(request);
    if (kept && kept->bytes == request.body->bytes) return response;
    if (sent == kMostSendings || response.tag.empty())
      throw Undecided(not_kept(request.target).what());
    request.header = "If-Match: " + response.tag;
    unproved = kept && kept->tag == response.tag ? std::nullopt : std::optional(response);
  }
}

// A read that lags looks like a write that the store has dropped.
std::optional<Object> Client::read_back(const Request& write) const {
  std::optional<Object> kept;
  await_proof(write.target, [&] {
    kept = get_after_write(write.target);
    return kept ? kept->tag != write.tag_before || kept->bytes == write.body->bytes
                : write.tag_before.has_value();
  });
  return kept;
}

void Client::await_proof(const std::string& key, const std::function<bool()>& proved) const {
  const auto deadline = std::chrono::steady_clock::now() + patience_;
  for (auto wait = kFirstBackOff; !proved(); wait *= 2) {
    if (std::chrono::steady_clock::now() + wait > deadline) throw Undecided(not_kept(key).what());
    std::this_thread::sleep_for(wait);
  }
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
  const Signer signer{key_file_->current(), settings_.region};
  Transport::Call call{.method = request.method,
                       .url = settings_.bucket_url + '/' + request.target,
                       .longest_stall = request.longest_stall,
                       .trickles = request.result != nullptr};
  call.headers = signer.headers(call.method, call.url, request.body, std::time(nullptr) + skew_);
  if (!request.header.empty()) call.headers.push_back(request.header);
  if (request.body) call.body = request.body->bytes;
  Response response{transport_->exchange(call)};
  if (!response.version.empty() && response.version != "null") keeps_versions_ = true;
  if (response.status == 403 ||
      (response.status == 400 && response.error_code() == "InvalidToken")) {
    response.key_changing = key_file_->changing(signer.key);
  } else if (response.status / 100 == 2 || response.status == 404) {
    key_file_->note_accepted(signer.key);
  }
  return response;
}

std::optional<Object> Client::get(const std::string& key) const {
  return object_for({.target = key});
}

std::optional<Object> Client::poll(const std::string& key) const {
  return object_for({.target = key, .polled = true});
}

std::optional<Object> Client::get_despite_throttling(const std::string& key) const {
  return object_for({.target = key, .outwaits_throttling = true});
}

// Bytes that do not match their tag were damaged on the way, unless a second read gives the same.
std::optional<Object> Client::object_for(const Request& request) const {
  std::string earlier;
  for (int read = 0; read < kMostReadings; ++read) {
    Response response = send(request);
    if (response.no_such_key()) return std::nullopt;
    const auto stated = md5_in(response.expect_success().tag);
    const std::string md5 = md5_of(response.body);
    if (!stated || stated == md5 || std::exchange(earlier, md5) == md5)
      return Object{std::move(response.body), std::move(response.tag)};
  }
  throw Unanswered(fmt::format("the store gives other bytes for {} each time", request.target));
}

std::optional<std::string> Client::get(const std::string& key, std::uint64_t offset,
                                       std::size_t size) const {
  Response response =
      send({.target = key, .header = fmt::format("Range: bytes={}-{}", offset, offset + size - 1)});
  if (response.no_such_key()) return std::nullopt;
  if (response.status == 416) return "";
  return std::move(response.expect_success().body);
}

std::map<std::string, std::string> Client::list(const std::string& prefix) const {
  Listing listing{prefix};
  list(listing);
  return std::move(listing.tags);
}

void Client::list(Listing& listing) const {
  for (bool more = true; more;) more = list_page(listing, kListingStall);
}

// A key comes before all that begin with it.
std::optional<std::string> Client::listed_tag(const std::string& key) const {
  Listing listing{key};
  for (bool more = true; more && listing.tags.empty();) more = list_page(listing, kReadStall);
  return listing.tags.contains(key) ? std::optional(listing.tags.at(key)) : std::nullopt;
}

bool Client::list_page(Listing& listing, milliseconds longest_stall) const {
  const std::string query = "list-type=2&prefix=" + escaped(listing.prefix);
  Response response = send({.target = '?' + (listing.next_page.empty() ? query : listing.next_page),
                            .longest_stall = longest_stall});
  const ptree answer = parse_xml(response.expect_success().body);
  const auto page = answer.get_child_optional("ListBucketResult");
  if (!page) throw Unavailable("the store's answer is not the list of a bucket");
  for (const auto& [name, entry] : *page) {
    if (name == "Contents") listing.tags[entry.get<std::string>("Key")] = entry.get("ETag", "");
  }
  if (!page->get("IsTruncated", false)) return false;
  const std::string token = page->get("NextContinuationToken", "");
  if (!token.empty()) {
    listing.next_page = fmt::format("continuation-token={}&{}", escaped(token), query);
  } else if (!listing.tags.empty()) {
    listing.next_page =
        fmt::format("{}&start-after={}", query, escaped(listing.tags.rbegin()->first));
  }
  if (!listing.asked.insert(listing.next_page).second) {
    throw Unavailable("the store says that its listing goes on, but gives no further page");
  }
  return true;
}

void Client::put(const std::string& key, std::string_view bytes) const {
  const Payload payload(bytes);
  await_proof(key, [&] {
    Response response = send({.method = "PUT", .target = key, .body = payload});
    if (payload.has_tag(response.expect_success().tag)) return true;
    const std::optional<Object> kept = get_after_write(key);
    return kept && kept->bytes == bytes;
  });
}

void Client::upload(const std::string& key, const std::filesystem::path& file) const {
  const std::uint64_t size = file_size(file);
  for (int sent = 0; sent < kMostSendings; ++sent) {
    const bool proved = size <= kPartBytes ? upload_small(key, file) : upload_large(key, file);
    if (size == 0 || holds(key, file, proved ? size - 1 : 0)) return;
  }
  throw not_kept(key);
}

bool Client::holds(const std::string& key, const std::filesystem::path& file,
                   std::uint64_t from) const {
  constexpr std::uint64_t kReadBytes = kPartBytes / 2;
  const File bytes(file, O_RDONLY);
  for (const std::uint64_t size = file_size(file); from < size; from += kReadBytes) {
    const std::uint64_t end = std::min(from + kReadBytes, size);
    // It asks for a byte past the file's end, which the store must not have.
    Response part =
        send({.target = key,
              .header = fmt::format("Range: bytes={}-{}", from, end == size ? end : end - 1),
              .just_written = true});
    if (part.status == 416 || part.expect_success().body != bytes.read(from, end - from))
      return false;
  }
  return true;
}

bool Client::upload_small(const std::string& key, const std::filesystem::path& file) const {
  const std::string bytes = read_file(file);
  const Payload payload(bytes);
  return payload.has_tag(
      send({.method = "PUT", .target = key, .body = payload}).expect_success().tag);
}

bool Client::upload_large(const std::string& key, const std::filesystem::path& file) const {
  Response begun = send({.method = "POST",
                         .target = key + "?uploads=",
                         .body = Payload(""),
                         .result = "InitiateMultipartUploadResult"});
  const std::string upload =
      "uploadId=" + escaped(parse_xml(begun.expect_success().body)
                                .get<std::string>("InitiateMultipartUploadResult.UploadId"));
  try {
    return upload_parts(key, upload, file);
  } catch (const std::exception&) {
    send_once({.method = "DELETE", .target = key + '?' + upload});
    throw;
  }
}

bool Client::upload_parts(const std::string& key, const std::string& upload,
                          const std::filesystem::path& file) const {
  const File bytes(file, O_RDONLY);
  const std::uint64_t size = file_size(file);
  ptree parts;
  bool proved = true;
  for (std::uint64_t offset = 0; offset < size; offset += kPartBytes) {
    const std::uint64_t number = offset / kPartBytes + 1;
    const std::string content = bytes.read(offset, std::min(kPartBytes, size - offset));
    const Payload payload(content);
    Response stored = send({.method = "PUT",
                            .target = fmt::format("{}?partNumber={}&{}", key, number, upload),
                            .body = payload});
    ptree& part = parts.add("CompleteMultipartUpload.Part", "");
    part.put("PartNumber", number);
    part.put("ETag", stored.expect_success().tag);
    proved &= payload.has_tag(stored.tag);
  }
  std::ostringstream list;
  boost::property_tree::write_xml(list, parts);
  const std::string listed = list.str();
  Response completed = send({.method = "POST",
                             .target = key + '?' + upload,
                             .body = Payload(listed),
                             .result = "CompleteMultipartUploadResult"});
  // A store forgets an upload that it has completed, also if that answer was lost.
  if (completed.status != 404 || !completed.repeated) completed.expect_success();
  return proved;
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
      const Response response =
          send_conditional({.method = "PUT",
                            .target = key,
                            .header = tag ? "If-Match: " + form : "If-None-Match: *",
                            .body = Payload(bytes),
                            .tag_before = tag});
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

std::vector<Version> Client::earlier_versions(const std::string& prefix) const {
  std::vector<Version> earlier;
  std::set<std::string> with_latest;
  std::set<std::string> asked;
  for (std::string query = fmt::format("prefix={}&versions=", escaped(prefix));;) {
    if (!asked.insert(query).second)
      throw Unavailable("the store says that its listing goes on, but gives no further page");
    Response response = send({.target = '?' + query, .longest_stall = kListingStall});
    const ptree answer = parse_xml(response.body);
    const auto page = answer.get_child_optional("ListVersionsResult");
    if (!page && !keeps_versions_) return {};
    response.expect_success();
    if (!page) throw Unavailable("the store's answer is not a list of versions");
    for (const auto& [name, entry] : *page) {
      if (name != "Version" && name != "DeleteMarker") continue;
      if (entry.get("IsLatest", true)) {
        with_latest.insert(entry.get("Key", ""));
      } else if (name == "Version") {
        earlier.push_back({entry.get("Key", ""), entry.get("VersionId", "")});
      }
    }
    if (!page->get("IsTruncated", false)) break;
    query = fmt::format("key-marker={}&prefix={}&version-id-marker={}&versions=",
                        escaped(page->get("NextKeyMarker", "")), escaped(prefix),
                        escaped(page->get("NextVersionIdMarker", "")));
  }
  std::erase_if(earlier, [&](const Version& version) {
    return version.id.empty() || !with_latest.contains(version.key);
  });
  return earlier;
}

void Client::remove(const Version& version) const {
  Response response =
      send({.method = "DELETE", .target = version.key + "?versionId=" + escaped(version.id)});
  if (response.status != 404) response.expect_success();
}

}  // namespace convoy::s3
