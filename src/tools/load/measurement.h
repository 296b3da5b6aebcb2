#pragma once

#include <iosfwd>
#include <set>

#include "tools/check/findings.h"
#include "tools/load/swarm.h"

namespace convoy::load {

// What the stream servers or the edges counted, shared out over the seconds of the run.
struct ServerCounts {
  std::uint32_t servers = 0;
  std::uint32_t servers_heard = 0;
  check::Series streams;              // Stream-microseconds.
  check::Series top_lecture_streams;  // Likewise.
  check::Series memory_streams;       // Those of `streams` that edges fed from their memory.
  // Open at one reading. What is sent in a second can be more, as a new stream starts ahead.
  double peak_streams = 0;
  check::Series payload_bytes;
  check::Series message_bytes;
  // What edges took from the stream servers of other zones.
  check::Series crossing_streams;
  check::Series crossing_bytes;

  bool complete() const { return servers > 0 && servers_heard == servers; }
};

struct KnownNode {
  std::string role;
  Address address;
  std::vector<Address> shard;  // As in check::Fault.
  std::string zone;
};

// Everything that one run, or some parts of it, recorded. Nothing in it is judged yet.
struct Measurement {
  std::int64_t start_unix_micros = 0;
  Duration end{};
  std::uint64_t trace_rows = 0;
  Duration timeshift{};
  LectureId top_lecture = 0;  // The one with the most viewer-seconds.
  std::uint32_t part_count = 1;
  std::set<std::uint32_t> parts;
  std::map<std::string, KnownNode> nodes;  // So that a fault can be given by name.

  check::Findings findings;
  ServerCounts servers;  // Counted by the first part alone.
  ServerCounts edges;    // Likewise.
  check::Series last_hop_bytes;
  Lag lag;
  std::uint32_t threads = 0;
  Duration cpu{};
  double busiest_thread = 0;  // The share of a core that it used in its busiest 10 s.

  // Throws std::runtime_error unless `other` holds further parts of the same run.
  void add(const Measurement& other);
};

void write_measurement(const Measurement& measurement, std::ostream& output);
// Throws std::runtime_error.
Measurement read_measurement(std::istream& input);
// Reads the parts of one run from at least one file. Throws std::runtime_error, naming the file.
Measurement merge_measurements(const std::vector<std::string>& files);

}  // namespace convoy::load
