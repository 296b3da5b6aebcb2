#include "app/node/readings.h"

#include <fmt/format.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace convoy::node {

nlohmann::json Readings::to_json() const {
  nlohmann::json object = nlohmann::json::object();
  for (const Reading& reading : readings_) object[reading.name] = reading.value;
  for (const auto& [name, help, values] : histograms_) {
    object[name] = {{"count", values.count}, {"sum", to_seconds(values.sum)}};
    for (std::size_t index = 0; index < values.within.size(); ++index) {
      object[name][fmt::to_string(to_seconds(LatencyHistogram::kBounds[index]))] =
          values.within[index];
    }
  }
  return object;
}

std::string Readings::to_metrics(const std::string& role, const std::string& node) const {
  using prometheus::MetricType;
  std::vector<prometheus::MetricFamily> families;
  const auto add_metric = [&]() -> prometheus::ClientMetric& {
    prometheus::ClientMetric& metric = families.back().metric.emplace_back();
    metric.label = {{"role", role}, {"node", node}};
    return metric;
  };
  for (const Reading& reading : readings_) {
    families.push_back(
        {.name = fmt::format("convoy_{}{}", reading.name, reading.is_counter ? "_total" : ""),
         .help = reading.help,
         .type = reading.is_counter ? MetricType::Counter : MetricType::Gauge});
    // A plain number has one item, itself.
    for (const auto& [key, row] : reading.value.items()) {
      for (const auto& [inner_key, value] : row.items()) {
        prometheus::ClientMetric& metric = add_metric();
        if (reading.label != nullptr) metric.label.push_back({reading.label, key});
        if (reading.inner_label != nullptr)
          metric.label.push_back({reading.inner_label, inner_key});
        metric.counter.value = metric.gauge.value = value.get<double>();
      }
    }
  }
  for (const auto& [name, help, values] : histograms_) {
    families.push_back({fmt::format("convoy_{}", name), help, MetricType::Histogram});
    auto& histogram = add_metric().histogram;
    histogram.sample_count = values.count;
    histogram.sample_sum = to_seconds(values.sum);
    for (std::size_t index = 0; index < values.within.size(); ++index) {
      histogram.bucket.push_back(
          {values.within[index], to_seconds(LatencyHistogram::kBounds[index])});
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace convoy::node
