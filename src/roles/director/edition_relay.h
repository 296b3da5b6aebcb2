#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/core/editions.h"
#include "base/core/network.h"

namespace convoy {

// The lectures' newest editions, as the elected director gathers them and passes them on. A member
// says how far it has come with one number, so nothing here grows with nodes times lectures.
class EditionRelay {
 public:
  using Broadcast = std::function<void(const Bytes&)>;

  // No other director may have used receipts from `first_receipt` on.
  EditionRelay(std::uint64_t first_receipt, Broadcast broadcast)
      : broadcast_(std::move(broadcast)), receipt_(first_receipt) {}

  const Editions& known() const { return known_; }
  // For a member that has said hello. Null if there are none.
  const Bytes& all();
  void take(const Editions& editions);
  // Makes the library that it has heard of the cluster's. Members must have had time to name one
  // that they remember.
  void settle();

  // A command's word, which it may repeat. Returns the receipt of those who have heard it. Nothing
  // if the cluster knows an edition that cannot have come from this one, as after a restore.
  std::optional<std::uint64_t> announce(LectureId id, const Edition& closing);
  // Any `library` but 0 becomes the cluster's.
  std::uint64_t announce_generation(EditionNumber generation, LibraryId library);
  bool covers(std::uint64_t learned, std::uint64_t receipt) const {
    return learned >= receipt && learned <= receipt_;
  }

  // It rises with each piece of news.
  std::uint64_t receipt() const { return receipt_; }
  // Whether it has been given what etcd holds of the library that it knows.
  bool recalled() const { return recalled_ == known_.library; }
  void note_recalled() { recalled_ = known_.library; }
  // Whether etcd has its part of the news up to that receipt.
  bool kept(std::uint64_t receipt) const { return kept_ && covers(*kept_, receipt); }
  void note_kept(std::uint64_t receipt) { kept_ = receipt; }

 private:
  std::uint64_t announce(const Editions& editions);
  Bytes encode(const Editions& editions) const;
  void pass_on(const Editions& news);

  Broadcast broadcast_;
  Editions known_;
  Bytes all_;  // Null when out of date.
  std::uint64_t receipt_;
  std::optional<LibraryId> recalled_;
  std::optional<std::uint64_t> kept_;
  std::map<EditionNumber, std::uint64_t> announced_;  // The latest, with their receipts.
};

}  // namespace convoy
