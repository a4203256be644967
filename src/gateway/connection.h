#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "gateway/handover.h"
#include "gateway/session.h"
#include "io/net/newcomer.h"
#include "io/net/read_ahead.h"
#include "io/net/strangers.h"
#include "io/net/stream.h"
#include "scheduler/input_queue.h"
#include "shard/client_memory.h"

namespace gimbal::gateway {

// A client's socket and its session. It is held to the same rules as a server's connection: one
// that has not logged in has little room and little time, all share a budget of memory, and deep
// pipelines and batch jobs yield to short requests.
class Connection final : private Watcher,
                         private Session::Link,
                         private InputQueue::Reader,
                         private ClientMemory::Holder {
 public:
  // What the connections of one thread share.
  struct Services {
    EventLoop& loop;
    ClientMemory& memory;
    SessionServices& sessions;
    Strangers<Connection> strangers;
    // Those that need a call to FinishTurn(). Each is listed once.
    std::vector<Connection*> woken;
    // When each needs a call to ReviewReadAhead().
    Instant review_at = Instant::max();
    InputQueue unread{loop.clock()};
    std::optional<Handover> handover;
  };

  // A connection between two threads.
  struct Parcel {
    Newcomer newcomer;
    // Nothing if it is new.
    std::optional<Session::Belongings> belongings;
  };

  Connection(Services& services, Parcel parcel);
  ~Connection() override;

  // Whether its descriptor is among those that are kept for reaching the cluster, and for probes.
  static bool TakesAReservedDescriptor(const Socket& socket);

  // Sends its replies, and goes on with input that had to wait. Returns false when it is over.
  bool FinishTurn(Instant now);
  // Whether its turn may have hundreds of kilobytes to copy.
  bool IsBulky() const;
  void ReviewReadAhead();
  // It ends at its next turn.
  void TurnAway();
  // It takes no more requests, and ends when the client has the replies to those that it has read.
  // One that has a watch first gets time for its EXEC. Call it again every few tens of
  // milliseconds.
  void Drain(Instant now);
  // Call it when the thread's handover begins.
  void AskForTurn();
  bool IsMoving() const { return is_moving_; }

  // Its session's work since the last call.
  uint64_t TakeLoad() {
    return session_->work_done() - std::exchange(work_counted_, session_->work_done());
  }
  // Whether it can be packed up now.
  bool IsPortable() const;
  // It is then over.
  Parcel Pack() { return {stream_.Release(), session_->TakeBelongings()}; }
  // The session may have to outlive the connection.
  std::unique_ptr<Session> TakeSession();

 private:
  void OnReady(Readiness ready) override;
  std::string& Output() override { return stream_.Output(); }
  size_t Unsent() const override { return stream_.Unsent(); }
  void Wake() override;
  std::string PeerAddress() override { return stream_.socket().PeerAddress(); }
  void Disconnect() override { TurnAway(); }
  void ReleaseSpareMemory() override;
  void Evict() override { TurnAway(); }

  void ReadInTurn(Duration waited, Instant now) override;

  WorkClass ClassOfWork() const;
  // Takes some input now, or else waits for its turn to.
  void AskToRead();
  void Read();
  size_t Receive(std::string_view input);
  void HandOver(Instant now);
  bool HasInputWaiting() const {
    return session_->stalled() || (stream_.BytesAhead() > 0 && !drops_input_ahead_);
  }
  void NoteBacklog();
  void NoteDates(bool reading);
  void DiscardInput();
  bool Lingers(Instant now);
  bool CanResume() const;
  bool ShouldReadAhead();
  bool MayStay(Instant now);
  size_t FixedBytes() const;
  void Recount();

  Services& services_;
  Stream stream_;
  std::unique_ptr<Session> session_;
  ClientMemory::Account account_;
  ReadAhead read_ahead_;
  Strangers<Connection>::Place stranger_;
  // The client will send no more, but may still want its replies.
  bool input_ended_ = false;
  std::optional<Instant> draining_since_;
  // While it drains, since when the client has sent nothing.
  Instant quiet_since_;
  // The last input was too long for an auction.
  bool is_deep_ = false;
  bool stamps_arrivals_ = false;
  bool rests_ = false;
  // It has been told of another gateway.
  bool is_moving_ = false;
  uint64_t work_counted_ = 0;
  bool drops_input_ahead_ = false;
  bool output_ended_ = false;
  bool broken_ = false;
  bool woken_ = false;
};

}  // namespace gimbal::gateway
