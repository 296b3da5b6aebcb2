#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/core/prefetching_handler.h"
#include "base/core/viewer_events.h"
#include "tools/player/device.h"
#include "tools/player/player_host.h"

namespace convoy {

namespace player {
struct Context;
class Viewing;
}  // namespace player

// One student's player: the client's side of docs/protocol.md. It reports to ViewerEvents:
// - Frames are shown lazily. on_shown carries the time at which the frame was due and had arrived,
//   which may be up to a second before the call. Times never go back from one event to the next.
// - The screen stands still from an action to its first frame or refusal.
// - A refused seek or change of speed is dropped, and one that reaches no edge waits for one. A
//   refused play or resume is retried after a back-off, and each retry is reported as a new on_play
//   or on_resume.
// - Sequences of saves rise across viewings, as a stop's on_saved may follow the next on_play.
class Player : public Actor, private PrefetchingHandler {
 public:
  Player(Network& network, PlayerHost& host, ViewerEvents& events, const PlayerSettings& settings,
         std::uint32_t seed, const player::Device& device = {});
  Player(const Player&) = delete;
  Player& operator=(const Player&) = delete;
  // Closes its links without saving.
  ~Player() override;

  // Stops whatever is being watched. With no `frame` it continues from the saved position, and
  // `position_hint` only helps to choose the edge.
  void play(Time now, LectureId lecture, std::optional<Frame> frame,
            std::optional<Frame> position_hint = std::nullopt);
  // These are ignored unless a lecture is being watched. Positions are clamped to the lecture.
  void pause(Time now);
  void resume(Time now);
  void seek(Time now, Frame target);
  void skip(Time now, std::int64_t frames);
  // One of kSpeeds. Each play starts at normal speed.
  void set_speed(Time now, SpeedPercent speed);
  void stop(Time now);

  // Also brings the screen up to `now`.
  Time poll(Time now) override;

  // False after a stop, the lecture's end or a final refusal.
  bool watching() const;
  // Not watching, and the last save is settled: nothing more happens until the next play.
  bool idle() const;
  std::size_t buffered_frames() const;
  // For this device's next player.
  const player::Device& device() const;

  void prefetch(int depth) const override;

 private:
  void on_open(Time now, LinkId link) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

  // Every entry brings the screen up to date, does its part, and then sends what is due.
  template <typename Action>
  Time step(Time now, Action action);
  template <typename Action>
  void react(Time now, Action action);
  template <typename Action>
  void act(Time now, Action action);
  template <typename Event>
  void on_link(Time now, LinkId link, Event event);

  std::unique_ptr<player::Context> context_;
  // The last may be the present one. The others wait for the answer to their last save.
  std::vector<std::unique_ptr<player::Viewing>> viewings_;
  Time due_ = kNever;  // When the host will next poll.
};

}  // namespace convoy
