// Any bytes as a script, and as input to the libraries that scripts call. Each gets one reply, a
// script that fails writes nothing (FakeNode checks that), and none changes what the next one sees.

#include <cstdint>
#include <string>
#include <vector>

#include "command/fake_node.h"
#include "command/script/processor_clock_testing.h"

namespace {

constexpr std::string_view kLibraryCalls = R"(
  local text, pattern = ARGV[1], ARGV[2]
  pcall(function() cmsgpack.pack(cjson.decode(text)) end)
  pcall(function() cjson.encode({cmsgpack.unpack(text)}) end)
  pcall(string.find, text, pattern)
  pcall(string.gsub, text, pattern, text)
  pcall(function() for _ in text:gmatch(pattern) do end end)
  assert(cjson.decode(cjson.encode(text)) == text and cmsgpack.unpack(cmsgpack.pack(text)) == text))";

// These are empty views of the real tables. `next` looks through a view, and cjson does not.
constexpr std::string_view kCountChanges = R"(
  local changes = 0
  for _, shared in ipairs({_G, string, table, math, bit, cjson, cmsgpack, redis, KEYS, ARGV}) do
    if cjson.encode(shared) ~= '{}' then changes = changes + 1 end
  end
  return changes + ('a'):len() - 1)";

constexpr std::string_view kListShared = R"(
  local names = {}
  for _, shared in ipairs({_G, string, table, math, bit, cjson, cmsgpack, redis}) do
    for name, value in pairs(shared) do names[#names + 1] = name .. ' ' .. type(value) end
  end
  table.sort(names)
  return names)";

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  using Request = std::vector<std::string_view>;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const ProcessorClock clock;
  FakeNode node;
  node.script_clock = &clock;
  const std::string shared = node.Run(Request{"eval", kListShared, "0"});
  CHECK(node.Run(Request{"eval", input, "1", "k", "argument"}).ends_with("\r\n"));

  const std::string_view first_line = input.substr(0, input.find('\n'));
  const std::string_view last_line = input.substr(input.rfind('\n') + 1);
  const std::string reply = node.Run(Request{"eval", kLibraryCalls, "0", first_line, last_line});
  CHECK(reply.find("user_script") == std::string::npos);
  CHECK(node.Run(Request{"eval", kCountChanges, "0"}) == ":0\r\n");
  CHECK(shared.starts_with('*') && node.Run(Request{"eval", kListShared, "0"}) == shared);
  return 0;
}
