#include "command/node/libraries.h"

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
    client.opening = Opening::kOther;
  }
}

Library LibraryOf(const ClientState& client) {
  if (client.library_name.empty()) {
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
