# Turns the runs of run.sh into Markdown tables and gnuplot data. A figure is the mean of the seeds.

def mean(f): map(f) | add / length;
def standard_error: mean(.) as $mean | mean(pow(. - $mean; 2)) / (length - 1) | sqrt;
def fixed($digits): pow(10; $digits) as $unit | (. * $unit | round) as $n
  | "\($n / $unit | floor).\($n % $unit + $unit | tostring | .[1:])";
def percent: . * 100 | fixed(if . < 10 then 2 else 1 end) + "%";
def line: "| " + join(" | ") + " |";
def of($case): map(select(.case == $case));

# table(NAME; HEADINGS; CELLS): CELLS gets all the runs of one row.
def table($name; $headings; cells):
  map(select(.table == $name)) as $runs
  | ($headings | line), ($headings | map("---") | line),
    ($runs | map(.row) | reduce .[] as $row ([]; if index([$row]) then . else . + [$row] end) | .[]
      as $row | $runs | map(select(.row == $row)) | [$row, cells] | line),
    "";

def columns: (of("brief", "study", "buffered")), (of("night") | map(.top_lecture), .), of("rough");
def column_names: "brief, no buffer", "study, no buffer", "study", "night, new lecture",
  "night, cluster", "rough";
def streams: mean(.streams_per_playing_viewer) | percent;
def last_hop: mean(.last_hop_per_playing_viewer) * 100 | round | "\(.)%";
def with_hop: "\(streams) (\(last_hop))";
def with_error: if length == 1 then with_hop else
  "\(streams) ± \(map(100 * .streams_per_playing_viewer) | standard_error | fixed(2)) (\(last_hop))" end;

def summary:
  map(select(.table == "policies" and .row == "convoy")) | [columns] as $columns
  | def row($title; cell): [$title, ($columns[] | cell)] | line;
  (["", column_names] | line, (map("---") | line)),
  row("Streams"; streams),
  row("Worst seed"; map(.streams_per_playing_viewer) | max | percent),
  row("Floor"; mean(.floor_per_playing_viewer) | percent),
  row("Last hop"; last_hop),
  row("Screen time off nominal"; mean(.off_nominal_share_of_playing) | percent),
  row("Playing viewers"; mean(.playing_viewers) | round | tostring),
  "";

# Two lists of runs, in the same order of seeds: the mean excess in percent, and its standard error.
def excess($rival):
  [., $rival | map(.streams_per_playing_viewer)] | transpose | map(100 * (.[0] / .[1] - 1))
  | mean(.) as $mean | standard_error as $error
  | "\(if $mean < 0 then "−" else "+" end)\($mean | fabs | fixed(2)) ± \($error | fixed(2))";

def paired:
  def runs($policy):
    [(map(select(.table == "policies" and .row == $policy)) | columns),
     (map(select(.table == "paired-" + $policy)) | group_by(.row | tonumber)[])];
  [column_names, (100, 300, 1000, 5000 | "study, \(.) viewers")] as $names
  | runs("s2") as $s2 | [runs("snapshot", "convoy-no-lead", "convoy")] as $others
  | (["Streams over s2, %", "snapshot", "convoy-no-lead", "convoy"] | line, (map("---") | line)),
    (range($names | length) as $i | [$names[$i], ($others[][$i] | excess($s2[$i]))] | line),
    "";

def tables:
  summary,
  paired,
  table("policies"; ["Streams (last hop)", column_names]; columns | with_hop),
  table("policies"; ["Rate changes per stream-minute", column_names];
    columns | mean(.rate_changes_per_stream_minute) | fixed(1)),
  table("policies"; ["Writes per viewer-second", column_names];
    columns | mean(.writes_per_viewer_second) | fixed(1)),
  table("buffers"; ["Buffer, s", "study", "never watched", "night, new lecture", "night, cluster",
      "never watched"];
    (of("buffered") | with_hop, (mean(.unwatched_share_of_last_hop) | percent)),
    (of("night") | (map(.top_lecture) | with_hop), with_hop,
      (mean(.unwatched_share_of_last_hop) | percent))),
  table("delay"; ["Covered delay, ms", column_names]; columns | streams),
  table("edges"; ["Edges", "brief, no buffer", "study, no buffer", "study"];
    of("brief", "study", "buffered") | streams),
  table("curve-convoy"; ["Scale", "brief, no buffer", "study, no buffer", "study"];
    of("brief", "study", "buffered") | with_error);

# A block for each case. Columns: viewers, each policy, the floor.
def curves:
  ["none", "odd-even", "simple", "greedy", "snapshot", "s2", "convoy"] as $policies
  | map(select(.table | startswith("curve-"))) | of("brief", "study", "buffered")
  | (group_by(.row | tonumber)[]
      | def runs($policy): map(select(.table == "curve-" + $policy));
        [(.[0].row | tonumber * 20000), (runs($policies[]) | mean(.streams_per_playing_viewer) * 100),
         (runs("convoy") | mean(.floor_per_playing_viewer) * 100)] | @tsv),
    "", "";
