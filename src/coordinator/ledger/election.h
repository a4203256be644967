#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/coordinator.h"
#include "coordinator/event_log.h"
#include "coordinator/ledger/schema.h"
#include "coordinator/meta_store.h"

namespace gimbal::coordination {

// What a standby does: it watches the head, claims it when the holder has stopped beating or
// reaches fewer servers than it does itself, and then reads what is recorded. It cannot beat while
// it reads, so it reads ahead once the holder is late.
class Election {
 public:
  Election(const CoordinatorConfig& config, const Clock& clock, MetaStore& store, EventLog& events);

  // Returns the recorded state once this coordinator has won a term; the store is then idle, and
  // stays so until the next call. `reach` is how many servers it hears, and `sure_reach` how many
  // of those a takeover can count on. One that `has_the_map` takes over from a holder that has an
  // older one, or none.
  std::optional<Recorded> Advance(size_t reach, size_t sure_reach, bool has_the_map);
  // According to the last read of the head, if that succeeded.
  std::optional<MapVersion> recorded_version() const {
    return read_at_ ? std::optional(head_.map_version) : std::nullopt;
  }

  // A peer was refused because its format is too old. It could not prove the secret, so if there is
  // one, it counts only if the id that it claims is in the map.
  void NoteOlderPeer(std::optional<ServerId> unproven);

  // Another coordinator that was lately seen beating.
  Leader rival() const;
  // Why no term can be won at present; empty if nothing is wrong.
  const std::string& obstacle() const { return obstacle_; }

 private:
  void OnHead(const std::optional<std::vector<KeyValue>>& found);
  bool AwaitsTheOlderCluster();
  void AdjustPatience(const Head& next);
  void Claim(std::string_view why);
  void ReadAhead();
  void Load();
  void Win(Recorded recorded);
  void OnLoaded(const std::optional<std::vector<KeyValue>>& found);
  bool IsUnusedClaim(const Head& head) const;
  // False unless the last call was refused for a lasting reason.
  bool NoteRefusal(std::string_view what);
  void SetObstacle(std::string obstacle);

  const CoordinatorConfig& config_;
  const Keys keys_;
  const Clock& clock_;
  MetaStore& store_;
  EventLog& events_;

  bool calling_ = false;
  size_t reach_ = 0;
  size_t sure_reach_ = 0;
  bool has_the_map_ = false;
  Instant next_read_;
  // Of the last read, if that succeeded.
  std::optional<Instant> read_at_;
  // After a read has failed.
  Instant trusted_until_;
  std::string head_bytes_;
  Head head_;
  uint32_t holder_format_ = OwnFormat();
  // How long the head may stay the same.
  Duration patience_;
  std::optional<Instant> taken_over_at_;
  std::optional<Instant> older_peer_at_;
  Duration watched_for_{};
  Duration unchanged_for_{};
  Duration outreached_for_{};
  Duration same_map_for_{};
  uint64_t last_term_led_ = 0;
  // Both hold until the head changes, as it does with every transaction.
  bool has_read_ahead_ = false;
  std::optional<Recorded> read_ahead_;
  std::optional<Recorded> won_;
  std::string obstacle_;
};

}  // namespace gimbal::coordination
