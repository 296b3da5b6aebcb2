#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

namespace convoy::s3 {

class KeyFile;
class Transport;

// Of those that are read whole.
inline constexpr std::size_t kLargestObject = 128 << 20;

struct Settings {
  std::string bucket_url;  // Such as https://s3.example.edu/lectures. No other host is ever asked.
  std::string region;
  std::filesystem::path key_file;  // An access key's id, its secret, and any session token.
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

struct Version {
  std::string key;
  std::string id;
};

// A listing, as far as it has come.
struct Listing {
  std::string prefix;
  std::map<std::string, std::string> tags;  // By key.
  std::string next_page;                    // The query that asks for it. Empty for the first.
  std::set<std::string> asked;              // Those of the pages before.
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

  // An answer that was damaged on its way is asked for again.
  std::optional<Object> get(const std::string& key) const;
  // The same, for a caller that asks again by itself. The first attempt's time counts against the
  // patience, so a store that is silent is known to be after one.
  std::optional<Object> poll(const std::string& key) const;
  // The same, for a caller with little patience that has much more to ask if this fails. It waits
  // some seconds for a store that is throttling.
  std::optional<Object> get_despite_throttling(const std::string& key) const;
  // Fewer bytes, or none, where the object ends sooner.
  std::optional<std::string> get(const std::string& key, std::uint64_t offset,
                                 std::size_t size) const;
  // Each key's tag.
  std::map<std::string, std::string> list(const std::string& prefix) const;
  // Completes it. After Unanswered it may be called again, and goes on from the page that failed.
  void list(Listing& listing) const;
  // The object's tag by a listing, which gets only the time of a read.
  std::optional<std::string> listed_tag(const std::string& key) const;

  // Every write carries digests, and is sent again if it arrives damaged. It is proved by the
  // store's tag for it, or else by a read.
  void put(const std::string& key, std::string_view bytes) const;
  // Returns once the store has proved that it holds these bytes, by its tags or by giving them
  // back.
  void upload(const std::string& key, const std::filesystem::path& file) const;
  // Only over an object with that tag, or with no tag only where there is none. False if another
  // object is there now, or none: if an answer was lost, the other may have followed this write.
  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const;
  // In a bucket with versions this only hides it.
  void remove(const std::string& key) const;
  // Those that later ones have replaced, or that a removal hides. None if the store refuses to list
  // them, and has never shown that it keeps any.
  std::vector<Version> earlier_versions(const std::string& prefix) const;
  void remove(const Version& version) const;

 private:
  struct Request;
  struct Response;

  Response send(Request request) const;
  Response send_conditional(Request request) const;
  Response send_dated(const Request& request) const;
  Response send_once(const Request& request) const;
  std::optional<Object> object_for(const Request& request) const;
  std::optional<Object> get_after_write(const std::string& key) const;
  std::optional<Object> read_back(const Request& write) const;
  // Throws Undecided when its patience ends.
  void await_proof(const std::string& key, const std::function<bool()>& proved) const;
  // False after the last page.
  bool list_page(Listing& listing, std::chrono::milliseconds longest_stall) const;
  // Whether the object, from that byte on, is the file.
  bool holds(const std::string& key, const std::filesystem::path& file, std::uint64_t from) const;
  // These say whether the store's tags prove that every part came whole.
  bool upload_small(const std::string& key, const std::filesystem::path& file) const;
  bool upload_large(const std::string& key, const std::filesystem::path& file) const;
  bool upload_parts(const std::string& key, const std::string& upload,
                    const std::filesystem::path& file) const;

  Settings settings_;
  std::chrono::milliseconds patience_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<KeyFile> key_file_;
  mutable std::atomic<bool> keeps_versions_ = false;  // Some answer has named one.
  // By how much the store's clock was ahead of this one, when it last refused a request's date.
  mutable std::atomic<std::time_t> skew_ = 0;
};

}  // namespace convoy::s3
