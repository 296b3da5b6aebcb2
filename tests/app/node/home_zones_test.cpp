#include "app/node/home_zones.h"

#include <gtest/gtest.h>

namespace convoy::node {
namespace {

Config listing() {
  return {.zones = {{"north", {.networks = {"10.0.0.0/8", "2001:db8::/32"}}},
                    {"south", {.networks = {"10.2.0.0/16"}}}}};
}

net::HttpRequest forwarded(const std::string& hosts) {
  return {.headers = {{"x-forwarded-for", hosts}}};
}

TEST(HomeZones, TheSmallestListedBlockDecides) {
  const net::ZoneFinder find = make_zone_finder(listing());
  EXPECT_EQ(find({}, "10.1.255.255"), "north");
  EXPECT_EQ(find({}, "10.2.0.0"), "south");
  EXPECT_EQ(find({}, "::ffff:10.2.3.4"), "south");
  EXPECT_EQ(find({}, "2001:db8:5::1"), "north");
  for (const char* other : {"11.0.0.1", "2001:db9::1", "", "10.2"}) EXPECT_EQ(find({}, other), "");
  EXPECT_FALSE(make_zone_finder({}));
}

TEST(HomeZones, AForwardedAddressCountsOnlyBehindAProxy) {
  Config config = listing();
  EXPECT_EQ(make_zone_finder(config)(forwarded("10.2.0.1"), "10.1.0.1"), "north");
  config.proxy.url = "https://video.example.edu";
  const net::ZoneFinder find = make_zone_finder(config);
  EXPECT_EQ(find(forwarded("10.2.0.1"), "10.1.0.1"), "south");
  EXPECT_EQ(find(forwarded("10.2.0.1, 192.0.2.1"), "10.1.0.1"), "");
  EXPECT_EQ(find({}, "10.1.0.1"), "");
}

}  // namespace
}  // namespace convoy::node
