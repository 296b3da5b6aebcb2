#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;

class Network : public ProcessTest {
 protected:
  Outcome bench(std::vector<std::string> network, const std::vector<std::string>& flags) {
    network.insert(network.begin(), "net");
    network.insert(network.end(), {"--threads", "1", "--", CONVOY_PROGRAM, "bench", "--json"});
    network.insert(network.end(), flags.begin(), flags.end());
    return convoy(std::move(network));
  }

  // Long enough for a window to end with a delay, and for the one that starts with it to end too.
  void expect_no_harm(std::vector<std::string> network) {
    const Outcome outcome =
        bench(std::move(network), {"--trace", write("trace.csv", make_class_trace(30, 26)),
                                   "--frame-bytes", "5000", "--stream-servers", "2"});
    EXPECT_EQ(outcome.exit_code, 0) << outcome.output << outcome.errors;
    const json report = json::parse(outcome.output);
    EXPECT_EQ(report.at("unexplained_outages"), 0);
    EXPECT_LT(report.at("streams_per_playing_viewer"), 0.8);
  }
};

TEST_F(Network, HasNoWayOutAndPassesOnTheExitCode) {
  const Outcome outcome =
      convoy({"net", "wifi", "--", "sh", "-c", "ip route get 192.0.2.1 || exit 7"});
  EXPECT_EQ(outcome.exit_code, 7);
  EXPECT_THAT(outcome.errors, HasSubstr("unreachable"));
}

TEST_F(Network, RealTcpMeetsTheDelayAndTheLoss) {
  const Outcome outcome =
      bench({"rtt=60,loss=1"},
            {"--trace", write("trace.csv", make_class_trace(30, 6)), "--frame-bytes", "5000"});
  const json report = json::parse(outcome.output);
  EXPECT_EQ(report.at("violations").at("order"), 0);
  // One round trip for TCP, and one for the request.
  EXPECT_GE(report.at("first_frame_ms").at("max"), 120);
  EXPECT_THAT(outcome.errors, ContainsRegex("links: [0-9]{5} packets, [0-9]{3} lost"));
}

// The benchmark holds packets for 250 ms. This leaves some of the margin to a busy test machine.
TEST_F(Network, ADelayOnADistantPathBreaksNoPromise) { expect_no_harm({"rtt=100,hold=200/21"}); }

TEST_F(Network, ABlackoutBetweenNodesBreaksNoPromiseAndIsNoDeath) {
  expect_no_harm({"clean", "--nodes", "rtt=1,blackout=250/11"});
}

// Every start on a link would wait behind its pause.
TEST_F(Network, BbrNeverPausesADistantLinkThatKeepsUp) {
  const Outcome outcome =
      convoy({"net", "clean", "--nodes", "rtt=80", "--threads", "1", "--", "sh", "-c",
              R"("$0" bench --trace "$1" --frame-bytes 5000 --edges 2 --stream-servers 2 >&2 &
                 while sleep 0.2 && kill -0 $!; do ss -tin; done |
                   grep -E 'bytes_acked:[0-9]{7}' | grep -oE 'cwnd_gain:[0-9.]+\)|reno|cubic')",
              CONVOY_PROGRAM, write("trace.csv", make_class_trace(30, 30))});
  EXPECT_EQ(outcome.exit_code, 0) << outcome.errors;
  EXPECT_THAT(outcome.output, testing::Not(HasSubstr("cwnd_gain:1)")));
}

TEST_F(Network, AClassLeavesTheEdgeOnceByMulticast) {
  std::string trace = "time,student,action,lecture,value\n";
  for (int i = 0; i < 40; ++i) trace += "0,s" + std::to_string(i) + ",play,0,0\n";
  const Outcome outcome = bench({"clean"}, {"--trace", write("trace.csv", trace), "--multicast",
                                            "--frame-bytes", "5000", "--from", "6", "--to", "13"});
  EXPECT_EQ(outcome.exit_code, 0) << outcome.output << outcome.errors;
  const json bytes = json::parse(outcome.output).at("bytes");
  EXPECT_GT(bytes.at("last_hop").get<double>(), 10 * bytes.at("sent_by_edges").get<double>());
}

}  // namespace
}  // namespace convoy::end_to_end
