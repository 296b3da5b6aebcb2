#include "app/studio/copier.h"

#include <spdlog/spdlog.h>

#include <random>

#include "adapters/ingest/copying.h"
#include "app/studio/rest.h"
#include "app/studio/workshop.h"
#include "base/core/clock.h"

namespace convoy::studio {
namespace {

constexpr Duration kRestAfterFailure = 10min;

}  // namespace

Copier::Copier(const media::Storage& storage, Shelves& shelves, std::uint32_t memory_mib)
    : storage_(storage),
      shelves_(shelves),
      memory_mib_(memory_mib),
      thread_(std::bind_front(&Copier::work, this)) {}

void Copier::work(const std::stop_token& stop) {
  while (rest(stop, kLookEvery)) {
    if (const auto lecture = pick()) copy(*lecture, stop);
  }
}

std::shared_ptr<const media::Lecture> Copier::pick() try {
  std::erase_if(failed_at_, [](const auto& failure) {
    return monotonic_now() > failure.second + kRestAfterFailure;
  });
  std::vector<std::shared_ptr<const media::Lecture>> due;
  for (const auto catalogue = shelves_.look(); const auto& [id, lecture] : catalogue->lectures) {
    if (media::copies_are_due(*lecture) && !failed_at_.contains({id, lecture->edition.number}))
      due.push_back(lecture);
  }
  return due.empty() ? nullptr : due[std::random_device()() % due.size()];
} catch (const std::exception&) {
  return nullptr;  // The sweep reports a library that cannot be read.
}

void Copier::copy(const media::Lecture& lecture, const std::stop_token& stop) try {
  Workshop workshop(storage_, memory_mib_);
  const auto mux = [&] { workshop.mux_copies(lecture, stop); };
  const auto check = [&] {
    if (stop.stop_requested()) throw std::runtime_error("it was stopped");
    workshop.require_disk();
  };
  media::update_copies(storage_, lecture, workshop.input().parent_path(), mux, check);
  spdlog::info("{} the copies of lecture {}", lecture.downloads ? "made" : "dropped", lecture.id);
} catch (const std::exception& error) {
  if (stop.stop_requested()) return;
  spdlog::error("cannot make the copies of lecture {}: {:?}", lecture.id,
                std::string_view(error.what()));
  failed_at_[{lecture.id, lecture.edition.number}] = monotonic_now();
  ++failures_;
}

}  // namespace convoy::studio
