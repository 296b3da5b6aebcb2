#pragma once

#include "planner/policy.h"

namespace convoy::planner {

// Each stream heads for the neighbour that it will reach first. A choice stays right until a nearby
// stream comes or goes, so there is no periodic plan, and each event costs a fixed amount of work.
class ConvoyPolicy : public Policy {
 public:
  ConvoyPolicy(Lineup& lineup, const PolicyTuning& /*tuning*/) : Policy(lineup) {}

  void on_added(Stream& stream) override { reconsider_around(stream); }
  void on_removed(Stream* behind, Stream* ahead) override;
  void on_merged(Stream& kept) override { reconsider_around(kept); }
  void on_company_changed(Stream& stream) override;

 private:
  void soft(Stream& stream);
  void reconsider_around(Stream& stream);
};

}  // namespace convoy::planner
