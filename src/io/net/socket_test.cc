#include "io/net/socket.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(Socket, NobodyElseCanListenOnAPortThatIsBound) {
  Socket bound = *Socket::Bind({"127.0.0.1", 0});
  const absl::StatusOr<Socket> other = Socket::Listen({"127.0.0.1", bound.LocalPort()});
  EXPECT_TRUE(absl::IsAlreadyExists(other.status()));
}

}  // namespace
}  // namespace gimbal
