#pragma once

#include <exception>
#include <string>
#include <utility>

namespace convoy::media {

// A failure that says nothing of the file. It is no runtime_error, as ingest takes those for a
// track's faults, and goes on without the track.
class MachineFault : public std::exception {
 public:
  explicit MachineFault(std::string message) : message_(std::move(message)) {}
  const char* what() const noexcept override { return message_.c_str(); }

 private:
  std::string message_;
};

// It may happen each time, if the work needs more memory than the machine allows.
class Killed : public MachineFault {
  using MachineFault::MachineFault;
};

}  // namespace convoy::media
