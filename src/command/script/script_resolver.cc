#include "command/script/script_resolver.h"

#include <utility>

#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/script/scripts.h"
#include "command/table.h"

namespace gimbal {

const Command* ScriptResolver::Resolve(const Command& command, Args& args, Reply& reply) {
  args_.clear();
  sources_.clear();
  source_bytes_ = 0;
  if (const std::string_view error = ResolvePart(command, args, args); !error.empty()) {
    reply.Error(error);
    return nullptr;
  }
  if (args_.empty()) return &command;
  args = args_;
  return FindCommand(args[0]);
}

std::string_view ScriptResolver::ResolvePart(const Command& command, Args part, Args whole) {
  const auto resolve_carried = [&](Args request) {
    return ResolvePart(*FindCommand(request[0]), request, whole);
  };
  if (command.carries == Carries::kOneRequest) return resolve_carried(part.subspan(kOnceWords));
  if (command.carries == Carries::kTransaction) {
    const TransactArguments transact = *TransactArguments::Of(part);
    for (const Args request : transact.requests) {
      if (const std::string_view error = resolve_carried(request); !error.empty()) return error;
    }
  }
  if (command.carries != Carries::kScript) return {};

  if (command.on_slot != handlers::EvalSha) {
    if (part[1].size() > kScriptBytesMax) return kScriptTooLarge;
    cache_.Add(part[1], ScriptCache::Origin::kEval);
  } else if (ScriptCache::Source source = cache_.Find(part[1])) {
    source_bytes_ += source->size();
    if (source_bytes_ > kRequestBytesMax) return kNoRoomForTransaction;
    if (args_.empty()) args_.assign(whole.begin(), whole.end());
    const size_t at = part.data() - whole.data();
    args_[at] = command.access == Access::kWrite ? "eval" : "eval_ro";
    args_[at + 1] = *source;
    sources_.push_back(std::move(source));
  }
  return {};
}

}  // namespace gimbal
