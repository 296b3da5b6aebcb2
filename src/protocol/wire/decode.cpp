#include <fmt/format.h>

#include <boost/json/src.hpp>
#include <boost/mp11/algorithm.hpp>
#include <limits>
#include <utility>

#include "protocol/wire/schema.h"

namespace convoy::wire {
namespace {

using Json = boost::json::value;

constexpr std::chrono::milliseconds kLongestDuration = 24h;
constexpr std::chrono::milliseconds kLongestAge = std::chrono::years(100);
// Enough for the tree of any message but a long route, so that decoding allocates nothing for it.
constexpr std::size_t kTreeBytes = 8 << 10;

// Reads one object's fields and keeps the first problem. Problems never quote the sender's text.
class Reader {
 public:
  Reader(const boost::json::object& object, std::string& problem)
      : object_(object), problem_(problem) {}

  template <typename Value>
  void required(std::string_view name, Value& value) {
    const Json* json = find(name);
    if (json == nullptr) return fail(name, "is required");
    read(name, *json, value);
  }

  // The messages' members start at their defaults.
  template <typename Value>
  void optional(std::string_view name, Value& value, const Value& /*absent*/ = {}) {
    if (const Json* json = find(name)) read(name, *json, value);
  }

  template <typename Value>
  void optional(std::string_view name, std::optional<Value>& value) {
    if (const Json* json = find(name)) read(name, *json, value.emplace());
  }

  // A device may have slept for any time.
  void optional(std::string_view name, std::optional<Duration>& age) {
    if (const Json* json = find(name))
      age = std::chrono::milliseconds(integer(name, *json, kLongestAge.count()));
  }

  void check(bool holds, std::string_view problem) {
    if (!holds && problem_.empty()) problem_ = problem;
  }

  // The place of the field's text among `names`.
  std::optional<std::size_t> choice(std::string_view name, const Json& json,
                                    std::span<const std::string_view> names) {
    if (json.is_string()) {
      const auto found = std::ranges::find(names, std::string_view(json.get_string()));
      if (found != names.end()) return found - names.begin();
    }
    fail(name, fmt::format("must be one of: {}", fmt::join(names, ", ")));
    return std::nullopt;
  }

 private:
  const Json* find(std::string_view name) const {
    const Json* found = object_.if_contains(name);
    return found == nullptr || found->is_null() ? nullptr : found;
  }

  void fail(std::string_view name, std::string_view problem) {
    check(false, fmt::format("\"{}\" {}", name, problem));
  }

  std::uint64_t integer(std::string_view name, const Json& json, std::uint64_t largest) {
    const std::int64_t* number = json.if_int64();
    if (number != nullptr && *number >= 0 && std::cmp_less_equal(*number, largest)) return *number;
    fail(name, fmt::format("must be an integer from 0 to {}", largest));
    return 0;
  }

  void read(std::string_view name, const Json& json, bool& value) {
    if (!json.is_bool()) return fail(name, "must be true or false");
    value = json.get_bool();
  }

  void read(std::string_view name, const Json& json, std::string& value) {
    if (!json.is_string()) return fail(name, "must be a string");
    value = std::string_view(json.get_string());
  }

  void read(std::string_view name, const Json& json, Duration& value) {
    value = std::chrono::milliseconds(integer(name, json, kLongestDuration.count()));
  }

  template <typename Element>
  void read(std::string_view name, const Json& json, std::vector<Element>& elements) {
    if (!json.is_array()) return fail(name, "must be an array");
    elements.reserve(json.get_array().size());
    for (const Json& element : json.get_array()) read(name, element, elements.emplace_back());
  }

  template <typename Value>
  void read(std::string_view name, const Json& json, Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(choice(name, json, schema::kNames<Value>).value_or(0));
    } else if constexpr (std::is_integral_v<Value>) {
      value = integer(name, json,
                      std::min<std::uint64_t>(std::numeric_limits<Value>::max(), kLargestInteger));
    } else {
      if (!json.is_object()) return fail(name, "must be an object");
      Reader nested(json.get_object(), problem_);
      schema::fields(nested, value);
    }
  }

  const boost::json::object& object_;
  std::string& problem_;
};

template <typename Variant>
Decoded<Variant> decode(std::string_view text) {
  std::array<unsigned char, kTreeBytes> space;
  boost::json::monotonic_resource memory(space.data(), space.size());
  boost::json::error_code error;
  const Json json = boost::json::parse(text, error, &memory);
  if (!json.is_object()) return Error{"malformed", "a message must be one JSON object"};
  std::string problem;
  Reader reader(json.get_object(), problem);
  Variant message;
  const Json* name = json.get_object().if_contains("type");
  if (name == nullptr) return Error{"malformed", "\"type\" is required"};
  if (const auto type = reader.choice("type", *name, schema::kNames<Variant>)) {
    boost::mp11::mp_with_index<std::variant_size_v<Variant>>(
        *type, [&](auto index) { schema::fields(reader, message.template emplace<index>()); });
  }
  if (!problem.empty()) return Error{"malformed", problem};
  return Decoded<Variant>(std::in_place_index<0>, std::move(message));
}

}  // namespace

Decoded<PlayerMessage> decode_player_message(std::string_view text) {
  if (text.size() > kMaxPlayerMessageBytes) {
    return Error{"too_large", fmt::format("a message may have {} bytes", kMaxPlayerMessageBytes)};
  }
  return decode<PlayerMessage>(text);
}

std::optional<EdgeMessage> decode_edge_message(std::string_view text) {
  Decoded<EdgeMessage> decoded = decode<EdgeMessage>(text);
  if (decoded.index() != 0) return std::nullopt;
  return std::get<0>(std::move(decoded));
}

}  // namespace convoy::wire
