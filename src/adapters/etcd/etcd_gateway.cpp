#include "adapters/etcd/etcd_gateway.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "adapters/crypto/crypto.h"
#include "base/core/invariant.h"

// The gateway writes keys and values in base64 and 64-bit numbers as strings, and leaves out fields
// that are zero or empty.

namespace convoy {
namespace {

using nlohmann::json;

constexpr Duration kCallTimeout = 1s;
constexpr Duration kSurveyPeriod = 2s;
// A member that restarts, or is busy for a moment, is no trouble.
constexpr Duration kLongestSilence = 5s;
constexpr int kKeysOfAPage = 500;

struct Stored {
  std::string value;
  Etcd::Lease lease = 0;
  std::string revision = "0";
};

// Seals the values of one key. The seal follows the value, in the shape of a protobuf field that a
// reader passes over.
class Seal {
 public:
  Seal(const std::string& seal_key, const std::string& key)
      : key_(crypto::hmac_sha256(seal_key, key)) {}

  std::string close(const std::string& value) const {
    return value + std::string(kTag) + crypto::hmac_sha256(key_, value);
  }

  std::string open(const std::string& sealed) const {
    if (sealed.size() < kBytes) return {};
    std::string value = sealed.substr(0, sealed.size() - kBytes);
    if (CRYPTO_memcmp(close(value).data(), sealed.data(), sealed.size()) != 0) return {};
    return value;
  }

 private:
  static constexpr std::string_view kTag = "z ";  // Field 15, of 32 bytes.
  static constexpr std::size_t kBytes = kTag.size() + 32;

  std::string key_;
};

std::string read_bytes(const json& entry, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(entry.value(field, ""), &bytes))
    throw std::invalid_argument(fmt::format("a {} is not base64", field));
  return bytes;
}

Stored read_range(const json& range, const Seal& seal) {
  Stored stored;
  if (!range.contains("kvs")) return stored;
  const json& entry = range.at("kvs").at(0);
  stored.value = seal.open(read_bytes(entry, "value"));
  stored.lease = std::stoll(entry.value("lease", "0"));
  stored.revision = entry.at("mod_revision");
  return stored;
}

// Writes the key only if nobody has since `seen`, and reads it either way.
json replacement(const std::string& key, const Stored& seen, const std::string& value,
                 Etcd::Lease lease) {
  const std::string encoded_key = absl::Base64Escape(key);
  const json unchanged{{"key", encoded_key}, {"target", "MOD"}, {"mod_revision", seen.revision}};
  const json write{{"request_put",
                    {{"key", encoded_key},
                     {"value", absl::Base64Escape(value)},
                     {"lease", std::to_string(lease)}}}};
  const json read{{"request_range", {{"key", encoded_key}}}};
  return {{"compare", json::array({unchanged})},
          {"success", json::array({write, read})},
          {"failure", json::array({read})}};
}

std::string read_replacement(const json& answer, const Seal& seal) {
  return read_range(answer.at("responses").back().at("response_range"), seal).value;
}

}  // namespace

EtcdGateway::EtcdGateway(net::EventLoop& loop, const std::vector<Address>& endpoints,
                         std::string_view secret, net::Tls tls)
    : loop_(loop), seal_key_(crypto::hmac_sha256(secret, "etcd")), tls_(std::move(tls)) {
  invariant(!endpoints.empty(), "a director needs an etcd endpoint");
  for (const Address& address : endpoints) endpoints_.push_back({address});
}

void EtcdGateway::post(std::size_t endpoint, const char* path, std::string body,
                       std::function<void(const json&)> read, std::function<void(bool)> done) {
  const Address& address = endpoints_[endpoint].address;
  loop_.fetch({.method = "POST",
               .url = fmt::format("{}://{}{}", tls_ ? "https" : "http", address, path),
               .body = std::move(body),
               .timeout = kCallTimeout,
               .tls = tls_},
              [this, &address, read = std::move(read),
               done = std::move(done)](const net::HttpResult& result) {
                try {
                  if (!result.response) throw std::runtime_error(result.error);
                  if (result.response->status != 200)
                    throw std::runtime_error(result.response->body);
                  read(json::parse(result.response->body));
                } catch (const std::exception& error) {
                  last_failure_ = fmt::format("etcd at {} failed: {:.200}", address, error.what());
                  spdlog::debug("{}", last_failure_);
                  return done(false);
                }
                done(true);
              });
}

void EtcdGateway::survey(std::size_t endpoint, std::function<void()> done) {
  Endpoint& asked = endpoints_[endpoint];
  const auto read = [&asked](const json& answer) {
    asked.members = answer.at("members").size();
    asked.cluster = answer.at("header").at("cluster_id");
  };
  post(endpoint, "/v3/cluster/member/list", "{}", read,
       [this, &asked, done = std::move(done)](bool answered) {
         if (!answered) asked.cluster.clear();
         const Time now = net::EventLoop::now();
         asked.silent_since = answered ? kNever : std::min(asked.silent_since, now);
         asked.silent_for = answered ? 0s : now - asked.silent_since;
         const std::string fault = misconfiguration();
         if (std::exchange(logged_, fault) != fault && !fault.empty()) spdlog::error("{}", fault);
         done();
       });
}

// By size, because members that started alone with Debian's defaults all have the same id.
bool EtcdGateway::runs_apart(const Endpoint& endpoint) const {
  const auto answering = static_cast<std::size_t>(
      std::ranges::count_if(endpoints_, [](const Endpoint& any) { return !any.cluster.empty(); }));
  return !endpoint.cluster.empty() &&
         (2 * endpoint.members < endpoints_.size() || 2 * endpoint.members <= answering);
}

bool EtcdGateway::clusters_differ() const {
  std::set<std::string_view> clusters;
  for (const Endpoint& endpoint : endpoints_) {
    if (!endpoint.cluster.empty() && !runs_apart(endpoint)) clusters.insert(endpoint.cluster);
  }
  return clusters.size() > 1;
}

std::string EtcdGateway::misconfiguration() const {
  if (clusters_differ()) return "the members in cluster.etcd belong to different clusters";
  for (const Endpoint& endpoint : endpoints_) {
    if (!runs_apart(endpoint)) continue;
    return fmt::format("etcd at {} is in a cluster of {}, and cluster.etcd lists {} members",
                       endpoint.address, endpoint.members, endpoints_.size());
  }
  return {};
}

std::vector<std::string> EtcdGateway::silent_members() const {
  std::vector<std::string> silent;
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.silent_for > kLongestSilence) silent.push_back(endpoint.address);
  }
  return silent;
}

std::string EtcdGateway::trouble() const {
  const std::string fault = misconfiguration();
  return fault.empty() ? last_failure_ : fault;
}

template <typename Value>
void EtcdGateway::call(const char* path, const json& request,
                       std::function<Value(const json&)> read, Reply<Value> reply) {
  const std::size_t endpoint = current_;
  const auto value = std::make_shared<std::optional<Value>>();
  const auto conclude = [this, endpoint, value, reply = std::move(reply)](bool answered) {
    if (answered) {
      last_failure_.clear();
    } else {
      current_ = (endpoint + 1) % endpoints_.size();
    }
    reply(std::move(*value));
  };
  const auto usable = [this, &to = endpoints_[endpoint]] {
    return !to.cluster.empty() && !runs_apart(to) && !clusters_differ();
  };
  const auto send = [=, this, body = request.dump(), read = std::move(read)] {
    if (usable()) {
      return post(
          endpoint, path, body, [=](const json& answer) { *value = read(answer); }, conclude);
    }
    conclude(false);
  };
  if (const Time now = net::EventLoop::now(); now >= next_survey_) {
    next_survey_ = now + kSurveyPeriod;
    for (std::size_t each = 0; each < endpoints_.size(); ++each) survey(each, [] {});
  }
  if (usable()) return send();
  survey(endpoint, send);
}

void EtcdGateway::grant(Duration lifetime, Reply<Lease> reply) {
  call<Lease>(
      "/v3/lease/grant", {{"TTL", std::chrono::ceil<std::chrono::seconds>(lifetime).count()}},
      [](const json& answer) { return std::stoll(answer.at("ID").get<std::string>()); },
      std::move(reply));
}

void EtcdGateway::keep_alive(Lease lease, Reply<bool> reply) {
  call<bool>(
      "/v3/lease/keepalive", {{"ID", std::to_string(lease)}},
      [](const json& answer) { return answer.at("result").contains("TTL"); }, std::move(reply));
}

// It reads first, as a write in every round would grow etcd's history without end.
void EtcdGateway::claim(const std::string& key, const std::string& value, Lease lease,
                        Reply<std::string> reply) {
  const Seal seal(seal_key_, key);
  call<Stored>(
      "/v3/kv/range", {{"key", absl::Base64Escape(key)}},
      [seal](const json& answer) { return read_range(answer, seal); },
      [=, this, reply = std::move(reply)](const std::optional<Stored>& seen) {
        if (!seen) return reply(std::nullopt);
        const bool free = seen->value.empty() || (seen->value == value && seen->lease != lease);
        if (!free) return reply(seen->value);
        call<std::string>(
            "/v3/kv/txn", replacement(key, *seen, seal.close(value), lease),
            [seal](const json& answer) { return read_replacement(answer, seal); }, reply);
      });
}

void EtcdGateway::get(const std::string& key, Reply<std::string> reply) {
  call<std::string>(
      "/v3/kv/range", {{"key", absl::Base64Escape(key)}},
      [seal = Seal(seal_key_, key)](const json& answer) { return read_range(answer, seal).value; },
      std::move(reply));
}

void EtcdGateway::list(const std::string& first, const std::string& end, Reply<Page> reply) {
  const auto read = [this](const json& answer) {
    Page page;
    for (const json& entry : answer.value("kvs", json::array())) {
      const std::string key = read_bytes(entry, "key");
      page[key] = Seal(seal_key_, key).open(read_bytes(entry, "value"));
    }
    return page;
  };
  call<Page>("/v3/kv/range",
             {{"key", absl::Base64Escape(first)},
              {"range_end", absl::Base64Escape(end)},
              {"limit", kKeysOfAPage}},
             read, std::move(reply));
}

void EtcdGateway::put(const std::string& key, const std::string& value, Reply<bool> reply) {
  call<bool>(
      "/v3/kv/put",
      {{"key", absl::Base64Escape(key)},
       {"value", absl::Base64Escape(Seal(seal_key_, key).close(value))}},
      [](const json&) { return true; }, std::move(reply));
}

}  // namespace convoy
