#include "io/peer/handshake.h"

#include <gtest/gtest.h>

#include "io/peer/frame.h"

namespace gimbal {
namespace {

std::string_view Payload(std::string_view frame) { return frame.substr(kFrameHeaderBytes); }

struct Conversation {
  Conversation(const std::string& dialer_secret, const std::string& answerer_secret)
      : dialer(dialer_secret, {}, hello), answerer(answerer_secret) {}

  bool Run(std::string_view dialer_binding = "", std::string_view answerer_binding = "") {
    std::string nothing;
    return answerer.Take(Payload(hello), answerer_binding, answer) &&
           dialer.Take(Payload(answer), dialer_binding, proof) &&
           answerer.Take(Payload(proof), answerer_binding, nothing);
  }

  std::string hello, answer, proof;
  Handshake dialer, answerer;
};

TEST(Handshake, NothingIsSentUntilBothHaveProvedTheSecret) {
  Conversation talk("secret", "secret");
  EXPECT_FALSE(talk.dialer.MaySend() || talk.answerer.MaySend());
  EXPECT_TRUE(talk.Run());
  EXPECT_TRUE(talk.dialer.done() && talk.answerer.done());
}

TEST(Handshake, RefusesAnotherSecretOrNone) {
  for (const auto& [dialer, answerer] : {std::pair("a", "b"), {"", "b"}, {"a", ""}}) {
    Conversation talk(dialer, answerer);
    EXPECT_FALSE(talk.Run());
    EXPECT_FALSE(talk.dialer.done() || talk.answerer.done());
  }
}

TEST(Handshake, RefusesARelayBetweenTwoTlsConnections) {
  EXPECT_FALSE(Conversation("secret", "secret").Run("one", "another"));
}

TEST(Handshake, RefusesWhatIsReplayedOrReflected) {
  Conversation recorded("secret", "secret");
  ASSERT_TRUE(recorded.Run());
  std::string out;
  EXPECT_FALSE(Conversation("secret", "secret").dialer.Take(Payload(recorded.answer), "", out));

  for (const bool reflect : {false, true}) {
    Handshake victim("secret");
    std::string answer;
    ASSERT_TRUE(victim.Take(Payload(recorded.hello), "", answer));
    const std::string own_signature = answer.substr(answer.size() - Payload(recorded.proof).size());
    EXPECT_FALSE(victim.Take(reflect ? own_signature : Payload(recorded.proof), "", out));
  }
}

}  // namespace
}  // namespace gimbal
