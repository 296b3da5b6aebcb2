#include "adapters/media/cached_source.h"

#include <fmt/format.h>

#include "adapters/media/frame_file.h"
#include "adapters/s3/client.h"

namespace convoy::media {
namespace {

constexpr std::size_t kDiskThreads = 8;
// At 100 ms a request, each set fetches 160 MB/s: three times what 300 slots send.
constexpr std::size_t kFetchThreads = 32;
// How long the store may be away without a running stream noticing.
constexpr std::uint64_t kSecondsAhead = 30;

struct NotCached {};

}  // namespace

std::string CachedSource::Chunk::name() const {
  return fmt::format("{}.{}.{}", lecture->id, file, number);
}

CachedSource::CachedSource(const Storage& storage, ChunkCache& cache, Failures& failures)
    : storage_(storage),
      cache_(cache),
      failures_(failures),
      disk_(kDiskThreads),
      urgent_(kFetchThreads),
      ahead_(kFetchThreads) {}

// They hand work to each other, so all must stop before any is destroyed.
CachedSource::~CachedSource() {
  for (Threads* threads : {&disk_, &urgent_, &ahead_}) threads->stop();
}

void CachedSource::read(Place place, std::optional<Duration> delay, std::weak_ptr<void> wanter,
                        Done done) {
  auto work = [=, this] { attempt(place, {}, wanter, done); };
  delay ? disk_.run(*delay, std::move(work)) : disk_.run_soon(std::move(work));
}

void CachedSource::attempt(const Place& place, const InHand& in_hand,
                           const std::weak_ptr<void>& wanter, const Done& done) {
  if (wanter.expired()) return;
  std::vector<Chunk> used;
  std::vector<Slice> payloads;
  try {
    const bool cached = read_cached(place, in_hand, used, payloads);
    if (!cached) {
      const auto resume = [=, this, name = used.back().name()](bool fetched, Bytes bytes) {
        if (!fetched) return done({});
        InHand more = in_hand;
        if (bytes) more[name] = std::move(bytes);
        disk_.run({}, [=, this] { attempt(place, more, wanter, done); });
      };
      fetch(used.back(), true, {wanter, resume});
    }
    fetch_ahead(place, used.back(), wanter, !cached);
    if (!cached) return;
  } catch (const std::exception& error) {
    // If the damage is only in this copy, the next attempt mends it.
    for (const Chunk& chunk : used) cache_.forget(chunk.name());
    failures_.report(place.lecture->id, error.what());
  }
  done({std::move(payloads)});
}

bool CachedSource::read_cached(const Place& place, const InHand& in_hand, std::vector<Chunk>& used,
                               std::vector<Slice>& payloads) {
  const Recording& recording = place.lecture->recording;
  const StoredRendition& rendition = recording.renditions.at(place.rendition);
  const auto read_range = [&](const std::string& file, std::uint64_t offset, std::size_t size) {
    const std::uint64_t file_bytes =
        file == rendition.frames_file() ? rendition.bytes : index_bytes(recording.frames);
    if (offset > file_bytes || size > file_bytes - offset) {
      throw std::runtime_error("the index is damaged");
    }
    std::string bytes;
    while (bytes.size() < size) {
      const std::uint64_t at = offset + bytes.size();
      used.push_back({place.lecture, file, file_bytes, at / kChunkBytes});
      const std::string name = used.back().name();
      const std::size_t length = std::min(size - bytes.size(), kChunkBytes - at % kChunkBytes);
      auto part = in_hand.contains(name) ? in_hand.at(name)->substr(at % kChunkBytes, length)
                                         : cache_.read(name, at % kChunkBytes, length);
      if (!part) throw NotCached{};
      bytes = bytes.empty() ? std::move(*part) : std::move(bytes) + *part;
    }
    return bytes;
  };
  try {
    payloads = read_block(read_range, recording, place.rendition, place.frame);
    return true;
  } catch (const NotCached&) {
    return false;
  }
}

// A cold start's lead-in may reach into the next chunk, so that one is as urgent as its first.
void CachedSource::fetch_ahead(const Place& place, Chunk from, const std::weak_ptr<void>& wanter,
                               bool cold) {
  const StoredRendition& rendition = place.lecture->recording.renditions.at(place.rendition);
  if (from.file != rendition.frames_file()) return;
  const std::uint64_t count =
      cold ? 1 : kSecondsAhead * rendition.peak_bits_per_second / 8 / kChunkBytes + 1;
  for (std::uint64_t step = 0; step < count && ++from.number * kChunkBytes < from.file_bytes;
       ++step) {
    if (!cache_.holds(from.name())) fetch(from, cold, {wanter});
  }
}

void CachedSource::fetch(const Chunk& chunk, bool urgent, Waiter waiter) {
  const std::scoped_lock lock(mutex_);
  const auto [found, fresh] = fetches_.try_emplace(chunk.name());
  Fetch& fetch = found->second;
  // A stream asks again for what lies ahead at each block, so only its latest wish is kept.
  std::erase_if(fetch.waiters, [&](const Waiter& other) {
    return other.wanter.expired() || (!other.resume && !waiter.resume);
  });
  fetch.waiters.push_back(std::move(waiter));
  if (fetch.started || (!fresh && (fetch.urgent || !urgent))) return;
  fetch.urgent = urgent;
  (urgent ? urgent_ : ahead_).run({}, [this, chunk] { run_fetch(chunk); });
}

void CachedSource::run_fetch(const Chunk& chunk) {
  const std::string name = chunk.name();
  {
    const std::scoped_lock lock(mutex_);
    const auto found = fetches_.find(name);
    if (found == fetches_.end() || found->second.started) return;
    // So a queue holds only what live streams want, however slow the store is.
    if (std::ranges::all_of(found->second.waiters,
                            [](auto& one) { return one.wanter.expired(); })) {
      fetches_.erase(found);
      return;
    }
    found->second.started = true;
  }
  bool fetched = true;
  Bytes bytes;
  try {
    if (!cache_.holds(name)) {
      const std::uint64_t offset = chunk.number * kChunkBytes;
      bytes = std::make_shared<const std::string>(storage_.read(
          chunk.lecture->id, chunk.file, offset, std::min(kChunkBytes, chunk.file_bytes - offset)));
      fetched_bytes_ += bytes->size();
      cache_.write(name, *bytes);
    }
  } catch (const s3::Unavailable& error) {
    fetched = false;
    failures_.report_outage(
        fmt::format("cannot read the lectures in {}: {}", storage_.name(), error.what()));
  } catch (const std::exception& error) {
    fetched = false;
    failures_.report_if_current(storage_, *chunk.lecture, error.what());
  }
  std::unique_lock lock(mutex_);
  const std::vector<Waiter> waiters = std::move(fetches_.extract(name).mapped().waiters);
  lock.unlock();
  for (const Waiter& waiter : waiters) {
    if (waiter.resume) waiter.resume(fetched, bytes);
  }
}

}  // namespace convoy::media
