#pragma once

#include <optional>

#include "io/net/output_watch.h"
#include "io/net/stream.h"
#include "io/net/tcp_counts.h"
#include "io/peer/frame.h"
#include "io/peer/handshake.h"
#include "io/peer/link_pace.h"
#include "io/peer/quick_resends.h"
#include "io/peer/send_queue.h"

namespace gimbal {

// With neither, anyone may be a peer.
struct PeerSecurity {
  std::string secret;
  TlsContext tls;
};

// Decides how long a message may wait for others to share its packet.
enum class Urgency : uint8_t {
  // Entries and acknowledgements that say so.
  kCanWait,
  // Other entries.
  kSoon,
  // Other acknowledgements, and commit points.
  kPrompt,
  kNow,
};

// One connection to a peer, on one lane. Once closed it does nothing, and waits to be destroyed.
//
// Messages leave in order, except that pings, pongs and acks overtake those that are queued. On the
// urgent lane, the stream and the kernel each hold only a few pieces that are not sent yet, so a
// ping waits for no more than that, however slow the link and however long the entries.
class PeerLink final : private Watcher {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Asked before the dialer has proved anything.
    virtual bool IsForUs(const Hello& hello) const = 0;
    // The dialer has proved the secret.
    virtual void OnHello(PeerLink& link, const Hello& hello) = 0;
    virtual void OnRefused(const PeerLink& link, std::string_view why) = 0;
    virtual void OnMessage(PeerLink& link, const Message& message) = 0;
    // If not, a bulk link reads only one piece in a turn.
    virtual bool HasTimeForBulkData() const = 0;
    // If so, a bulk link sends larger bursts.
    virtual bool IsShortOfCpuTime() const { return false; }
    // Asks for a call to Flush() at the end of the turn.
    virtual void OnOutput(PeerLink& link) = 0;
    virtual void OnClosed(PeerLink& link) = 0;
  };

  // `hello` is what to say, if this side dialled.
  PeerLink(EventLoop& loop, Socket socket, Owner& owner, const PeerSecurity& security,
           const std::optional<Hello>& hello);
  // For a connection that was accepted elsewhere, with none of its input consumed.
  PeerLink(EventLoop& loop, Stream stream, Instant accepted_at, Owner& owner,
           const PeerSecurity& security);

  void Send(const Message& message);
  void Flush();
  // Steers a bulk link's pace between its flushes. Returns whether to call again soon.
  bool WatchPace();
  // Of what it has to send.
  Urgency urgency() const { return urgency_; }
  Instant flushed_at() const { return flushed_at_; }
  // When a handover's log last got further in its queue.
  Instant log_moved_at() const { return log_moved_at_; }
  // Closes it if it has taken too long to connect, or to shake hands.
  void CheckProgress(Instant now);
  bool IsOverdue(Instant now) const;
  // Gives a dial that has just begun the time to reach a distant peer.
  void BePatient();
  void Close();

  // Both ends are known. True from the start for the side that dialled.
  bool introduced() const { return introduced_; }
  NodeId peer() const { return peer_; }
  // 0 until the peer has said.
  uint32_t peer_format() const { return handshake_.peer_format(); }
  // Who the dialler says that it is, whether or not it has proved the secret.
  ServerId claimed_server() const { return handshake_.hello().from.server; }
  bool closed() const { return closed_; }
  bool HasPeerClosed() { return stream_.socket().HasPeerClosed(); }
  // See Stream::Hold().
  std::shared_ptr<const char[]> Hold(std::string_view input) const { return stream_.Hold(input); }
  // What it has carried and lost since the last call. By those, and by Mesh::Ticks::congested, it
  // decides on QuickResends.
  LinkCounts TakeCounts(Duration congested_tick);
  void LookAtOutput(uint64_t look, LinkBudget::Outputs& outputs) {
    output_watch_.Look(look, stream_, stream_.BytesSent() + stream_.Unsent() + queue_.bytes(),
                       outputs);
  }

 private:
  void OnReady(Readiness ready) override;
  void Introduce(NodeId peer, Lane lane);
  void Read(size_t bytes_max);
  void ReadBulkFrames();
  void OnInputEnded();
  size_t TakeFrames(std::string_view input);
  bool TakePayload(std::string_view payload);
  bool TakePiece(const Piece& piece);
  bool Deliver(const std::optional<Message>& message, std::string_view encoded);
  bool MaySkipQueue(const Message& message) const;
  bool TakeHandshake(std::string_view payload);
  bool IsOpen() const;
  void KeepPace();
  void SetQuickResends(bool on);
  void AskForFlush(Urgency urgency = Urgency::kNow);

  EventLoop& loop_;
  Owner& owner_;
  Stream stream_;
  Handshake handshake_;
  // Messages that wait for the handshake, or for the stream to take more.
  SendQueue queue_;
  // The pieces that have come of a long message.
  std::string joined_;
  TcpCounts counted_;
  QuickResends quick_resends_;
  // While they are on: the socket's time before.
  std::optional<Duration> usual_resend_time_;
  OutputWatch output_watch_;
  // Only on the bulk lane.
  std::unique_ptr<LinkPace> pace_;
  Instant connect_by_;
  Instant open_by_;
  Instant flushed_at_;
  Instant log_moved_at_ = Instant::min();
  NodeId peer_;
  Lane lane_ = Lane::kUrgent;
  Urgency urgency_ = Urgency::kCanWait;
  bool introduced_ = false;
  bool connecting_ = false;
  bool flush_asked_ = false;
  bool closed_ = false;
};

}  // namespace gimbal
