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

void EditionInquiry::ask(const std::vector<Address>& nodes, LectureId taken) {
  control::ToDirector news;
  if (taken != 0) news.mutable_editions()->set_highest_lecture(taken);
  const Bytes message = make_bytes(question() + news.SerializeAsString());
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

LectureId EditionInquiry::taken_in(std::string_view asked) {
  control::ToDirector parsed;
  return parsed.ParseFromArray(asked.data(), static_cast<int>(asked.size()))
             ? parsed.editions().highest_lecture()
             : 0;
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
  links_.erase(link);
  network_.close(link);
}

}  // namespace convoy
