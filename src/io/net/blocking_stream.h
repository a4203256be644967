#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "crypto/tls.h"
#include "io/net/socket.h"

namespace gimbal {

// A connection for a thread that has nothing else to do. After a failure it is of no more use.
class BlockingStream {
 public:
  // `tls` may be null.
  BlockingStream(Socket socket, std::unique_ptr<TlsSession> tls)
      : socket_(std::move(socket)), tls_(std::move(tls)) {}

  // Fails if the other end takes nothing for as long as `timeout`.
  [[nodiscard]] bool Send(std::string bytes, Duration timeout);
  // Waits for something from the socket. With TLS, that need not add to the input.
  [[nodiscard]] bool Receive(Instant deadline);
  // Like Receive(), for a thread that polls fd() itself. It never waits.
  [[nodiscard]] bool ReceiveNow() { return TakeInput(/*timeout=*/{}); }
  int fd() const { return socket_.fd(); }
  size_t MemoryBytes() const { return input_.capacity() + (tls_ ? tls_->BufferBytes() : 0); }

  // The bytes that have arrived. The caller erases those that it has used.
  std::string& input() { return input_; }
  // All the bytes that have been read from the socket.
  size_t bytes_received() const { return bytes_received_; }
  // Empty unless it was TLS that failed.
  std::string TlsError() const { return tls_ == nullptr ? "" : tls_->error(); }

 private:
  bool Await(int16_t events, Duration timeout) const;
  // `timeout` is for sending TLS's own answer.
  bool TakeInput(Duration timeout);
  bool SendRaw(std::string_view bytes, Duration timeout);
  bool Encrypt(std::string& plain, Duration timeout);

  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  std::string input_;
  size_t bytes_received_ = 0;
};

}  // namespace gimbal
