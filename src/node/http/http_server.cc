#include "node/http/http_server.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/time.h"
#include "io/net/socket.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

// Of the waiting connections' input and unfinished TLS handshakes.
constexpr size_t kWaitingBytesMax = size_t{16} * 1024 * 1024;
constexpr int kDeadlineCheckMs = 100;
// Whatever needs no token fits in this, so the kernel waits for a slow reader, and no worker does.
constexpr size_t kOpenAnswerBytesMax = size_t{256} * 1024;
// Then the kernel drops what the other end has not taken.
constexpr Duration kSilenceMax = 10s;

// The library's own pool has a queue without a bound. Here its task only hands the socket over.
class RunAtOnce final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> task) override { task(); }
  void shutdown() override {}
};

}  // namespace

HttpServer::HttpServer(const Identity& identity, size_t threads)
    : http_(identity), bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)), workers_(threads) {
  CHECK(bell_.valid());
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
  socket.ReserveSendBuffer(kOpenAnswerBytesMax);
  socket.GiveUpAfter(kSilenceMax);
  auto newest = std::make_shared<Waiting>(
      Waiting{http_.Open(std::move(socket)), SystemClock().Now() + GuardedHttp::kRequestTimeMax});
  const std::lock_guard lock(mutex_);
  if (waiting_.size() == kWaitingMax) waiting_.erase(waiting_.begin());
  waiting_.push_back(std::move(newest));
  eventfd_write(bell_.get(), 1);
}

std::optional<HttpServer::WaitingList> HttpServer::ListUnread() {
  const Instant now = SystemClock().Now();
  const std::lock_guard lock(mutex_);
  if (stopping_) return std::nullopt;
  WaitingList unread;
  size_t bytes = 0;
  for (std::shared_ptr<Waiting>& one : std::views::reverse(waiting_)) {
    bytes += one->stream.MemoryBytes();
    if (bytes > kWaitingBytesMax || (!one->has_head && now >= one->deadline)) {
      one.reset();
    } else if (!one->has_head) {
      unread.push_back(one);
    }
  }
  std::erase(waiting_, nullptr);
  return unread;
}

void HttpServer::ReadHeads() {
  while (const std::optional<WaitingList> unread = ListUnread()) {
    std::vector<pollfd> polled;
    for (const auto& one : *unread) polled.push_back({one->stream.fd(), POLLIN, 0});
    polled.push_back({bell_.get(), POLLIN, 0});
    poll(polled.data(), polled.size(), unread->empty() ? -1 : kDeadlineCheckMs);
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);

    for (size_t i = 0; i < unread->size(); ++i) {
      if (polled[i].revents == 0) continue;
      const std::shared_ptr<Waiting>& one = (*unread)[i];
      const bool is_open = one->stream.ReceiveNow();
      const bool has_head = is_open && GuardedHttp::HasHead(one->stream);
      const std::lock_guard lock(mutex_);
      one->has_head = has_head;
      if (has_head) changed_.notify_one();
      if (!is_open) std::erase(waiting_, one);
    }
  }
}

std::shared_ptr<HttpServer::Waiting> HttpServer::AwaitRequest() {
  for (std::unique_lock lock(mutex_); !stopping_; changed_.wait(lock)) {
    const auto newest = std::find_if(waiting_.rbegin(), waiting_.rend(),
                                     [](const auto& one) { return one->has_head; });
    if (newest == waiting_.rend()) continue;
    std::shared_ptr<Waiting> taken = std::move(*newest);
    std::erase(waiting_, nullptr);
    return taken;
  }
  return nullptr;
}

void HttpServer::Start() {
  for (std::thread& worker : workers_) {
    worker = std::thread([this] {
      pthread_setname_np(pthread_self(), "http");
      while (const auto next = AwaitRequest()) http_.Serve(std::move(next->stream));
    });
  }
  reader_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "http");
    ReadHeads();
  });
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
  eventfd_write(bell_.get(), 1);
  reader_.join();
  for (std::thread& worker : workers_) worker.join();
}

}  // namespace gimbal
