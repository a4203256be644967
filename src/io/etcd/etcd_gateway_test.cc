#include "io/etcd/etcd_gateway.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include <nlohmann/json.hpp>
#include <thread>

namespace gimbal {
namespace {

// A coordinator that has failed to write reads again before its next try.
TEST(EtcdGateway, QuickReadsDoNotKeepItFromWaitingForSlowWrites) {
  httplib::Server etcd;
  etcd.Post("/read", [](const auto&, auto& response) { response.body = R"({"header":{}})"; });
  etcd.Post("/write", [](const auto&, auto& response) {
    std::this_thread::sleep_for(150ms);
    response.body = R"({"header":{}})";
  });
  const auto port = static_cast<uint16_t>(etcd.bind_to_any_port("127.0.0.1"));
  std::thread serving([&] { etcd.listen_after_bind(); });
  bool written = false;
  {
    EtcdGateway gateway(EtcdCluster{{{"localhost", port}}});
    for (int tries = 0; tries < 60 && !written; ++tries) {
      gateway.Call("/read", {}).IgnoreError();
      written = gateway.Call("/write", {}).ok();
    }
  }
  etcd.stop();
  serving.join();
  EXPECT_TRUE(written);
}

}  // namespace
}  // namespace gimbal
