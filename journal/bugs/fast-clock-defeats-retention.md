# One replica's fast clock made positions outlive the retention period

**State:** fixed
**Cost:** one more field between replicas

Found by an independent tester (a model). A save that one replica dated ten years ahead was still offered a year later, with a period of 30 days.

**Cause.** Each replica stamps its own day, and the highest wins.

**Fix.** Replicas tell each other their dates, and none stamps a day later than both peers'. A silent peer's date is moved on by the time that has passed.

Days that 3915fcf had stored were at first left alone, and kept those positions for ever. Lowering them would let three slow clocks, as after a power cut, age every position at once.
So the day stays. While it is ahead of all three clocks, the record ages by its ticket, and is given a ticket of today if its own tells no time.
`RetentionPeriod.ADayInTheFutureKeepsNoPositionLonger` and `ThreeSlowClocksAgeNoPosition` show both sides.

**Test.** `RetentionPeriod.OneWrongClockDatesNoSave`, which fails with the bound taken out. The script and its control exit 0.
