// A second network, 10.200.0.0/24, that joins the edges to the students with no router, for multicast.
const { sh } = require('./cluster.cjs');
module.exports = c => {
  const up = c.up.bind(c), made = new Set();
  c.up = id => {
    if (/^edge/.test(id) && !made.has(id)) {
      if (!made.size) sh('ip link add lan type bridge mcast_snooping 0; ip addr add 10.200.0.100/24 dev lan; ip link set lan up; sysctl -qw net.ipv4.igmp_max_memberships=20000');
      made.add(id);
      sh(`ip link add m${id} type veth peer name lan netns ${process.env.WORK}/ns/${id}; ip link set m${id} master lan up`);
      c.inside(id, `ip addr add 10.200.0.${made.size}/24 dev lan; ip link set lan up`);
    }
    up(id);
  };
  return '[multicast]\nnetworks = ["10.200.0.0/24", "10.100.0.0/16"]\n';
};
