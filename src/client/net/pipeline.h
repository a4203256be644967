#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/net/lost_time.h"
#include "client/net/reactor.h"
#include "client/net/send_window.h"
#include "client/net/server_clock.h"
#include "client/request.h"
#include "crypto/tls.h"

namespace gimbal::client {

// One connection, with its unanswered requests. It connects when it first has something to send,
// and again after a failure. It never calls a request's owner from inside Send(), only from the
// reactor.
//
// Replies come in order, unless the remote is a whole server and has agreed to GIMBAL MULTIPLEX.
// Then each comes after the number of its request. A read that a later request has overtaken is
// waiting for something other than the server, such as a failover, so it says nothing of the
// server's speed.
//
// A write that has left cannot be called back, and may wait in a buffer until the servers have
// forgotten that another attempt was applied. So with Gimbal's policy it follows a deadline on the
// server's clock, and waits here if that clock must be read first.
class Pipeline final : Reactor::Socket {
 public:
  // See Options::large_apart. Large requests say nothing of the server's speed either.
  enum class Takes : uint8_t { kAll, kSmall, kLarge };

  Pipeline(Reactor& reactor, Remote& remote, size_t index, Takes takes);
  Pipeline(const Pipeline&) = delete;
  ~Pipeline();

  // Connects ahead of need.
  void Open();
  void CloseIfIdle();
  // As if it had broken, if it is open.
  void Abandon();
  void Send(Request& request, Instant now);
  // A command whose reply is of no interest.
  void SendAside(std::string_view encoded, Instant now);
  void SendPing(Instant now);
  // Unless it is being read already.
  void ReadClock(Instant now);
  void FlushSoon();

  // Whether megabytes are unsent behind a command that nobody waits for any more. The bytes of such
  // commands cannot be taken back, so on a slow link they would pile up without end.
  bool IsClogged() const;
  size_t depth() const { return unanswered_ + held_.size(); }
  // When the oldest unanswered command was sent; the end of time if there is none.
  Instant busy_since() const { return awaited_.empty() ? Instant::max() : awaited_.front().sent; }

 private:
  enum class Kind : uint8_t { kRead, kPing, kCluster, kMultiplex, kClock, kOther, kAnswered };

  struct Attempt {
    Request* request;  // Null for an aside.
    Kind kind;
    Instant sent;
    // How many reads the connection had been given, including this one.
    uint64_t reads;
    // When it went to the socket; only for the last read of those that went together.
    std::optional<Instant> left;

    bool IsTimed() const { return kind == Kind::kRead || kind == Kind::kPing; }
  };

  struct HeldWrite {
    Request* request;
    // When the question was sent whose answer it waits for.
    Instant asked;
  };

  void OnReady(uint32_t epoll_events) override;
  void Flush() override;

  void Queue(Request* request, Kind kind, std::string_view encoded, Instant now);
  void AskForClock(Instant now);
  void OnClock(Instant asked, Instant now);
  // For a write of which another attempt may have been applied; kNone for all else.
  LostTime::Verdict TimeLostBy(const Request& request) const;
  bool AwaitsAWitness(const Request& request) const;
  void QueueWrite(Request& request, Instant now);
  void Release();
  void WatchPath();
  void CheckPath();
  bool Write();
  bool Read(bool until_closed);
  bool Take(std::string_view input, Duration age);
  bool Deliver(std::string_view& input, Duration age);
  // Takes the next reply off the input into `reply_`, with its request's place in `awaited_`.
  RespRead::Status ReadReply(std::string_view& input, size_t& index);
  void OnAnswered(size_t index, Instant now);
  Instant WaitingSince() const;
  void Reset();
  void Fail();

  Reactor& reactor_;
  Remote& remote_;
  const size_t index_;
  const Takes takes_;
  int socket_ = -1;
  bool opened_ = false;
  bool wrote_ = false;
  bool flush_due_ = false;
  std::unique_ptr<TlsSession> tls_;
  SendWindow window_;
  Reactor::Alarm window_opens_;
  ServerClock clock_;
  // The server is of an older release, and takes no deadlines.
  bool lacks_clock_ = false;
  // When the latest question for the clock was sent, while that is unanswered.
  std::optional<Instant> clock_asked_;
  // The deadline that the server was given last, on its clock.
  std::optional<int64_t> deadline_ms_;
  std::deque<HeldWrite> held_;
  Reactor::Alarm input_left_;
  Reactor::Alarm path_check_;
  bool watches_path_ = false;
  // The last `gathered_count_` of `awaited_`, which are not yet in `output_`.
  std::string gathered_;
  size_t gathered_count_ = 0;
  std::string output_;
  std::string encrypted_;
  // Of `output_`, or with TLS of `encrypted_`.
  size_t bytes_sent_ = 0;
  std::string partial_reply_;
  // What the server said if it is not of the client's cluster.
  std::string refusal_;
  RespScanner scanner_;
  RespValue reply_;
  // From the oldest that is unanswered, in the order sent.
  std::deque<Attempt> awaited_;
  size_t unanswered_ = 0;
  // The number of the first of them, once replies are numbered.
  std::optional<uint64_t> first_number_;
  // How many of them were sent no later than the latest one that has been answered.
  size_t overtaken_ = 0;
  // Running counts of reads: queued, given to the socket, and answered or overtaken.
  uint64_t reads_queued_ = 0;
  uint64_t reads_released_ = 0;
  uint64_t reads_passed_ = 0;
};

}  // namespace gimbal::client
