#include "tools/player/player.h"

#include <algorithm>

#include "base/core/invariant.h"
#include "base/core/prefetch.h"
#include "tools/player/viewing.h"

namespace convoy {
namespace {

// Beyond this many, the oldest stopped viewing gives up on its last save.
constexpr std::size_t kMostViewings = 8;
// A poll this late means that the process was suspended, with messages perhaps still unread.
constexpr Duration kSuspension = 200ms;

}  // namespace

Player::Player(Network& network, PlayerHost& host, ViewerEvents& events,
               const PlayerSettings& settings, std::uint32_t seed, const player::Device& device)
    : context_(std::make_unique<player::Context>(
          player::Context{network, *this, host, events, settings, Random(seed)})) {
  context_->device = device;
}

Player::~Player() = default;

const player::Device& Player::device() const { return context_->device; }

template <typename Action>
Time Player::step(Time now, Action action) {
  context_->reading_lag = now - context_->network.read_until(now);
  if (watching()) viewings_.back()->advance(now);
  if (due_ < now - kSuspension) {
    for (const auto& viewing : viewings_) viewing->feed().excuse_silence(now);
    due_ = now;
  }
  action();
  Time next = kNever;
  // The present viewing goes first, as its screen's events carry times up to now.
  for (auto index = viewings_.size(); index-- > 0;) {
    player::Viewing& viewing = *viewings_[index];
    const bool replaced =
        std::any_of(viewings_.begin() + index + 1, viewings_.end(), [&](const auto& later) {
          return later->lecture() == viewing.lecture() && later->has_shown();
        });
    const Time due = replaced ? kNever : viewing.settle(now);
    if (replaced || viewing.finished(now)) {
      viewings_.erase(viewings_.begin() + index);
    } else {
      next = std::min(next, std::max(due, now));
    }
  }
  return next;
}

template <typename Action>
void Player::react(Time now, Action action) {
  due_ = step(now, action);
  context_->host.wake_at(now, due_);
}

template <typename Action>
void Player::act(Time now, Action action) {
  react(now, [&] {
    if (watching()) action(*viewings_.back());
  });
}

template <typename Event>
void Player::on_link(Time now, LinkId link, Event event) {
  react(now, [&] {
    for (const auto& viewing : viewings_) {
      if (viewing->feed().owns(link)) return event(viewing->feed());
    }
  });
}

Time Player::poll(Time now) {
  due_ = step(now, [] {});
  return due_;
}

void Player::play(Time now, LectureId lecture, std::optional<Frame> frame,
                  std::optional<Frame> position_hint) {
  react(now, [&] {
    if (watching()) viewings_.back()->stop(now);
    context_->events.on_play(now, lecture, frame, kNormalSpeed);
    std::optional<Frame> unsaved;
    for (const auto& viewing : viewings_) {
      viewing->feed().step_back();
      if (viewing->lecture() == lecture && viewing->has_shown())
        unsaved = viewing->unsaved_position();
    }
    if (!frame) frame = unsaved;
    if (viewings_.size() == kMostViewings) viewings_.erase(viewings_.begin());
    viewings_.push_back(std::make_unique<player::Viewing>(*context_, now, lecture, frame,
                                                          position_hint.value_or(0)));
  });
}

void Player::pause(Time now) {
  act(now, [&](player::Viewing& viewing) { viewing.pause(now); });
}

void Player::resume(Time now) {
  act(now, [&](player::Viewing& viewing) { viewing.resume(now); });
}

void Player::seek(Time now, Frame target) {
  act(now, [&](player::Viewing& viewing) { viewing.seek(now, target); });
}

void Player::skip(Time now, std::int64_t frames) {
  act(now, [&](player::Viewing& viewing) { viewing.skip(now, frames); });
}

void Player::set_speed(Time now, SpeedPercent speed) {
  invariant(is_offered_speed(speed), "a player is given an offered speed");
  act(now, [&](player::Viewing& viewing) { viewing.set_speed(now, speed); });
}

void Player::stop(Time now) {
  act(now, [&](player::Viewing& viewing) { viewing.stop(now); });
}

bool Player::watching() const { return !viewings_.empty() && viewings_.back()->watching(); }

bool Player::idle() const { return viewings_.empty(); }

std::size_t Player::buffered_frames() const {
  return watching() ? viewings_.back()->buffered_frames() : 0;
}

void Player::prefetch(int depth) const {
  if (depth == 0) {
    fetch_early(*context_);
    fetch_early(viewings_.data(), 1);
  } else if (depth == 1) {
    for (const auto& viewing : viewings_) fetch_early(*viewing);
    fetch_early(context_->host);
    fetch_early(context_->frames.payloads.data(), sizeof(std::string_view));
  } else if (depth == 2) {
    for (const auto& viewing : viewings_) viewing->prefetch_parts();
    context_->host.prefetch();
  } else {
    context_->events.prefetch();
  }
}

void Player::on_open(Time now, LinkId link) {
  on_link(now, link, [&](player::Feed& feed) { feed.on_open(now, link); });
}

void Player::on_message(Time now, LinkId link, Encoding encoding, std::string_view message) {
  on_link(now, link, [&](player::Feed& feed) { feed.on_message(now, link, encoding, message); });
}

void Player::on_close(Time now, LinkId link) {
  on_link(now, link, [&](player::Feed& feed) { feed.on_close(now, link); });
}

}  // namespace convoy
