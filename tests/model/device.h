#pragma once

#include <map>
#include <optional>

#include "support/places/place_judge.h"
#include "support/world/world.h"
#include "tools/player/saver.h"

namespace convoy::testing {

// Each changes a save behind the judge's back, so that the store does what such a mistake would.
enum class Bug : std::uint8_t {
  kNone,
  kReplaceAnotherPlace,
  kCountNoPlay,
  kCountTooMuchPlay,
  kForgetTheSource,
  kForgetTheBrowser,
  kLeadByArrival,
  kNeverLead,
  kReviveOnARetry,
  kKeepNoRuns,
  kIgnoreErasures,
};

// The production saver, on connections that ask for no frames. Those that it has left may stay
// open, and it still hears their answers.
class Device : public LinkHandler, public Actor, private PlayerHost, private ViewerEvents {
 public:
  Device(World& world, PlaceJudge& judge, std::uint32_t browser, std::uint32_t seed, Bug bug);

  // A new viewing. A reloaded page has forgotten the last.
  void start(const Address& edge, bool reloaded, bool continues);
  void reconnect(const Address& edge, bool close_old);
  // It hears no more on this connection, though what it has sent still arrives.
  void lose_link();
  void press();
  void pause();
  void show(Frame first, Frame end);
  void save(Frame position);

  // Some of its saves then have a rank or a stamp that no edge gave.
  bool makes_up_numbers = false;

  Host& host() { return host_; }
  bool admitted() const { return viewing_ != 0; }
  bool connected() const { return admitted() && link_ready_; }
  Frame saved_first() const { return acknowledged_.position; }
  bool is_stored() const { return !saver_.value().unsettled(); }
  bool playing() const { return playing_; }
  std::uint64_t times_superseded() const { return times_superseded_; }

  void on_message(Time now, LinkId link, Encoding encoding, std::string_view text) override;
  void on_close(Time now, LinkId link) override;
  Time poll(Time now) override;

 private:
  struct Link {
    std::uint64_t sitting = 0;
    std::uint64_t viewing = 0;
  };

  wire::Route route(Time, GroupKey) override { return {}; }
  std::string token(Time) override { return {}; }
  void dial(const Address& edge, wire::Play play);
  void send(const wire::PlayerMessage& message);
  void plant_bug(wire::Save& save) const;

  World& world_;
  Host& host_;
  PlaceJudge& judge_;
  std::uint32_t browser_;
  Bug bug_;
  player::Context context_;
  std::optional<player::Saver> saver_;
  std::map<LinkId, Link> links_;
  LinkId link_ = 0;
  bool link_ready_ = false;
  std::uint64_t sitting_ = 0;
  std::uint64_t viewing_ = 0;
  wire::Saved acknowledged_;
  bool playing_ = false;
  Time pressed_at_;
  Time paused_at_;
  Time dialled_at_;
  std::uint64_t times_superseded_ = 0;
};

}  // namespace convoy::testing
