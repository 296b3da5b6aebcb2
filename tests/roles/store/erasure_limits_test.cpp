// What no erasure reaches.

#include "roles/store/operated_store.h"

namespace convoy::testing {
namespace {

TEST(KnownBug, AnOutdatedLedgerRevivesAStudentIfNothingElseIsLeft) {
  OperatedStore lost;
  lost.play(1000);
  const Pages backup = lost.back_up();
  OperatedStore fresh;
  fresh.ledger_text = lost.ledger_text;
  lost.erase();
  fresh.try_to_restore(backup);
  EXPECT_EQ(fresh.place(), 1000) << "it is mended";
}

TEST(KnownBug, AnErasureLeavesAnIdOnADiskThatNeverRunsAgain) {
  OperatedStore cluster;
  cluster.play(1000);
  cluster.world.run_for(2s);
  cluster.node("c0").stop();
  cluster.erase();
  EXPECT_TRUE(cluster.node("c0").disk().contents.entries.contains(store::encode_key({"ada", 7})))
      << "it is mended";
}

}  // namespace
}  // namespace convoy::testing
