#pragma once

// The ways to make a row of the command table.

#include <algorithm>
#include <string_view>

#include "command/data/handlers.h"
#include "command/table.h"

namespace gimbal::rows {

namespace h = handlers;

inline constexpr KeyPositions kOneKey{1, 1, 1};
inline constexpr KeyPositions kTwoKeys{1, 2, 1};
inline constexpr KeyPositions kAllKeys{1, -1, 1};
inline constexpr KeyPositions kKeysAndValues{1, -1, 2};

// `usage` is the name, then a space and the arguments if there are any.
constexpr Command Row(std::string_view usage, int arity, std::string_view summary,
                      std::string_view difference) {
  const size_t space = std::min(usage.find(' '), usage.size());
  return {.name = usage.substr(0, space),
          .syntax = usage.substr(space),
          .arity = arity,
          .summary = summary,
          .difference = difference};
}

template <Access access>
constexpr Command OnSlot(std::string_view usage, int arity, KeyPositions keys, SlotHandler* handler,
                         std::string_view summary, std::string_view difference) {
  Command command = Row(usage, arity, summary, difference);
  command.access = access;
  command.needs = access == Access::kWrite ? Rights::kReadWrite : Rights::kRead;
  command.in_multi = InMulti::kQueued;
  command.keys = keys;
  command.on_slot = handler;
  return command;
}

constexpr Command Read(std::string_view usage, int arity, KeyPositions keys, SlotHandler* handler,
                       std::string_view summary, std::string_view difference = {}) {
  return OnSlot<Access::kRead>(usage, arity, keys, handler, summary, difference);
}

constexpr Command Write(std::string_view usage, int arity, KeyPositions keys, SlotHandler* handler,
                        std::string_view summary, std::string_view difference = {}) {
  return OnSlot<Access::kWrite>(usage, arity, keys, handler, summary, difference);
}

constexpr Command Node(std::string_view usage, int arity, NodeHandler* handler,
                       std::string_view summary, std::string_view difference = {}) {
  Command command = Row(usage, arity, summary, difference);
  command.on_node = handler;
  return command;
}

constexpr Command Family(std::string_view name, std::string_view summary) {
  return Row(name, -2, summary, {});
}

constexpr Command After(InMulti in_multi, Command command) {
  command.in_multi = in_multi;
  return command;
}

constexpr Command Needing(Rights rights, Command command) {
  command.needs = rights;
  if (rights == Rights::kReadWrite) command.reach = Reach::kEverything;
  return command;
}

// For clients to route by, though the command does not simply run on their slot.
constexpr Command WithKeys(KeyPositions keys, Command command) {
  command.keys = keys;
  return command;
}

constexpr Command Reaching(Reach reach, Command command) {
  command.reach = reach;
  return command;
}

constexpr Command Shaped(Shape shape, Command command) {
  command.shape = shape;
  return command;
}

constexpr Command Routed(Routing routing, Command command) {
  command.routing = routing;
  return command;
}

constexpr Command OfAConnection(Command command) {
  return Routed(Routing::kOwnConnection, command);
}

constexpr Command Removal(std::string_view usage, int arity, KeyPositions keys,
                          SlotHandler* handler, std::string_view summary,
                          std::string_view difference = {}) {
  Command command = Write(usage, arity, keys, handler, summary, difference);
  command.may_only_remove = true;
  return command;
}

constexpr Command Splittable(Split split, Command command) {
  command.split = split;
  return command;
}

constexpr Command OnWholeSlot(Command command) {
  command.reads_whole_slot = true;
  return Reaching(Reach::kEverything, command);
}

constexpr Command AtRandom(Command command) {
  command.is_random = true;
  return command;
}

constexpr Command Carrying(Carries carries, Command command) {
  command.carries = carries;
  const Reach reach = carries == Carries::kScript ? Reach::kNamedKeys : Reach::kNoKey;
  return Reaching(reach, After(InMulti::kRefused, OnWholeSlot(command)));
}

// A read that only the owner can answer. It is routed as a write is.
constexpr Command AtOwner(Command command) {
  command.access = Access::kWrite;
  return After(InMulti::kRefused, command);
}

inline constexpr std::string_view kOwn = "Gimbal's own.";

}  // namespace gimbal::rows
