#include "coordinator/ledger/election.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/marks.h"
#include "coordinator/ledger/migration.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kReadInterval = 50ms;
constexpr Duration kReadIntervalAfterRefusal = 250ms;
// Five missed beats. It also gives a new coordinator time to hear the servers before it judges
// them.
constexpr Duration kTakeOverAfter = 500ms;
// Twice as long as a call to etcd may take. See Election::AdjustPatience().
constexpr Duration kPatienceMax = 4s;
constexpr Duration kShortTerm = 2 * kPatienceMax;
// One slow read does not make a standby forget whom to send the operator to.
constexpr Duration kHeadTrusted = 2s;
// Each prompt beat takes back one part in this many.
constexpr int kPatienceDecay = 12;

// A running coordinator beats, and a running server dials, many times in this.
constexpr Duration kOlderClusterTimeout = 3s;

constexpr std::string_view kUnreachable = "etcd cannot be reached";
constexpr std::string_view kReadsRefused = "etcd cannot be read";
constexpr std::string_view kWritesRefused = "etcd refuses writes, so no failed server is replaced";
constexpr std::string_view kUnreadable = "what etcd holds cannot be understood";

// The margin keeps two busy coordinators of a large cluster from trading places.
bool ReachesFarther(size_t ours, size_t theirs) { return ours > theirs + theirs / 20; }

// `found` is in the order of its keys.
std::optional<MapUpdate> ReadUpdate(const Keys& keys, const std::vector<KeyValue>& found,
                                    const KeyValue& stored) {
  std::string_view value = stored.value;
  PartedSnapshot snapshot;
  if (!Decode(value, snapshot) || !value.empty()) return ReadMapUpdate(stored.value);
  const MapVersion version = std::strtoull(&stored.key[keys.MapPrefix().size()], nullptr, 10);
  std::string joined;
  for (uint32_t index = 0; index < snapshot.parts; ++index) {
    const std::string key = keys.PartKey(version, index);
    const auto part = std::ranges::lower_bound(found, key, {}, &KeyValue::key);
    if (part == found.end() || part->key != key) return std::nullopt;
    joined += part->value;
  }
  return ReadMapUpdate(joined);
}

std::optional<Recorded> Assemble(const Keys& keys, const std::vector<KeyValue>& found) {
  Recorded recorded;
  const std::string note_prefix = keys.NoteKey("");
  for (const KeyValue& stored : found) {
    const auto& [key, value] = stored;
    if (key == keys.HeadKey()) {
      recorded.head = ReadHead(value).value_or(Head{});
    } else if (key.starts_with(note_prefix)) {
      const std::string name = key.substr(note_prefix.size());
      recorded.notes[name] = ReadNote(name, value).value_or(value);
    } else if (key.starts_with(keys.MapPrefix())) {
      std::optional<MapUpdate> update = ReadUpdate(keys, found, stored);
      if (!update || !recorded.map.Apply(*update)) return std::nullopt;
      recorded.updates.push_back(*std::move(update));
    }
  }
  if (recorded.map.version() != recorded.head.map_version) return std::nullopt;
  return recorded;
}

}  // namespace

Election::Election(const CoordinatorConfig& config, const Clock& clock, MetaStore& store,
                   EventLog& events)
    : config_(config),
      keys_{config.key_prefix},
      clock_(clock),
      store_(store),
      events_(events),
      patience_(kTakeOverAfter) {}

std::optional<Recorded> Election::Advance(size_t reach, size_t sure_reach, bool has_the_map) {
  reach_ = reach;
  sure_reach_ = sure_reach;
  has_the_map_ = has_the_map;
  if (won_) return std::exchange(won_, std::nullopt);
  if (calling_ || clock_.Now() < next_read_) return std::nullopt;

  calling_ = true;
  next_read_ = clock_.Now() + kReadInterval;
  store_.Read(keys_.HeadKey(), [this](const auto& found) { OnHead(found); });
  return std::nullopt;
}

Leader Election::rival() const {
  const bool is_recent = read_at_ || clock_.Now() < trusted_until_;
  if (!is_recent || head_.resigned || head_.holder == config_.seed || unchanged_for_ >= patience_ ||
      !WorksWithFormat(holder_format_)) {
    return {};
  }
  return {head_.name, head_.address};
}

void Election::OnHead(const std::optional<std::vector<KeyValue>>& found) {
  calling_ = false;
  if (!found) {
    if (read_at_) trusted_until_ = *read_at_ + kHeadTrusted;
    read_at_.reset();
    if (!NoteRefusal(kReadsRefused)) SetObstacle(std::string(kUnreachable));
    return;
  }
  if (obstacle_ == kUnreachable || obstacle_.starts_with(kReadsRefused)) obstacle_.clear();

  const std::string bytes = found->empty() ? "" : found->front().value;
  uint32_t format = OwnFormat();
  if (std::string_view start = bytes; Decode(start, format) && !ReadsStoredFormat(format)) {
    read_at_.reset();
    return SetObstacle("refusing what etcd holds: " + WhyFormatIsRefused(format));
  }
  const std::optional<Head> head = bytes.empty() ? Head{} : ReadHead(bytes);
  if (!head) return SetObstacle(std::string(kUnreadable));

  // While etcd was away the holder could not beat, so that time is not held against it.
  const Instant now = clock_.Now();
  const Duration watched = std::min(now - read_at_.value_or(now), 3 * kReadInterval);
  read_at_ = now;
  watched_for_ += watched;
  if (bytes != head_bytes_) {
    AdjustPatience(*head);
    has_read_ahead_ = false;
    read_ahead_.reset();
  }
  unchanged_for_ = bytes == head_bytes_ ? unchanged_for_ + watched : 0ms;
  const bool outreached = head->term == head_.term && ReachesFarther(sure_reach_, head->reach);
  outreached_for_ = outreached ? outreached_for_ + watched : 0ms;
  const bool same_map = head->term == head_.term && head->map_version == head_.map_version;
  same_map_for_ = same_map ? same_map_for_ + watched : 0ms;
  head_bytes_ = bytes;
  head_ = *head;
  if (std::exchange(holder_format_, format) != format) obstacle_.clear();
  if (!WorksWithFormat(format) && AwaitsTheOlderCluster()) return;

  // One that reaches under half as many servers is not merely busy, and a repair may be waiting.
  const Duration outreach_patience = 2 * head_.reach < reach_ ? patience_ / 2 : patience_;
  if (IsUnusedClaim(head_)) {
    Load();
  } else if (head_.term > 0 && head_.holder == config_.seed) {
    Claim("nobody else has");
  } else if (head_.resigned && watched_for_ >= kTakeOverAfter) {
    Claim(head_.name + " has resigned");
  } else if (unchanged_for_ >= patience_) {
    Claim(head_.term == 0 ? "it is the first" : head_.name + " has stopped beating");
  } else if (has_the_map_ && same_map_for_ >= patience_) {
    Claim(head_.name + (head_.map_version == 0 ? " has no map" : " has an old map"));
  } else if (watched_for_ >= kTakeOverAfter && outreached_for_ >= outreach_patience) {
    Mark("coordinator.took_over_from_a_deaf_one");
    Claim(fmt::format("{} reaches {} servers and it hears {}", head_.name, head_.reach, reach_));
  } else if (head_.term > 0 && unchanged_for_ >= patience_ / 2 && !has_read_ahead_) {
    ReadAhead();
  }
}

void Election::NoteOlderPeer(std::optional<ServerId> unproven) {
  if (unproven && read_ahead_ && read_ahead_->map.FindServer(*unproven) == nullptr) return;
  older_peer_at_ = clock_.Now();
}

// A claim shuts the older coordinators out for good, and this one can neither repair nor shut down
// their servers. So it makes none while any of them runs, or until a server has been upgraded too.
bool Election::AwaitsTheOlderCluster() {
  const bool has_servers = older_peer_at_ && clock_.Now() - *older_peer_at_ < kOlderClusterTimeout;
  const bool has_coordinator = unchanged_for_ < kOlderClusterTimeout;
  if (!has_servers && !has_coordinator && (reach_ > 0 || head_.map_version == 0)) return false;
  if (has_servers && !has_coordinator && !read_ahead_) ReadAhead();
  if (watched_for_ >= kOlderClusterTimeout) {
    SetObstacle(fmt::format("{}: {}",
                            has_servers || has_coordinator
                                ? "an older cluster is still running"
                                : "no server of the older cluster in etcd has been upgraded",
                            WhyFormatIsRefused(holder_format_)));
  }
  return true;
}

// Where etcd is slow or the map is large, a successor is as slow as the one that it deposes. So the
// wait doubles when one takeover soon follows another, and long gaps between a holder's beats keep
// it up. They do not raise it, since that holder may be the only one that is slow. It changes only
// with the head, so a claim that fails is repeated at once.
void Election::AdjustPatience(const Head& next) {
  if (next.term == head_.term) {
    patience_ =
        std::clamp(unchanged_for_ * 3 / 2, patience_ - patience_ / kPatienceDecay, patience_);
  } else if (head_.term > 0 && !head_.resigned) {
    const Instant now = clock_.Now();
    if (taken_over_at_ && now - *taken_over_at_ < kShortTerm) patience_ *= 2;
    taken_over_at_ = now;
  }
  patience_ = std::clamp(patience_, kTakeOverAfter, kPatienceMax);
}

// A claim whose outcome is unknown is recognised when the head is next read.
void Election::Claim(std::string_view why) {
  const Head claim{.term = std::max(head_.term, last_term_led_) + 1,
                   .holder = config_.seed,
                   .name = config_.name,
                   .address = config_.address,
                   .map_version = head_.map_version,
                   .reach = reach_};
  if (!obstacle_.starts_with(kWritesRefused)) {
    events_.Add("election", "{} claims term {}: {}", claim.name, claim.term, why);
  }
  calling_ = true;
  store_.Commit(
      {.guard = {keys_.HeadKey(), head_bytes_}, .puts = {{keys_.HeadKey(), ToStored(claim)}}},
      [this, claim](TxnOutcome outcome) {
        calling_ = false;
        if (outcome == TxnOutcome::kCommitted) {
          if (!read_ahead_) return Load();
          read_ahead_->head = claim;
          return Win(*std::exchange(read_ahead_, std::nullopt));
        }
        if (!NoteRefusal(kWritesRefused) && outcome == TxnOutcome::kRefused) obstacle_.clear();
      });
}

void Election::ReadAhead() {
  calling_ = has_read_ahead_ = true;
  store_.ReadLarge(keys_.prefix, [this](const auto& found) {
    calling_ = false;
    if (!found) return;
    const auto head = std::ranges::find(*found, keys_.HeadKey(), &KeyValue::key);
    if (head != found->end() && head->value == head_bytes_) read_ahead_ = Assemble(keys_, *found);
  });
}

void Election::Load() {
  calling_ = true;
  store_.ReadLarge(keys_.prefix, [this](const auto& found) { OnLoaded(found); });
}

void Election::OnLoaded(const std::optional<std::vector<KeyValue>>& found) {
  calling_ = false;
  if (!found) return;
  std::optional<Recorded> recorded = Assemble(keys_, *found);
  if (!recorded) return SetObstacle(std::string(kUnreadable));
  obstacle_.clear();
  if (IsUnusedClaim(recorded->head)) Win(*std::move(recorded));
}

void Election::Win(Recorded recorded) {
  obstacle_.clear();
  last_term_led_ = recorded.head.term;
  read_at_.reset();
  won_ = std::move(recorded);
}

// A term is never led twice: two different transactions could then write the same head.
bool Election::IsUnusedClaim(const Head& head) const {
  return head.holder == config_.seed && head.term > last_term_led_;
}

bool Election::NoteRefusal(std::string_view what) {
  const std::string refusal = store_.LastRefusal();
  if (refusal.empty()) return false;
  SetObstacle(fmt::format("{}: {}", what, refusal));
  next_read_ = clock_.Now() + kReadIntervalAfterRefusal;
  return true;
}

void Election::SetObstacle(std::string obstacle) {
  if (obstacle != obstacle_) events_.Add("election", "{}", obstacle);
  obstacle_ = std::move(obstacle);
}

}  // namespace gimbal::coordination
