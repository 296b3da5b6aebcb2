#include "roles/director/rival_watch.h"

#include <utility>

#include "protocol/routing/control_link.h"
#include "roles/director/rounds.h"

namespace convoy {

std::size_t RivalWatch::poll(Time now, bool watching) {
  if (!watching || now >= next_round_) {
    for (const LinkId link : std::exchange(calls_, {})) network_.close(link);
  }
  if (watching && now >= next_round_) {
    next_round_ = now + kDirectorRound;
    for (const Address& address : directors_) calls_.push_back(network_.dial_node(address, *this));
  }
  return std::exchange(most_members_, 0);
}

void RivalWatch::on_message(Time /*now*/, LinkId /*link*/, Encoding /*encoding*/,
                            std::string_view message) {
  control::ToMember parsed;
  if (parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) &&
      parsed.greeting().director() != self_) {
    most_members_ = std::max<std::size_t>(most_members_, parsed.greeting().members());
  }
}

void RivalWatch::on_close(Time /*now*/, LinkId link) { std::erase(calls_, link); }

}  // namespace convoy
