#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

namespace gimbal {

inline constexpr size_t kScriptBytesMax = size_t{64} * 1024;

// The sources of scripts, by their SHA-1, for EVALSHA. Any thread may use it.
//
// Each origin has a budget of its own, beyond which the least recently used script is forgotten. So
// a program that sends a new EVAL for every request does not push out what others have loaded.
class ScriptCache {
 public:
  enum class Origin : uint8_t { kEval, kLoad };
  using Source = std::shared_ptr<const std::string>;

  static constexpr size_t kBytesPerOriginMax = size_t{1} << 20;

  // Returns its SHA-1.
  std::string Add(std::string_view source, Origin origin);
  // Takes the digits in either case. Null if there is no such script.
  Source Find(std::string_view sha);
  void Clear();
  bool WasEverCleared();

 private:
  struct Script {
    std::string sha;
    Source source;
    Origin origin;
  };
  struct Scripts {
    // The most recently used comes first.
    std::list<Script> by_use;
    size_t bytes = 0;
  };
  using Place = std::list<Script>::iterator;

  static size_t BytesOf(const Script& script);
  Scripts& ScriptsOf(Origin origin) { return origins_[static_cast<size_t>(origin)]; }
  void NoteUse(Place place);
  void Remove(Place place);

  std::mutex mutex_;
  std::array<Scripts, 2> origins_;
  absl::flat_hash_map<std::string, Place> by_sha_;
  bool was_cleared_ = false;
};

}  // namespace gimbal
