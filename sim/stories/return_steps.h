#pragma once

// What the stories about servers that come back have in common.

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "sim/stories/stories.h"

namespace gimbal::sim {

// Writes records to the story's slot that no later step changes, and notes who is sent any of them.
class RestingData {
 public:
  explicit RestingData(Story& s)
      : s_(s),
        layout_(Layout()),
        meter_(s.Watch<SlotChunk>([this](const Envelope& envelope, const SlotChunk& chunk) {
          for (const SlotPart& part : chunk.parts) {
            if (part.records.find("resting-") == std::string_view::npos) continue;
            receivers_.insert(NumberOf(envelope.to));
          }
        })) {
    for (int i = 0; i < kRecords; ++i) s.See(fmt::format("SET resting-{} {:0100}", i, i), "+OK");
    s.See("SET changed old", "+OK");
    s.See("SET deleted old", "+OK");
    // A tablet that was never written is repaired at once.
    const auto map = s.cluster.SharedMap();
    for (const Tablet& tablet : map->tablets())
      s.Ask({"SET", KeyIn(tablet.slots.last, "any"), "x"});
  }

  void ChangeOthers() {
    s_.See("SET changed new", "+OK");
    s_.See("DEL deleted", ":1");
  }
  // After ChangeOthers().
  void ExpectAllAt(NodeId node) {
    for (int i = 0; i < kRecords; ++i) {
      s_.See(s_.BeginAt(node, fmt::format("GET resting-{}", i)), fmt::format("{:0100}", i));
    }
    s_.See(s_.BeginAt(node, "GET changed"), "new");
    s_.See(s_.BeginAt(node, "GET deleted"), Story::kNil);
  }

  const std::set<ServerNumber>& receivers() const { return receivers_; }
  void ExpectUncopied() const {
    Expect(receivers_.empty(), "unchanged records were sent to {} servers", receivers_.size());
  }
  void AwaitTheFirstLayout() {
    s_.Await("the first layout", [&] { return s_.cluster.IsSettled() && Layout() == layout_; });
  }

 private:
  static constexpr int kRecords = 20;

  std::vector<ServerNumber> Layout() const {
    std::vector<ServerNumber> layout;
    for (const Tablet& tablet : s_.cluster.map().tablets()) {
      for (const NodeId member : tablet.members) layout.push_back(NumberOf(member));
    }
    return layout;
  }

  Story& s_;
  const std::vector<ServerNumber> layout_;
  std::set<ServerNumber> receivers_;
  Obstacle meter_;
};

inline void AwaitRemoval(Story& s, NodeId member) {
  s.Await("the member to leave the log",
          [&] { return !Includes(s.tablet().members, member) && s.tablet().started; });
}

}  // namespace gimbal::sim
