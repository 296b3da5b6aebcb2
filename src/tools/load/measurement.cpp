#include "tools/load/measurement.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <ostream>

template <>
struct nlohmann::adl_serializer<convoy::Duration> {
  static void to_json(json& out, convoy::Duration value) { out = value.count(); }
  static void from_json(const json& in, convoy::Duration& value) {
    value = convoy::Duration(in.get<std::int64_t>());
  }
};

namespace convoy {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupKey, lecture, speed)
}

namespace convoy::check {

NLOHMANN_JSON_SERIALIZE_ENUM(Promise, {{Promise::kOrder, "order"},
                                       {Promise::kRate, "rate"},
                                       {Promise::kStart, "start"},
                                       {Promise::kResume, "resume"},
                                       {Promise::kFraction, "fraction"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, counts, total, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Peaks, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OwnZoneShare, all, own)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PromiseCounts, counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Violation, promise, time, student, lecture, edge,
                                                stream_server, what, on_screen, until, path, beside,
                                                last_quorum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Service, edge, stream_server, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Suspicion, violation, from, to, services, slide, no_quorum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outage, where, noticed, ended, continued, unsaved,
                                   told_no_quorum, services)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Usage::Group, playing, starts)

// Streams are most of the file, so each is a bare list.
static void to_json(nlohmann::json& out, const Usage& usage) {
  out = {{"playing", usage.playing},
         {"payload_bytes", usage.payload_bytes},
         {"messages", usage.messages},
         {"groups", usage.groups},
         {"streams", nlohmann::json::array()}};
  nlohmann::json& streams = out["streams"];
  for (const auto& [id, seen] : usage.streams) {
    streams.push_back({id, seen.group.lecture, seen.group.speed, seen.from, seen.to});
  }
}

static void from_json(const nlohmann::json& in, Usage& usage) {
  in.at("playing").get_to(usage.playing);
  in.at("payload_bytes").get_to(usage.payload_bytes);
  in.at("messages").get_to(usage.messages);
  in.at("groups").get_to(usage.groups);
  for (const nlohmann::json& row : in.at("streams")) {
    usage.add_sighting(row.at(0), {{row.at(1), row.at(2)}, row.at(3), row.at(4)});
  }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Findings, students, connections, handovers_offered,
                                   handovers_completed, first_frame_by_way, first_frame_by_action,
                                   start_stages, slow_start_stages, slow_starts,
                                   slow_starts_by_edge, frames_received, frames_shown, overtaken,
                                   continues, rewinds, refusals, first_frame,
                                   first_frame_from_buffer, acknowledgement, socket_rate_error,
                                   screen_rate_error, violations, screen_rate_violations, examples,
                                   suspicions, outages, usage, refusals_by_time, freezes,
                                   slow_saves, listed_frames, listed_starts)

}  // namespace convoy::check

namespace convoy::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KnownNode, role, address, shard, zone)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lag, turns, reads, actions, worst)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServerCounts, servers, servers_heard, streams,
                                   top_lecture_streams, memory_streams, peak_streams, payload_bytes,
                                   message_bytes, crossing_streams, crossing_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurement, start_unix_micros, end, trace_rows, timeshift,
                                   top_lecture, part_count, parts, nodes, findings, servers, edges,
                                   last_hop_bytes, lag, threads, cpu, busiest_thread)

constexpr const char* kFormat = "convoy-measurement-7";

void Measurement::add(const Measurement& other) {
  const auto run_of = [](const Measurement& m) {
    return std::tie(m.start_unix_micros, m.trace_rows, m.timeshift, m.part_count);
  };
  if (run_of(*this) != run_of(other)) {
    throw std::runtime_error(
        "these are parts of different runs: they differ in --start, the trace, --buffer or the "
        "number of parts");
  }
  for (const std::uint32_t part : other.parts) {
    if (parts.insert(part).second) continue;
    throw std::runtime_error(fmt::format("part {} is given twice", part + 1));
  }
  end = std::min(end, other.end);
  nodes.insert(other.nodes.begin(), other.nodes.end());
  findings.add(other.findings);
  if (other.servers.servers > 0) servers = other.servers;
  if (other.edges.servers > 0) edges = other.edges;
  last_hop_bytes.add(other.last_hop_bytes);
  lag.add(other.lag);
  threads += other.threads;
  cpu += other.cpu;
  busiest_thread = std::max(busiest_thread, other.busiest_thread);
}

void write_measurement(const Measurement& measurement, std::ostream& output) {
  nlohmann::json object = measurement;
  object["format"] = kFormat;
  output << object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
}

Measurement read_measurement(std::istream& input) try {
  const nlohmann::json object = nlohmann::json::parse(input);
  if (!object.is_object() || object.value("format", "") != kFormat) {
    throw std::runtime_error("this is not a file from this version's `convoy load --save`");
  }
  return object.get<Measurement>();
} catch (const nlohmann::json::exception& error) {
  throw std::runtime_error(fmt::format("the file is damaged or cut short: {}", error.what()));
}

Measurement merge_measurements(const std::vector<std::string>& files) {
  Measurement run;
  for (const std::string& name : files) {
    try {
      std::ifstream file(name);
      Measurement part = read_measurement(file);
      if (&name == &files.front()) {
        run = std::move(part);
      } else {
        run.add(part);
      }
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("{}: {}", name, error.what()));
    }
  }
  return run;
}

}  // namespace convoy::load
