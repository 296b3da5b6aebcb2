#include "adapters/ingest/release_time.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>

namespace convoy::media {
namespace {

int number(const boost::ssub_match& digits) { return digits.matched ? std::stoi(digits) : 0; }

absl::TimeZone zone_named(const std::string& name) {
  static const boost::regex offset(R"((?:UTC|GMT)?([+-])([01]?\d)(?::?([0-5]\d))?|Z|UTC|GMT)",
                                   boost::regex::icase);
  if (boost::smatch parts; boost::regex_match(name, parts, offset)) {
    const int seconds = number(parts[2]) * 3600 + number(parts[3]) * 60;
    return absl::FixedTimeZone(parts[1] == "-" ? -seconds : seconds);
  }
  absl::TimeZone zone;
  if (!absl::LoadTimeZone(name, &zone)) {
    throw std::runtime_error(
        fmt::format("there is no time zone {:?}; name one such as Europe/Madrid", name));
  }
  return zone;
}

}  // namespace

std::int64_t parse_release(std::string text, const TimeForm& form) {
  // Spreadsheets put spaces that do not break before "PM".
  for (const char* space : {"\u00A0", "\u202F"}) boost::replace_all(text, space, " ");
  boost::trim(text);
  if (boost::iequals(text, "now")) return 0;
  const auto refusal = [&](std::string_view why) {
    return std::runtime_error(fmt::format("a release is {}, not {:?}", why, text));
  };
  static const boost::regex pattern(
      R"((\d{4}|\d\d?)(?<mark>[-./]) ?(\d\d?)\k<mark> ?(\d{4}|\d\d?))"
      R"((?:(?:T|,? +)(?<hour>\d\d?):(?<minute>\d\d)(?::(?<second>\d\d)(?:[.,]\d+)?)?)"
      R"((?: ?(?<half>[ap])\.? ?m\.?)? *(?<zone>(?:UTC|GMT)?[+-][\d:]+|Z|UTC|GMT)?)?)",
      boost::regex::icase);
  boost::smatch parts;
  if (!boost::regex_match(text, parts, pattern)) {
    throw refusal("`now`, or a time such as 2027-02-01T18:00+01:00");
  }
  int year = number(parts[1]);
  int month = number(parts[3]);
  int day = number(parts[4]);
  if (parts[1].length() != 4) {
    if (form.date_order.empty()) throw refusal("year first, unless --date-order says dmy or mdy");
    std::swap(year, day);
    if (form.date_order == "mdy") std::swap(month, day);
    if (parts[4].length() == 2) year += 2000;
  }
  int hour = number(parts["hour"]);
  if (parts["half"].matched && hour <= 12) {
    hour = hour % 12 + (boost::iequals(parts["half"].str(), "p") ? 12 : 0);
  }
  const int minute = number(parts["minute"]);
  const absl::CivilSecond civil(year, month, day, hour, minute, number(parts["second"]));
  if (year <= 1970 || civil.month() != month || civil.day() != day || civil.minute() != minute) {
    throw refusal("a date and time that exist");
  }
  const std::string zone = parts["zone"].matched ? parts["zone"].str() : form.zone;
  if (zone.empty()) {
    throw refusal("a time with its zone, such as +01:00, unless --time-zone gives that");
  }
  const absl::TimeZone::TimeInfo time = zone_named(zone).At(civil);
  if (time.kind != absl::TimeZone::TimeInfo::UNIQUE) {
    throw refusal("a time with its offset, such as +01:00, in the hour when the clocks change");
  }
  return absl::ToUnixSeconds(time.pre);
}

}  // namespace convoy::media
