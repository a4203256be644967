#include "node/http/http_server.h"

#include "base/time.h"
#include "io/net/socket.h"

namespace gimbal {

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Listen(const Identity& identity,
                                                               uint16_t port, size_t threads) {
  const Endpoint endpoint = identity.Bound(port);
  // The library says only that binding failed; this says why.
  if (const auto probe = Socket::Listen(endpoint); !probe.ok()) return probe.status();

  auto server = std::make_unique<HttpServer>(identity);
  httplib::Server& http = server->http_;
  // In place of the library's SO_REUSEPORT, which would let two processes share a port.
  http.set_socket_options([&listener = server->listener_](int fd) {
    const int on = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    listener = fd;
  });
  http.new_task_queue = [threads] { return new httplib::ThreadPool(threads); };
  http.set_address_family(Address::Resolve(endpoint).value_or(Address{}).storage.ss_family)
      .set_tcp_nodelay(true);
  if (!http.bind_to_port(endpoint.host, endpoint.port)) {
    return absl::UnavailableError("cannot listen on " + endpoint.ToString());
  }
  listen(server->listener_, SOMAXCONN);  // The library's backlog is 5.
  return server;
}

void HttpServer::Start() {
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "http");
    http_.listen_after_bind();
  });
  // A stop() that came before this would be lost.
  while (!http_.is_running()) std::this_thread::sleep_for(1ms);
}

HttpServer::~HttpServer() {
  if (!thread_.joinable()) return;
  http_.stop();
  thread_.join();
}

}  // namespace gimbal
