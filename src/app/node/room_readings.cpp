#include "app/node/room_readings.h"

namespace convoy::node {

machine::MachineGauges make_gauges(const Context& context, std::optional<double> link_mbit_s) {
  const auto own = [&loop = context.loop] {
    const net::LoopCounters sum = loop.counters();
    const std::uint64_t bytes = sum.viewers.bytes_sent + sum.nodes.bytes_sent + sum.http.bytes_sent;
    return machine::MachineGauges::Own{static_cast<double>(bytes), to_seconds(sum.greeting_time)};
  };
  return {net::EventLoop::now(), host_of(context.addresses.listen),
          context.addresses.link_mbit_s.value_or(link_mbit_s.value_or(0)), context.loop.threads(),
          own};
}

void measure_room(Readings& out, const Room::Load& load, double room) {
  out.gauge("room", room, "The viewers or slots that the node has measured that it can carry");
  out.gauge("processor_load", load.processor, "The share of the processor's room that is taken");
  out.gauge("link_load", load.link, "The share of the link's room that is taken");
}

}  // namespace convoy::node
