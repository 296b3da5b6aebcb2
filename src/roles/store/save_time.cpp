#include "roles/store/save_time.h"

#include "protocol/positions/clock_epoch.h"
#include "roles/store/first_issuer.h"

namespace convoy::store {

bool has_signed_ticket(const PositionKey& key, const PositionRecord& save) {
  return is_signed(save.version.epoch, {without_prefix(key.student), key.lecture});
}

bool is_surely_earlier(const PositionKey& key, const PositionRecord& stored, std::uint64_t moment) {
  if (stored.day < day_of_epoch(moment)) return true;
  // The day is that of the last write, which may be a later ticket's: the lecture was only opened.
  const bool clocks_agree = day_of_epoch(stored.highest_epoch() + kTicketLife / 1us) >= stored.day;
  return has_signed_ticket(key, stored) && clocks_agree && stored.version.epoch < moment;
}

Value without_false_time(const Entry& written) {
  std::optional<PositionRecord> save = decode_value(written.value);
  // What is written back or restored has a ticket or a day.
  if (!save || save->origin != PositionRecord::Origin::kLive || !save->place() || save->day != 0 ||
      save->ticket != Ticket{} || !has_signed_ticket(decode_key(written.key), *save)) {
    return written.value;
  }
  save->ticket = {.epoch = save->version.epoch + 1};
  return encode_value(*save);
}

}  // namespace convoy::store
