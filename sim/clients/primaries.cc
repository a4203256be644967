#include "sim/clients/primaries.h"

#include <set>

#include "client/resp_reader.h"

namespace gimbal::sim {

void LoadPrimaries(World& world, Client& client, Address from,
                   const std::function<void(std::vector<Address>)>& done) {
  const auto on_reply = [&world, done](std::optional<std::string_view> reply) {
    RespValue ranges;
    if (reply) ReadResp(*reply, ranges);
    std::set<Address> distinct;
    for (const RespValue& range : ranges.elements) {
      const std::vector<RespValue>& primary = range.elements.at(2).elements;
      distinct.insert(*RedirectIn(
          fmt::format("-MOVED 0 {}:{}\r\n", primary.at(0).text, primary.at(1).integer)));
    }
    std::vector<Address> primaries(distinct.begin(), distinct.end());
    world.random.Shuffle(primaries);
    done(std::move(primaries));
  };
  if (!client.CallAlone(from, false, Command{"CLUSTER", "SLOTS"}, on_reply)) done({});
}

}  // namespace gimbal::sim
