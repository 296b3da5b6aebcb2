#include "roles/director/library_record.h"

#include <algorithm>

#include "protocol/routing/control_link.h"
#include "roles/director/rounds.h"

namespace convoy {
namespace {

using Numbered = std::vector<std::pair<LectureId, EditionNumber>>;

Numbered latest_of(const auto& all) {
  Numbered latest(std::min(all.size(), LibraryRecord::kKept));
  const auto by_number = [](const auto& entry) { return std::pair(entry.second, entry.first); };
  std::partial_sort_copy(
      all.begin(), all.end(), latest.begin(), latest.end(),
      [&](const auto& one, const auto& other) { return by_number(one) > by_number(other); });
  return latest;
}

std::string serialise(const Editions& known) {
  const Numbered closings = latest_of(known.closings);
  const Numbered removals = latest_of(known.removals);
  const auto cancelled = std::min(known.cancelled.size(), LibraryRecord::kKept);
  return control::encode(Editions{.generation = known.generation,
                                  .library = known.library,
                                  .highest_lecture = known.highest_lecture,
                                  .closings = {closings.begin(), closings.end()},
                                  .removals = {removals.begin(), removals.end()},
                                  .cancelled = {known.cancelled.rbegin(),
                                                std::next(known.cancelled.rbegin(),
                                                          static_cast<std::ptrdiff_t>(cancelled))}})
      .SerializeAsString();
}

Editions parse(const std::string& stored) {
  control::Editions message;
  return message.ParseFromString(stored) ? control::decode(message) : Editions();
}

}  // namespace

void LibraryRecord::reset() {
  stored_.reset();
  compared_at_.reset();
  next_call_ = {};
}

void LibraryRecord::poll(Time now, EditionRelay& relay) {
  if (compared_at_) relay.note_kept(*compared_at_);
  if (busy_ || now < next_call_) return;
  if (stored_ && compared_at_ != relay.receipt()) {
    // Only the nodes and the operator say which library is the cluster's.
    const Editions stored = parse(*stored_);
    const LibraryId library = relay.known().library;
    relay.take(stored.library == library ? stored
                                         : Editions{.highest_lecture = stored.highest_lecture,
                                                    .cancelled = stored.cancelled});
    relay.note_recalled();
    // Until one is settled, what is stored of the last stays.
    Editions kept = stored;
    kept.merge(
        {.highest_lecture = relay.known().highest_lecture, .cancelled = relay.known().cancelled});
    const std::string wanted = serialise(relay.known().adopted == 0 ? kept : relay.known());
    if (wanted != *stored_) {
      busy_ = true;
      etcd_.put(kKey, wanted,
                [this, now, wanted, receipt = relay.receipt()](std::optional<bool> written) {
                  busy_ = false;
                  if (written) compared_at_ = receipt;
                  stored_ = written ? std::optional(wanted) : std::nullopt;
                  if (!written) next_call_ = now + kDirectorRound;
                });
      return;
    }
    compared_at_ = relay.receipt();
  }
  if (stored_ && now < next_check_) return;
  next_check_ = now + kReadBackEvery;
  busy_ = true;
  etcd_.get(kKey, [this, now](std::optional<std::string> value) {
    busy_ = false;
    if (!value) next_call_ = now + kDirectorRound;
    if (value != stored_) compared_at_.reset();
    stored_ = std::move(value);
  });
}

}  // namespace convoy
