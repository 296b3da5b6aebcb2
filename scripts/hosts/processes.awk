# Reads a hosts file, and prints "NAME ROLE HOST PORT INTERFACE ZONE NETWORK" for each process, with
# "-" for no zone or no listed network. Ports count from `port`, and each process gets two. A host
# that is given as an IP address listens on that alone.

function refuse(why) { print FILENAME ":" FNR ": " why > "/dev/stderr"; failed = 1; exit 2 }

# The host of a role's next process: in the zone, and then on the host, that has fewest of this shard
# or role so far. Among equals, it is where most are still to be placed.
function next_host(role,   h, rank, best, best_rank) {
  for (h = 1; h <= count; h++) {
    if (left[role, h] <= 0) continue
    rank = sprintf("%06d %06d %06d %06d", in_zone[zones[h]], on_host[h],
                   999999 - left_in_zone[role, zones[h]], role == "store" ? 999999 - left[role, h] : 0)
    if (!best || rank < best_rank) { best = h; best_rank = rank }
  }
  in_zone[zones[best]]++; on_host[best]++
  left_in_zone[role, zones[best]]--; left[role, best]--
  return best
}

{ sub(/#.*/, ""); sub(/\r$/, "") }
NF && $1 !~ /^[A-Za-z0-9][A-Za-z0-9_.-]*$/ { refuse("not a host name: " $1) }
NF {
  hosts[++count] = $1
  zones[count] = networks[count] = "-"
  for (i = 2; i <= NF; i++) {
    amount = split($i, parts, "=") == 2 ? parts[2] : 1
    if ($i ~ /^zone=[A-Za-z0-9][A-Za-z0-9_-]*$/) zones[count] = parts[2]
    else if ($i ~ /^listed=[0-9a-f.:]+\/[0-9]+$/) networks[count] = parts[2]
    else if ($i ~ /^(etcd|director|store|stream|edge|load)(=[0-9]+)?$/) {
      left[parts[1], count] += amount
      total[parts[1]] += amount
    } else if ($i != "distant") refuse("not a role: " $i)
  }
  if (networks[count] != "-" && zones[count] == "-") refuse("a listed host needs a zone")
}

END {
  if (failed) exit 2
  if (total["store"] % 5 && total["store"] % 3) refuse("store replicas come in fives, or else in threes")
  roles = split("etcd director store stream edge load", role)
  for (r = 1; r <= roles; r++) {
    if (!total[role[r]]) refuse("no host runs " role[r])
    for (h = 1; h <= count; h++) left_in_zone[role[r], zones[h]] += left[role[r], h]
    together = role[r] != "store" ? total[role[r]] : total["store"] % 5 ? 3 : 5
    for (number = 0; number < total[role[r]]; number++) {
      if (number % together == 0) { split("", in_zone); split("", on_host) }
      h = next_host(role[r])
      print role[r] "-" (number + 1), role[r], hosts[h], port, (hosts[h] ~ /^[0-9.]+$/ ? hosts[h] : "0.0.0.0"),
            zones[h], networks[h]
      port += 2
    }
  }
}
