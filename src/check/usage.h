#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <vector>

#include "core/time.h"
#include "core/types.h"

namespace convoy::check {

// An amount for each second of the run. Whole numbers, so that the order of adding cannot matter.
struct Series {
  std::vector<std::int64_t> seconds;

  void add(Duration time, std::int64_t amount) {
    const auto second = static_cast<std::size_t>(std::max(time, Duration{}) / 1s);
    if (second >= seconds.size()) seconds.resize(second + 1);
    seconds[second] += amount;
  }
  void add(const Series& other);
  // Adds to each second the microseconds of it that lie in [from, to).
  void add_span(Duration from, Duration to);
  // Shares `amount` out evenly over [from, to).
  void spread(Duration from, Duration to, double amount);
  // The sum over [from, to), in which a second that is partly covered counts in proportion.
  double sum(Duration from, Duration to) const;
};

// When some viewer was receiving a stream.
struct Sighting {
  GroupKey group;
  Duration from{};
  Duration to{};
};

// How much was watched, and from how many streams, as the clients saw it.
struct Usage {
  struct Group {
    Series playing;  // Viewer-microseconds.
    Series starts;   // Requests for a stream, other than after a failure.
  };

  Series playing;
  Series payload_bytes;              // Received over the last hop.
  std::map<GroupKey, Group> groups;  // Of the tracked lectures.
  boost::unordered_flat_map<StreamId, Sighting> streams;

  void add_sighting(StreamId stream, const Sighting& sighting);
  void add(const Usage& other);
};

// Stream-microseconds.
struct SeenStreams {
  Series all;
  std::map<GroupKey, Series> groups;  // Those of Usage::groups.
};

SeenStreams count_streams(const Usage& usage);

}  // namespace convoy::check
