#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/time.h"
#include "io/descriptor.h"
#include "io/net/address.h"
#include "io/net/duct.h"

namespace gimbal {

// A non-blocking TCP socket with Nagle's delay off.
class Socket {
 public:
  explicit Socket(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}
  // For a connection from another thread. It can only Receive() and Send(), and be polled; the
  // other calls do nothing. fd() is negative if the process has no descriptors left.
  explicit Socket(std::unique_ptr<DuctEnd> duct);

  // Port 0 takes any free one.
  static absl::StatusOr<Socket> Listen(const Endpoint& endpoint);
  // The same in two steps, between which connections are refused and nobody else can listen there.
  static absl::StatusOr<Socket> Bind(const Endpoint& endpoint);
  [[nodiscard]] bool StartListening();
  // Returns at once. Send() takes nothing until it has connected; a failure shows as a closed
  // connection.
  static absl::StatusOr<Socket> Connect(const Address& address);

  // How many bytes moved, which is 0 if it would have to wait. Nothing if the connection is over.
  std::optional<size_t> Receive(std::span<char> into);
  std::optional<size_t> Send(std::string_view bytes);
  // By the sockets of this process. It lags by up to 16 KiB for each thread.
  static uint64_t BytesSentByAll();
  // As Receive(), but the bytes stay in the socket.
  std::optional<size_t> Peek(std::span<char> into) const;

  // From now on Receive() also learns when the last of its bytes reached this machine, as a time
  // since 1970. It is zero when the kernel has not said.
  void StampArrivals();
  Duration received_at() const { return received_at_; }

  // The kernel probes the other host, and ends the connection when that has answered nothing for
  // about this long. A live host whose program reads nothing is waited for without end. While
  // output is undelivered, Linux before 6.15 takes 15 to 30 minutes, whatever `silence` is.
  void GiveUpAfter(Duration silence);
  // The kernel ends the connection when output stays undelivered for this long, even if the other
  // host is alive and only has no room for it. It probes an idle connection too.
  void LimitDeliveryTime(Duration limit);
  // The least time after which the kernel repeats a packet that has had no answer. It also delays
  // its own acknowledgements for less than that. The kernel ignores less than two of its ticks. Before
  // Linux 6.15 it reads as zero, and cannot be set.
  Duration LeastResendTime() const;
  void SetLeastResendTime(Duration time);
  // The kernel takes no more while about this much waits to be sent. Bytes in flight do not count.
  void LimitUnsent(size_t bytes);
  // The kernel sends no faster, and no more than `burst_bytes` back to back.
  // By itself it sends up to kBurstBytesMax so, which costs the fewest system calls.
  static constexpr size_t kBurstBytesMax = 56 * size_t{1024};
  void Pace(double bytes_per_second, size_t burst_bytes);
  // The kernel takes this much at once, however slowly the other end reads.
  void ReserveSendBuffer(size_t bytes);

  // What is sent from now on waits for EndOutput(), so that both arrive together.
  void HoldOutputForItsEnd();
  // The other end reads the end of its input after what has been sent.
  void EndOutput();
  // Whether the other end's kernel has yet to take some of what has been sent.
  bool HasUndeliveredOutput() const;
  // Whether some of that has not even left this machine.
  bool HasUnsentOutput() const;

  // The other end has closed it, as its kernel does when a process ends: in good order or, with
  // input left unread, by a reset.
  bool HasPeerClosed() const;
  // As host:port. Empty for a Unix socket.
  std::string PeerAddress() const;

  int fd() const { return descriptor_.get(); }
  uint16_t LocalPort() const;

 private:
  ssize_t ReceiveStamped(std::span<char> into);

  Descriptor descriptor_;
  std::unique_ptr<DuctEnd> duct_;
  // Unless 0, each send takes this much, and the kernel joins none with another.
  uint32_t burst_bytes_ = 0;
  bool stamps_arrivals_ = false;
  Duration received_at_{};
  bool was_reset_ = false;
};

// Lets the process open as many sockets as its hard limit allows, and returns how many that is.
size_t RaiseDescriptorLimit();
size_t DescriptorLimit();

// Whether it is among those that are kept for peers, probes and files. The kernel gives out the
// lowest number that is free, so the highest eighth is the reserve.
inline bool IsReservedDescriptor(const Socket& socket, size_t limit) {
  return static_cast<size_t>(socket.fd()) >= limit / 8 * 7;
}

}  // namespace gimbal
