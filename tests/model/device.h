#pragma once

#include <map>
#include <optional>

#include "model/ledger.h"
#include "support/world/world.h"
#include "tools/player/saver.h"

namespace convoy::testing {

inline const PositionKey kModelKey{"ana", 7};

// The production saver, on connections that ask for no frames. Those that it has left may stay
// open, and it still hears their answers.
class Device : public LinkHandler, public Actor, private PlayerHost, private ViewerEvents {
 public:
  Device(Host& host, Ledger& ledger, std::uint32_t seed);

  // A new viewing. A reloaded page has forgotten the last.
  void start(const Address& edge, bool reloaded, bool continues);
  void reconnect(const Address& edge, bool close_old);
  void press();
  void pause();
  void save(Frame position);
  // As if it had been given for another student, by a lost store, or before the record expired.
  void hold_foreign_ticket(std::uint64_t epoch);

  Host& host() { return host_; }
  bool admitted() const { return viewing_ != 0; }
  bool connected() const { return admitted() && link_ready_; }
  Frame saved_first() const { return acknowledged_.position; }
  bool playing() const { return playing_; }
  const player::Saver& saver() const { return saver_.value(); }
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
  void note_playing();

  Host& host_;
  Ledger& ledger_;
  player::Context context_;
  std::optional<player::Saver> saver_;
  std::map<LinkId, Link> links_;
  LinkId link_ = 0;
  bool link_ready_ = false;
  std::uint64_t sitting_ = 0;
  std::uint64_t viewing_ = 0;
  wire::Saved acknowledged_;
  bool playing_ = false;
  std::uint64_t times_superseded_ = 0;
};

}  // namespace convoy::testing
