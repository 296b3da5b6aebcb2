#pragma once

#include "planner/policy.h"

namespace convoy::planner {

class ConvoyPolicy : public Policy {
 public:
  ConvoyPolicy(Lineup& lineup, const PolicyTuning& /*tuning*/) : Policy(lineup) {}

  void on_added(Stream& stream) override { reconsider_around(stream); }
  void on_removed(Stream* behind, Stream* ahead) override;
  void on_merged(Stream& kept) override { reconsider_around(kept); }
  void on_alarm(Stream& stream) override { reconsider_around(stream); }

 private:
  void reconsider_around(Stream& stream);
  void decide(Stream& stream);
};

}  // namespace convoy::planner
