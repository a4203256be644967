#include "command/node/slow_log.h"

#include <fmt/format.h>

#include "command/arguments.h"
#include "command/node/handlers.h"

namespace gimbal {

std::string SlowLog::KeyExcerpt::ToString() const {
  if (size_ <= bytes_.size()) return {bytes_.data(), size_};
  return fmt::format("{}... ({} more bytes)", std::string_view(bytes_.data(), bytes_.size()),
                     size_ - bytes_.size());
}

}  // namespace gimbal

namespace gimbal::handlers {

void SlowLogGet(NodeCall& call) {
  if (call.args.size() > 3) return ReplyWrongArity("slowlog|get", call.reply);
  const int64_t wanted = call.args.size() == 3 ? ParseInteger(call.args[2]).value_or(-2) : 10;
  if (wanted < -1) return call.reply.Error("ERR count should be greater than or equal to -1");
  const auto& entries = call.slow_log.entries();
  const size_t count = wanted == -1 ? entries.size() : std::min<size_t>(wanted, entries.size());
  Reply& reply = call.reply;
  reply.Array(count);
  for (size_t i = 0; i < count; ++i) {
    const SlowLog::Entry& entry = entries[i];
    reply.Array(6);
    reply.Integer(static_cast<int64_t>(entry.id));
    reply.Integer(entry.answered_at / 1000);
    reply.Integer(entry.waited / 1us);
    const std::string key = entry.key.ToString();
    reply.Array(key.empty() ? 2 : 3);
    reply.Bulk(entry.command);
    if (!key.empty()) reply.Bulk(key);
    reply.Bulk(fmt::format("(slot {})", entry.slot));
    reply.Bulk(entry.client.address);
    reply.Bulk(entry.client.name);
  }
}

void SlowLogLen(NodeCall& call) { call.reply.Integer(std::ssize(call.slow_log.entries())); }

void SlowLogReset(NodeCall& call) {
  call.slow_log.Reset();
  call.reply.Ok();
}

void LatencyLatest(NodeCall& call) { call.reply.Array(0); }

}  // namespace gimbal::handlers
