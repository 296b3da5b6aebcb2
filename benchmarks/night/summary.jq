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
  "mean cores: \(.cluster.roles | list(.cpu_seconds / $seconds * 10 | round / 10))",
  (.cluster
   | "busy cores of \(.cores): \(.busy_cores.mean), and \(.busy_cores.max) in the busiest 10 s; the host took at most \(.most_stolen_percent)% of any 10 s",
     (.roles | "processor seconds: the generator \(.load.cpu_seconds | round), " +
       (del(.load) | "the cluster \(map(.cpu_seconds) | add | round) (\(list(.cpu_seconds | round)))")))
