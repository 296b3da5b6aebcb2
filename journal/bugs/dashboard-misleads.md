# The dashboard and the zones' outlook mislead

**State:** open
**Cost:** none

An independent tester (a model) saw these six in Chromium, at 69cf4110. No fix has been tried, and none has a test.

| Name | Steps | Expected | Got |
|---|---|---|---|
| `outlook-ignores-capacity` | Three zones of one edge, `edge.capacity = 60`, and 150 viewers | That two edges admit 120 | "1.0% full" and room for 14,095, in `convoy status` too. The manual says to plan by that figure |
| `lost-zone-is-green` | Kill every process of one zone | That it is down | It alone is a green "survived" |
| `last-minute-forgets-silence` | Freeze the busiest edge for 12 s, and wake it | "unknown" for the rest of the minute, as documented | Rate and Resume are "fine" 1.2 s later |
| `more-receivers-than-viewers` | With 150 viewers, freeze and wake all edges | At most 150 | The graph keeps a spike of about 290 |
| `drained-tile-says-draining` | `convoy drain stream-2` | "drained", as `status` says | "draining 0/25" after 55 s. `undrain` answers only "stream-2 is unready" |
| `dead-director-shows-old-outlook` | Kill the zone of the page's director | The figures' age, and where else to look | "TypeError: Failed to fetch", over an undated "4 of its 4 nodes are up" |
