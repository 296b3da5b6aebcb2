#include "adapters/media/description_reader.h"

#include <future>
#include <utility>

#include "adapters/media/in_parallel.h"
#include "adapters/s3/client.h"
#include "base/core/time.h"

namespace convoy::media {
namespace {

using Reading = DescriptionReader::Reading;

constexpr Duration kHungAfter = 2s;

Reading read_one(const Storage& storage, LectureId id) {
  try {
    auto [lecture, stamp] = storage.describe_with_stamp(id);
    return {
        .id = id, .lecture = std::make_shared<const Lecture>(std::move(lecture)), .stamp = stamp};
  } catch (const NoSuchLecture&) {
    return {id};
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
        Reading reading = read_one(storage, ids_[at]);
        const std::scoped_lock lock(mutex_);
        done_[reading.id] = std::move(reading);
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

  std::optional<Reading> reading_of(LectureId id) const {
    const std::scoped_lock lock(mutex_);
    const auto found = done_.find(id);
    return found == done_.end() ? std::nullopt : std::optional(found->second);
  }

  bool hangs_on(LectureId id, const std::string& stamp) const {
    const auto wanted = stamps_.find(id);
    return wanted != stamps_.end() && wanted->second == stamp && !reading_of(id);
  }

 private:
  const Storage::Stamps stamps_;
  std::vector<LectureId> ids_;
  mutable std::mutex mutex_;
  std::map<LectureId, Reading> done_;
  std::shared_future<void> finished_;  // Last, as its destructor waits for the threads.
};

DescriptionReader::DescriptionReader(const Storage& storage) : storage_(storage) {}

DescriptionReader::~DescriptionReader() = default;

std::vector<Reading> DescriptionReader::read(const std::set<LectureId>& ids,
                                             const Storage::Stamps& stamps) {
  batches_.remove_if([](const Batch& batch) { return batch.ends_within(0s); });
  Storage::Stamps wanted;
  for (const LectureId id : ids) {
    const std::string stamp = stamps.contains(id) ? stamps.at(id) : "";
    const auto hangs = [&](const Batch& batch) { return batch.hangs_on(id, stamp); };
    if (std::ranges::none_of(batches_, hangs)) wanted[id] = stamp;
  }
  const Batch& batch = batches_.emplace_back(storage_, std::move(wanted));
  // Requests to a store have time limits of their own.
  storage_.remote() ? batch.wait() : batch.wait_while_reads_return();
  std::vector<Reading> readings;
  readings.reserve(ids.size());
  for (const LectureId id : ids) {
    readings.push_back(
        batch.reading_of(id).value_or(Reading{.id = id, .problem = "its file does not answer"}));
  }
  return readings;
}

}  // namespace convoy::media
