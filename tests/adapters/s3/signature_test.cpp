#include "adapters/s3/signature.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

namespace convoy::s3 {
namespace {

TEST(Md5, CanBeTakenOnAHostInFipsMode) {
  ASSERT_EQ(EVP_default_properties_enable_fips(nullptr, 1), 1);
  EXPECT_EQ(md5_in("\"900150983CD24FB0D6963F7D28E17F72\""), md5_of("abc"));
  EVP_default_properties_enable_fips(nullptr, 0);
}

}  // namespace
}  // namespace convoy::s3
