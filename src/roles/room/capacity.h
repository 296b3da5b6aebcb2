#pragma once

#include <limits>

#include "base/core/time.h"
#include "protocol/routing/reserve.h"

namespace convoy {

// A sum in which each value's weight fades over minutes.
class SlowSum {
 public:
  void add(double value, Duration elapsed);
  double value() const { return sum_; }

 private:
  double sum_ = 0;
};

// How much work one resource of a node holds. Only `lower` changes that quickly.
class Capacity {
 public:
  struct Reading {
    double done = 0;        // Work in each second since the last reading,
    double share = 0;       // and the share of the resource that this took.
    double list_price = 0;  // The share that a unit of work takes on paper.
    double least_price = 0;
    // Work never costs more. The rest of a share that says otherwise is another program's.
    double most_price = std::numeric_limits<double>::infinity();
    double booked = done;  // What `done` would be if work came evenly.
    double passing = 0;    // So much of the share may have gone to work that does not last.
    bool spare = false;    // Some of the resource was seen to lie idle, and all work was on time.
  };

  // `usable` is the share of the resource that can be filled with nobody noticing.
  explicit Capacity(double usable) : usable_(usable) {}

  // The share of its room that `work` takes. Owed demand may also use half of the margin.
  // It also ignores a bulk transfer of another program, which gives way.
  // `spare` is kept free beside it, except below a ceiling, which was found with none.
  double load(double work, Demand demand, double spare = 0) const;
  // By what was found in trouble alone. Above 1, work must go.
  double overload(double work) const { return work / ceiling_; }

  // The ceiling may come from a hiccup, and will be tested soon.
  bool in_doubt() const { return ceiling_lasts_ > 0s && !confirmed_; }

  void calibrate(Duration elapsed, const Reading& reading);
  // Of `offered`, only `carried` gets through, whatever the gauges say. That is tested after
  // a minute, or after a quarter of an hour if it has been found before, or as soon as readings
  // have shown a `spare` resource for a while.
  void lower(double offered, double carried);

 private:
  // False if the reading says nothing of what work costs.
  bool is_own(Duration elapsed, const Reading& reading);
  void raise_ceiling(Duration elapsed, const Reading& reading);

  double usable_;
  double recent_work_ = 0;
  double recent_share_ = 0;
  double others_share_ = 0;
  double firm_share_ = 0;  // The part of it that will not give way.
  SlowSum work_;
  SlowSum share_;
  double ceiling_ = std::numeric_limits<double>::infinity();
  Duration ceiling_lasts_{};
  bool confirmed_ = false;
  double failed_at_ = 0;   // The most work that was offered in the last trouble.
  double spare_work_ = 0;  // The means of the readings that have shown it spare,
  double spare_share_ = 0;
  Duration spare_for_{};     // and for how long they have.
  Duration proof_{};         // How long that must be. It grows each time that it misleads.
  Duration proof_stands_{};  // Then it is short again.
  bool raised_ = false;      // By such readings, since it was last lowered.
  double peak_work_ = 0;
  double peak_share_ = 0;
  double price_ = 0;
};

}  // namespace convoy
