#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/environment.h"
#include "client/feed/change_decoder.h"
#include "client/feed/feed_link.h"
#include "command/feed/feed_format.h"
#include "gimbal/changes.h"

namespace gimbal::client {

std::string CursorText(int64_t cluster, const feed::Positions& positions);

// What a ChangeReader does. It keeps one request at each server, for the slots that this owns. If
// an owner lacks a slot's next write, as after a move, every server is asked for that slot.
//
// An answer goes on from a position that the slot has had, and positions only rise. So answers may
// overlap, come late or come from a replaced owner: whatever in them is new is the next.
class Follower {
 public:
  Follower(Environment& environment, ChangeOptions options, ChangeReader::Callback on_batch);

  std::string Cursor() const;
  void Snapshot(Slot slot);
  void Skip(Slot slot);
  std::optional<Duration> Lag() const;
  const std::string& error() const { return error_; }
  const std::string& last_trouble() const { return last_trouble_; }

 private:
  enum class Stage : uint8_t {
    kIgnored,
    // Its owner is asked where it is now.
    kBeginning,
    kFollowing,
    // Every server is asked.
    kSought,
    // The caller has been told, and has not said what to do.
    kGap,
    kWantsSnapshot,
    kInSnapshot,
  };

  struct Followed {
    Stage stage = Stage::kIgnored;
    Version position{};
    Instant sought_since;
    // If beyond the position: a write that a server has applied and cannot show.
    Version committed{};
    // The reader has what was acknowledged before this.
    Instant current_at = Instant::min();
    // The latest answer that has spoken of it.
    uint64_t served_in = 0;
  };

  struct Server {
    Server(Environment& environment, std::string_view name, uint16_t number, const Login& login)
        : host(name),
          port(number),
          changes(environment, host, port, login, /*is_batch=*/false),
          snapshots(environment, host, port, login, /*is_batch=*/true) {}

    const std::string host;
    const uint16_t port;
    FeedLink changes;
    FeedLink snapshots;
    bool is_seed = false;
    bool is_in_map = false;
    std::vector<SlotRange> owned;
    Instant ask_at = Instant::min();
    Instant snapshots_at = Instant::min();
    Slot next_snapshot = 0;
    // When the latest request was sent that it answered in full, and the latest that failed.
    Instant answered_at = Instant::min();
    Instant failed_at = Instant::min();
    // Its last answer was cut short.
    bool has_more = false;
  };

  struct Taking {
    Slot slot = 0;
    uint64_t step = 0;
    uint64_t version = 0;
    std::string records;
  };

  void Resume(std::string_view cursor);
  Server& ServerAt(std::string_view host, uint16_t port);
  void SetStage(Slot slot, Stage stage);
  void WakeSoon() { alarm_.SetNoLaterThan(environment_.now() + 1ns); }
  void OnAlarm();

  void AskForChanges(Server& server, Instant now);
  void OnChanges(Server& server, Instant asked_at, const RespValue& reply);
  bool LoadServers(const RespValue& list);
  bool OnItems(std::string_view items, Instant asked_at);
  void OnItem(const feed::Item& item, Slot slot, Instant asked_at);
  void Advance(Slot slot, Version position);
  void EndSearches();
  void ReportGap(Slot slot);
  void NoteTrouble(const RespValue& reply);

  void BeginSnapshots(Server& server);
  void AskForStep(Server& server, const std::shared_ptr<Taking>& taking);
  void OnStep(Server& server, const std::shared_ptr<Taking>& taking, const RespValue& reply);

  Environment& environment_;
  const ChangeOptions options_;
  const ChangeReader::Callback on_batch_;
  // Tells its snapshots from those of other readers.
  const uint64_t name_;
  int64_t cluster_ = 0;
  int64_t map_version_ = 0;
  // When a server last had that map, or a later one.
  Instant map_confirmed_at_ = Instant::min();
  std::list<Server> servers_;
  std::vector<Followed> slots_{kSlotCount};
  // The slots of those two stages.
  std::set<Slot> sought_;
  std::set<Slot> wanting_snapshots_;
  // Begins at the worst, and so with few snapshots at a time.
  size_t bytes_per_snapshot_;
  uint64_t answers_ = 0;
  ChangeDecoder decoder_;
  std::string error_;
  std::string last_trouble_;
  Environment::Alarm alarm_;
};

}  // namespace gimbal::client
