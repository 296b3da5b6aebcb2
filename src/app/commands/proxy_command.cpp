#include <fmt/format.h>

#include <iostream>

#include "adapters/auth/certificate.h"
#include "adapters/ingest/captions.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"

namespace convoy {
namespace {

using namespace fmt::literals;

struct Plan {
  struct Node {
    std::string name;
    Address address;
    Address admin;
  };

  std::string zone;
  std::string host;
  std::string names;  // That it answers to.
  std::string prefix;
  Address listen;
  std::string certificate = "/etc/convoy/site.pem";
  std::string authority = "/etc/convoy/authority.crt";
  std::string edges_name;  // In their certificates. Empty if they speak plain HTTP.
  std::vector<Node> edges;
  std::vector<Node> studios;
};

constexpr const char* kNginx = R"(# Written by `convoy proxy nginx`, as a whole nginx.conf.
user www-data;
worker_processes auto;
# Each viewer takes two connections, and their standby two more.
worker_rlimit_nofile {files};
events {{ worker_connections {connections}; }}

http {{
  access_log off;
  map $http_upgrade $convoy_connection {{ default upgrade; "" close; }}

  upstream convoy_any_edge {{
    zone convoy_any_edge 8m;
    # An edge that fails a request is passed over for 5 s. Each is its own backup, or a few requests
    # that every edge fails, as in an outage of the bucket, would leave none for the others.
{servers}  }}
  # An edge that has no room for a download still has some for pages.
  upstream convoy_copies {{
{copy_servers}  }}
{studios}
  server {{
    # A short queue for each worker. Those in a long one would have left before their turn.
    listen {listen} ssl reuseport backlog=128;
    server_name {names};
    # The port that students use may be another than this one.
    absolute_redirect off;
    ssl_certificate {certificate};
    ssl_certificate_key {certificate};
    ssl_protocols TLSv1.2 TLSv1.3;
    ssl_ecdh_curve X25519:P-256:P-384;
    # A token may have 8 KiB, and a launch 64 KiB.
    large_client_header_buffers 4 16k;
    client_body_buffer_size 64k;
    proxy_buffer_size 16k;
    proxy_buffers 4 16k;

    proxy_http_version 1.1;
    proxy_set_header Upgrade $http_upgrade;
    proxy_set_header Connection $convoy_connection;
    # Edges find a student's zone by it.
    proxy_set_header X-Forwarded-For $remote_addr;
    proxy_buffering off;
    proxy_connect_timeout 1s;
    proxy_read_timeout 1h;
{tls}
    # Players choose their edge, so that viewers of one lecture meet and share streams.
{locations}    location {prefix}/edges/ {{ return 404; }}

    # Any edge serves the rest, and none of it changes anything, so it is safe to ask another.
    location = {prefix}/v1/watch {{ proxy_pass {scheme}://convoy_any_edge/v1/watch; }}
    location {prefix}/v1/copies/ {{
      proxy_pass {scheme}://convoy_copies/v1/copies/;
      proxy_read_timeout 30s;
      proxy_next_upstream error timeout http_503;
      proxy_next_upstream_tries {tries};
    }}
    location {prefix}/ {{
      proxy_pass {scheme}://convoy_any_edge/;
      proxy_read_timeout 3s;
      proxy_next_upstream error timeout http_503 non_idempotent;
      proxy_next_upstream_tries {tries};
    }}
  }}
}}
)";

constexpr const char* kNginxStudios =
    R"(    # Any studio serves teachers.
    location {prefix}{path} {{
      proxy_pass {scheme}://convoy_any_studio{path};
{body}      # A request that its client gave up still counts against a frozen studio.
      proxy_ignore_client_abort on;
      proxy_send_timeout 30s;
      proxy_read_timeout {patience};
      proxy_next_upstream error timeout http_503 non_idempotent;
      proxy_next_upstream_tries {tries};
    }}
)";

constexpr const char* kNginxStreamedBody =
    R"(      # It limits the size of an upload, which passes as it comes.
      client_max_body_size 0;
      proxy_request_buffering off;
)";

constexpr const char* kNginxHeldBody =
    R"(      # Only a body that nginx holds can go to another studio, and only then does a 503 count.
      client_max_body_size {};
      error_page 413 @convoy_too_large;
)";

constexpr const char* kNginxTooLarge = R"(    # As a studio would answer.
    location @convoy_too_large {{
      default_type application/json;
      add_header Access-Control-Allow-Origin * always;
      return 413 '{{"code":"too_large","detail":"this takes at most {} bytes"}}';
    }}
)";

constexpr const char* kHaproxyStudios = R"(
# Any studio serves teachers. An upload passes as it comes.
backend convoy_any_studio
  timeout server 2m
  option httpchk GET /readyz
  option redispatch 1
  http-request replace-path ^\Q{prefix}\E(/.*) \1
)";

constexpr std::array kStudioPaths{"/v1/uploads", "/v1/studio/"};

constexpr const char* kHaproxy = R"(# Written by `convoy proxy haproxy`, as a whole haproxy.cfg.
global
  user haproxy
  group haproxy
  ssl-default-bind-options ssl-min-ver TLSv1.2
  ssl-default-bind-curves X25519:P-256:P-384
  # Even turning a connection away takes time. So a thread takes one for each step of a handshake.
  tune.maxaccept 1
  # A token may have 8 KiB, and a launch more.
  tune.bufsize 32768

defaults
  mode http
  option http-no-delay
  timeout connect 1s
  timeout client 30s
  timeout server 3s
  timeout tunnel 1h

frontend convoy
  # The kernel holds off the rest, as those in a long queue would have left before their turn.
  bind {listen} ssl crt {certificate} alpn http/1.1 shards by-thread backlog 512
  # HAProxy shares its time among all handshakes, so in a crowd none would end in time. A thread that
  # has many under way turns more away, which costs little, and players ask again. It always takes
  # 100 a second, so connections that never finish theirs lock nobody out.
  stick-table type integer size 1k store conn_cur,conn_rate(1s)
  tcp-request connection set-var(sess.greeted) thread,cpl,table_conn_cur
  acl crowded thread,table_conn_cur,sub(sess.greeted) gt 64
  tcp-request connection reject if crowded {{ thread,table_conn_rate gt 100 }}
  tcp-request connection track-sc0 thread
  tcp-request session track-sc1 thread,cpl
  # Edges find a student's zone by it.
  http-request set-header X-Forwarded-For %[src]
{redirect}  # Players choose their edge, so that viewers of one lecture meet and share streams.
{rules}  use_backend convoy_any_edge if {{ path_beg {prefix}/ }}

# Any edge serves the rest, and none of it changes anything, so it is safe to ask another.
backend convoy_any_edge
  # Each request goes round the edges by itself, or its retries could alternate between two that
  # fail. The count rises at each try, and this hash of a small number is the number.
  http-request set-var(txn.turn) rand({edges})
  balance hash var(txn.turn),add(1),set-var(txn.turn)
  hash-type map-based sdbm
  option httpchk GET /readyz
  option redispatch 1
  # Only a request that has come whole can be sent again.
  option http-buffer-request
  # An edge that refuses is left out at once. Each is its own backup, or a short outage of the
  # network would leave none.
  option allbackups
  retries {retries}
  retry-on conn-failure empty-response response-timeout 503
  # A download stands still while viewers need the room.
  http-request set-timeout server 30s if {{ path_beg {prefix}/v1/copies/ }}
  http-request replace-path ^\Q{prefix}\E(/.*) \1
{servers}
# These have no health check: a draining edge is not ready, and still serves.
{backends})";

std::string nginx_server(const Plan::Node& node, std::string_view passed_over_for) {
  return fmt::format("    server {0} fail_timeout={1};\n    server {0} backup max_fails=0;\n",
                     node.address, passed_over_for);
}

std::string for_nginx(const Plan& plan) {
  constexpr int kConnections = 8000;  // For each worker, within the usual limit on open files.
  const char* scheme = plan.edges_name.empty() ? "http" : "https";
  std::string servers;
  std::string copy_servers;
  std::string locations;
  for (const Plan::Node& edge : plan.edges) {
    copy_servers += fmt::format("    server {} max_fails=0;\n", edge.address);
    servers += nginx_server(edge, "5s");
    locations += fmt::format("    location {}/edges/{}/ {{ proxy_pass {}://{}/; }}\n", plan.prefix,
                             edge.name, scheme, edge.address);
  }
  std::string studios;
  if (!plan.studios.empty()) {
    for (const Plan::Node& studio : plan.studios) studios += nginx_server(studio, "30s");
    studios = "  upstream convoy_any_studio {\n    zone convoy_any_studio 1m;\n    least_conn;\n" +
              studios + "  }\n";
    // Enough to reach one that is passed over, after each other has failed also as its own backup.
    const std::size_t tries = 2 * plan.studios.size() - 1;
    const std::string held = fmt::format(kNginxHeldBody, media::kMaxCaptionBytes);
    // Only silence shows nginx a frozen studio, and only changes to lectures may take long.
    for (const auto& [path, patience] : {std::pair{kStudioPaths[0], "30s"},
                                         {kStudioPaths[1], "2m"},
                                         {"/v1/studio/course", "30s"}}) {
      locations += fmt::format(kNginxStudios, "prefix"_a = plan.prefix, "path"_a = path,
                               "scheme"_a = scheme, "patience"_a = patience, "tries"_a = tries,
                               "body"_a = path == kStudioPaths[0] ? kNginxStreamedBody : held);
    }
    locations += fmt::format(kNginxTooLarge, media::kMaxCaptionBytes);
  }
  const std::string tls = fmt::format(
      "    proxy_ssl_verify on;\n    proxy_ssl_verify_depth 4;\n    proxy_ssl_name {};\n"
      "    proxy_ssl_trusted_certificate {};\n    proxy_ssl_protocols TLSv1.3;\n"
      "    proxy_ssl_conf_command Groups X25519:P-256:P-384;\n",
      plan.edges_name, plan.authority);
  return fmt::format(kNginx, "files"_a = 2 * kConnections, "connections"_a = kConnections,
                     "copy_servers"_a = copy_servers, "servers"_a = servers, "studios"_a = studios,
                     "listen"_a = plan.listen, "names"_a = plan.names,
                     "certificate"_a = plan.certificate,
                     "tls"_a = plan.edges_name.empty() ? "" : tls, "locations"_a = locations,
                     "tries"_a = std::max<std::size_t>(plan.edges.size(), 6),
                     "prefix"_a = plan.prefix, "scheme"_a = scheme);
}

std::string for_haproxy(const Plan& plan) {
  const std::string tls = plan.edges_name.empty()
                              ? ""
                              : fmt::format(" ssl verify required ca-file {} verifyhost {}",
                                            plan.authority, plan.edges_name);
  std::string rules;
  std::string servers;
  std::string backends;
  for (const auto& [name, address, admin] : plan.edges) {
    const std::string path = fmt::format("{}/edges/{}", plan.prefix, name);
    rules += fmt::format("  use_backend convoy.{} if {{ path_beg {}/ }}\n", name, path);
    servers += fmt::format(
        "  server {0} {1}{2} check addr {3} port {4} inter 1s fall 2 rise 1"
        " observe layer4 error-limit 1 on-error mark-down\n  server {0}:backup {1}{2} backup\n",
        name, address, tls, host_of(admin), port_of(admin));
    backends += fmt::format(
        "backend convoy.{0}\n  retries 0\n  option abortonclose\n"
        "  http-request replace-path ^\\Q{1}\\E(/.*) \\1\n"
        "  server {0} {2}{3}\n",
        name, path, address, tls);
  }
  if (!plan.studios.empty()) {
    for (const char* path : kStudioPaths) {
      rules += fmt::format("  use_backend convoy_any_studio if {{ path_beg {}{} }}\n", plan.prefix,
                           path);
    }
    backends += fmt::format(kHaproxyStudios, "prefix"_a = plan.prefix);
    for (const auto& [name, address, admin] : plan.studios) {
      backends += fmt::format("  server {} {}{} check addr {} port {}\n", name, address, tls,
                              host_of(admin), port_of(admin));
    }
  }
  const std::string redirect = fmt::format(
      "  http-request redirect location {0}/?%[query] code 301 if {{ path {0} }}\n", plan.prefix);
  return fmt::format(kHaproxy, "listen"_a = plan.listen, "certificate"_a = plan.certificate,
                     "redirect"_a = plan.prefix.empty() ? "" : redirect, "rules"_a = rules,
                     "edges"_a = plan.edges.size(),
                     "retries"_a = std::max<std::size_t>(plan.edges.size(), 3),
                     "prefix"_a = plan.prefix, "servers"_a = servers, "backends"_a = backends);
}

void complete(Plan& plan, const Config& config, bool authority_given) {
  if (config.proxy.url.empty()) throw std::runtime_error("the config needs proxy.url");
  if (!plan.zone.empty() &&
      (!config.zones.contains(plan.zone) || config.zones.at(plan.zone).proxy_url.empty()))
    throw std::runtime_error(fmt::format("the config needs zones.{}.proxy_url", plan.zone));
  const Address front = proxy_address(config, plan.zone);
  const Address authority = front.substr(0, front.find('/'));
  plan.names = plan.host = host_of(authority);
  if (const std::string common = host_of(proxy_address(config)); common != plan.host)
    plan.names += ' ' + common;
  plan.prefix = front.substr(authority.size());
  if (plan.listen.empty()) plan.listen = fmt::format("0.0.0.0:{}", port_of(authority));
  if (!config.tls.certificate.empty()) {
    if (authority_given) {
      throw std::runtime_error(
          "leave out --authority: edges show tls.certificate, which the proxy checks against "
          "tls.authority, or else the system's authorities");
    }
    plan.edges_name = plan.host;
    plan.authority = config.tls.authority.empty() ? "/etc/ssl/certs/ca-certificates.crt"
                                                  : config.tls.authority.string();
  } else if (config.cluster.encrypt) {
    plan.edges_name = auth::kAnyNodeName;
  } else if (authority_given) {
    throw std::runtime_error(
        "leave out --authority: with cluster.encrypt off, the proxy speaks plain HTTP to edges");
  }
  for (const auto& [name, node] : config.nodes) {
    if (node.role != "edge" && node.role != "studio") continue;
    if (node.role == "edge" && proxy_address(config, node.zone) != front) continue;
    const Address admin = admin_address(node);
    (node.role == "edge" ? plan.edges : plan.studios)
        .push_back({name, with_defaults(node).advertise, admin});
  }
  if (nodes_with_role(config, "edge").empty())
    throw std::runtime_error("the config lists no edge under [nodes]");
  if (plan.edges.empty())
    throw std::runtime_error("no edge is behind " + front +
                             ": name a zone that has edges with --zone");
}

Command::Action define(CLI::App& app) {
  auto plan = std::make_shared<Plan>();
  auto program = std::make_shared<std::string>();
  app.add_option("program", *program, "The proxy")
      ->required()
      ->check(CLI::IsMember({"nginx", "haproxy"}));
  app.add_option("--zone", plan->zone, "For the proxy of a zone that has a proxy_url");
  app.add_option("--certificate", plan->certificate, "The site's chain and key, in one PEM file")
      ->capture_default_str();
  const CLI::Option* authority =
      app.add_option("--authority", plan->authority, "A file with `convoy keys authority`'s output")
          ->capture_default_str();
  app.add_option("--listen", plan->listen, "Default: every interface, on the public port")
      ->check(CLI::Validator(check_address, "HOST:PORT"));
  return [=, read_config = add_config_option(app)] {
    complete(*plan, read_config(), authority->count() > 0);
    std::cout << (*program == "nginx" ? for_nginx(*plan) : for_haproxy(*plan));
    return 0;
  };
}

const Command proxy("proxy", "Print the settings for a proxy that puts all edges under one name",
                    define);

}  // namespace
}  // namespace convoy
