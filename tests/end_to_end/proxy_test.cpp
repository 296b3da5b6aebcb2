#include <fmt/format.h>
#include <openssl/ssl.h>
#include <sys/stat.h>

#include <csignal>
#include <future>
#include <list>
#include <regex>
#include <thread>

#include "adapters/auth/key_folder.h"
#include "adapters/auth/signer.h"
#include "adapters/media/frame_file.h"
#include "adapters/media/media_folder.h"
#include "adapters/net/event_loop.h"
#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

// Three edges behind the real program, with the settings that `convoy proxy` writes for it.
class Proxy : public ClusterTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    listen_ = fmt::format("127.0.0.1:{}", ports_.take_pair());
    const auth::KeyFolder keys{cluster_.config().keys.folder};
    cluster_.config().proxy.url = "https://" + listen_ + "/video";
    cluster_.config().tls.authority = keys.certificate();
    const local::ClusterShape shape{.edges = 3, .stream_servers = 2};
    cluster_.grow_to(shape);
    lay_out();
    start(shape);
    start_proxy();
  }

  void TearDown() override {
    stop_proxy();
    keyless_.clear();
    ClusterTest::TearDown();
  }

  void start_proxy(const std::string& probe = "/") {
    proxy_.emplace(proxy_command("proxy", {"--listen", listen_}), cluster_.log_of("proxy"));
    wait_until("the proxy serves", [&] { return get(probe).status == 200; });
  }

  std::vector<std::string> proxy_command(const std::string& name, std::vector<std::string> flags) {
    const auth::KeyFolder keys{cluster_.config().keys.folder};
    flags.insert(flags.begin(), {"proxy", GetParam(), "--certificate",
                                 write("site.pem", read_file(keys.certificate()) +
                                                       read_file(keys.private_key()))});
    if (cluster_.config().cluster.encrypt)
      flags.insert(flags.end(),
                   {"--authority", write("authority.crt", operate({"keys", "authority"}))});
    return command_for(name, operate(flags));
  }

  virtual void lay_out() {}

  // SIGKILL would leave nginx's workers behind.
  void stop_proxy() {
    if (!proxy_) return;
    proxy_->signal(SIGTERM);
    proxy_->wait();
  }

  net::HttpResponse get(const std::string& path, const std::string& token = "",
                        Duration timeout = 30s) {
    const Config& config = cluster_.config();
    return net::fetch_blocking({.url = config.proxy.url + path,
                                .headers = {{"authorization", "Bearer " + token}},
                                .timeout = timeout,
                                .tls = net::make_client_tls(config.tls.authority)})
        .response.value_or(net::text_response(0, "no answer"));
  }

  std::string post(const std::string& path, const std::string& body) {
    return send("POST", path, body);
  }

  // As on a real link, the body comes a little after the headers. Returns the answer's status.
  std::string send(const std::string& method, const std::string& path, const std::string& body,
                   const std::string& headers = "") {
    const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls(SSL_CTX_new(TLS_client_method()),
                                                                SSL_CTX_free);
    const std::unique_ptr<BIO, decltype(&BIO_free_all)> link(BIO_new_ssl_connect(tls.get()),
                                                             BIO_free_all);
    BIO_set_conn_hostname(link.get(), listen_.c_str());
    const std::string head =
        fmt::format("{} /video{} HTTP/1.1\r\nHost: {}\r\n{}Content-Length: {}\r\n\r\n", method,
                    path, listen_, headers, body.size());
    BIO_puts(link.get(), head.c_str());
    std::this_thread::sleep_for(50ms);
    BIO_puts(link.get(), body.c_str());
    std::string line(std::size("HTTP/1.1 200") - 1, ' ');
    BIO_read(link.get(), line.data(), static_cast<int>(line.size()));
    return line.substr(line.size() - 3);
  }

  const Address& listen_address() const { return listen_; }
  int unused_port() { return ports_.take_pair(); }

  // Returns a launch that the edge answers with 503. Those that were not restarted know of no
  // platform, and show themselves by a 404.
  std::string restart_without_keys(const std::string& edge) {
    cluster_.stop(edge);
    const std::string away = fmt::format("http://127.0.0.1:{}/", unused_port());
    keyless_.emplace_back(
        std::vector<std::string>{
            "env", "CONVOY_PLATFORM_ISSUER=courses", "CONVOY_PLATFORM_CLIENT_ID=tool",
            "CONVOY_PLATFORM_DEPLOYMENTS=all", "CONVOY_PLATFORM_KEYS_URL=" + away,
            "CONVOY_PLATFORM_LOGIN_URL=" + away, CONVOY_PROGRAM, "edge", "--config",
            cluster_.config_file(), "--name", edge},
        cluster_.log_of(edge));
    const std::string path = "/lti/login?iss=courses&login_hint=1&target_link_uri=a";
    wait_until("it answers",
               [&] { return !get("/edges/" + edge + path).headers["set-cookie"].empty(); });
    net::HttpFields login;
    wait_until("the proxy uses it", [&] {
      login = get(path).headers;
      return !login["set-cookie"].empty();
    });
    const std::string cookie = login["set-cookie"].substr(0, login["set-cookie"].find(';'));
    return fmt::format(
        "id_token={}&state={}&secret={}",
        auth::Signer::curve("main").sign({{"iss", "courses"}}, nlohmann::json::object()),
        net::percent_encode(net::parse_form(login["location"])["state"]),
        cookie.substr(cookie.find('=') + 1));
  }

  // A proxy that chose edges itself would spread the class over all of them.
  std::string wait_for_sharing() {
    std::string edge;
    wait_until("the class shares streams on one edge", [&] {
      edge = cluster_.probe().busiest("edge");
      return stat(edge, "viewers") == kViewers && stat(edge, "edge_streams") <= kViewers * 2 / 3;
    });
    return edge;
  }

  void expect_survival_of(int signal) {
    under_load([&] {
      fail(wait_for_sharing(), signal);
      wait_for_sharing();
    });
    for (int edge = 0; edge < 3; ++edge) EXPECT_EQ(get("/").status, 200);
  }

 private:
  // It runs as whoever runs the test, with its files in the test's folder and few processes.
  std::vector<std::string> command_for(const std::string& name, std::string settings) {
    const auto replace = [&](const char* pattern, const std::string& text) {
      settings = std::regex_replace(settings, std::regex(pattern), text);
    };
    replace("\n *(user|group) .*", "");
    if (GetParam() == std::string("haproxy"))
      return {"haproxy", "-f", write(name + ".conf", settings)};
    replace("worker_processes auto", "worker_processes 2");
    for (const char* kind : {"client_body", "proxy", "fastcgi", "uwsgi", "scgi"}) {
      replace("\nhttp \\{", fmt::format("$& {}_temp_path temporary;", kind));
    }
    return {"nginx",
            "-p",
            folder_.path(),
            "-c",
            write(name + ".conf", settings),
            "-g",
            "daemon off; pid " + name + ".pid; error_log stderr;"};
  }

  local::PortPool ports_{0};
  Address listen_;
  std::optional<local::Process> proxy_;
  std::list<local::Process> keyless_;
};

TEST_P(Proxy, PassesALargeUploadToAStudio) {
  Config& config = cluster_.config();
  config.studio.conversions = 0;
  cluster_.start(cluster_.add_node("studio"));
  stop_proxy();
  start_proxy();
  const std::string teacher = token_for({.student = "ada", .courses = {"17"}, .teacher = true});
  const std::string recording(20 << 20, 'x');
  const auto tus = [&](const char* method, const std::string& path, const std::string& body) {
    return net::fetch_blocking({.method = method,
                                .url = "https://" + listen_address() + path,
                                .headers = {{"Authorization", "Bearer " + teacher},
                                            {"Tus-Resumable", "1.0.0"},
                                            {"Content-Type", "application/offset+octet-stream"},
                                            {"Upload-Metadata", "course MTc="},
                                            {"Upload-Length", std::to_string(recording.size())},
                                            {"Upload-Offset", "0"}},
                                .body = body,
                                .timeout = 60s,
                                .tls = net::make_client_tls(config.tls.authority)})
        .response.value()
        .headers;
  };
  const std::string upload = tus("POST", "/video/v1/uploads", "").at("location");
  EXPECT_EQ(tus("PATCH", upload, recording).at("upload-offset"), std::to_string(recording.size()));
}

TEST_P(Proxy, CarriesADownloadAndHlsFromAnyEdge) {
  const auto ffmpeg = [&](const std::string& options) {
    const std::string command =
        fmt::format("cd {} && ffmpeg -v error -xerror -y {}", folder_.path().string(), options);
    return std::system(command.c_str());
  };
  ASSERT_EQ(ffmpeg("-f lavfi -i testsrc2=s=320x180 -f lavfi -i sine -t 9 talk.mp4"), 0);
  operate({"ingest", folder_.path() / "talk.mp4"});
  operate({"lectures", "edit", "100000", "--downloads", "yes"});
  const std::string token = token_for({"ana"});
  net::HttpResponse links;
  for (const char* edge : {"edge-1", "edge-2", "edge-3"}) {
    wait_until("each edge gives links", [&] {
      links = get(fmt::format("/edges/{}/v1/lectures/100000/copies", edge), token);
      return links.status == 200;
    });
  }
  for (const char* kind : {"mp4", "hls"}) {
    const std::string link = nlohmann::json::parse(links.body).at(kind);
    ASSERT_EQ(ffmpeg(fmt::format(
                  "-i {}/v1/{} -s 2x2 -pix_fmt gray -fps_mode passthrough -f rawvideo seen",
                  cluster_.config().proxy.url, link)),
              0);
    EXPECT_EQ(std::filesystem::file_size(folder_.path() / "seen"), 4 * 9 * 25) << kind;
  }
}

TEST_P(Proxy, ShowsOneAddressAndCarriesTheLongestToken) {
  std::vector<LectureId> lectures(800);
  std::iota(lectures.begin(), lectures.end(), 100'000);
  lectures.push_back(7);
  const net::HttpResponse start = get("/v1/lectures/7/start", token_for({"ada", lectures}));
  ASSERT_EQ(start.status, 200) << start.body;
  const nlohmann::json route = nlohmann::json::parse(start.body).at("route");
  for (const std::string edge : route.at("bands").at(0).at("edges")) {
    EXPECT_THAT("https://" + edge, StartsWith(cluster_.config().proxy.url + "/edges/edge-"));
  }
  EXPECT_THAT(get("/edges/edge-2/v1/map").body, HasSubstr("not signed in"));
  EXPECT_EQ(get("/edges/nobody/v1/map").status, 404);
  EXPECT_EQ(get("/metrics").status, 404);
}

TEST_P(Proxy, ViewersShareStreamsAndNoticeNoDrain) {
  under_load([&] {
    const std::string edge = wait_for_sharing();
    EXPECT_EQ(cluster_.stop(edge), 0);
    EXPECT_THAT(read_file(cluster_.log_of(edge)), HasSubstr("drained in"));
    wait_for_sharing();
  });
}

TEST_P(Proxy, ViewersSurviveAKilledEdge) { expect_survival_of(SIGKILL); }

TEST_P(Proxy, ViewersSurviveAFrozenEdge) { expect_survival_of(SIGSTOP); }

TEST_P(Proxy, ACrowdGetsItsPagesFromTheOneEdgeThatIsLeft) {
  net::EventLoop loop;
  const net::HttpCall call{.url = cluster_.config().proxy.url + "/",
                           .timeout = 30s,
                           .tls = net::make_client_tls(cluster_.config().tls.authority)};
  cluster_.inject("edge-1", SIGKILL);
  cluster_.inject("edge-2", SIGKILL);
  constexpr int kCrowd = 200;
  std::vector<int> statuses;
  for (int student = 0; student < kCrowd; ++student) {
    loop.fetch(call, [&](const net::HttpResult& result) {
      statuses.push_back(result.response ? result.response->status : 0);
      if (statuses.size() == kCrowd) loop.stop();
    });
  }
  loop.run();
  EXPECT_EQ(std::ranges::count(statuses, 200), kCrowd);
}

TEST_P(Proxy, EdgesThatAreListedAndNotStartedCostNobodyAPage) {
  std::string config = read_file(cluster_.config_file());
  for (int edge = 10; edge < 22; ++edge) {
    config += fmt::format("\n[nodes.added-{}]\nrole = 'edge'\nlisten = '127.0.0.1:{}'\n", edge,
                          unused_port());
  }
  write_file(cluster_.config_file(), config);
  stop_proxy();
  start_proxy("/edges/edge-1/");
  for (int page = 0; page < 20; ++page) EXPECT_EQ(get("/").status, 200);
  // Any edge that is reached refuses this link.
  for (int copy = 0; copy < 20; ++copy) EXPECT_LT(get("/v1/copies/none").status, 500);
}

TEST_P(Proxy, StatusNamesAnEdgeThatItDoesNotListAndItsOwnDeath) {
  const auto wait_for_troubles = [&](const std::string& text) {
    wait_until(text.c_str(), [&] {
      const Outcome status = convoy({"status", "--json", "--config", cluster_.config_file()});
      return nlohmann::json::parse(status.output).at("troubles").dump().starts_with(text);
    });
  };
  const std::string added = cluster_.add_node("edge");
  cluster_.launch({added});
  wait_for_troubles(
      "[\"Not ready (the proxy does not list it: write the proxy's settings again): " + added +
      ".\"]");
  stop_proxy();
  wait_for_troubles("[\"Impaired (the proxy has stopped answering)");
  start_proxy();
  wait_for_troubles("[]");
}

TEST_P(Proxy, AnEdgeThatStartsAfterItsDeathMeasuresThat) {
  stop_proxy();
  const std::string added = cluster_.add_node("edge");
  cluster_.launch({added});
  wait_until("the edge says that it is not reached", [&] {
    const Outcome stats = convoy({"stats", added, "--config", cluster_.config_file()});
    return stats.output.find("\"reached_through_proxy\":0") != std::string::npos;
  });
}

TEST_P(Proxy, AnotherSiteUnderItsNameMakesNoEdgeUnready) {
  stop_proxy();
  const auth::KeyFolder keys{cluster_.config().keys.folder};
  net::EventLoop other;
  other.listen_http(
      listen_address(),
      [](const net::HttpRequest& request, const net::HttpReply& reply) {
        reply(net::text_response(request.path == "/video/icon.svg" ? 200 : 404, ""));
      },
      net::make_server_tls(keys.certificate(), keys.private_key()));
  const std::jthread serving([&](const std::stop_token& stop) {
    const std::stop_callback stopper(stop, [&] { other.stop(); });
    other.run();
  });
  std::string troubles;
  wait_until("an edge has asked it", [&] {
    troubles = convoy({"status", "--config", cluster_.config_file()}).output;
    return std::regex_search(troubles, std::regex("does not list|answers with an error"));
  });
  EXPECT_THAT(troubles, testing::Not(HasSubstr("does not list")));
}

TEST_P(Proxy, RedirectsToThePublicAddressWhateverPortItListensOn) {
  EXPECT_EQ(get("?lecture=7").headers["location"], "/video/?lecture=7");
}

TEST_P(Proxy, AStallOfEveryEdgeCostsNobodyAPage) {
  const std::vector<std::string> edges{"edge-1", "edge-2", "edge-3"};
  for (const std::string& edge : edges) cluster_.inject(edge, SIGSTOP);
  std::vector<std::future<int>> pages(12);
  for (auto& page : pages) page = std::async(std::launch::async, [&] { return get("/").status; });
  // Long enough for one connection to each to time out.
  std::this_thread::sleep_for(1500ms);
  for (const std::string& edge : edges) cluster_.inject(edge, SIGCONT);
  for (auto& page : pages) EXPECT_EQ(page.get(), 200);
}

TEST_P(Proxy, PostersThatNoEdgeCanReadCostNobodyElseAPage) {
  const media::MediaFolder library(cluster_.config().library.folder);
  const media::Storage::Draft draft(library);
  media::FrameFileWriter frames(draft.path(), 7);
  frames.append("frame");
  write_file(draft.path() / "poster.jpg", "poster");
  const LectureId id = library.publish(draft, {.title = "Stalled",
                                               .recording = {.frames = 1,
                                                             .key_interval = 50,

                                                             .renditions = {frames.finish()},
                                                             .poster_file = "poster.jpg"}});
  // Reading a pipe that nobody writes to stalls, as a bucket can.
  const auto poster = library.path_of(id) / "poster.jpg";
  std::filesystem::remove(poster);
  ASSERT_EQ(::mkfifo(poster.c_str(), 0600), 0);
  const std::string path = fmt::format("/v1/lectures/{}", id);
  const std::string token = token_for({"ada"});
  for (const std::string edge : {"edge-1", "edge-2", "edge-3"}) {
    wait_until("it has the lecture",
               [&] { return get(fmt::format("/edges/{}{}", edge, path), token).status == 200; });
  }
  std::vector<std::future<int>> posters(4);
  for (auto& asked : posters) {
    asked = std::async(std::launch::async, [&] { return get(path + "/poster", token, 4s).status; });
  }
  while (posters.back().wait_for(100ms) != std::future_status::ready) {
    ASSERT_EQ(get("/").status, 200);
    ASSERT_EQ(get(path, token).status, 200);
  }
  for (auto& asked : posters) EXPECT_NE(asked.get(), 200);
  // Their reads end.
  write_file(poster, "");
}

TEST_P(Proxy, AnEdgeThatHasNoLecturesYetIsPassedOver) {
  cluster_.stop("edge-1");
  const local::Process starting(
      {"env", "CONVOY_LIBRARY_FOLDER=" + (folder_.path() / "absent").string(), CONVOY_PROGRAM,
       "edge", "--config", cluster_.config_file(), "--name", "edge-1"},
      cluster_.log_of("edge-1"));
  const std::string token = token_for({"ada"});
  wait_until("it answers", [&] {
    return get("/edges/edge-1/v1/lectures", token).body.starts_with("This edge cannot");
  });
  for (int request = 0; request < 9; ++request) EXPECT_EQ(get("/v1/lectures", token).status, 200);
}

TEST_P(Proxy, ALaunchThatComesInPiecesPassesOverAnEdgeWithoutThePlatformsKeys) {
  const std::string launch = restart_without_keys("edge-1");
  ASSERT_EQ(post("/edges/edge-1/lti/launch", launch), "503");
  for (int student = 0; student < 3; ++student) EXPECT_EQ(post("/lti/launch", launch), "404");
}

TEST_P(Proxy, LaunchesAtOncePassOverTwoEdgesWithoutThePlatformsKeys) {
  restart_without_keys("edge-1");
  const std::string launch = restart_without_keys("edge-2");
  // A new proxy counts every edge as well.
  stop_proxy();
  start_proxy();
  for (const std::string edge : {"edge-1", "edge-2"}) {
    ASSERT_EQ(post("/edges/" + edge + "/lti/launch", launch), "503");
  }
  std::vector<std::future<void>> students(40);
  for (auto& student : students) {
    student = std::async(std::launch::async, [&] {
      for (int again = 0; again < 3; ++again) ASSERT_EQ(post("/lti/launch", launch), "404");
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Real, Proxy, testing::Values("nginx", "haproxy"),
                         [](const auto& each) { return std::string(each.param); });

// With no TLS behind the proxy, a frozen studio's kernel still takes its requests.
class TwoStudios : public Proxy {
 protected:
  void lay_out() override { cluster_.config().cluster.encrypt = false; }

  // The first has a mount of its own.
  void start_studios() {
    cluster_.add_node("studio");
    cluster_.start(cluster_.add_node("studio"));
    const std::filesystem::path library = std::exchange(cluster_.config().library.folder, mount_);
    std::filesystem::create_directory_symlink(library, mount_);
    cluster_.start("studio-1");
    cluster_.config().library.folder = library;
    stop_proxy();
    start_proxy();
  }

  void expect_teachers_served() {
    const std::string teacher = token_for({.student = "ada", .courses = {"17"}, .teacher = true});
    for (int request = 0; request < 10; ++request)
      ASSERT_EQ(get("/v1/studio/course?course=17", teacher, 40s).status, 200);
  }

  const std::filesystem::path mount_ = folder_.path() / "mount";
};

TEST_P(TwoStudios, OneThatHasLostItsLibraryIsPassedOver) {
  start_studios();
  std::filesystem::remove(mount_);
  std::filesystem::create_symlink(mount_, mount_);
  expect_teachers_served();
}

TEST_P(TwoStudios, AChangePassesOverOneThatHasLostItsLibrary) {
  start_studios();
  std::filesystem::remove(mount_);
  std::filesystem::create_symlink(mount_, mount_);
  const Config& config = cluster_.config();
  const std::string teacher = token_for({.student = "ada", .courses = {"17"}, .teacher = true});
  net::HttpCall creation{.url = config.proxy.url + "/v1/uploads",
                         .headers = {{"authorization", "Bearer " + teacher},
                                     {"tus-resumable", "1.0.0"},
                                     {"upload-length", "1"},
                                     {"upload-metadata", "course MTc=,filename YS5tcDQ="}},
                         .timeout = 40s,
                         .tls = net::make_client_tls(config.tls.authority)};
  creation.method = "POST";
  for (int request = 0; request < 4; ++request)
    EXPECT_EQ(net::fetch_blocking(creation).response.value_or(net::text_response(0, "")).status,
              201);
}

TEST_P(TwoStudios, CaptionsPassOverOneThatHasLostItsLibrary) {
  start_studios();
  std::filesystem::remove(mount_);
  std::filesystem::create_symlink(mount_, mount_);
  const std::string headers =
      fmt::format("Authorization: Bearer {}\r\n",
                  token_for({.student = "ada", .courses = {"17"}, .teacher = true}));
  // Only the other can tell that there is no such lecture.
  const std::string path = "/v1/studio/lectures/100000/captions?course=17&language=en";
  for (int request = 0; request < 4; ++request)
    EXPECT_EQ(send("PUT", path, "WEBVTT\n", headers), "404");
}

class TwoStudiosBehindNginx : public TwoStudios {};
INSTANTIATE_TEST_SUITE_P(Real, TwoStudiosBehindNginx, testing::Values("nginx"));

// journal/bugs/changes-never-pass-failing-studio.md
TEST_P(TwoStudiosBehindNginx, KnownBugOnlyTheClientCanTakeAnUploadsBytesToAnother) {
  start_studios();
  std::filesystem::remove(mount_);
  std::filesystem::create_symlink(mount_, mount_);
  const std::string headers =
      fmt::format("Authorization: Bearer {}\r\nTus-Resumable: 1.0.0\r\n",
                  token_for({.student = "ada", .courses = {"17"}, .teacher = true}));
  // Only the other can tell that there is no such upload.
  const std::string path = "/v1/uploads/" + std::string(32, '0');
  std::set<std::string> answers;
  for (int request = 0; request < 4; ++request) answers.insert(send("PATCH", path, "ab", headers));
  EXPECT_EQ(answers, (std::set<std::string>{"404", "503"}));
  // A tus client that goes on asks for the offset first.
  for (int request = 0; request < 4; ++request) {
    EXPECT_EQ(send("HEAD", path, "", headers), "404");
    EXPECT_EQ(send("PATCH", path, "ab", headers), "404");
  }
}

TEST_P(TwoStudios, AFrozenOneIsPassedOver) {
  start_studios();
  cluster_.inject("studio-1", SIGSTOP);
  expect_teachers_served();
}

TEST_P(TwoStudios, AFrozenOneIsPassedOverOnceAClientHasGivenUp) {
  start_studios();
  cluster_.inject("studio-1", SIGSTOP);
  int unanswered = 0;
  for (int request = 0; request < 6; ++request) {
    if (get("/v1/studio/lectures/1?course=17", "", 10s).status == 0) ++unanswered;
  }
  EXPECT_LE(unanswered, 1);
}

TEST_P(TwoStudios, TheyCanBeRestartedInTurn) {
  start_studios();
  cluster_.stop("studio-2");
  expect_teachers_served();
  cluster_.start("studio-2");
  cluster_.stop("studio-1");
  expect_teachers_served();
}

INSTANTIATE_TEST_SUITE_P(Real, TwoStudios, testing::Values("nginx"));

// The test's own address is listed for the south, which has one edge and a proxy of its own.
class ZoneProxy : public Proxy {
 protected:
  void lay_out() override {
    Config& config = cluster_.config();
    for (auto& [name, node] : config.nodes) node.zone = name == "edge-3" ? "south" : "north";
    south_ = fmt::format("127.0.0.1:{}", unused_port());
    config.zones["north"].networks = {"10.1.0.0/16"};
    config.zones["south"] = {{"127.0.0.0/8"}, "https://" + south_ + "/video"};
  }

  void SetUp() override {
    Proxy::SetUp();
    south_proxy_.emplace(proxy_command("south", {"--zone", "south", "--listen", south_}),
                         cluster_.log_of("south"));
    const net::HttpCall call{.url = "https://" + south_ + "/video/",
                             .tls = net::make_client_tls(cluster_.config().tls.authority)};
    wait_until("the south's proxy serves",
               [&] { return net::fetch_blocking(call).response.has_value(); });
  }

  void TearDown() override {
    stop_south_proxy();
    Proxy::TearDown();
  }

  void stop_south_proxy() {
    if (!south_proxy_) return;
    south_proxy_->signal(SIGTERM);
    south_proxy_->wait();
    south_proxy_.reset();
  }

  Address south_;
  std::optional<local::Process> south_proxy_;
};

TEST_P(ZoneProxy, ListedStudentsUseTheirOwnUntilItIsLostWithItsEdge) {
  const Config& config = cluster_.config();
  const net::HttpCall start{.url = config.proxy.url + "/v1/lectures/1/start",
                            .headers = {{"authorization", "Bearer " + token_for({"ada"})},
                                        {"x-forwarded-for", "10.1.0.1"}},
                            .tls = net::make_client_tls(config.tls.authority)};
  wait_until("a page leads south, whatever address the student claims", [&] {
    const auto answer = nlohmann::json::parse(net::fetch_blocking(start).response.value().body);
    return answer["route"]["bands"][0]["edges"][0] == south_ + "/video/edges/edge-3";
  });
  under_load([&] {
    wait_until("seeks lead there too", [&] { return stat("edge-3", "viewers") >= 3; });
    fail("edge-3", SIGKILL);
    stop_south_proxy();
    wait_until("all watch in the north",
               [&] { return stat("edge-1", "viewers") + stat("edge-2", "viewers") == kViewers; });
  });
}

INSTANTIATE_TEST_SUITE_P(Real, ZoneProxy, testing::Values("nginx", "haproxy"),
                         [](const auto& each) { return std::string(each.param); });

}  // namespace
}  // namespace convoy::end_to_end
