#include "model/office.h"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "model/site.h"
#include "roles/store/operated_store.h"

namespace convoy::testing {
namespace {

const std::vector<Frame> kLostFrames{80'001, 80'002};

struct LostStore {
  Pages backup;
  std::string ledger;
};

// Its clocks were a day slow or fast. It erased the student before their places, after them, or
// not.
LostStore make_lost_store(std::size_t history) {
  OperatedStore lost(1, 99);
  lost.set_day(history % 2 == 0 ? 19'999 : 20'001);
  if (history / 2 == 1) lost.erase(kModelKey.student);
  lost.world.run_for(2s);
  for (const Frame frame : kLostFrames) lost.play(frame, kModelKey, /*continues=*/false);
  if (history / 2 == 2) lost.erase(kModelKey.student);
  Pages backup = lost.back_up();
  return {std::move(backup), lost.ledger_text};
}

const LostStore& lost_store(std::uint32_t history) {
  static const auto stores = [] {
    std::array<LostStore, 6> all;
    for (std::size_t index = 0; index < all.size(); ++index) all[index] = make_lost_store(index);
    return all;
  }();
  return stores[history % stores.size()];
}

}  // namespace

// The ledger is lost with the store in half of the histories.
Office::Office(World& world, std::vector<Address> replicas, PlaceJudge& judge,
               std::uint32_t history)
    : world_(world),
      host_(world.host("office")),
      replicas_(std::move(replicas)),
      judge_(judge),
      lost_store_(lost_store(history / 2).backup),
      ledger_text_(history % 2 == 0 ? lost_store(history / 2).ledger : "") {}

void Office::erase() {
  if (!idle()) return;
  judge_.on_erasure_began();
  run_erase();
}

void Office::run_erase() {
  run(Job::kErase, [this](store::Session& session) {
    return store::erase_student(session, {kModelKey.student}, file_.value(), false);
  });
}

void Office::back_up() {
  if (!idle()) return;
  unfinished_backup_.clear();
  run(Job::kBackUp, [this](store::Session& session) {
    return store::back_up(session, file_.value(),
                          [this](const std::string& page) { unfinished_backup_.push_back(page); });
  });
}

void Office::restore_own_backup() {
  if (idle() && !backup_.empty()) restore(backup_);
}

void Office::restore_lost_store() {
  if (!idle()) return;
  judge_.on_foreign_restore(kLostFrames);
  restore(lost_store_);
}

void Office::restore(const Pages& pages) {
  run(Job::kRestore, [&](store::Session& session) {
    store::BackupSummary summary{.in_ledger = file_.value().erasures_under({})};
    for (const std::string& page : pages) summary.add(page);
    const auto next = [page = pages.begin(), end = pages.end()]() mutable {
      return page == end ? std::nullopt : std::optional(*page++);
    };
    return store::restore(session, file_.value(), summary, next, {.without_ledger = true});
  });
}

void Office::run(Job job, const std::function<store::Session::Command(store::Session&)>& command) {
  spdlog::debug("{} command {} begins", true_time(world_), static_cast<int>(job));
  job_ = job;
  file_.emplace("ledger", ledger_text_,
                [this](const std::string& lines) { ledger_text_ += lines; });
  store::Session& session = session_.emplace(host_, replicas_, host_.now());
  session.set_clock(host_.now(), true_time(world_) + clock_error / 1us);
  running_ = session.run(command(session));
  host_.add_actor(session);
}

bool Office::idle() {
  if (!session_) return true;
  const std::optional<store::Session::Outcome> outcome = session_->outcome();
  if (!outcome) return false;
  spdlog::debug("{} command ends: {}", true_time(world_), outcome->message);
  stop();
  if (!outcome->success && job_ == Job::kErase) run_erase();
  if (!outcome->success) return !session_;
  if (job_ == Job::kBackUp) backup_ = unfinished_backup_;
  if (job_ == Job::kRestore) ++restores;
  if (job_ == Job::kErase) {
    ++erasures;
    judge_.on_erasure_ended();
  }
  return true;
}

void Office::stop() {
  host_.kill();
  running_ = {};
  session_.reset();
}

}  // namespace convoy::testing
