#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/environment.h"
#include "client/link/first_attempt.h"
#include "client/link/ring.h"
#include "client/link/send_window.h"
#include "client/link/server_clock.h"
#include "client/request.h"

namespace gimbal::client {

struct RemoteSettings;

// One connection, with its unanswered requests. It connects when it first has something to send,
// and again after a failure. It never calls a request's owner from inside Send(), only from
// Environment::Poll().
//
// Replies come in order, unless the connection is multiplexed.
// Then each comes after the number of its request. A read that a later request has overtaken is
// waiting for something other than the server, such as a failover, so it says nothing of the
// server's speed.
//
// A write that has left cannot be called back, and may wait in a buffer until long after its caller
// has given it up. So unless the policy is stock it follows a deadline on the server's clock, and
// waits here if that clock must be read first. Each question for the clock says what it should
// show, so a server whose clock has stood still learns that its leases may have ended.
class Pipeline final : Stream::Listener, Environment::Flushable {
 public:
  // All but the first are multiplexed. See Options::large_apart. Large requests say nothing of the
  // server's speed either.
  enum class Takes : uint8_t { kAllInOrder, kAll, kSmall, kLarge };

  Pipeline(Environment& environment, Remote& remote, Takes takes);
  Pipeline(const Pipeline&) = delete;

  // Connects ahead of need.
  void Open();
  void CloseIfIdle();
  // As if it had broken, if it is open.
  void Abandon();
  void Send(Request& request, Instant now);
  void Send(FirstAttempt& read, Instant now);
  // These two are for a read that it has, and has not answered.
  bool HasSent(const FirstAttempt& read) const { return read.place < FirstGathered(); }
  Request& Escalate(FirstAttempt& read) { return *RequestOf(awaited_[read.place]); }
  // A command whose reply is of no interest.
  void SendAside(std::string_view encoded, Instant now);
  void SendPing(Instant now);

  // Whether megabytes are unsent behind a command that nobody waits for any more. The bytes of such
  // commands cannot be taken back, so on a slow link they would pile up without end.
  bool IsClogged() const;
  size_t depth() const { return unanswered_ + held_.size(); }
  // When the oldest unanswered command was sent; the end of time if there is none.
  Instant busy_since() const { return awaited_.empty() ? Instant::max() : awaited_.front().sent; }

 private:
  enum class Kind : uint8_t {
    kRead,
    kWrite,
    kPing,
    kLogin,
    kCluster,
    kHistory,
    kFormat,
    kMultiplex,
    kClock,
    kOther,
    kAnswered
  };

  struct Attempt {
    // At most one of these two is set, and neither for an aside.
    Request* request = nullptr;
    FirstAttempt* read = nullptr;
    Instant sent;
    // How many reads the connection had been given, including this one.
    uint64_t reads = 0;
    // When it went to the socket, for the last read or clock question of those that went together.
    // Otherwise the end of time.
    Instant left;
    Kind kind = Kind::kOther;
    // It is known not to have run, though its connection is given up.
    bool was_refused = false;

    bool IsTimed() const { return kind == Kind::kRead || kind == Kind::kPing; }
  };

  struct HeldWrite {
    Request* request;
    // When the question was sent whose answer it waits for.
    Instant asked;
  };

  bool OnBytes(std::string_view input, Duration age) override;
  void OnEnded() override { Fail(); }
  void Flush() override;
  void FlushSoon();

  uint64_t FirstGathered() const { return awaited_.end_place() - gathered_count_; }
  void Queue(Request* request, Kind kind, std::string_view encoded, Instant now);
  // Null for an aside. A FirstAttempt escalates.
  Request* RequestOf(Attempt& attempt);
  void AskForClock(Instant now);
  void OnClock(Instant asked, Instant now);
  void QueueWrite(Request& request, Instant now);
  // False if what has gathered should wait for more.
  bool Release();
  void TellGap(Duration gap, Instant now);
  bool Deliver(std::string_view& input, Duration age);
  bool MayBeBelieved(Kind kind);
  // Returns false, to end the connection.
  bool NoteEndOfLogin(Attempt& refused);
  bool IsWorthKeeping(const Attempt& answered, size_t reply_bytes, Instant now);
  // Takes the next reply off the input into `reply_`, with its request's place in `awaited_`.
  RespRead::Status ReadReply(std::string_view& input, uint64_t& place);
  void OnAnswered(uint64_t place, Instant now);
  Instant WaitingSince() const;
  void Reset();
  void Fail();

  Environment& environment_;
  Remote& remote_;
  const RemoteSettings& settings_;
  const Takes takes_;
  const std::unique_ptr<Stream> stream_;
  bool opened_ = false;
  // It has answered GIMBAL CLUSTER, and not with the tag.
  bool is_unproven_ = false;
  bool flush_due_ = false;
  SendWindow window_;
  Environment::Alarm window_opens_;
  // What the server was last told to keep between the replies that have had to wait.
  Duration told_gap_{};
  Instant next_gap_told_at_ = Instant::min();
  ServerClock clock_;
  // When the latest question for the clock was sent, while that is unanswered.
  std::optional<Instant> clock_asked_;
  Instant next_clock_question_at_ = Instant::min();
  // How far the server's clock was ahead of the client's at its last answer, on any connection.
  std::optional<Duration> clock_ahead_;
  // The deadline that the server was given last, on its clock.
  std::optional<int64_t> deadline_ms_;
  std::vector<HeldWrite> held_;
  // The last `gathered_count_` of `awaited_`, which the stream has not been given.
  std::string gathered_;
  size_t gathered_count_ = 0;
  // Or anything else that a server answers at once.
  bool holds_a_read_ = false;
  std::string partial_reply_;
  // What the server said if it is not of the client's cluster.
  std::string refusal_;
  // And if it has refused the password. A server that needs none still serves the connection.
  std::string login_error_;
  RespScanner scanner_;
  RespValue reply_;
  // Its bytes.
  std::string_view encoded_reply_;
  // From the oldest that is unanswered, in the order sent.
  Ring<Attempt> awaited_;
  size_t unanswered_ = 0;
  // The place of the request whose number is 0, once replies are numbered.
  std::optional<uint64_t> numbered_from_;
  // Those before this place were sent no later than the latest one that has been answered.
  uint64_t overtaken_ = 0;
  // Of the latest large replies, as far back as they all came after their deadlines.
  size_t unwanted_bytes_ = 0;
  // Running counts of reads: queued, given to the socket, and answered or overtaken.
  uint64_t reads_queued_ = 0;
  uint64_t reads_released_ = 0;
  uint64_t reads_passed_ = 0;
  // Given to the socket, and not answered.
  size_t writes_released_ = 0;
};

}  // namespace gimbal::client
