def list(f): to_entries | map("\(.key) \(.value | f)") | join(", ");
def times: "\(.p50 | round)/\(.p999 | round)/\(.max | round)";

.run.seconds as $seconds
| (.examples[:3][] | "\(.text[:130]); generator \(.generator_lag_ms | round) ms late"),
  "violations: \(.violations | list(.)); refused \(.refused)",
  "\(.students) students, \(.minutes | map(.playing_viewers) | max | round) playing at the peak, \(.frames_checked) frames",
  "streams per playing viewer \(.streams_per_playing_viewer), on the top lecture \(.top_lecture.streams_per_playing_viewer)",
  "worst rate, %: \(.worst_rate_percent | list(.)); \(.handovers.offered) handovers",
  "recovery: \(.recovery_ms.viewers) viewers within \(.recovery_ms.max | round) ms",
  "ms, as median/p99.9/max: first frame \(.first_frame_ms | times), save \(.save_ms | times), generator's reading \(.generator.read_lag_ms | times)",
  "  stages: \(.slow_starts.by_stage | list(times))",
  "mean cores of \(.cluster.cores): \(.cluster.roles | list(.cpu_seconds / $seconds * 10 | round / 10))"
