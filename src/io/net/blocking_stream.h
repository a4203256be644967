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

  // Fails if the other end takes nothing for as long as `patience`.
  [[nodiscard]] bool Send(std::string bytes, Duration patience);
  // Waits for something from the socket. With TLS, that need not add to the input.
  [[nodiscard]] bool Receive(Instant deadline);
  // The same for a thread that polls fd() itself. It never waits.
  [[nodiscard]] bool ReceiveNow() { return TakeInput(/*patience=*/{}); }
  // Tells a TLS peer that nothing more will be sent, if that takes no waiting.
  void End();
  int fd() const { return socket_.fd(); }
  size_t MemoryBytes() const { return input_.capacity() + (tls_ ? tls_->BufferBytes() : 0); }

  // What has arrived. Erase what is used.
  std::string& input() { return input_; }
  // From the socket, in all.
  size_t bytes_received() const { return bytes_received_; }
  // Empty unless it was TLS that failed.
  std::string TlsError() const { return tls_ == nullptr ? "" : tls_->error(); }

 private:
  bool Await(int16_t events, Duration patience) const;
  // `patience` is for sending TLS's own answer.
  bool TakeInput(Duration patience);
  bool SendRaw(std::string_view bytes, Duration patience);
  bool Encrypt(std::string& plain, Duration patience);

  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  std::string input_;
  size_t bytes_received_ = 0;
};

}  // namespace gimbal
