#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

namespace convoy::s3 {

struct Settings {
  std::string bucket_url;  // Such as https://s3.example.edu/lectures. No other host is ever asked.
  std::string region;
  std::filesystem::path key_file;  // One line: the access key's id, a space, and its secret.
};

// The store did not answer, or refused. Unlike a missing object, that says nothing of any key.
class Unavailable : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// No attempt at a request got an answer that settles it.
class Unanswered : public Unavailable {
  using Unavailable::Unavailable;
};

// A write got no such answer, so it may have been done, or be done yet.
class Undecided : public Unavailable {
  using Unavailable::Unavailable;
};

struct Object {
  std::string bytes;
  std::string tag;  // Its ETag.
};

// One bucket of an S3-compatible store. Any thread may call it. Every method blocks, and throws
// Unavailable. Keys need no escaping.
class Client {
 public:
  // Throws if the settings are unusable. The key file is read for each request, so it may be
  // renewed. A request that gets no answer, or finds the store busy, is repeated for `patience`.
  Client(Settings settings, std::chrono::milliseconds patience);
  ~Client();

  const std::string& url() const { return settings_.bucket_url; }

  std::optional<Object> get(const std::string& key) const;
  // The same, for a caller that asks again by itself. The first attempt's time counts against the
  // patience, so a store that is silent is known to be after one.
  std::optional<Object> poll(const std::string& key) const;
  // Fewer bytes, or none, where the object ends sooner.
  std::optional<std::string> get(const std::string& key, std::uint64_t offset,
                                 std::size_t size) const;
  // Each key's tag.
  std::map<std::string, std::string> list(const std::string& prefix) const;

  void put(const std::string& key, std::string_view bytes) const;
  // Returns once the store shows the object, at its full length.
  void upload(const std::string& key, const std::filesystem::path& file) const;
  // Only over an object with that tag, or with no tag only where there is none. False if another
  // object is there now, or none: if an answer was lost, the other may have followed this write.
  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const;
  void remove(const std::string& key) const;

 private:
  struct Request;
  struct Response;
  class Handles;

  Response send(const Request& request) const;
  Response send_dated(const Request& request) const;
  Response send_once(const Request& request) const;
  std::optional<Object> object_for(const Request& request) const;
  std::optional<Object> get_after_write(const std::string& key) const;
  void upload_large(const std::string& key, const std::filesystem::path& file) const;
  void upload_parts(const std::string& key, const std::string& upload,
                    const std::filesystem::path& file) const;

  Settings settings_;
  std::chrono::milliseconds patience_;
  std::unique_ptr<Handles> handles_;
  // By how much the store's clock was ahead of this one, when it last refused a request's date.
  mutable std::atomic<std::time_t> skew_ = 0;
};

}  // namespace convoy::s3
