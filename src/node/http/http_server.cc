#include "node/http/http_server.h"

#include <functional>
#include <utility>

#include "base/time.h"
#include "io/net/socket.h"

namespace gimbal {
namespace {

// The library's own pool has a queue without a bound. Here its task only hands the socket over.
class RunAtOnce final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> task) override { task(); }
  void shutdown() override {}
};

}  // namespace

HttpServer::HttpServer(const Identity& identity, size_t threads)
    : http_(identity), workers_(threads) {
  http_.new_task_queue = [] { return new RunAtOnce; };
  http_.on_accept = std::bind_front(&HttpServer::Enqueue, this);
}

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Listen(const Identity& identity,
                                                               uint16_t port, size_t threads) {
  const Endpoint endpoint = identity.Bound(port);
  // The library says only that binding failed; this says why.
  if (const auto probe = Socket::Listen(endpoint); !probe.ok()) return probe.status();

  auto server = std::make_unique<HttpServer>(identity, threads);
  httplib::Server& http = server->http_;
  // In place of the library's SO_REUSEPORT, which would let two processes share a port.
  http.set_socket_options([&listener = server->listener_](int fd) {
    const int on = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    listener = fd;
  });
  http.set_address_family(Address::Resolve(endpoint).value_or(Address{}).storage.ss_family)
      .set_tcp_nodelay(true);
  if (!http.bind_to_port(endpoint.host, endpoint.port)) {
    return absl::UnavailableError("cannot listen on " + endpoint.ToString());
  }
  listen(server->listener_, SOMAXCONN);  // The library's backlog is 5.
  return server;
}

void HttpServer::Enqueue(Socket socket) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() == kWaitingMax) waiting_.pop_front();
  waiting_.push_back(std::move(socket));
  changed_.notify_one();
}

std::optional<Socket> HttpServer::AwaitConnection() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return stopping_ || !waiting_.empty(); });
  if (stopping_) return std::nullopt;
  Socket newest = std::move(waiting_.back());
  waiting_.pop_back();
  return newest;
}

void HttpServer::Start() {
  for (std::thread& worker : workers_) {
    worker = std::thread([this] {
      pthread_setname_np(pthread_self(), "http");
      while (std::optional<Socket> socket = AwaitConnection()) http_.Serve(*std::move(socket));
    });
  }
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
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& worker : workers_) worker.join();
}

}  // namespace gimbal
