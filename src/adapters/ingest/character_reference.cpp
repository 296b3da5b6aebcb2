#include "adapters/ingest/character_reference.h"

#include <gumbo.h>

namespace convoy::media {
namespace {

const GumboNode& last_child(const GumboNode& element) {
  const GumboVector& children = element.v.element.children;
  return *static_cast<const GumboNode*>(children.data[children.length - 1]);
}

}  // namespace

std::string referenced_text(const std::string& reference) {
  const std::string page = "." + reference;  // A page drops the spaces that it begins with.
  GumboOutput* parsed = gumbo_parse(page.c_str());
  const std::string text = last_child(last_child(*parsed->root)).v.text.text + 1;
  gumbo_destroy_output(&kGumboDefaultOptions, parsed);
  // Some names need no semicolon, so "&param;" comes out as a pilcrow and "m;".
  return text.size() > 1 && text.ends_with(';') ? "" : text;
}

}  // namespace convoy::media
