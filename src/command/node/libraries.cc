#include "command/node/libraries.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

namespace gimbal {

void NoteOpening(const Command& command, Args args, ClientState& client) {
  const std::string_view name = NameOf(command);
  if (name == "hello" || name == "auth" || name == "select" || name == "readonly" ||
      name.starts_with("client|")) {
    return;
  }
  if (args.size() == 1 && args[0] == "info") {
    client.opening = Opening::kReadyCheck;
  } else if (name == "cluster|slots") {
    client.opening = Opening::kMap;
  } else {
    const bool is_lower_case = absl::ascii_islower(args[0].front());
    client.opening = is_lower_case ? Opening::kInLowerCase : Opening::kOther;
  }
}

Library LibraryOf(const ClientState& client) {
  if (client.library_name.empty()) {
    if (client.opening == Opening::kInLowerCase) return Library::kRuby;
    return client.opening == Opening::kReadyCheck ? Library::kIoredis : Library::kOther;
  }
  const auto is = [&](const char* name) {
    return absl::StartsWithIgnoreCase(client.library_name, name);
  };
  if (is("ioredis") || is("iovalkey")) return Library::kIoredis;
  if (is("glide")) return Library::kGlide;
  if (is("redis-py")) return Library::kRedisPy;
  return is("node-redis") ? Library::kNodeRedis : Library::kOther;
}

}  // namespace gimbal
