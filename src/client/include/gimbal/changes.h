#pragma once

// Follows the writes that a cluster commits. See docs/data.md.

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gimbal/client.h"

namespace gimbal::client {

// What became of one key. Its views last until the callback returns.
struct Change {
  // kNone: the key was deleted, or has expired.
  enum class Type : uint8_t { kNone, kString, kHash, kSet, kSortedSet, kList };

  struct Element {
    // A hash's field, or a member.
    std::string_view name;
    // Of a field, of a list's element, or some bytes of a string.
    std::string_view value;
    double score = 0;
    // Of a field, in Unix milliseconds; 0 for never.
    int64_t expires_at = 0;
    // In a list, a number that rises from the head to the tail. In a string, the offset.
    uint64_t position = 0;
  };

  // A value of over 2 KiB that is changed in place is not sent again. Take what the key `from` had
  // before this batch, drop the fields that expire by `expired_through` and then the `removed`
  // elements, give a string the new `length` by adding zeros, and set the change's `elements`.
  struct Edit {
    // The change's own key, unless that was renamed.
    std::string_view from;
    int64_t expired_through = 0;
    std::vector<Element> removed;
    std::optional<uint64_t> length;
  };

  std::string_view key;
  // As GETV gives it.
  uint64_t version = 0;
  Type type = Type::kNone;
  // In Unix milliseconds; 0 for never.
  int64_t expires_at = 0;
  // Without an `edit`, one of these two is the whole value. A list and a sorted set are in order.
  std::string_view value;
  std::vector<Element> elements;
  std::optional<Edit> edit;
  // The key's next change may be an edit.
  bool is_large = false;
};

// What happened to one slot at one moment. A slot's batches come in the order of their versions.
struct ChangeBatch {
  enum class Kind : uint8_t {
    // One command, transaction or script.
    kWrite,
    // Every key that the slot had at that version. Any other is gone.
    kSnapshot,
    // No server has the slot's writes after that version any more, or a recovery may have undone
    // some before it. Nothing more comes for the slot until Snapshot() or Skip() is called.
    kGap,
  };

  Kind kind = Kind::kWrite;
  uint16_t slot = 0;
  uint64_t version = 0;
  std::span<const Change> changes;
};

struct ChangeOptions {
  // "host:port" of some servers, not of gateways.
  std::vector<std::string> seeds;
  // A user that has key patterns gets only those keys.
  Login login;
  // From ChangeReader::Cursor(). It takes the place of the options below.
  std::string cursor;
  uint16_t first_slot = 0;
  uint16_t last_slot = 16383;
  // Each slot begins with a snapshot. It is off because that reads all the data; turn it on to
  // build a copy. See journal/a-change-feed.md.
  bool begins_with_snapshots = false;
};

// For one thread. It asks for more only while it is polled, so a slow caller uses no more memory,
// but may fall too far behind.
class ChangeReader {
 public:
  // It may call any method but Poll(), and must not destroy the reader.
  using Callback = std::function<void(const ChangeBatch&)>;

  // Throws std::invalid_argument for a malformed seed, cursor or range of slots.
  ChangeReader(ChangeOptions options, Callback on_batch);
  // For Gimbal's simulator and tools.
  template <typename Simulated>
  ChangeReader(ChangeOptions options, Callback on_batch, Simulated& environment);
  ~ChangeReader();

  // These three are as in Client.
  void Poll(std::chrono::nanoseconds wait = {});
  int descriptor() const;
  std::chrono::nanoseconds NextTimeout() const;

  // One line of text. A reader that is given it goes on after the last batch so far, the one in
  // the callback included.
  std::string Cursor() const;

  // The slot's next batch is a snapshot, and its writes go on from there.
  void Snapshot(uint16_t slot);
  // The slot goes on from now, without the writes in between.
  void Skip(uint16_t slot);

  // Every write that was acknowledged longer ago than this has been given, or was before the
  // reader's beginning. Nothing until each slot has once been up to date.
  std::optional<std::chrono::nanoseconds> Lag() const;
  // Why the reader has stopped for good, such as a wrong password. Empty while it goes on.
  const std::string& error() const;
  // The latest reason for a retry.
  const std::string& last_trouble() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace gimbal::client
