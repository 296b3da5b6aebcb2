// Streams that are fed from the edge's memory.

#include <cmath>
#include <utility>

#include "roles/edge/sources/source_pool.h"

namespace convoy {
namespace {

using namespace stream_link;

// As a server's longest run, so that a stream holds as much from either source.
constexpr Duration kFeeding = kMostTicksInRun * kTick;
static_assert(FrameMemory::kLeastNotice >= kLead + kReadyAhead + kBeat);
static_assert(FrameMemory::kNotice >= FrameMemory::kLeastNotice + kFeeding);

}  // namespace

void SourcePool::use_memory(std::uint64_t bytes) {
  if (bytes == 0) return;
  memory_.emplace(bytes);
  next_memory_round_ = Time::min();
}

void SourcePool::foresee(Time now, std::span<const Waiter> waiters) {
  next_memory_round_ = now + FrameMemory::kRound;
  FrameMemory& memory = memory_.value();
  memory.begin_round();
  for (const auto& [stream, source] : sources_) {
    const SpeedPercent speed = source->request.group.speed;
    const double position = source->position(now);
    if (position >= source->request.first + frames_in(FrameMemory::kYoungest, speed))
      memory.add(*source->memory, {position, nominal_frames_per_second(speed)});
  }
  for (const Waiter& waiter : waiters) memory.add(waiter.group, *waiter.lecture, waiter.want);
  memory.end_round(now);
}

void SourcePool::feed_until(Time now, StreamId stream, Source& source, Frame end) {
  if (end <= source.next) return;
  source.memory->read(source.next, end, remembered_);
  for (const Slice& payload : remembered_) bytes_from_memory_ += payload.size();
  listener_.on_frames(now, stream, std::exchange(source.next, end), remembered_);
  remembered_.clear();
}

void SourcePool::feed(Time now, StreamId stream, Source& source) {
  if (source.memory->claim(source.next, source.position(now))) {
    for (const Tap& tap : {source.active, source.trial}) {
      if (tap.server == nullptr) continue;
      Spare& spare = *tap.server->orders.add_spare();
      spare.set_stream(tap.id);
      spare.set_until(source.lacks());
    }
  }
  const double due = source.position(now) + frames_in(kLead + kFeeding, source.request.group.speed);
  feed_until(now, stream, source,
             static_cast<Frame>(std::clamp<double>(std::ceil(due), source.next, source.lacks())));
  // The stream itself holds each frame until the next is due.
  source.memory->pass(
      now, static_cast<Frame>(std::clamp<double>(source.position(now) - 1, 0, source.next)));
  plan_feeding(stream, source);
}

// On a tick, so that many streams share a wake-up.
void SourcePool::plan_feeding(StreamId stream, Source& source) {
  if (!source.schedule || source.lacks() == source.next) return;
  const Time due = source.schedule->due(source.next) - kLead;
  feedings_.bring_forward(source.next_feeding, due - due.time_since_epoch() % kTick, stream);
}

void SourcePool::feed_due(Time now) {
  while (const auto due = feedings_.pop_due(now)) {
    const auto [when, stream] = *due;
    const auto found = sources_.find(stream);
    if (found == sources_.end() || found->second->next_feeding != when) continue;
    Source& source = *found->second;
    source.next_feeding = kNever;
    // Its server may have lost the recording. The next word from one that has it ends the pause.
    if (source.starving_since != kNever || !source.started()) continue;
    feed(now, stream, source);
    end_frames(now, stream, source, /*had_started=*/true);
  }
}

}  // namespace convoy
