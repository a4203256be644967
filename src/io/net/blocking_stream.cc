#include "io/net/blocking_stream.h"

#include <poll.h>

#include <array>
#include <tuple>

#include "io/system_clock.h"

namespace gimbal {
namespace {

constexpr size_t kReadBytes = size_t{32} * 1024;

}  // namespace

bool BlockingStream::Await(int16_t events, Duration patience) const {
  pollfd wanted{socket_.fd(), events, 0};
  return patience > 0s && poll(&wanted, 1, static_cast<int>(patience / 1ms)) == 1;
}

bool BlockingStream::SendRaw(std::string_view bytes, Duration patience) {
  while (!bytes.empty()) {
    const std::optional<size_t> sent = socket_.Send(bytes);
    if (!sent || (*sent == 0 && !Await(POLLOUT, patience))) return false;
    bytes.remove_prefix(*sent);
  }
  return true;
}

bool BlockingStream::Encrypt(std::string& plain, Duration patience) {
  std::string wire;
  return tls_->Encrypt(plain, wire) && SendRaw(wire, patience);
}

bool BlockingStream::Send(std::string bytes, Duration patience) {
  if (tls_ == nullptr) return SendRaw(bytes, patience);
  const Instant handshake_deadline = SystemClock().Now() + patience;
  while (Encrypt(bytes, patience)) {
    if (bytes.empty()) return true;
    if (!Receive(handshake_deadline)) break;
  }
  return false;
}

void BlockingStream::End() {
  if (tls_ != nullptr) std::ignore = SendRaw(tls_->CloseNotify(), /*patience=*/{});
}

bool BlockingStream::Receive(Instant deadline) {
  const Duration patience = deadline - SystemClock().Now();
  return Await(POLLIN, patience) && TakeInput(patience);
}

bool BlockingStream::TakeInput(Duration patience) {
  std::array<char, kReadBytes> buffer;  // NOLINT: written before it is read.
  const std::optional<size_t> count = socket_.Receive(buffer);
  if (!count) return false;
  bytes_received_ += *count;
  const auto keep = [this](std::string_view bytes) { input_ += bytes; };
  if (tls_ == nullptr) {
    keep({buffer.data(), *count});
    return true;
  }
  const size_t before = input_.size();
  // What came just before the end is still good.
  if (!tls_->Decrypt({buffer.data(), *count}, keep)) return input_.size() > before;
  std::string nothing;
  return !tls_->HasHandshakeOutput() || Encrypt(nothing, patience);
}

}  // namespace gimbal
