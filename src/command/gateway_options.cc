#include "command/gateway_options.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "command/arguments.h"
#include "command/node/handlers.h"

namespace gimbal {
namespace {

constexpr std::string_view kReadDeadline = "read-deadline-ms";
constexpr std::string_view kSplitMulti = "split-multi";
constexpr std::string_view kOrdered = "ordered";

}  // namespace

bool GatewayOptions::IsName(std::string_view name) {
  return IsWord(name, kReadDeadline) || IsWord(name, kSplitMulti) || IsWord(name, kOrdered);
}

std::string_view GatewayOptions::Set(std::string_view name, std::string_view value) {
  if (!IsName(name)) return "the options are read-deadline-ms, split-multi and ordered";
  if (IsWord(name, kReadDeadline)) {
    double ms = -1;
    const bool is_number = absl::SimpleAtod({value.data(), value.size()}, &ms);
    if (!is_number || !(ms == 0 || (ms >= 0.1 && ms <= 50'000))) {
      return "read-deadline-ms must be from 0.1 to 50000, or 0 for none";
    }
    read_deadline = std::chrono::round<Duration>(ms * 1ms);
    return {};
  }
  if (!IsWord(value, "yes") && !IsWord(value, "no"))
    return "split-multi and ordered take yes or no";
  (IsWord(name, kOrdered) ? is_ordered : splits_multi) = IsWord(value, "yes");
  return {};
}

namespace handlers {

void GimbalOptions(NodeCall& call) {
  if (!call.client.may_span_slots) {
    return call.reply.Error("ERR this command is for a gateway: connect to the --gateway-port");
  }
  const Args words = call.args.subspan(2);
  if (words.size() % 2 != 0) return call.reply.Error(kSyntaxError);
  call.meter.Charge(std::ssize(words) * 50ns);
  GatewayOptions options = call.client.gateway;
  for (size_t i = 0; i < words.size(); i += 2) {
    const std::string_view mistake = options.Set(words[i], words[i + 1]);
    if (!mistake.empty()) return call.reply.Error(fmt::format("ERR {}", mistake));
  }
  if (!words.empty()) {
    call.reply.Ok();
    call.client.gateway = options;
    return;
  }
  call.reply.Map(3);
  call.reply.Bulk(kReadDeadline);
  options.read_deadline ? call.reply.Bulk(fmt::format("{}", *options.read_deadline / 1.0ms))
                        : call.reply.Nil();
  for (const auto& [name, is_on] :
       {std::pair(kSplitMulti, options.splits_multi), {kOrdered, options.is_ordered}}) {
    call.reply.Bulk(name);
    call.reply.Bulk(is_on ? "yes" : "no");
  }
}

}  // namespace handlers
}  // namespace gimbal
