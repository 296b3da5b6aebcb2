#include "protocol/stream_link/link_rules.h"
#include "tools/sim/edges.h"

namespace convoy::sim {

void Edges::open_in_memory(Time now, const Stream& stream) {
  if (!memories_) return;
  const Group& group = *stream.group;
  memories_->open(stream.id, group.edge, group.key, group.lecture,
                  static_cast<Frame>(stream.position_at(now)));
  take_frames(now, stream);
}

void Edges::take_frames(Time now, const Stream& stream) {
  Group& group = *stream.group;
  const double end = std::min<double>(stream.position_at(now + stream_link::kLead), group.frames);
  const Frame count = memories_->advance(now, stream.id, static_cast<Frame>(end));
  group.meter.add(kMemorySeconds, count / (group.frame_rate * (1 + stream.drift)));
}

void Edges::take_frames(Time now) {
  if (!memories_) return;
  from_servers_ = {};
  for (const Stream& stream : streams_) {
    if (stream.group == nullptr) continue;
    take_frames(now, stream);
    if (!memories_->feeds(stream.id)) from_servers_ += stream.group->each_stream.stream_servers;
  }
}

void Edges::step_memories(Time now) {
  next_memory_step_ = now + Memories::kStep;
  take_frames(now);
  if (now.time_since_epoch() % FrameMemory::kRound != 0s) return;

  for (EdgeIndex edge = 0; edge < directory_.edges(); ++edge) memories_->of(edge).begin_round();
  for (const Stream& stream : streams_) {
    if (stream.group == nullptr || now - stream.opened < FrameMemory::kYoungest) continue;
    memories_->add_want(stream.id, {stream.position_at(now), stream.group->frame_rate});
  }
  for (const Socket& socket : sockets_) {
    if (socket.state != Socket::kWaiting || socket.stream != nullptr) continue;
    const Group& group = *socket.group;
    memories_->of(group.edge)
        .add(group.key, group.lecture,
             {socket.first_position, group.frame_rate, socket.first_frame - now});
  }
  for (EdgeIndex edge = 0; edge < directory_.edges(); ++edge) memories_->of(edge).end_round(now);
}

}  // namespace convoy::sim
