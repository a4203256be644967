#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "crypto/tls.h"
#include "io/loop/event_loop.h"
#include "io/net/newcomer.h"
#include "io/net/socket.h"

namespace gimbal {

// A connection on an event loop, with its buffers. An idle one holds almost no memory: input is
// read into the loop's scratch buffer, and only what was left unconsumed is kept.
//
// Its watcher calls Read() when it is readable or has failed, and Flush() when it is writable.
// Once either has returned false the connection is over, and the stream should be destroyed.
class Stream {
 public:
  // Is shown the input so far, and returns how many bytes it has finished with. It must not destroy
  // the stream.
  using Consumer = absl::FunctionRef<size_t(std::string_view)>;

  // A stream keeps buffers of up to this size for reuse, and frees larger ones once they are empty.
  static constexpr size_t kSpareBytesDefault = 8192;

  // With `tls` its users see only plain text, and output waits for the handshake.
  Stream(EventLoop& loop, Socket socket, std::unique_ptr<TlsSession> tls, Watcher& watcher,
         Priority priority = Priority::kOrdinary, size_t spare_bytes = kSpareBytesDefault);
  Stream(Stream&&) = default;
  ~Stream();

  // For a new owner. Its watcher is soon told that it may write, and should then Reoffer().
  void PassTo(Watcher& watcher, size_t spare_bytes);

  // For another loop. Nothing may be unsent or set aside, and it can then only be destroyed.
  Newcomer Release();
  // Adds to what is unconsumed, as for the input of a stream that was released.
  void Keep(std::string_view input);

  // Reads once, at most `bytes_max` from the socket.
  [[nodiscard]] bool Read(Consumer consume, size_t bytes_max = SIZE_MAX);
  // The same for the rest of a long message. It makes room for that many bytes behind what is
  // unconsumed, and reads straight into it.
  [[nodiscard]] bool ReadOn(Consumer consume, size_t bytes);
  // For the consumer: keeps those bytes of the input where they are, for as long as the result
  // lives. Null if they have no buffer that is mostly their own, and so must be copied.
  std::shared_ptr<const char[]> Hold(std::string_view input) const;
  // Offers what was left unconsumed again, without reading.
  void Reoffer(Consumer consume);
  std::string_view Unconsumed() const {
    return {kept_.get() + kept_begin_, kept_end_ - kept_begin_};
  }
  void SetReading(bool reading);

  // Takes a piece of input off the socket and sets it aside for later calls to Read(), for which
  // the watcher is then not woken. Returns false at the end of the input.
  [[nodiscard]] bool ReadAhead();
  size_t BytesAhead() const { return bytes_ahead_; }

  // Append here, then Flush().
  std::string& Output() { return output_; }
  // Sends what the socket takes, and has the watcher told when it can take the rest.
  [[nodiscard]] bool Flush();
  // For a connection that has no more to say. True once all of it has left this machine, and until
  // then the watcher is told when to ask again. The kernel keeps the output of a closed socket only
  // for some minutes, which a paused reader may outlast.
  [[nodiscard]] bool FinishSending();
  // Tells a TLS peer that nothing more will be sent. Nothing may be unsent.
  void EndTls();
  size_t Unsent() const { return output_.size() + sending_.size() - sent_; }
  // Some bytes have gone, so the connection has come up.
  bool HasSent() const { return bytes_sent_ > 0; }
  // The last Flush() left some unsent, so another is useless until the socket is writable.
  bool Blocked() const { return !sending_.empty(); }

  // Read and sent since it was opened. Input that is set aside counts only when it is read.
  uint64_t BytesMoved() const { return bytes_received_ + bytes_sent_; }
  uint64_t BytesSent() const { return bytes_sent_; }

  // The capacity of its buffers, and what its TLS session holds beyond TlsSession::kIdleBytes.
  size_t MemoryBytes() const {
    return kept_capacity_ + ahead_capacity_ + output_.capacity() + encrypted_.capacity() +
           sending_.capacity() + (tls_ == nullptr ? 0 : tls_->BufferBytes());
  }
  // Gives back the capacity of the buffers that are empty or mostly so.
  void ReleaseSpareMemory();
  // Frees all that is unsent, also of a reply that has partly gone. It must then be closed.
  void DropOutput();

  Socket& socket() { return socket_; }
  // Null without.
  const TlsSession* tls() const { return tls_.get(); }

 private:
  std::optional<size_t> Receive(std::span<char> into);
  bool ReadEncrypted(Consumer consume, std::span<char> scratch);
  // Sends `bytes`, or sets the rest aside.
  bool Send(std::string& bytes);
  std::span<char> MakeRoom(size_t bytes);
  void MoveKeptTo(size_t capacity);
  void Recycle(std::string& buffer) const;
  void UpdateInterest();

  EventLoop& loop_;
  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  size_t spare_bytes_;
  uint64_t bytes_received_ = 0;
  uint64_t bytes_sent_ = 0;
  bool reading_ = true;
  bool finishing_ = false;

  // While it is held, what has been consumed is not overwritten.
  std::shared_ptr<char[]> kept_;
  size_t kept_capacity_ = 0;
  size_t kept_begin_ = 0;
  size_t kept_end_ = 0;

  // In pieces, since growing one large buffer would stall the thread.
  std::list<std::string> ahead_;
  size_t bytes_ahead_ = 0;
  size_t ahead_capacity_ = 0;

  std::string output_;
  std::string encrypted_;
  // Output that the socket took only up to `sent_`; set aside so that it is never shifted.
  std::string sending_;
  size_t sent_ = 0;
};

}  // namespace gimbal
