// Real threads and sockets, for ThreadSanitizer.

#include "node/server/handshaker.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <future>
#include <string>
#include <thread>
#include <vector>

#include "crypto/self_signed.h"
#include "store/memory/memory_pool.h"

namespace gimbal {
namespace {

void Await(const Socket& socket, int16_t event) {
  pollfd wanted{.fd = socket.fd(), .events = event};
  ASSERT_EQ(poll(&wanted, 1, 60'000), 1);
}

TlsContext NewCertificate() {
  const std::string path = testing::TempDir() + "handshaker_test." + std::to_string(getpid());
  const SelfSigned made = SelfSigned::For("127.0.0.1");
  std::ofstream(path) << made.certificate << made.key;
  TlsContext context({.ca = path, .certificate = path, .key = path});
  std::filesystem::remove(path);
  return context;
}

void Send(Newcomer& end, std::string plain = "") {
  std::string wire;
  ASSERT_TRUE(end.tls->Encrypt(plain, wire));
  Await(end.socket, POLLOUT);
  ASSERT_EQ(end.socket.Send(wire), wire.size());
}

std::string Receive(Newcomer& end) {
  Await(end.socket, POLLIN);
  std::array<char, 8192> wire{};
  const size_t count = end.socket.Receive(wire).value_or(0);
  std::string plain;
  EXPECT_TRUE(
      end.tls->Decrypt({wire.data(), count}, [&](std::string_view more) { plain += more; }));
  return plain;
}

class HandshakerTest : public testing::Test {
 protected:
  struct Call {
    Newcomer client;
    // It has the hello.
    Socket accepted;
  };

  Call Dial() {
    const Endpoint server{"127.0.0.1", listener_.LocalPort()};
    Newcomer client{*Socket::Connect(*Address::FromNumeric(server)),
                    tls_.DialOrResume(server.host, server.port)};
    Send(client);
    Await(listener_, POLLIN);
    Socket accepted(
        Descriptor(accept4(listener_.fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
    Await(accepted, POLLIN);
    return {std::move(client), std::move(accepted)};
  }

  // Its request leaves in one packet with the end of the handshake. It then breaks the connection.
  void Converse() {
    Call call = Dial();
    auto taken = std::make_shared<std::promise<Newcomer>>();
    std::future<Newcomer> taking = taken->get_future();
    handshaker_.Add(std::move(call.accepted),
                    [taken](Newcomer one) { taken->set_value(std::move(one)); });
    Receive(call.client);
    Send(call.client, "ping");
    ASSERT_EQ(taking.wait_for(60s), std::future_status::ready);
    Newcomer server = taking.get();
    EXPECT_EQ(Receive(server), "ping");
    Send(server, "pong");
    std::string answer = Receive(call.client);
    if (answer.empty()) answer = Receive(call.client);  // That was only the ticket.
    EXPECT_EQ(answer, "pong");
  }

  // The thread finds all that `add` gives it at once.
  void WhileItIsHeld(const std::function<void()>& add) {
    auto held = std::make_shared<std::promise<void>>();
    std::future<void> holding = held->get_future();
    std::promise<void> release;
    Call call = Dial();
    handshaker_.Add(std::move(call.accepted),
                    [held, released = release.get_future().share()](const Newcomer&) {
                      held->set_value();
                      released.wait();
                    });
    Receive(call.client);
    Send(call.client);
    ASSERT_EQ(holding.wait_for(60s), std::future_status::ready);
    add();
    release.set_value();
  }

  TlsContext tls_ = NewCertificate();
  Socket listener_ = *Socket::Listen({"127.0.0.1", 0});
  MemoryPool pool_{size_t{1} << 30, MemoryPool::Backing::kMapped};
  Handshaker handshaker_{tls_, 1, pool_};
};

TEST_F(HandshakerTest, AClientWhoseConnectionBrokeResumes) {
  for (int i = 0; i < 3; ++i) Converse();
  EXPECT_EQ(handshaker_.counts().full, 1);
  EXPECT_EQ(handshaker_.counts().resumed, 2);
}

TEST_F(HandshakerTest, TheNewestIsAnsweredFirstAndOneThatHasLeftNotAtAll) {
  Call oldest = Dial();
  oldest.client.socket.EndOutput();
  Await(oldest.accepted, POLLRDHUP);
  std::vector<Call> newer;
  while (newer.size() < 8) newer.push_back(Dial());
  WhileItIsHeld([&] {
    handshaker_.Add(std::move(oldest.accepted), [](const Newcomer&) {});
    for (Call& call : newer) handshaker_.Add(std::move(call.accepted), [](const Newcomer&) {});
  });

  std::array<char, 1> byte{};
  Await(oldest.client.socket, POLLIN);
  EXPECT_EQ(oldest.client.socket.Peek(byte), std::nullopt);
  EXPECT_EQ(handshaker_.counts().answered, 1 + newer.size());
  EXPECT_EQ(handshaker_.counts().unfinished, 1);
}

}  // namespace
}  // namespace gimbal
