#include "roles/director/member_record.h"

#include "protocol/routing/control_link.h"
#include "roles/director/rounds.h"

namespace convoy {
namespace {

control::Map parse(const std::string& stored) {
  control::Map message;
  if (!message.ParseFromString(stored)) message.Clear();
  return message;
}

std::map<NodeName, NodeInfo> nodes_of(const control::Map& record) {
  return control::decode(record).value_or(ClusterMap{}).nodes;
}

const control::Note& note_on(const control::Map& record, const NodeName& name) {
  const auto found = std::ranges::find(record.notes(), name, &control::Note::node);
  return found != record.notes().end() ? *found : control::Note::default_instance();
}

Ailment::Record ailment_in(const control::Note& note) {
  const bool known = note.phase() <= static_cast<std::uint32_t>(Ailment::Phase::kProbation) &&
                     note.cause() <= static_cast<std::uint32_t>(Ailment::Cause::kNetwork);
  if (!known) return {};
  return {static_cast<Ailment::Phase>(note.phase()), static_cast<Ailment::Cause>(note.cause()),
          note.spells()};
}

std::string serialise(Time now, const Roster& roster) {
  control::Map record = control::encode(ClusterMap{.nodes = roster.record()});
  for (const auto& [name, entry] : roster.entries()) {
    const Ailment::Record ailment = entry.ailment.record(now);
    if (entry.order_version == 0 && !entry.leaving && entry.recorded_room == 0 &&
        ailment.spells == 0)
      continue;
    control::Note& note = *record.add_notes();
    note.set_node(name);
    note.set_order_version(entry.order_version);
    note.set_room(entry.recorded_room);
    note.set_leaving(entry.leaving);
    note.set_spells(ailment.spells);
    note.set_phase(static_cast<std::uint32_t>(ailment.phase));
    note.set_cause(static_cast<std::uint32_t>(ailment.cause));
  }
  return record.SerializeAsString();
}

}  // namespace

void MemberRecord::reset() {
  stored_.reset();
  merged_ = false;
  next_call_ = {};
}

bool MemberRecord::holds_order(const Roster::Entry& node) const {
  return stored_ && note_on(parse(*stored_), node.info.name).order_version() == node.order_version;
}

bool MemberRecord::lacks(const NodeName& name) const {
  return stored_ && !nodes_of(parse(*stored_)).contains(name);
}

void MemberRecord::poll(Time now, Roster& roster) {
  if (stored_ && !merged_) {
    const control::Map record = parse(*stored_);
    for (const auto& [name, node] : nodes_of(record)) {
      const control::Note& note = note_on(record, name);
      roster.recall(now, node, note.order_version(), note.leaving(), note.room(), ailment_in(note));
    }
    merged_ = true;
  }
  if (busy_ || now < next_call_) return;
  next_call_ = now + kDirectorRound;

  if (!stored_ || now >= next_check_) {
    next_check_ = now + kReadBackEvery;
    busy_ = true;
    etcd_.get(kKey, [this](std::optional<std::string> value) {
      busy_ = false;
      stored_ = std::move(value);
    });
    return;
  }
  const std::string wanted = serialise(now, roster);
  if (wanted == *stored_) return;
  busy_ = true;
  etcd_.put(kKey, wanted, [this, wanted](std::optional<bool> written) {
    busy_ = false;
    stored_ = written ? std::optional(wanted) : std::nullopt;
  });
}

}  // namespace convoy
