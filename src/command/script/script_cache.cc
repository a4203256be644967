#include "command/script/script_cache.h"

#include <absl/strings/ascii.h>

#include <iterator>

#include "crypto/secrets.h"

namespace gimbal {

size_t ScriptCache::BytesOf(const Script& script) {
  constexpr size_t kOverheadBytes = 320;
  return script.source->size() + kOverheadBytes;
}

std::string ScriptCache::Add(std::string_view source, Origin origin) {
  std::string sha = Sha1InHex(source);
  const std::scoped_lock lock(mutex_);
  if (const auto found = by_sha_.find(sha); found != by_sha_.end()) {
    if (found->second->origin >= origin) {
      NoteUse(found->second);
      return sha;
    }
    Remove(found->second);
  }
  Scripts& scripts = ScriptsOf(origin);
  scripts.by_use.push_front({sha, std::make_shared<const std::string>(source), origin});
  scripts.bytes += BytesOf(scripts.by_use.front());
  by_sha_.emplace(sha, scripts.by_use.begin());
  while (scripts.bytes > kBytesPerOriginMax) Remove(std::prev(scripts.by_use.end()));
  return sha;
}

ScriptCache::Source ScriptCache::Find(std::string_view sha) {
  constexpr size_t kShaDigits = 40;
  if (sha.size() != kShaDigits) return nullptr;
  const std::string lower = absl::AsciiStrToLower({sha.data(), sha.size()});
  const std::scoped_lock lock(mutex_);
  const auto found = by_sha_.find(lower);
  if (found == by_sha_.end()) return nullptr;
  NoteUse(found->second);
  return found->second->source;
}

void ScriptCache::Clear() {
  const std::scoped_lock lock(mutex_);
  by_sha_.clear();
  origins_ = {};
  was_cleared_ = true;
}

bool ScriptCache::WasEverCleared() {
  const std::scoped_lock lock(mutex_);
  return was_cleared_;
}

void ScriptCache::NoteUse(Place place) {
  std::list<Script>& by_use = ScriptsOf(place->origin).by_use;
  by_use.splice(by_use.begin(), by_use, place);
}

void ScriptCache::Remove(Place place) {
  Scripts& scripts = ScriptsOf(place->origin);
  scripts.bytes -= BytesOf(*place);
  by_sha_.erase(place->sha);
  scripts.by_use.erase(place);
}

}  // namespace gimbal
