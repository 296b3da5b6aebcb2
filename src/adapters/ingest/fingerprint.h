#pragma once

#include <filesystem>
#include <string>

namespace convoy::media {

// Tells recordings apart by their bytes, whatever their names.
struct Fingerprint {
  // The size, and a hash of 32 samples. It is all that some lectures have of their sources.
  std::string samples;
  std::string digest;  // The same, and then a hash of every byte.
  bool all_sampled = false;

  // Reads the whole file.
  static Fingerprint of(const std::filesystem::path& file);
  // Quick, for a file of any size.
  static std::string samples_of(const std::filesystem::path& file);

  // Both take one of a lecture's `sources`.
  bool may_be(const std::string& source) const { return source == digest || source == samples; }
  bool is(const std::string& source) const {
    return source == digest || (all_sampled && source == samples);
  }
};

// Throws, with a reason for the operator, unless it is an ordinary file.
void require_recording(const std::filesystem::path& file);

}  // namespace convoy::media
