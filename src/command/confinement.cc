#include "command/confinement.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "base/check.h"
#include "command/command.h"
#include "command/glob.h"
#include "command/request_parser.h"

namespace gimbal {
namespace {

constexpr std::string_view kLimitMark = "#!keys ";

// Takes the text up to the delimiter, and the delimiter too.
std::string_view TakeUntil(char delimiter, std::string_view& text) {
  const std::string_view part = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

}  // namespace

bool MayUseKey(const User& user, std::string_view key, WorkMeter& meter) {
  return !user.IsConfined() ||
         std::ranges::any_of(user.key_patterns, [&](const std::string& pattern) {
           return GlobMatches(pattern, key, meter);
         });
}

Duration HideForeignKeys(const User& user, Reply& reply) {
  if (!reply.Written().starts_with("*2")) return {};
  const std::string whole(reply.Written());
  std::string_view keys = whole;
  // The array's header, and the two lines of the cursor.
  for (int line = 0; line < 3; ++line) TakeUntil('\n', keys);
  const std::string_view start = std::string_view(whole).substr(0, whole.size() - keys.size());
  RequestParser parser;
  CHECK(parser.Parse(keys) == RequestParser::Status::kRequest);
  std::vector<std::string_view> own;
  reply.Discard();
  WorkMeter meter(WorkBudget{});
  try {
    std::ranges::copy_if(parser.args(), std::back_inserter(own),
                         [&](std::string_view key) { return MayUseKey(user, key, meter); });
  } catch (const WorkMeter::Exhausted&) {
    reply.Error(kTooMuchWork);
    return meter.used();
  }
  reply.Raw(start);
  reply.Array(own.size());
  for (const std::string_view key : own) reply.Bulk(key);
  return meter.used();
}

std::string ConfineScript(const User& user, std::string_view script) {
  return fmt::format("{}{}\n{}", kLimitMark, fmt::join(user.key_patterns, " "), script);
}

ConfinedScript ConfinedScript::Of(std::string_view script) {
  std::string_view source = script;
  while (source.starts_with(kLimitMark)) TakeUntil('\n', source);
  return {script.substr(0, script.size() - source.size()), source};
}

bool ConfinedScript::MayUseKey(std::string_view key, WorkMeter& meter) const {
  meter.Charge(std::ssize(limits) * 1ns);
  for (std::string_view lines = limits; !lines.empty();) {
    bool matches = false;
    for (auto line = TakeUntil('\n', lines).substr(kLimitMark.size()); !matches && !line.empty();) {
      matches = GlobMatches(TakeUntil(' ', line), key, meter);
    }
    if (!matches) return false;
  }
  return true;
}

}  // namespace gimbal
