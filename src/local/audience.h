#pragma once

#include <memory>

#include "load/load_run.h"
#include "local/process.h"

namespace convoy::local {

// Replays a trace from child processes. One process can hold only so many sockets, so a large
// audience is split into parts. Make it while this process has no other thread.
class Audience {
 public:
  // `viewers` is the trace's peak. The parts leave their results in `folder`.
  Audience(const Config& config, const Trace& trace, std::size_t viewers, load::LoadOptions options,
           std::filesystem::path folder);

  // When the trace's time is 0.
  Time start() const { return start_; }
  // Summed over the parts, as of the last second that the first one has finished.
  load::Progress progress() const;
  // Throws std::runtime_error if a part has failed.
  bool finished();
  // Once finished.
  load::Measurement measurement() const;
  RoleUsage usage();

 private:
  std::filesystem::path result_of(std::size_t part) const;

  std::filesystem::path folder_;
  Time start_;
  // One for each part, in memory that the parts share. For display alone, so nothing guards it.
  std::shared_ptr<load::Progress> progress_;
  std::vector<std::unique_ptr<Process>> parts_;
};

}  // namespace convoy::local
