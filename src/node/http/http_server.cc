#include "node/http/http_server.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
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

// For a request's head, TLS included, and then as long again for its body.
constexpr Duration kRequestTimeMax = 2s;
// A request with its chunks' own framing, or with TLS's.
constexpr size_t kRequestBytesMax = size_t{128} * 1024;

}  // namespace

HttpServer::HttpServer(const Identity& identity, Socket listener, size_t threads)
    : http_(identity),
      tls_(identity.credentials.tls),
      listener_(std::move(listener)),
      bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      workers_(threads) {
  CHECK(bell_.valid());
}

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Listen(const Identity& identity,
                                                               uint16_t port, size_t threads) {
  auto listener = Socket::Listen(identity.Bound(port));
  if (!listener.ok()) return listener.status();
  return std::make_unique<HttpServer>(identity, *std::move(listener), threads);
}

bool HttpServer::Accept() {
  Descriptor accepted(accept4(listener_.fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!accepted.valid()) return errno != EMFILE && errno != ENFILE;
  Socket socket(std::move(accepted));
  socket.ReserveSendBuffer(kOpenAnswerBytesMax);
  socket.LimitDeliveryTime(kSilenceMax);
  auto newest =
      std::make_shared<Waiting>(Waiting{{std::move(socket), tls_.Accept()}, SystemClock().Now()});
  const std::lock_guard lock(mutex_);
  if (waiting_.size() == kWaitingMax) waiting_.erase(waiting_.begin());
  waiting_.push_back(std::move(newest));
  return true;
}

std::optional<HttpServer::WaitingList> HttpServer::ListUnread() {
  const Instant now = SystemClock().Now();
  const std::lock_guard lock(mutex_);
  if (stopping_) return std::nullopt;
  WaitingList unread;
  size_t bytes = 0;
  for (std::shared_ptr<Waiting>& one : std::views::reverse(waiting_)) {
    bytes += one->stream.MemoryBytes() + one->stream.bytes_received();
    const int parts = one->parser.state() == HttpParser::State::kInHead ? 1 : 2;
    const bool is_late = !one->is_whole && now >= one->accepted_at + parts * kRequestTimeMax;
    if (bytes > kWaitingBytesMax || is_late) {
      one.reset();
    } else if (!one->is_whole) {
      unread.push_back(one);
    }
  }
  std::erase(waiting_, nullptr);
  return unread;
}

void HttpServer::ReadRequests() {
  bool has_descriptors = true;
  while (const std::optional<WaitingList> unread = ListUnread()) {
    std::vector<pollfd> polled;
    for (const auto& one : *unread) polled.push_back({one->stream.fd(), POLLIN, 0});
    polled.push_back({bell_.get(), POLLIN, 0});
    polled.push_back({has_descriptors ? listener_.fd() : -1, POLLIN, 0});
    poll(polled.data(), polled.size(), unread->empty() && has_descriptors ? -1 : kDeadlineCheckMs);

    for (size_t i = 0; i < unread->size(); ++i) {
      if (polled[i].revents != 0) Read((*unread)[i]);
    }
    has_descriptors = polled.back().revents == 0 || Accept();
  }
}

void HttpServer::Read(const std::shared_ptr<Waiting>& one) {
  const bool is_open = one->stream.ReceiveNow() && one->stream.bytes_received() <= kRequestBytesMax;
  if (is_open) one->parser.Feed(one->stream.input());
  const std::lock_guard lock(mutex_);
  one->is_whole = !one->parser.WantsMore();
  if (one->is_whole) changed_.notify_one();
  if (!is_open) std::erase(waiting_, one);
}

std::shared_ptr<HttpServer::Waiting> HttpServer::AwaitRequest() {
  for (std::unique_lock lock(mutex_); !stopping_; changed_.wait(lock)) {
    const auto newest = std::find_if(waiting_.rbegin(), waiting_.rend(),
                                     [](const auto& one) { return one->is_whole; });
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
      while (const auto next = AwaitRequest()) {
        if (next->stream.Send(http_.Answer(next->parser), kRequestTimeMax)) next->stream.End();
      }
    });
  }
  reader_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "http");
    ReadRequests();
  });
}

HttpServer::~HttpServer() {
  if (!reader_.joinable()) return;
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
