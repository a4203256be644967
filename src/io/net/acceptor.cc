#include "io/net/acceptor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>

namespace gimbal {
namespace {

// A storm of connections must not hold up the requests of those already connected.
constexpr int kAcceptsPerTurn = 16;

Descriptor OpenReserve() { return Descriptor(open("/dev/null", O_RDONLY | O_CLOEXEC)); }

Descriptor Accept(const Socket& listener) {
  return Descriptor(accept4(listener.fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

}  // namespace

Acceptor::Acceptor(EventLoop& loop, Socket listener, std::function<void(Socket)> on_connection)
    : loop_(loop),
      listener_(std::move(listener)),
      on_connection_(std::move(on_connection)),
      reserve_(OpenReserve()) {
  loop_.Watch(listener_.fd(), *this, {.read = true});
}

Acceptor::~Acceptor() { loop_.Forget(listener_.fd()); }

void Acceptor::OnReady(Readiness /*ready*/) {
  for (int i = 0; i < kAcceptsPerTurn && AcceptOne(); ++i) continue;
}

void Acceptor::AcceptAllThatWait() {
  for (int i = 0; i < SOMAXCONN && AcceptOne(); ++i) continue;
}

bool Acceptor::AcceptOne() {
  Descriptor accepted = Accept(listener_);
  if (!accepted.valid()) {
    if (errno == EMFILE || errno == ENFILE) TurnOneAway();
    return false;
  }
  on_connection_(Socket(std::move(accepted)));
  return true;
}

// Left in the queue, the connection would hang, and wake the loop without end.
void Acceptor::TurnOneAway() {
  reserve_ = {};
  Accept(listener_);
  reserve_ = OpenReserve();
  if (loop_.Now() >= next_warning_) {
    next_warning_ = loop_.Now() + 10s;
    spdlog::warn("out of file descriptors: closing new connections (raise `ulimit -n`)");
  }
}

}  // namespace gimbal
