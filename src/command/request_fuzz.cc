// Any bytes from a client: they parse the same however they are cut, and whatever they ask for,
// each request gets a reply and a failed command writes nothing (FakeNode checks that).

#include <cstdint>
#include <string>
#include <vector>

#include "command/fake_node.h"
#include "command/script/processor_clock_testing.h"

namespace gimbal {
namespace {

using Requests = std::vector<std::vector<std::string>>;

Requests ParseInPieces(std::string_view input, size_t step) {
  RequestParser parser;
  Requests requests;
  size_t taken = 0;
  for (size_t arrived = step; arrived < input.size() + step; arrived += step) {
    const std::string moved(input.substr(taken, arrived - taken));
    std::string_view rest = moved;
    RequestParser::Status status{};
    while ((status = parser.Parse(rest)) == RequestParser::Status::kRequest) {
      requests.emplace_back(parser.args().begin(), parser.args().end());
    }
    if (status == RequestParser::Status::kError) break;
    taken += moved.size() - rest.size();
  }
  return requests;
}

}  // namespace
}  // namespace gimbal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const Requests requests = ParseInPieces(input, size + 1);
  CHECK(requests == ParseInPieces(input, 1 + size % 7));

  const ProcessorClock clock;
  FakeNode node;
  node.script_clock = &clock;
  for (const std::vector<std::string>& request : requests) {
    const std::vector<std::string_view> args(request.begin(), request.end());
    CHECK(args.empty() || node.Run(args).ends_with("\r\n"));
    node.now += 100;
  }
  return 0;
}
