#pragma once

#include <atomic>
#include <memory>

#include "tools/load/load_run.h"
#include "tools/local/process.h"
#include "tools/local/zones.h"

namespace convoy::local {

// Where the students are.
struct Seating {
  const emulator::ZoneNetwork* network = nullptr;  // Null for where this process is.
  std::vector<int> zones{0};                       // Of equal parts of them.
  bool listed = false;
};

// Replays a trace from child processes. One process can hold only so many sockets, so a large
// audience is split into parts. Make it while this process has no other thread.
class Audience {
 public:
  // `viewers` is the trace's peak. The parts leave their results in `folder`.
  Audience(const Config& config, const Trace& trace, std::size_t viewers, load::LoadOptions options,
           std::filesystem::path folder, const Seating& seating = {});

  // When the trace's time is 0, or kNever until that is settled.
  Time start() const { return mailboxes_.front()->start; }
  // Summed over the parts, as of the last second that the first one has finished.
  load::Progress progress() const;
  // Asks every viewer to stop, ahead of the trace's end.
  void wind_down();
  // Throws std::runtime_error if a part has failed.
  bool finished();
  // Once finished.
  load::Measurement measurement() const;
  RoleUsage usage();

 private:
  // In memory that a part shares with this process.
  struct Mailbox {
    load::Progress progress;  // For display alone, so nothing guards it.
    std::atomic<Time> start = kNever;
    std::atomic<bool> wind_down = false;
  };

  int run_part(const Config& config, const Trace& trace, load::LoadOptions options) const;
  std::filesystem::path result_of(std::size_t part) const;

  std::filesystem::path folder_;
  std::vector<std::shared_ptr<Mailbox>> mailboxes_;
  std::vector<std::unique_ptr<Process>> parts_;
};

}  // namespace convoy::local
