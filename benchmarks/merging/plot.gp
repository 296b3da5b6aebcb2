# Usage: gnuplot -c plot.gp DATA > merging.svg. The data comes from tables.jq.
set terminal svg size 1050,430 font "sans-serif,13" background "white"
set multiplot layout 1,3 margins 0.065,0.985,0.13,0.85 spacing 0.05 \
  title "Streams per playing viewer on one lecture (simulated)"
set logscale xy
set xrange [30:20000]
set yrange [2.5:115]
set xtics ("30" 30, "100" 100, "1,000" 1000, "10,000" 10000)
set ytics (3, 5, 10, 20, 30, 50, 100) format "%g%%"
set xlabel "Viewers present"
set grid lc "#dddddd"
set key bottom left reverse Left samplen 2

array titles[3] = ["brief habit, no buffer", "study habit, no buffer", "study habit, 600 s buffer"]
do for [i = 1:3] {
  set title titles[i] offset 0,-0.5
  plot ARG1 index i - 1 using 1:2 with lines lw 1.5 lc "#999999" title "none", \
    "" index i - 1 using 1:3 with lines lw 1.5 lc "#e69f00" title "odd-even", \
    "" index i - 1 using 1:4 with lines lw 1.5 lc "#cc79a7" title "simple", \
    "" index i - 1 using 1:5 with lines lw 1.5 lc "#009e73" title "greedy", \
    "" index i - 1 using 1:6 with points pt 6 lc "#d55e00" title "snapshot", \
    "" index i - 1 using 1:7 with points pt 2 lc "#56b4e9" title "s2", \
    "" index i - 1 using 1:8 with lines lw 2.5 lc "#0072b2" title "convoy", \
    "" index i - 1 using 1:9 with lines lw 1.5 dt 2 lc "black" title "floor"
  unset key
}
unset multiplot
