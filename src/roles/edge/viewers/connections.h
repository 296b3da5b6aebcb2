#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_map>

#include "roles/edge/admission/pass_claims.h"
#include "roles/edge/admission/shedding.h"
#include "roles/edge/admission/waiting_list.h"
#include "roles/edge/edge.h"
#include "roles/edge/moves/handovers.h"
#include "roles/edge/saving/saving.h"
#include "roles/edge/viewers/recovery.h"
#include "roles/edge/viewers/route_notices.h"

namespace convoy {

// The viewers' side of the edge: their messages, and keeping one bad connection from harming the
// rest.
class Connections : StreamTable::Listener, Plays::Answers, Saving::Listener {
 public:
  Connections(Network& network, PositionStore& store, EdgeDirectory& directory,
              const Library& library, const EdgeSettings& settings, std::uint32_t seed);

  EdgeStats stats() const;
  const Admission& admission() const { return admission_; }
  Time cut_off_at() const { return cut_off_at_; }
  std::size_t places_taken() const { return admission_.places_taken(); }
  const StreamTable& table() const { return table_; }

  void on_viewer(Time now, LinkId link, const Grant& grant);
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message);
  void on_close(LinkId link);
  void close_withdrawn(Time now, const Withdrawal& withdrawal);
  Time poll(Time now);

 private:
  void on_running(Time now, SharedStream& stream) override;
  void on_denied(Time now, SharedStream& stream, const Denial& denial) override;
  void on_source_lost(Time now, SharedStream& stream) override;
  void on_deserted(Time now, SharedStream& stream) override;
  bool stalled(Time now) const override;
  bool confirm(Time now, Viewer& viewer) override;
  void admit(Time now, Viewer& viewer, Duration due_in) override;
  void refuse(Time now, Viewer& viewer, const Denial& denial) override;
  void refuse(Time now, Viewer& viewer, wire::RefusalReason reason, Shortage short_of) override {
    refuse(now, viewer, {reason, short_of});
  }
  Viewer* find(LinkId link) override;
  void serve(Time now, Viewer& viewer) override;
  bool hindered(Time now) const override;
  std::optional<wire::EdgeHealth> health_of(Time now, const Address& edge,
                                            Time since) const override {
    return directory_.health_of(now, edge, since);
  }
  bool overloaded(Time now) const override { return shedding_.overloaded(now); }

  void handle(Time now, Viewer& viewer, const wire::Play& play);
  void handle(Time now, Viewer& viewer, const wire::Halt& halt);
  void handle(Time now, Viewer& viewer, const wire::Save& save, bool with_play = false);
  void handle(Time now, Viewer& viewer, const wire::StandBy& standby);
  void handle(Time now, Viewer& viewer, const wire::Late& late) { table_.brake(now, viewer, late); }
  static void handle(Time now, Viewer& viewer, const wire::Hurry& hurry) {
    viewer.path.on_hurry(now, hurry);
  }
  void handle(Time now, Viewer& viewer, const wire::Listen& listen) {
    last_hop_->on_listen(now, viewer, listen);
  }
  void handle(Time now, Viewer& viewer, const wire::Repair& repair) {
    last_hop_->on_repair(now, viewer, repair);
  }
  void handle(Time /*now*/, Viewer& /*viewer*/, const wire::Beat& /*beat*/) {}

  std::variant<LectureInfo, Denial> find_lecture(const Grant& grant, const wire::Play& play) const;
  // No edge would admit this viewing again, so no handover can succeed.
  bool is_welcome_nowhere(Time now, const Viewer& viewer) const;
  std::optional<Denial> check_at_door(Time now, Viewer& viewer, const wire::Play& play);
  bool end_if_withdrawn(Time now, SharedStream& stream);
  void judge(Time now, Viewer& viewer);
  void give_up_pass(Time now, Viewer& viewer);
  void let_go_again(Time now, Viewer& viewer);
  void stop_waiting(Viewer& viewer);
  void expel(Time now, Viewer& viewer, const wire::Error& error);

  // In connections_standbys.cpp.
  bool asks_for_standbys() const;
  void make_room_for_connection();
  void close_silent_standbys(Time now);

  // In connections_rounds.cpp.
  void notice_stall(Time now);
  void notice_deafness(Time now);
  void make_rounds(Time now);
  void close_all(const std::vector<LinkId>& links);
  bool visit(Time now, Viewer& viewer, bool check);
  bool check_connection(Time now, Viewer& viewer);

  Network& network_;
  EdgeDirectory& directory_;
  const Library& library_;
  Random random_;
  EdgeStats stats_;
  Sender sender_;
  Rota& rota_ = sender_.rota();
  std::unique_ptr<LastHop> last_hop_;
  StreamTable table_;
  Plays plays_;
  Entitlements entitlements_;
  PassClaims claims_{network_, directory_};
  Recovery recovery_;
  Handovers handovers_;
  RouteNotices routes_;
  Saving saving_;
  std::map<LinkId, Viewer> viewers_;
  // The same, for each message. A search of the tree misses the cache at every step.
  boost::unordered_flat_map<LinkId, Viewer*> index_;
  // Other edges' viewers, who have asked for nothing here. They are apart, so rounds cost nothing.
  std::map<LinkId, Viewer> standbys_;
  std::size_t standbys_from_;
  std::size_t most_connections_;
  Time next_standby_check_;
  Admission admission_;
  Shedding shedding_;
  WaitingList waiting_list_{sender_};
  std::unordered_map<StudentId, std::vector<Viewer*>> connections_by_student_;
  std::map<Demand, int> waiting_;  // Connections that were refused, and may ask again.
  Time next_round_ = kNever;
  Time cut_off_at_ = Time::min();  // When it last heard no stream server.
  std::uint64_t round_ = 0;
  std::uint64_t empty_rounds_ = 0;
};

}  // namespace convoy
