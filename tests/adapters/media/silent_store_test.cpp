#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>

#include "adapters/media/bucket.h"
#include "adapters/media/catalogue.h"
#include "adapters/media/scratch.h"

namespace convoy::media {
namespace {

using SilentStoreTest = ScratchTest;

TEST_F(SilentStoreTest, OneRequestThatTimesOutShowsTheOutage) {
  boost::asio::io_context context;
  boost::asio::ip::tcp::acceptor frozen(context, {boost::asio::ip::address_v4::loopback(), 0});
  write_file(scratch / "key", "id secret\n");
  const std::string url =
      fmt::format("http://127.0.0.1:{}/lectures", frozen.local_endpoint().port());
  const Bucket bucket({url, "region", scratch / "key"}, scratch, User::kNode);
  EXPECT_TRUE(CatalogueScanner(bucket).scan()->trouble);
  frozen.non_blocking(true);
  int requests = 0;
  for (boost::system::error_code none_left; frozen.accept(none_left).is_open();) ++requests;
  EXPECT_EQ(requests, 1);
}

}  // namespace
}  // namespace convoy::media
