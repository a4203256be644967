#include "command/script/script_resolver.h"

#include <memory>
#include <utility>

#include "command/confinement.h"
#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/script/scripts.h"
#include "command/table.h"

namespace gimbal {

const Command* ScriptResolver::Resolve(const Command& command, Args& args, const User* user,
                                       Reply& reply) {
  user_ = user;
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

  // Lines of patterns may stand before a SHA-1 too, since the next node may know its script.
  const auto [limits, source] = ConfinedScript::Of(part[1]);
  if (limits.size() > kScriptBytesMax) return kScriptTooLarge;
  ScriptCache::Source script;
  std::string_view name = part[0];
  if (command.on_slot != handlers::EvalSha) {
    if (source.size() > kScriptBytesMax) return kScriptTooLarge;
    cache_.Add(source, ScriptCache::Origin::kEval);
  } else if (script = cache_.Find(source); script != nullptr) {
    name = command.access == Access::kWrite ? "eval" : "eval_ro";
    if (!limits.empty()) script = std::make_shared<std::string>(std::string(limits) + *script);
  } else if (cache_.WasEverCleared()) {
    // The next node may still know a script that was flushed here, so it gets a name that none has.
    // The request must go on, since a repeat under ONCE finds its outcome there.
    script = std::make_shared<std::string>(std::string(limits) + "flushed");
  }
  if (user_ != nullptr && user_->IsConfined()) {
    script = std::make_shared<std::string>(ConfineScript(*user_, script ? *script : part[1]));
  }
  if (script == nullptr) return {};
  source_bytes_ += script->size();
  if (source_bytes_ > kRequestBytesMax) return kNoRoomForTransaction;
  if (args_.empty()) args_.assign(whole.begin(), whole.end());
  const size_t at = part.data() - whole.data();
  args_[at] = name;
  args_[at + 1] = *script;
  sources_.push_back(std::move(script));
  return {};
}

}  // namespace gimbal
