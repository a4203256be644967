#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/slot.h"
#include "client/read_batch.h"
#include "command/reply.h"

namespace gimbal::gateway {

struct RelayedRequest;
class Session;

// Keys that one connection reads in a row, with an MGET that spans slots or with a GET each, and
// that need not wait for anything. They have one place in its order of replies and are one batch in
// the library, so a key takes a few words. See journal/gathering-at-gateways.md.
//
// Only the place is shared. Each key has its own result, and holds up only what is on its slot.
class KeyRow final : public client::ReadBatch {
 public:
  // An auction fits. The library chooses copies for this many at once.
  static constexpr size_t kKeysMax = 64;

  enum class State : uint8_t {
    kAwaited,
    // Its reply found no room.
    kPostponed,
    // It is being read again, by a request of its own that is just ahead of the row.
    kStoodInFor,
    kAnswered,
  };

  struct Key {
    // The request that waits for it, if any.
    RelayedRequest* follower = nullptr;
    // In `replies_`.
    uint32_t reply_at = 0;
    uint32_t reply_bytes = 0;
    State state = State::kAwaited;
    // A later row has a key there.
    bool has_ceded_its_slot = false;
  };

  // Short values that it has kept without telling its session, which has no use for them yet.
  struct Untold {
    size_t keys = 0;
    size_t longest_bytes = 0;
  };

  KeyRow(Session& session, RelayedRequest& place) : session_(session), place_(place) {}

  // It is gone once the session is closed.
  RelayedRequest& place() const { return place_; }

  // Call it once it has all its keys.
  void Seal(Protocol protocol, size_t expected_reply_bytes);

  Key& operator[](size_t key) { return keys_[key]; }
  std::string_view NameOf(size_t key) const;
  // Makes `request` wait for those of its keys in the slot that have no answer. Returns how many.
  uint32_t AddFollower(Slot slot, RelayedRequest& request);
  bool HasKeyIn(Slot slot) const;
  bool Awaits(Slot slot) const;
  void CedeSlot(Slot slot);
  Untold TakeUntold() { return std::exchange(untold_, {}); }

  // `write` appends the key's reply.
  template <typename Write>
  void Answer(size_t key, Write write) {
    const size_t at = replies_.size();
    Reply reply(replies_, protocol_);
    write(reply);
    NoteAnswer(keys_[key], at);
  }
  void Postpone(size_t key) {
    keys_[key].state = State::kPostponed;
    is_late_ = true;
  }
  bool IsAnswered() const { return answered_ == size(); }

  // Its replies leave in one packet, unless some are late or they are long.
  bool HoldsRepliesBack() const {
    return !IsAnswered() && !is_late_ && replies_.size() < kHeldBytesMax;
  }
  // Appends the replies that are next, as far as they have come.
  void PassOn(std::string& out);
  // The first key whose reply has not been passed on.
  size_t next() const { return next_; }

  size_t MemoryBytes() const {
    return sizeof(KeyRow) + ReadBatch::MemoryBytes() + size() * sizeof(Key) + replies_.capacity();
  }

 private:
  static constexpr size_t kHeldBytesMax = size_t{32} * 1024;

  void NoteAnswer(Key& key, size_t reply_at) {
    key.reply_at = static_cast<uint32_t>(reply_at);
    key.reply_bytes = static_cast<uint32_t>(replies_.size() - reply_at);
    key.state = State::kAnswered;
    ++answered_;
  }
  void OnReply(size_t read, const client::Reply& reply, std::string_view encoded,
               Instant now) override;
  void OnResult(size_t read, const client::Result& result, Instant now) override;
  void OnLate() override;

  Session& session_;
  RelayedRequest& place_;
  // Empty until it is sealed.
  std::vector<Key> keys_;
  // In the order of their arrival.
  std::string replies_;
  // Those for which the library has yet to give a result.
  size_t in_flight_ = 0;
  Untold untold_;
  Protocol protocol_ = Protocol::kResp2;
  size_t answered_ = 0;
  size_t next_ = 0;
  bool is_late_ = false;
};

}  // namespace gimbal::gateway
