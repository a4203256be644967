#include "node/http/http_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <future>
#include <string>
#include <vector>

#include "io/net/blocking_stream.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

using testing::StartsWith;

// One thread, with a small stack.
class HttpServerTest : public testing::Test {
 protected:
  HttpServerTest() {
    http_->routes().Add("GET", "/(.*)", [](const auto&, const auto&) { return HttpMessage{}; });
    http_->routes().Add("POST", "/echo", [](const HttpMessage& request, const auto&) {
      return HttpMessage{.body = request.body};
    });
    http_->routes().Add("POST", "/hold", [this](const auto&, const auto&) {
      holding_.set_value();
      release_.get_future().wait();
      return HttpMessage{};
    });
    pthread_attr_t usual;
    pthread_attr_t small;
    pthread_getattr_default_np(&usual);
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, size_t{2} << 20);
    pthread_setattr_default_np(&small);
    http_->Start();
    pthread_setattr_default_np(&usual);
  }

  BlockingStream Send(const std::string& request) const {
    BlockingStream stream(*Socket::Connect(*Address::FromNumeric({"127.0.0.1", port_})), nullptr);
    EXPECT_TRUE(stream.Send(request, 60s));
    return stream;
  }

  // All that comes until the server closes the connection.
  static std::string Answer(BlockingStream stream) {
    const Instant deadline = SystemClock().Now() + 20s;
    while (stream.Receive(deadline)) {
    }
    EXPECT_LT(SystemClock().Now() + 1s, deadline) << "the connection was left open";
    return stream.input();
  }

  std::promise<void> holding_;
  std::promise<void> release_;
  const uint16_t port_ = Socket::Listen({"127.0.0.1", 0})->LocalPort();
  const std::unique_ptr<HttpServer> http_ = *HttpServer::Listen({}, port_, 1);
};

TEST_F(HttpServerTest, NoPartOfARequestReachesUnboundedRecursion) {
  std::string ranges = "Range: bytes=-";
  while (ranges.size() < 8100) ranges += ",-";
  EXPECT_THAT(Answer(Send("GET / HTTP/1.1\r\n" + ranges + "\r\n\r\n")), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(Answer(Send("GET / HTTP/1.1\r\nHost: a\n" + ranges + "\r\n\r\n")),
              StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(Answer(Send("GET /" + std::string(8100, 'a') + " HTTP/1.1\r\n\r\n")),
              StartsWith("HTTP/1.1 414"));
}

TEST_F(HttpServerTest, ABodyReachesItsRouteAsItWasSent) {
  for (const std::string header :
       {"Content-Encoding: gzip", "Content-Type: multipart/form-data; boundary=b"}) {
    EXPECT_THAT(
        Answer(Send("POST /echo HTTP/1.1\r\nContent-Length: 4\r\n" + header + "\r\n\r\nbody")),
        testing::EndsWith("\r\n\r\nbody"));
  }
}

TEST_F(HttpServerTest, ABodyMayComeInChunksAndOneThatIsTooLongIsRefusedAtOnce) {
  EXPECT_THAT(Answer(Send("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                          "2\r\nbo\r\n2\r\ndy\r\n0\r\n\r\n")),
              testing::EndsWith("\r\n\r\nbody"));
  EXPECT_THAT(Answer(Send("POST /echo HTTP/1.1\r\nContent-Length: 65537\r\n\r\n")),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, WhenTooManyConnectionsWaitTheOldestIsClosed) {
  const BlockingStream held = Send("POST /hold HTTP/1.1\r\nContent-Length: 0\r\n\r\n");
  holding_.get_future().wait();
  std::vector<BlockingStream> waiting;
  while (waiting.size() <= HttpServer::kWaitingMax)
    waiting.push_back(Send("GET / HTTP/1.1\r\n\r\n"));
  EXPECT_EQ(Answer(std::move(waiting.front())), "");
  release_.set_value();
  EXPECT_THAT(Answer(std::move(waiting[1])), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, AConnectionThatHasNotSentItsHeadTakesNoThread) {
  BlockingStream slow = Send("GET / HT");
  for (int i = 0; i < 3; ++i) {
    EXPECT_THAT(Answer(Send("GET / HTTP/1.1\r\n\r\n")), StartsWith("HTTP/1.1 200"));
  }
  // Had they waited for it to be given up, it would be closed by now.
  ASSERT_TRUE(slow.Send("TP/1.1\r\n\r\n", 60s));
  EXPECT_THAT(Answer(std::move(slow)), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(Answer(Send("GET / HT")), "");
}

TEST_F(HttpServerTest, AConnectionThatHasNotSentItsBodyTakesNoThread) {
  BlockingStream slow = Send("POST /echo HTTP/1.1\r\nContent-Length: 4\r\n\r\nab");
  EXPECT_THAT(Answer(Send("GET / HTTP/1.1\r\n\r\n")), StartsWith("HTTP/1.1 200"));
  ASSERT_TRUE(slow.Send("cd", 60s));
  EXPECT_THAT(Answer(std::move(slow)), testing::EndsWith("abcd"));
}

}  // namespace
}  // namespace gimbal
