#include "tools/transfer/redis/layout.h"

#include <fmt/format.h>

#include <algorithm>

namespace gimbal::transfer {
namespace {

// Unlike CLUSTER and INFO, HELLO is allowed to every user.
absl::StatusOr<bool> IsInACluster(Link& link) {
  const auto hello = link.Call({"HELLO", "2"});
  if (!hello.ok()) return hello.status();
  const std::vector<RespValue>& words = (*hello)->elements;
  return std::ranges::adjacent_find(words, [](const RespValue& name, const RespValue& value) {
           return name.text == "mode" && value.text == "cluster";
         }) != words.end();
}

}  // namespace

absl::StatusOr<Layout> AskForLayout(Link& link, std::vector<Endpoint>* nodes) {
  const auto holders = link.AskForHolders();
  if (!holders.ok()) return holders.status();
  Layout layout;
  for (const Link::Holders& range : *holders) {
    SlotSet& slots = layout[range.nodes.front()];
    for (const Slot slot : range.slots.Each()) slots.set(slot);
    for (const Endpoint& node : range.nodes) {
      if (nodes != nullptr && std::ranges::count(*nodes, node) == 0) nodes->push_back(node);
    }
  }
  if (!layout.empty()) return layout;

  const absl::StatusOr<bool> has_others = IsInACluster(link);
  if (!has_others.ok()) return has_others.status();
  if (*has_others) {
    return absl::FailedPreconditionError(fmt::format(
        "{} is one node of a cluster, and names no others: is this user allowed CLUSTER SLOTS?",
        link.to().ToString()));
  }
  layout[link.to()].set();
  return layout;
}

absl::StatusOr<Layout> AskAnyForLayout(std::vector<Endpoint>& nodes, const client::Login& login) {
  absl::StatusOr<Layout> layout;
  for (size_t i = 0; i < nodes.size() && !layout.ok(); ++i) {
    std::ranges::rotate(nodes, nodes.begin() + 1);
    auto link = Link::Open(nodes.front(), login);
    layout = link.ok() ? AskForLayout(*link, &nodes) : link.status();
  }
  return layout;
}

}  // namespace gimbal::transfer
