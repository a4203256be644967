#include "io/etcd/etcd_gateway.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "io/system_clock.h"

namespace gimbal {
namespace {

// Answers each request with the bytes that `answer` gives for its path.
class FakeMember {
 public:
  explicit FakeMember(std::string (*answer)(const std::string& path))
      : thread_([this, answer](const std::stop_token& stop) {
          std::vector<std::jthread> connections;
          for (pollfd ready{listener_.fd(), POLLIN, 0}; !stop.stop_requested();) {
            if (poll(&ready, 1, 10) != 1) continue;
            Socket socket(Descriptor(accept4(listener_.fd(), nullptr, nullptr, SOCK_NONBLOCK)));
            connections.emplace_back(Serve, BlockingStream(std::move(socket), nullptr), answer);
          }
        }) {}

  EtcdCluster cluster() const { return {{{"localhost", listener_.LocalPort()}}}; }

 private:
  static void Serve(BlockingStream stream, std::string (*answer)(const std::string& path)) {
    HttpParser parser(HttpParser::Kind::kRequest, 4096, 4096);
    while (parser.WantsMore() && stream.Receive(SystemClock().Now() + 10s)) {
      parser.Feed(stream.input());
    }
    if (!parser.WantsMore()) std::ignore = stream.Send(answer(parser.Take().path), 10s);
  }

  Socket listener_ = *Socket::Listen({"127.0.0.1", 0});
  std::jthread thread_;
};

// A coordinator that has failed to write reads again before its next try.
TEST(EtcdGateway, QuickReadsDoNotKeepItFromWaitingForSlowWrites) {
  const FakeMember etcd([](const std::string& path) -> std::string {
    if (path == "/write") std::this_thread::sleep_for(150ms);
    return "HTTP/1.1 200 OK\r\n\r\n{\"header\":{}}";
  });
  EtcdGateway gateway(etcd.cluster());
  bool written = false;
  for (int tries = 0; tries < 60 && !written; ++tries) {
    gateway.Call("/read", {}).IgnoreError();
    written = gateway.Call("/write", {}).ok();
  }
  EXPECT_TRUE(written);
}

TEST(EtcdGateway, ARefusalInChunksWithATrailerIsGivenInItsOwnWords) {
  const FakeMember etcd([](const std::string& /*path*/) -> std::string {
    return "HTTP/1.1 429 Too Many Requests\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n"
           "Trailer: Grpc-Trailer-Content-Type\r\n\r\n16\r\n{\"message\":\"no space\"}\r\n0\r\n"
           "Grpc-Trailer-Content-Type: application/grpc\r\n\r\n";
  });
  EtcdGateway gateway(etcd.cluster());
  absl::Status status = absl::UnavailableError("");
  for (int tries = 0; tries < 60 && absl::IsUnavailable(status); ++tries) {
    status = gateway.Call("/write", {}).status();
  }
  EXPECT_EQ(status, absl::FailedPreconditionError("no space"));
}

// A coordinator goes on without etcd's status only if that is refused.
TEST(EtcdGateway, ADeniedPermissionIsARefusalUnderAnyCode) {
  const FakeMember etcd([](const std::string& /*path*/) -> std::string {
    return "HTTP/1.1 500 Internal Server Error\r\n\r\n{\"message\":\"auth: permission denied\"}";
  });
  EtcdGateway gateway(etcd.cluster());
  absl::Status status = absl::UnavailableError("");
  for (int tries = 0; tries < 60 && absl::IsUnavailable(status); ++tries) {
    status = gateway.Call("/status", {}).status();
  }
  EXPECT_EQ(status, absl::FailedPreconditionError("auth: permission denied"));
}

}  // namespace
}  // namespace gimbal
