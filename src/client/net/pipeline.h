#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "client/net/reactor.h"
#include "client/net/send_window.h"
#include "client/request.h"
#include "crypto/tls.h"

namespace gimbal::client {

// One connection, with its requests in the order in which their replies will come. It connects
// when it first has something to send, and again after a failure. It never calls a request's owner
// from inside Send(), only from the reactor.
class Pipeline final : Reactor::Socket {
 public:
  Pipeline(Reactor& reactor, Remote& remote);
  Pipeline(const Pipeline&) = delete;
  ~Pipeline();

  // Connects ahead of need.
  void Open();
  void Send(Request& request, Instant now);
  // A command whose reply is of no interest.
  void SendAside(std::string_view encoded, Instant now);
  void FlushSoon();

  // Whether a request would now wait for others to leave with.
  bool IsGathering(Instant now) const { return now < GathersUntil(); }
  size_t depth() const { return awaited_.size(); }
  // When the oldest unanswered command was sent; the end of time if there is none.
  Instant busy_since() const { return awaited_.empty() ? Instant::max() : awaited_.front().sent; }

 private:
  struct Attempt {
    Request* request;  // Null for an aside.
    Instant sent;
    // When it went to the socket; only for the last of those that went together.
    std::optional<Instant> left;
  };

  void OnReady(uint32_t epoll_events) override;
  void Flush() override;

  void Queue(Request* request, std::string_view encoded, Instant now);
  Instant GathersUntil() const;
  void Release();
  bool Write();
  bool Read(bool until_closed);
  bool Take(std::string_view input);
  bool Deliver(std::string_view& input);
  void Fail();

  Reactor& reactor_;
  Remote& remote_;
  int socket_ = -1;
  bool opened_ = false;
  bool wrote_ = false;
  bool flush_due_ = false;
  std::unique_ptr<TlsSession> tls_;
  SendWindow window_;
  Reactor::Alarm window_opens_;
  // The last `gathered_count_` of `awaited_`, which are not yet in `output_`.
  std::string gathered_;
  size_t gathered_count_ = 0;
  std::string output_;
  std::string encrypted_;
  std::string partial_reply_;
  RespValue reply_;
  std::deque<Attempt> awaited_;
};

}  // namespace gimbal::client
