#pragma once

#include "roles/edge/admission/entitlements.h"
#include "roles/edge/viewers/plays.h"

namespace convoy {

// Brings the victims of a failure back on as few streams as they had. Whether a stream server or
// another edge failed, companions gather on one stream with no source, their places are saved, and
// only then does the stream ask for a slot. Frames that it holds leave on schedule meanwhile.
class Recovery {
 public:
  Recovery(StreamTable& table, Plays& plays, Entitlements& entitlements, Sender& sender,
           const EdgeDirectory& directory)
      : table_(table),
        plays_(plays),
        entitlements_(entitlements),
        sender_(sender),
        directory_(directory) {}

  void on_source_lost(Time now, SharedStream& stream);
  // For a viewer just admitted with `recover`, before their save is issued.
  void meet_again(Time now, Viewer& viewer, const wire::Play& play);

  static void on_save(Time now, Viewer& viewer, const wire::Save& save);
  static void on_save_answered(Time now, Viewer& viewer, const wire::EdgeMessage& answer);
  // Nobody is late with an answer that may be waiting unread: see Network::read_until.
  Time poll(Time now, Time read_until);
  Time next_round() const { return next_round_; }

 private:
  struct MeetingPlace {
    GroupKey group;
    StreamId old_stream = 0;
    Frame frame = 0;  // Of the first to come.
    StreamId stream = 0;
    auto operator<=>(const MeetingPlace&) const = default;
  };
  struct Gathering {
    Time began;
    Time open_until;  // More companions are expected until then.
    Time last_asked;
    std::optional<MeetingPlace> place;  // Absent if the stream was running here.
    SourcePool::Victims victims = SourcePool::Victims::kInTime;
  };

  static void ask(Time now, Viewer::Victim& victim, bool has_place,
                  std::optional<Frame> interrupted_at);
  SharedStream* find_companions(Time now, const MeetingPlace& place);
  static bool is_complete(Time now, Time read_until, const Gathering& gathering,
                          const SharedStream& stream);
  void give_up_saving(Time now, const SharedStream& stream);
  void send_elsewhere(Time now, Viewer& viewer);
  void restart(Time now, const Gathering& gathering, SharedStream& stream);
  void rewind_unsaved(Time now, SharedStream& stream);

  StreamTable& table_;
  Plays& plays_;
  Entitlements& entitlements_;
  Sender& sender_;
  const EdgeDirectory& directory_;
  std::map<StreamId, Gathering> gatherings_;
  std::set<MeetingPlace> meeting_places_;
  Time next_round_ = kNever;
};

}  // namespace convoy
