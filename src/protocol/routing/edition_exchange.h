#pragma once

#include <optional>
#include <utility>

#include "base/core/editions.h"

namespace convoy {

namespace control {
class ToDirector;
class ToMember;
}  // namespace control

// A member's part in spreading the lectures' newest editions. It passes the director's on to its
// library, and the library's to the director. It keeps them too, for the next director.
class EditionExchange {
 public:
  // The library may be null. Otherwise it outlives this.
  EditionExchange(EditionFollower* library, Editions remembered)
      : library_(library), known_(std::move(remembered)) {}

  const Editions& known() const { return known_; }

  void begin_link();
  // Takes every message of the director's after its greeting. True if the director lacks something.
  bool hear(const control::ToMember& message);
  // Lets the library go by what is known here, and what `others` know. The director's first
  // standing does so too, since by then it has heard from them.
  void stop_waiting(const Editions& others = {});
  bool waiting() const { return waiting_; }
  // Takes in what the library has read.
  void consult_library();
  // Takes in what a writer tells, which the library may not show.
  void take(const Editions& editions);
  void add_to(control::ToDirector& message);
  // Whether it has taken in, since the last call, something that must outlast a restore.
  bool take_lasting_news() { return std::exchange(lasting_news_, false); }

 private:
  EditionFollower* library_;
  Editions known_;
  std::optional<Editions> unsent_;  // Absent until the director has answered.
  std::shared_ptr<const Editions> librarys_;
  std::uint64_t receipt_ = 0;
  bool waiting_ = true;
  bool lasting_news_ = false;
};

}  // namespace convoy
