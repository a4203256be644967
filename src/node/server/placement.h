#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "io/net/stream.h"
#include "node/server/client_spread.h"
#include "shard/client_memory.h"
#include "shard/session.h"

namespace gimbal {

// Where ClientSpread has one of the connections that it has dealt, and where that is going. A
// connection moves just before it would run some input, and takes the input along.
class Placement {
 public:
  Placement(ClientSpread& spread, uint16_t thread, const ClientSpread::Dealt& dealt,
            const Session& session)
      : spread_(spread),
        thread_(thread),
        counted_at_(thread),
        is_working_(dealt.belongings.has_value()),
        requests_counted_(session.requests()) {}
  Placement(const Placement&) = delete;
  ~Placement() {
    if (!is_passed_on_) spread_.NoteClosed(counted_at_, is_working_);
  }

  // Its requests since the last call. That also ends a wish which has not come true.
  uint64_t TakeLoad(const Session& session) {
    wished_at_.reset();
    return session.requests() - std::exchange(requests_counted_, session.requests());
  }
  void Wish(uint16_t thread) { wished_at_ = thread; }

  // Call it before `input` is run. That must be left unconsumed if it IsLeaving().
  void Review(const Session& session, const Stream& stream, std::string_view input,
              const ClientMemory& memory) {
    if ((is_working_ && !wished_at_) || IsLeaving()) return;
    const bool is_portable = stream.Unsent() == 0 && stream.BytesAhead() == 0;
    if (!is_working_) {
      // The other thread may have thrice the connections, and must not refuse it for its memory.
      const bool may_move = is_portable && session.BeginsItsWork(input) &&
                            memory.usage().fixed_bytes < memory.Share() / 8;
      is_working_ = may_move || session.HasNamedAKey();
      if (is_working_) counted_at_ = spread_.NoteWorking(thread_, may_move);
    } else if (is_portable && session.IsMultiplexedAndAtRest()) {
      counted_at_ = *std::exchange(wished_at_, std::nullopt);
      spread_.NoteMove(thread_, counted_at_);
    }
  }
  bool IsLeaving() const { return counted_at_ != thread_; }

  // Both can then only be destroyed.
  void PassOn(Session& session, Stream& stream) {
    std::string input(stream.Unconsumed());
    Session::Belongings belongings = session.TakeBelongings();
    const PortOffset port = belongings.client.port;
    is_passed_on_ = true;
    spread_.Pass(counted_at_, {port, stream.Release(), std::move(belongings), std::move(input)});
  }

 private:
  ClientSpread& spread_;
  const uint16_t thread_;
  uint16_t counted_at_;
  bool is_working_;
  bool is_passed_on_ = false;
  uint64_t requests_counted_;
  std::optional<uint16_t> wished_at_;
};

}  // namespace gimbal
