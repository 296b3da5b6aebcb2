#include "app/node/room_readings.h"

namespace convoy::node {

machine::Link link_of(const Config& config, const NodeConfig& node) {
  const auto of_role = node.role == "edge" ? config.edge.link_mbit_s : config.stream.link_mbit_s;
  return machine::find_link(host_of(node.listen), node.link_mbit_s ? node.link_mbit_s : of_role,
                            node.role + ".link_mbit_s");
}

machine::MachineGauges make_gauges(const Context& context, const CopySite* copies) {
  const auto own = [&loop = context.loop, copies] {
    const net::LoopCounters sum = loop.counters();
    const std::uint64_t bytes = sum.viewers.bytes_sent + sum.nodes.bytes_sent + sum.http.bytes_sent;
    const CopySite::Counts copied = copies != nullptr ? copies->counts() : CopySite::Counts();
    return machine::MachineGauges::Own{static_cast<double>(bytes),
                                       to_seconds(sum.greeting_time + copied.reading),
                                       static_cast<double>(copied.bytes_sent),
                                       loop.times_of_threads(), to_seconds(sum.wanted_time)};
  };
  return {net::EventLoop::now(), link_of(context.config, context.addresses), context.loop.threads(),
          own};
}

void measure_room(Readings& out, const Room::Load& load, double room) {
  out.gauge("room", room, "The viewers or slots that the node has measured that it can carry");
  out.gauge("processor_load", load.processor, "The share of the processor's room that is taken");
  out.gauge("link_load", load.link, "The share of the link's room that is taken");
}

}  // namespace convoy::node
