// SLOTROLE, SLOTFOLLOW and GIMBAL STANDBY. See docs/data.md.
//
// A standby's slot keeps its position in the source's log in a hidden record, which every write
// replaces. So the two stay together through moves, failovers and recoveries, and a write that is
// repeated, or comes from a second follower, changes nothing.
//
// A write that is too large for one entry is first staged in hidden records. Then the slot is
// closed to readers until all of it is installed, which needs nothing more from the source.

#include <string>

#include "base/marks.h"
#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/node/gimbal_map.h"
#include "command/node/handlers.h"
#include "command/standby/steps.h"
#include "store/record/encoding.h"

namespace gimbal::standby {
namespace {

using collection::AppendVarint;
using collection::TakeVarint;

constexpr Key kPlaceKey{"place", KeySpace::kPage};
constexpr size_t kClearedPerRequest = 128;
// A standby's epochs stay above its source's, and pass them by this many so that it seldom pauses.
constexpr uint32_t kEpochsAhead = 32;

struct Place {
  enum class State : uint8_t { kReadable, kClearing, kInstalling, kBroken };

  uint64_t term = 0;
  // The version of the source's last write that it has or is installing; 0 for none.
  uint64_t position = 0;
  State state = State::kReadable;
  // Names the write that is staged, which has so many pieces.
  uint64_t load = 0;
  uint64_t pieces = 0;
  // No piece has this number or a higher one, of that write or of one that was given up.
  uint64_t pieces_end = 0;
  // Where clearing or installing goes on.
  uint64_t next = 0;

  static Place In(Transaction& transaction) {
    const std::optional<Record> record = transaction.Peek(kPlaceKey);
    std::string_view in = record ? record->value : "";
    return {TakeVarint(in), TakeVarint(in), static_cast<State>(TakeVarint(in)),
            TakeVarint(in), TakeVarint(in), TakeVarint(in),
            TakeVarint(in)};
  }

  std::string Encoded() const {
    std::string out;
    for (const uint64_t number :
         {term, position, static_cast<uint64_t>(state), load, pieces, pieces_end, next}) {
      AppendVarint(number, out);
    }
    return out;
  }

  bool IsBusy() const { return state == State::kClearing || state == State::kInstalling; }
  Progress progress() const {
    if (IsBusy() || pieces_end > 0) return Progress::kUnsettled;
    return state == State::kBroken ? Progress::kBroken : Progress::kSettled;
  }
  bool operator==(const Place&) const = default;
};

// One request's work on a standby's slot. Its methods return the error, if there is one.
class Following {
 public:
  Following(Slot slot, Transaction& transaction)
      : slot_(slot), transaction_(transaction), place_(Place::In(transaction)) {
    const uint64_t term = transaction.role().term;
    if (std::exchange(place_.term, term) != term && !Planted("standby.trusts_an_old_term")) {
      place_.position = 0;
    }
    found_ = place_;
  }

  // Returns whether the slot now has that piece and all before it.
  bool Stage(uint64_t load, uint64_t piece, std::string_view steps) {
    if (place_.IsBusy()) return false;
    if (piece == 0 && place_.load != load) {
      place_.load = load;
      place_.pieces = 0;
    }
    if (place_.load != load || piece != place_.pieces) return false;
    // The largest step is larger than a value may be.
    for (const char half : {'a', 'b'}) {
      const std::string_view bytes = collection::TakeBytes(kValueBytesMax, steps);
      transaction_.Put({NameOf(piece, half), KeySpace::kPage}, ValueType::kString, bytes, 0);
    }
    place_.pieces_end = std::max(place_.pieces_end, ++place_.pieces);
    return true;
  }

  struct Write {
    bool is_whole = false;
    uint64_t after = 0;
    uint64_t version = 0;
    uint64_t load = 0;
    // The number of its last piece, which is `steps`.
    uint64_t piece = 0;
    std::string_view steps;
  };

  std::string_view Apply(const Write& write) {
    if (place_.IsBusy() || (place_.position == 0 && !write.is_whole)) return {};
    if (place_.position != write.after && !Planted("standby.applies_a_write_twice")) return {};
    if (write.piece == 0 && (!write.is_whole || IsSmall())) {
      if (write.is_whole) ClearSome(0);
      place_.state = Place::State::kReadable;
      place_.position = write.version;
      return TakeSteps(write.steps, slot_, transaction_);
    }
    if (!Stage(write.load, write.piece, write.steps)) return {};
    Mark("standby.staged_a_write");
    place_.state = write.is_whole ? Place::State::kClearing : Place::State::kInstalling;
    place_.position = write.version;
    place_.next = 0;
    return {};
  }

  std::string_view Settle() {
    if (place_.state == Place::State::kClearing) {
      const std::optional<uint32_t> next = ClearSome(static_cast<uint32_t>(place_.next));
      place_.next = next.value_or(0);
      if (!next) place_.state = Place::State::kInstalling;
    } else if (place_.state == Place::State::kInstalling) {
      const std::string steps = TakePiece(place_.next);
      if (++place_.next == place_.pieces) {
        if (place_.pieces_end == place_.pieces) place_.pieces_end = 0;
        place_ = {
            .term = place_.term, .position = place_.position, .pieces_end = place_.pieces_end};
      }
      return TakeSteps(steps, slot_, transaction_);
    } else if (place_.pieces_end > 0) {
      place_.load = place_.pieces = 0;
      TakePiece(--place_.pieces_end);
    }
    return {};
  }

  void Forget() {
    if (place_.IsBusy()) place_.state = Place::State::kBroken;
    place_.position = place_.load = place_.pieces = 0;
  }

  void SaveAndAnswer(Reply& reply) {
    if (place_ != found_) {
      transaction_.Put(kPlaceKey, ValueType::kString, place_.Encoded(), 0,
                       Transaction::Growth::kNone);
    }
    reply.Array(2);
    reply.Integer(static_cast<int64_t>(place_.position));
    reply.Integer(static_cast<int64_t>(place_.progress()));
  }

 private:
  static std::string NameOf(uint64_t piece, char half) {
    std::string name(1, half);
    collection::AppendFixed(piece, name);
    return name;
  }

  std::string TakePiece(uint64_t piece) {
    std::string steps;
    for (const char half : {'a', 'b'}) {
      const std::string name = NameOf(piece, half);
      if (const std::optional<Record> record = transaction_.Get({name, KeySpace::kPage})) {
        steps += record->value;
        transaction_.Delete(record->key);
      }
    }
    return steps;
  }

  bool IsSmall() {
    return !transaction_.Scan(0, kClearedPerRequest, [](const Record&) {});
  }
  std::optional<uint32_t> ClearSome(uint32_t from) {
    return transaction_.Scan(from, kClearedPerRequest,
                             [&](const Record& record) { transaction_.Delete(record.key); });
  }

  const Slot slot_;
  Transaction& transaction_;
  Place place_;
  Place found_;
};

// `words` begin with the verb.
std::string_view Follow(Args words, Following& following, Transaction& transaction) {
  if (words.size() == 1 && IsWord(words[0], "SETTLE")) return following.Settle();
  if (words.size() == 1 && IsWord(words[0], "FORGET")) {
    following.Forget();
    return {};
  }
  if (words.size() != 7) return kSyntaxError;
  const auto after = ParseInteger<uint64_t>(words[1]);
  const auto version = ParseInteger<uint64_t>(words[2]);
  const auto load = ParseInteger<uint64_t>(words[3]);
  const auto piece = ParseInteger<uint64_t>(words[4]);
  if (!after || !version || !load || !piece || *version == 0) return kSyntaxError;
  const std::string steps = std::string(words[5]).append(words[6]);
  if (IsWord(words[0], "STAGE")) {
    following.Stage(*load, *piece, steps);
    return {};
  }
  const bool is_whole = IsWord(words[0], "WHOLE");
  if (!is_whole && !IsWord(words[0], "NEXT")) return kSyntaxError;
  // So a key's version here is above any that it has had there, and a switch lowers none.
  if (Version{*version} >= StartOf(EpochOf(transaction.WriteVersion())) &&
      !Planted("standby.stays_below_its_source")) {
    if (Version{*version} >= StartOf(kSkippedEpochMax)) return "ERR the version is too high";
    const auto epoch = static_cast<uint32_t>(EpochOf(Version{*version}));
    transaction.AwaitEpoch(Epoch{epoch + kEpochsAhead});
    return {};
  }
  return following.Apply({is_whole, *after, *version, *load, *piece, steps});
}

}  // namespace

bool IsReadable(Transaction& transaction) {
  return Place::In(transaction).state == Place::State::kReadable ||
         Planted("standby.shows_half_a_write");
}

}  // namespace gimbal::standby

namespace gimbal::handlers {

void SlotRole(Args args, Transaction& transaction, Reply& reply) {
  if (args.size() > 2) {
    const auto source = args.size() == 4 ? ParseInteger<int64_t>(args[2]) : std::nullopt;
    const auto term = source ? ParseInteger<int64_t>(args[3]) : std::nullopt;
    if (!term || *source < 0 || *term < 0 || (*source == 0) != (*term == 0)) {
      return reply.Error(kSyntaxError);
    }
    if (*term != 0 && *term < standby::kTermMin) {
      return reply.Error("ERR a term must be drawn at random: use `gimbal standby`");
    }
    transaction.AskForRole({*source, static_cast<uint64_t>(*term)});
  }
  const SlotRange slots = transaction.StartedTablet();
  reply.Array(4);
  reply.Integer(transaction.role().source);
  reply.Integer(static_cast<int64_t>(transaction.role().term));
  reply.Integer(slots.first);
  reply.Integer(slots.last);
}

void SlotFollow(Args args, Transaction& transaction, Reply& reply) {
  const RegionRole role = transaction.role();
  if (!role.IsStandby() || ParseInteger<uint64_t>(args[2]) != role.term) {
    return reply.Error("NOTSTANDBY the slot has been promoted, or made a standby anew");
  }
  standby::Following following(SlotOfKey(args[1]), transaction);
  const std::string_view error = Follow(args.subspan(3), following, transaction);
  if (error.empty()) return following.SaveAndAnswer(reply);
  transaction.DiscardWrites();
  reply.Error(error);
}

void GimbalStandby(NodeCall& call) {
  if (call.node.change_log() == nullptr) {
    return call.reply.Error("ERR a gateway has no change feed: name the servers' own ports");
  }
  if (call.node.Map().tablets().empty()) {
    return ReplyTryAgain(call.reply, "this server has no map yet");
  }
  if (call.args.size() > 2) {
    const auto lag_ms = ParseInteger<uint32_t>(call.args[2]);
    if (!lag_ms || call.args.size() > 3) return call.reply.Error(kSyntaxError);
    call.commands.shared().standby_current_at = call.node.MonotonicNow() - int64_t{*lag_ms} * 1ms;
  }
  const Instant current_at = call.commands.shared().standby_current_at;
  call.reply.Array(2);
  call.reply.Integer(call.gimbal_map.ClusterTag());
  call.reply.Integer(
      current_at == Instant::min() ? -1 : (call.node.MonotonicNow() - current_at) / 1ms + 1);
}

}  // namespace gimbal::handlers
