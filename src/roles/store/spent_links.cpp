#include "roles/store/spent_links.h"

#include <fmt/format.h>

#include <ranges>

#include "roles/store/bulk.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

// Enough for about a million links. A page's values are their last days, so a full one keeps those
// that live longest.
constexpr std::uint64_t kPages = 256;

PositionKey key_of_page(std::uint64_t page) { return {fmt::format("\037spent links {}", page)}; }
// It names the pages that exist, and is written after them.
PositionKey key_of_index() { return key_of_page(kPages); }

struct Reading {
  PositionStore& store;
  std::function<void(Time, std::optional<SpentLinks>)> done;
  std::size_t pages_left = 0;
  std::optional<SpentLinks> links = SpentLinks();

  void take_page(Time now, const PositionStore::Result& page) {
    if (!page.quorum) links.reset();
    if (links && page.fact) {
      for (const std::uint64_t link : std::views::keys(page.fact->entries)) links->insert(link);
    }
    if (--pages_left == 0) done(now, std::move(links));
  }
};

}  // namespace

Session::Command list_spent_links(Session& session) {
  co_await session.find_layout();
  session.set_activity("waiting for a quorum of the shard that has the list of spent links");
  const PositionStore::Result listed = co_await session.ask(key_of_index());
  if (listed.fact) co_return "";
  std::map<std::uint64_t, Fact> pages;
  const auto take = [&](const std::string& entries) {
    for (const auto& [key, value] : unpack_trusted(entries)) {
      const std::optional<std::uint64_t> link = link_of(student_of(key));
      const std::optional<Fact> use = link ? decode_fact(value) : std::nullopt;
      if (!link || !use) continue;
      Fact& page = pages.try_emplace(*link % kPages, Fact{.keep_until = 0}).first->second;
      page.entries[*link] = use->keep_until;
      page.keep_until = std::max(page.keep_until, use->keep_until);
    }
    return Task<>();
  };
  co_await read_ranges(session, std::vector(1, all_keys()), "looking for spent links", take);
  Fact index{{{kPages, 1}}};
  std::string entries;
  for (const auto& [number, page] : pages) {
    index.entries[number] = 1;
    append_entry(entries, encode_key(key_of_page(number)),
                 encode_value(merged(Fact{.keep_until = 0}, page)));
  }
  session.set_activity("writing the list of spent links");
  co_await write_entries(session, entries);
  co_await session.ask(key_of_index(), index);
  co_return "";
}

void find_spent_links(Time now, PositionStore& store,
                      std::function<void(Time, std::optional<SpentLinks>)> done) {
  using enum PositionStore::Urgency;
  const auto reading = std::make_shared<Reading>(Reading{store, std::move(done)});
  const auto read_pages = [reading](Time then, const PositionStore::Result& index) {
    if (!index.quorum || !index.fact) return reading->done(then, std::nullopt);
    reading->pages_left = index.fact->entries.size();
    for (const std::uint64_t page : std::views::keys(index.fact->entries)) {
      if (page == kPages) {
        reading->take_page(then, {.quorum = true});
      } else {
        reading->store.submit(then, {key_of_page(page), {}, kSoon},
                              std::bind_front(&Reading::take_page, reading));
      }
    }
  };
  store.submit(now, {key_of_index(), {}, kSoon}, read_pages);
}

}  // namespace convoy::store
