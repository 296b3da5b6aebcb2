#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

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

  // The digest, for a source whose place among several does not tell if it is the present one.
  std::string unordered() const { return digest + "-unordered"; }

  // Both take one of a lecture's `sources`.
  bool may_be(const std::string& source) const { return is(source) || source == samples; }
  bool is(const std::string& source) const {
    return source == digest || source == unordered() || (all_sampled && source == samples);
  }
};

// Passes a file's bytes to its argument, in order.
using ReadBytes = std::function<void(const std::function<void(std::string_view)>&)>;
// As a digest ends with it.
std::string hash_all(const ReadBytes& read);
// Whether they have the hash of one of these digests.
bool are_bytes_of(const std::vector<std::string>& digests, const ReadBytes& read);

// Throws, with a reason for the operator, unless it is an ordinary file.
void require_recording(const std::filesystem::path& file);

}  // namespace convoy::media
