#include "io/net/socket.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <poll.h>

#include "io/net/resolver.h"
#include "io/net/stream.h"

namespace gimbal {
namespace {

TEST(Socket, NobodyElseCanListenOnAPortThatIsBound) {
  Socket bound = *Socket::Bind({"127.0.0.1", 0});
  const absl::StatusOr<Socket> other = Socket::Listen({"127.0.0.1", bound.LocalPort()});
  EXPECT_TRUE(absl::IsAlreadyExists(other.status()));
}

// Long enough for one probe, which is the least that the kernel can be asked for.
constexpr Duration kSilence = 1s;

struct Connected {
  Connected() {
    const Socket listener = *Socket::Listen({"127.0.0.1", 0});
    client = *Socket::Connect(*Resolver().Find({"127.0.0.1", listener.LocalPort()}));
    Await(listener, POLLIN);
    server = Socket(Descriptor(accept4(listener.fd(), nullptr, nullptr, SOCK_NONBLOCK)));
  }

  static bool Await(const Socket& socket, int16_t events) {
    pollfd wanted{socket.fd(), events, 0};
    return poll(&wanted, 1, 60'000) == 1;
  }

  // Until the client's window is closed, and more waits behind it.
  size_t Fill() {
    size_t sent = 0;
    while (const size_t count = *server.Send(std::string(65536, 'x'))) sent += count;
    return sent;
  }

  bool ClientGets(size_t bytes) {
    std::string buffer(65536, '\0');
    while (bytes > 0 && Await(client, POLLIN)) {
      const std::optional<size_t> count = client.Receive(buffer);
      if (!count) return false;
      bytes -= *count;
    }
    return bytes == 0;
  }

  Socket client{Descriptor()};
  Socket server{Descriptor()};
};

TEST(Socket, ALiveHostIsWaitedForThoughItsProgramReadsNothing) {
  Connected patient;
  Connected strict;
  patient.server.GiveUpAfter(kSilence);
  strict.server.LimitDeliveryTime(3 * kSilence);
  const size_t sent = patient.Fill();
  strict.Fill();
  ASSERT_TRUE(Connected::Await(strict.server, POLLERR));
  EXPECT_TRUE(patient.ClientGets(sent));
}

TEST(Socket, AVanishedHostIsGivenUp) {
  Connected pair;
  pair.server.GiveUpAfter(kSilence);
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog drop_all{1, &drop};
  ASSERT_EQ(setsockopt(pair.client.fd(), SOL_SOCKET, SO_ATTACH_FILTER, &drop_all, sizeof drop_all),
            0);
  ASSERT_TRUE(Connected::Await(pair.server, POLLERR));
  EXPECT_EQ(pair.server.Send("x"), std::nullopt);
}

TEST(Stream, ItHasFinishedOnlyOnceTheKernelHasSentAll) {
  struct : Watcher {
    void OnReady(Readiness ready) override { may_write = ready.write; }
    bool may_write = false;
  } watcher;
  Connected pair;
  const size_t sent = pair.Fill();
  EventLoop loop;
  Stream stream(loop, std::move(pair.server), nullptr, watcher);
  EXPECT_FALSE(stream.FinishSending());
  ASSERT_TRUE(pair.ClientGets(sent));
  loop.Poll(loop.Now() + 60s);
  EXPECT_TRUE(watcher.may_write);
  EXPECT_TRUE(stream.FinishSending());
}

TEST(Stream, DroppingItsOutputAlsoFreesWhatTheSocketHasNotTaken) {
  struct : Watcher {
    void OnReady(Readiness /*ready*/) override {}
  } watcher;
  Connected pair;
  EventLoop loop;
  Stream stream(loop, std::move(pair.server), nullptr, watcher);
  const size_t idle_bytes = stream.MemoryBytes();
  while (!stream.Blocked()) {
    stream.Output().assign(65536, 'x');
    ASSERT_TRUE(stream.Flush());
  }
  stream.Output().assign(65536, 'y');
  stream.DropOutput();
  EXPECT_EQ(stream.MemoryBytes(), idle_bytes);
  EXPECT_EQ(stream.Unsent(), 0);
}

}  // namespace
}  // namespace gimbal
