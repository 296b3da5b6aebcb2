#pragma once

#include "base/core/random.h"
#include "roles/edge/viewers/sender.h"

namespace convoy {

// All that an edge does with the position store: finding where a student left off, and saving where
// they are.
class Saving {
 public:
  class Listener {
   public:
    // Null once the connection has closed.
    virtual Viewer* find(LinkId link) = 0;
    // The viewer's request now has its frame.
    virtual void serve(Time now, Viewer& viewer) = 0;
    virtual void refuse(Time now, Viewer& viewer, wire::RefusalReason reason,
                        wire::Shortage short_of) = 0;
    // A save that fails now says nothing of the store, as this edge's own load is in its way, or
    // it has just been cut off.
    virtual bool hindered(Time now) const = 0;
    // As EdgeDirectory has it.
    virtual std::optional<wire::EdgeHealth> health_of(Time now, const Address& edge,
                                                      Time since) const = 0;
    // As Shedding has it.
    virtual bool overloaded(Time now) const = 0;

   protected:
    ~Listener() = default;
  };

  Saving(PositionStore& store, const Library& library, Sender& sender, Random& random,
         Listener& listener)
      : store_(store), library_(library), sender_(sender), random_(random), listener_(listener) {}

  // For a request that names no frame. It is served or refused by its deadline.
  void read_saved_position(Time now, Viewer& viewer);
  // Returns the viewing's id.
  std::uint64_t on_admitted(Time now, Viewer& viewer, const Viewer::Request& request);
  // Requires that the viewer has been admitted. One that came `with_play` was written before that.
  void save(Time now, Viewer& viewer, const wire::Save& save, bool with_play = false);
  // By which the viewer's player dates its saves.
  static std::uint64_t stamp(Time now, const Viewer& viewer);
  // For a viewing that ends here. The student's next start must find its last save.
  static void hurry(const Viewer& viewer);

 private:
  void on_save_answered(Time now, LinkId link, std::uint64_t viewing,
                        const wire::EdgeMessage& answer);
  void on_save_failed(Time now, Viewer& viewer, wire::Unsaved unsaved);

  PositionStore& store_;
  const Library& library_;
  Sender& sender_;
  Random& random_;
  Listener& listener_;
};

}  // namespace convoy
