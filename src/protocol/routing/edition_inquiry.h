#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/core/editions.h"
#include "base/core/network.h"

namespace convoy {

// Asks other nodes what they know of the library, for one who hears no director's news. The elected
// director answers on its own port, and an edge or a stream server on its admin port.
class EditionInquiry final : public LinkHandler {
 public:
  static constexpr Duration kPatience = 1s;
  static constexpr std::size_t kMostAsked = 16;

  explicit EditionInquiry(Network& network) : network_(network) {}

  // They can also be told of an id that has just been taken, and of cancelled uploads.
  void ask(const std::vector<Address>& nodes, const Editions& news = {});
  void hang_up();
  bool awaits_some() const { return !links_.empty(); }
  std::size_t answers() const { return answers_; }
  // All the answers so far, merged.
  const std::optional<Editions>& heard() const { return heard_; }

  // For those who are asked.
  static bool is_question(std::string_view message);
  static Editions news_in(std::string_view asked);
  static Bytes answer(const Editions& known);

  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time /*now*/, LinkId link) override { links_.erase(link); }

 private:
  Network& network_;
  std::set<LinkId> links_;
  std::optional<Editions> heard_;
  std::size_t answers_ = 0;
};

}  // namespace convoy
