#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "protocol/wire/schema.h"

namespace convoy::wire {
namespace {

// Writes text directly: building a JSON tree for each save would cost several allocations.
class Writer {
 public:
  template <typename Variant>
  std::string message(const Variant& message) {
    out_.reserve(kUsualBytes);
    out_ += '{';
    required("type", schema::kNames<Variant>[message.index()]);
    std::visit([this](const auto& body) { schema::fields(*this, body); }, message);
    out_ += '}';
    return std::move(out_);
  }

  template <typename Value>
  void required(std::string_view name, const Value& value) {
    separate();
    write(name);
    out_ += ':';
    write(value);
  }

  template <typename Value>
  void optional(std::string_view name, const Value& value, const Value& absent = {}) {
    if (value != absent) required(name, value);
  }

  template <typename Value>
  void optional(std::string_view name, const std::optional<Value>& value) {
    if (value) required(name, *value);
  }

  void check(bool /*holds*/, std::string_view /*problem*/) {}

 private:
  static constexpr std::size_t kUsualBytes = 96;

  void separate() {
    if (out_.back() != '{' && out_.back() != '[') out_ += ',';
  }

  void write(bool value) { out_ += value ? "true" : "false"; }
  void write(Duration value) {
    write(std::max<std::int64_t>(0, std::chrono::round<std::chrono::milliseconds>(value).count()));
  }
  // For text that needs no escaping.
  void write(std::string_view name) { out_.append(1, '"').append(name).append(1, '"'); }
  void write(const std::string& text) {
    const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
    if (std::ranges::all_of(text, is_plain)) return write(std::string_view(text));
    out_ += nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  template <typename Element>
  void write(const std::vector<Element>& elements) {
    out_ += '[';
    for (const Element& element : elements) {
      separate();
      write(element);
    }
    out_ += ']';
  }

  template <typename Value>
  void write(const Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      write(name_of(value));
    } else if constexpr (std::is_integral_v<Value>) {
      const fmt::format_int digits(value);
      out_.append(digits.data(), digits.size());
    } else {
      out_ += '{';
      schema::fields(*this, value);
      out_ += '}';
    }
  }

  std::string out_;
};

template <typename Enum>
std::string_view enum_name(Enum value) {
  return schema::kNames<Enum>[static_cast<std::size_t>(value)];
}

}  // namespace

std::string_view name_of(PlayReason reason) { return enum_name(reason); }
std::string_view name_of(RefusalReason reason) { return enum_name(reason); }
std::string_view name_of(UnsavedReason reason) { return enum_name(reason); }
std::string_view name_of(DetachReason reason) { return enum_name(reason); }
std::string_view name_of(Shortage shortage) { return enum_name(shortage); }
std::string_view name_of(Cause cause) { return enum_name(cause); }
std::string_view name_of(EdgeHealth health) { return enum_name(health); }

std::string encode(const PlayerMessage& message) { return Writer().message(message); }
std::string encode(const EdgeMessage& message) { return Writer().message(message); }

}  // namespace convoy::wire
