#include "io/etcd/etcd_gateway.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <poll.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>

#include "io/etcd/etcd_store.h"
#include "io/system_clock.h"

static std::atomic<int> look_ups_of_the_spare = 0;

extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  if (host != nullptr && std::string_view(host) == "spare.test") {
    ++look_ups_of_the_spare;
    host = "127.0.0.1";
  }
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return real(host, port, hints, found);
}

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

// The name server may be lost together with the member that is in use.
TEST(EtcdGateway, ItLooksUpAMemberBeforeItNeedsIt) {
  const FakeMember etcd([](const std::string& /*path*/) -> std::string {
    return "HTTP/1.1 200 OK\r\n\r\n{\"header\":{}}";
  });
  EtcdCluster cluster = etcd.cluster();
  cluster.members.push_back({"spare.test", cluster.members.front().port});
  look_ups_of_the_spare = 0;
  EtcdGateway gateway(cluster);
  gateway.Call("/read", {}).IgnoreError();
  for (int ms = 0; ms < 20'000 && look_ups_of_the_spare == 0; ++ms) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_GT(look_ups_of_the_spare, 0);
}

TEST(EtcdGateway, AMembersStatusDoesNotEndAnElection) {
  static std::atomic<int> term;
  const FakeMember etcd([](const std::string& path) -> std::string {
    if (term == 0 && path != kEtcdStatusPath) return "HTTP/1.1 503 Unavailable\r\n\r\n";
    return "HTTP/1.1 200 OK\r\n\r\n"
           R"({"header":{"raft_term":")" +
           std::to_string(std::max(1, term.load())) + "\"}}";
  });
  EtcdGateway gateway(etcd.cluster());
  // On a busy machine any of the calls may time out.
  const auto is_answered = [&](const char* path) {
    for (int tries = 0; tries < 200; ++tries) {
      if (gateway.Call(path, {}).ok()) return true;
    }
    return false;
  };
  term = 1;
  ASSERT_TRUE(is_answered("/read"));
  term = 0;
  ASSERT_FALSE(gateway.Call("/read", {}).ok());
  std::this_thread::sleep_for(1s);
  ASSERT_TRUE(is_answered(kEtcdStatusPath));
  term = 2;
  ASSERT_TRUE(is_answered("/read"));
  EXPECT_EQ(gateway.counts().slow_elections, 1);
}

TEST(EtcdStore, ACommitAfterAFailureFindsOutThatEtcdWasRestored) {
  static std::atomic<int> log_index;
  const FakeMember etcd([](const std::string& /*path*/) -> std::string {
    if (log_index == 0) return "HTTP/1.1 503 Unavailable\r\n\r\n";
    return "HTTP/1.1 200 OK\r\n\r\n"
           R"({"header":{"revision":"500"},"succeeded":true,"raftIndex":")" +
           std::to_string(log_index) + "\"}";
  });
  EventLoop loop;
  EtcdStore store(loop, etcd.cluster());
  const auto commits = [&] {
    std::optional<TxnOutcome> outcome;
    store.Commit({.guard = {"head"}}, [&](TxnOutcome told) { outcome = told; });
    while (!outcome) loop.Poll(SystemClock().Now() + 10ms);
    return outcome == TxnOutcome::kCommitted;
  };
  for (const int index : {503, 4}) {
    log_index = 0;
    ASSERT_FALSE(commits());
    log_index = index;
    // On a busy machine any of the calls may time out.
    const LogLead expected{index - 500, index - 500};
    for (int tries = 0; tries < 200 && store.LastLogLead() != expected; ++tries) commits();
    EXPECT_EQ(store.LastLogLead(), expected);
  }
}

}  // namespace
}  // namespace gimbal
