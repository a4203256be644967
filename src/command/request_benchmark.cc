// What a request costs before it reaches the store: parsing, finding the command, and its slot.

#include <benchmark/benchmark.h>

#include <string>
#include <vector>

#include "command/fake_node.h"

namespace gimbal {
namespace {

void ParseAndResolve(benchmark::State& state, const std::vector<std::string>& words) {
  std::string request;
  Reply encoder(request, Protocol::kResp2);
  encoder.Array(words.size());
  for (const std::string& word : words) encoder.Bulk(word);

  FakeNode node;
  Commands commands(node);
  RequestParser parser;
  std::string out;
  for (auto _ : state) {
    std::string_view input = request;
    parser.Parse(input);
    Args args = parser.args();
    Reply reply(out, Protocol::kResp2);
    benchmark::DoNotOptimize(commands.Resolve(args, node.client, reply));
  }
}

const std::string kKey(20, 'k');
BENCHMARK_CAPTURE(ParseAndResolve, get, {"GET", kKey});
BENCHMARK_CAPTURE(ParseAndResolve, set, {"SET", kKey, std::string(200, 'v')});

}  // namespace
}  // namespace gimbal

BENCHMARK_MAIN();
