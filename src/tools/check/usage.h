#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/core/types.h"
#include "tools/check/series.h"

namespace convoy::check {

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
  Series messages;                   // Of frames.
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
