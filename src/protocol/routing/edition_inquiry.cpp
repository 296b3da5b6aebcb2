#include "protocol/routing/edition_inquiry.h"

#include <utility>

#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

const std::string& question() {
  static const std::string kBytes = [] {
    control::ToDirector message;
    message.set_want_editions(true);
    return message.SerializeAsString();
  }();
  return kBytes;
}

}  // namespace

void EditionInquiry::ask(const std::vector<Address>& nodes, const Editions& news) {
  control::ToDirector told;
  if (!news.empty()) *told.mutable_editions() = control::encode(news);
  const Bytes message = make_bytes(question() + told.SerializeAsString());
  for (const Address& node : nodes) {
    const LinkId link = network_.dial_node(node, *this);
    links_.insert(link);
    network_.send(link, Encoding::kBinary, message);
  }
}

void EditionInquiry::hang_up() {
  for (const LinkId link : std::exchange(links_, {})) network_.close(link);
}

bool EditionInquiry::is_question(std::string_view message) {
  return message.starts_with(question());
}

Editions EditionInquiry::news_in(std::string_view asked) {
  control::ToDirector parsed;
  if (!parsed.ParseFromArray(asked.data(), static_cast<int>(asked.size()))) return {};
  const Editions told = control::decode(parsed.editions());
  return {.highest_lecture = told.highest_lecture, .cancelled = told.cancelled};
}

Bytes EditionInquiry::answer(const Editions& known) {
  control::ToMember message;
  *message.mutable_editions() = control::encode(known);
  return make_bytes(message.SerializeAsString());
}

void EditionInquiry::on_message(Time /*now*/, LinkId link, Encoding /*encoding*/,
                                std::string_view message) {
  control::ToMember parsed;
  // A director greets first.
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !parsed.has_editions()) {
    return;
  }
  if (!heard_) heard_.emplace();
  heard_->merge(control::decode(parsed.editions()));
  answers_ += links_.erase(link);
  network_.close(link);
}

}  // namespace convoy
