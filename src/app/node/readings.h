#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/core/latency_histogram.h"

namespace convoy::node {

// A node's numbers at one instant. Each is listed once, and serves both /v1/stats and /metrics.
class Readings {
 public:
  // Rises from the start of the process.
  void counter(const char* name, auto value, const char* help) {
    readings_.push_back({name, help, true, value});
  }
  void gauge(const char* name, auto value, const char* help) {
    readings_.push_back({name, help, false, value});
  }
  // One counter for each value of a label.
  void counters(const char* name, const char* label,
                const std::map<std::string_view, std::uint64_t>& values, const char* help) {
    readings_.push_back({name, help, true, values, label});
  }
  // One gauge for each pair of values of two labels.
  using Table = std::map<std::string, std::map<std::string, double>>;
  void gauges(const char* name, const char* label, const char* inner_label, const Table& values,
              const char* help) {
    readings_.push_back({name, help, false, values, label, inner_label});
  }
  void histogram(const char* name, const LatencyHistogram& values, const char* help) {
    histograms_.push_back({name, help, values});
  }

  nlohmann::json to_json() const;
  // Prometheus's text format. The names become convoy_NAME, with _total after a counter's.
  std::string to_metrics(const std::string& role, const std::string& node) const;

 private:
  struct Reading {
    const char* name;
    const char* help;
    bool is_counter;
    nlohmann::json value;
    const char* label = nullptr;        // If set, `value` is an object,
    const char* inner_label = nullptr;  // and so are its values.
  };
  struct Histogram {
    const char* name;
    const char* help;
    LatencyHistogram values;
  };
  std::vector<Histogram> histograms_;
  std::vector<Reading> readings_;
};

}  // namespace convoy::node
