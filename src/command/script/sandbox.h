#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <lua.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "base/time.h"
#include "command/confinement.h"
#include "command/reply.h"
#include "tablet/transaction.h"
#include "tablet/work_meter.h"

namespace gimbal::script {

// All that a script may keep alive, and its largest string or table.
inline constexpr size_t kHeapBytesMax = size_t{16} << 20;
inline constexpr size_t kBlockBytesMax = size_t{3} << 20;

// What one run of a script may use.
struct Environment {
  WorkMeter& meter;
  const Clock& clock;
  // Null for a script that names no key.
  Transaction* transaction = nullptr;
  Slot slot = 0;
  bool may_write = false;
  // What TIME gives without a transaction.
  WallMs time = 0;
  ConfinedScript script;
};

// A Lua state in which scripts run one at a time. See journal/scripts.md.
//
// - A script leaves nothing that a later one can see: every table that scripts share is read-only.
//   Only compiled scripts are kept, to save time.
// - Every instruction, call and library loop is charged to the run's meter. One Lua instruction can
//   take milliseconds on a long string, which no estimate can foresee, so the meter is also charged
//   the thread's processor time wherever that is more.
// - A script cannot catch the end of its time or memory.
//
// Lua is linked in its C++ form, so its errors are exceptions and run destructors. It catches every
// exception in its protected calls, whose callers must pass the status to RethrowIfFatal().
class Sandbox {
 public:
  Sandbox();
  ~Sandbox();
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;

  static Sandbox& Of(lua_State* lua);

  // Compiles `source`, and calls `use` with the compiled function on the stack. Returns the text of
  // the error reply if either fails. Throws WorkMeter::Exhausted.
  std::optional<std::string> Run(std::string_view source, const Environment& environment,
                                 absl::FunctionRef<void(lua_State*)> use);

  // It holds enough compiled scripts and garbage that it should be replaced by a new one.
  bool IsBloated() const;

  // The rest is for library functions, during Run().
  const Environment& environment() const { return *environment_; }
  void Charge(Duration estimate) {
    environment_->meter.Charge(estimate);
    if (environment_->meter.used() >= next_clock_check_at_) CheckClock();
  }
  void ChargeBytes(size_t bytes) { Charge(static_cast<int64_t>(bytes) * 1ns); }
  // For text that a library function gathers outside Lua's heap.
  void Append(std::string_view more, std::string& text);
  // Returns only if the status of a protected call is success or an error that scripts may catch.
  void RethrowIfFatal(int status);
  // Moves the top of the stack to a global, which scripts can read but not change.
  void SetGlobal(const char* name);

  // The state of math.random, which each run begins anew.
  uint64_t random_state = 0;
  // From redis.setresp(), likewise.
  Protocol protocol = Protocol::kResp2;
  // One of its commands that write has changed something, likewise.
  bool has_written = false;

 private:
  struct OutOfMemory {};

  static void* Allocate(void* self, void* block, size_t old_bytes, size_t new_bytes);
  static void OnHook(lua_State* lua, lua_Debug* event);
  static int OnError(lua_State* lua);

  bool MayGrow(size_t old_bytes, size_t new_bytes);
  void CountBlock(size_t bytes, int change);
  void SetHook();
  // Ends the run if too much is left.
  void CollectGarbage();
  // Charges the processor time if that is due.
  void CheckClock();
  void ChargeProcessorTime();
  // Returns false, with the error on the stack, if the source is not a valid script.
  bool PushCompiled(std::string_view source);
  std::string DescribeError(std::string_view source);

  size_t heap_bytes_ = 0;
  // The number of live blocks by the bit width of their size, for the large ones.
  std::array<int, 32> large_blocks_{};
  int instructions_per_hook_ = 0;
  lua_State* lua_ = nullptr;
  // These are places in Lua's registry.
  int globals_ = 0;
  absl::flat_hash_map<std::string, int> compiled_;
  size_t source_bytes_ = 0;
  uint64_t runs_ = 0;

  // These belong to the present run.
  const Environment* environment_ = nullptr;
  Duration next_clock_check_at_{};
  Instant next_processor_check_at_;
  // The thread's processor time at which the meter would have read zero.
  Duration processor_origin_{};
  bool out_of_memory_ = false;
  int error_line_ = 0;
};

// The string at that place of the stack, or of an argument. The first takes only a string or
// number.
std::string_view TextAt(lua_State* lua, int index);
std::string_view TextArgument(lua_State* lua, int index);
inline void PushText(lua_State* lua, std::string_view text) {
  lua_pushlstring(lua, text.data(), text.size());
}

// Pushes the field, without metamethods. Returns its type.
int PushField(lua_State* lua, int table, const char* name);

// Replaces the table on top of the stack with a view through which it can only be read. The view is
// an empty table, so any function that writes without metamethods must ask RefuseIfReadOnly().
void MakeReadOnly(lua_State* lua);
void RefuseIfReadOnly(lua_State* lua, int index);
// If that argument is such a view, replaces it with its table, which must not reach the script.
void SeeThroughIfReadOnly(lua_State* lua, int argument);

}  // namespace gimbal::script
