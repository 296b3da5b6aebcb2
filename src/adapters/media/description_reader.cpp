#include "adapters/media/description_reader.h"

#include <future>
#include <utility>

#include "adapters/media/in_parallel.h"
#include "adapters/media/threads.h"
#include "adapters/s3/client.h"
#include "base/core/time.h"

namespace convoy::media {
namespace {

using Reading = DescriptionReader::Reading;

constexpr std::size_t kMostHung = 1024;  // Each keeps a thread.

Reading read_one(const Storage& storage, LectureId id) {
  try {
    auto [lecture, stamp] = storage.describe_with_stamp(id);
    return {
        .id = id, .lecture = std::make_shared<const Lecture>(std::move(lecture)), .stamp = stamp};
  } catch (const NoSuchLecture&) {
    return {.id = id, .removal = storage.removal_of(id)};
  } catch (const Damaged& damage) {
    return {.id = id, .problem = damage.what(), .stamp = damage.stamp};
  } catch (const s3::Unavailable&) {
    throw;
  } catch (const std::exception& error) {
    return {.id = id, .problem = error.what()};
  }
}

}  // namespace

class DescriptionReader::Batch {
 public:
  Batch(const Storage& storage, Storage::Stamps wanted) : stamps_(std::move(wanted)) {
    for (const auto& [id, stamp] : stamps_) ids_.push_back(id);
    finished_ = std::async(std::launch::async, [this, &storage] {
      in_parallel(ids_.size(), [&](std::size_t at) {
        if (!begin(ids_[at])) return;
        Reading reading = read_one(storage, ids_[at]);
        const std::scoped_lock lock(mutex_);
        reading_.erase(reading.id);
        done_.push_back(std::move(reading));
      });
    });
  }

  void wait() const { finished_.get(); }

  void wait_while_reads_return() const {
    for (std::size_t before = 0; !ends_within(kHungAfter);) {
      const std::scoped_lock lock(mutex_);
      if (std::exchange(before, done_.size()) == done_.size()) return;
    }
    wait();
  }

  bool ends_within(Duration time) const {
    return finished_.wait_for(time) == std::future_status::ready;
  }

  // It begins no more reads afterwards.
  std::vector<Reading> close() {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    return std::exchange(done_, {});
  }

  Storage::Stamps hung() const {
    const std::scoped_lock lock(mutex_);
    return reading_;
  }

 private:
  bool begin(LectureId id) {
    const std::scoped_lock lock(mutex_);
    if (!closed_) reading_[id] = stamps_.at(id);
    return !closed_;
  }

  const Storage::Stamps stamps_;
  std::vector<LectureId> ids_;
  mutable std::mutex mutex_;
  bool closed_ = false;
  Storage::Stamps reading_;
  std::vector<Reading> done_;
  std::shared_future<void> finished_;  // Last, as its destructor waits for the threads.
};

DescriptionReader::DescriptionReader(const Storage& storage) : storage_(storage) {}

DescriptionReader::~DescriptionReader() = default;

DescriptionReader::Answers DescriptionReader::read(Storage::Stamps wanted) {
  std::vector<Reading> readings;
  // Reads that hang may take all of a batch's threads, so the next takes what that has not begun.
  for (;;) {
    batches_.remove_if([](const Batch& batch) { return batch.ends_within(0s); });
    std::size_t hung = 0;
    for (const Batch& batch : batches_) {
      for (const auto& [id, stamp] : batch.hung()) {
        ++hung;
        if (!wanted.contains(id) || wanted.at(id) != stamp) continue;
        readings.push_back({.id = id, .problem = "its file does not answer"});
        wanted.erase(id);
      }
    }
    if (hung >= kMostHung) throw std::runtime_error("it does not answer");
    if (wanted.empty()) return {.readings = std::move(readings)};
    Batch& batch = batches_.emplace_back(storage_, wanted);
    std::optional<std::string> outage;
    try {
      // Requests to a store have time limits of their own.
      storage_.remote() ? batch.wait() : batch.wait_while_reads_return();
    } catch (const s3::Unavailable& error) {
      outage = error.what();
    }
    for (Reading& reading : batch.close()) {
      wanted.erase(reading.id);
      readings.push_back(std::move(reading));
    }
    if (outage) return {std::move(readings), std::move(outage)};
  }
}

}  // namespace convoy::media
