#include "crypto/tls.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "crypto/secrets.h"
#include "crypto/self_signed.h"

namespace gimbal {
namespace {

constexpr int kUnknown = 0x7F7F;
constexpr int kX25519 = 29;
constexpr int kFfdhe8192 = 260;

std::string Number(size_t value, int bytes = 2) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> (8 * bytes));
  return text;
}

std::string Sized(const std::string& text, int bytes = 2) {
  return Number(text.size(), bytes) + text;
}

// Numbers that mean nothing, and then one that does.
std::string List(size_t padding, int last) {
  std::string list;
  while (padding-- > 0) list += Number(kUnknown);
  return Sized(list + Number(last));
}

// A ClientHello of TLS 1.3, with so much padding in each of its lists.
struct ClientHello {
  size_t ciphers = 0;
  size_t groups = 0;
  size_t signatures = 0;
  size_t certificate_signatures = 0;
  int group = kX25519;
  size_t share_bytes = 32;

  std::string Record() const {
    const auto extension = [](int type, const std::string& data) {
      return Number(type) + Sized(data);
    };
    const std::string extensions =
        extension(43, Sized(Number(0x0304), 1)) + extension(10, List(groups, group)) +
        extension(13, List(signatures, 0x0403)) +
        extension(50, List(certificate_signatures, 0x0403)) +
        extension(51, Sized(Number(group) + Sized(std::string(share_bytes, '\x09'))));
    const std::string body = Number(0x0303) + std::string(32, 'r') + Sized("", 1) +
                             List(ciphers, 0x1301) + Sized({'\0'}, 1) + Sized(extensions);
    return "\x16\x03\x01" + Sized("\x01" + Sized(body, 3));
  }
};

class TlsTest : public testing::Test {
 protected:
  TlsTest() {
    const SelfSigned made = SelfSigned::For("127.0.0.1");
    std::ofstream(path_) << made.certificate << made.key;
  }
  ~TlsTest() override { std::filesystem::remove(path_); }

  bool IsAnswered(const ClientHello& hello) const {
    const TlsContext context({.certificate = path_, .key = path_});
    return context.Accept()->Decrypt(hello.Record(), [](std::string_view) {});
  }

  // How many key updates a server takes, up to 100, with so much data after each.
  int KeyUpdatesTaken(size_t data_bytes) const {
    const auto server = TlsContext({.certificate = path_, .key = path_}).AcceptClient();
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    SSL* ssl = SSL_new(context);
    SSL_CTX_free(context);
    SSL_set_connect_state(ssl);
    TlsSession client(ssl);
    const auto pass = [](TlsSession& from, TlsSession& to, std::string data) {
      std::string wire;
      return from.Encrypt(data, wire) && to.Decrypt(wire, [](std::string_view) {});
    };
    for (int i = 0; i < 2; ++i) EXPECT_TRUE(pass(client, *server, "") && pass(*server, client, ""));
    int taken = 0;
    for (; taken < 100; ++taken) {
      EXPECT_EQ(SSL_key_update(ssl, SSL_KEY_UPDATE_REQUESTED), 1);
      if (!pass(client, *server, std::string(data_bytes, 'x'))) break;
    }
    return taken;
  }

 private:
  const std::string path_ = testing::TempDir() + "tls_test." + std::to_string(getpid());
};

TEST_F(TlsTest, AHelloWithALongListIsRefused) {
  EXPECT_TRUE(IsAnswered({200, 50, 50, 50}));
  EXPECT_FALSE(IsAnswered({.ciphers = 1000}));
  EXPECT_FALSE(IsAnswered({.groups = 1000}));
  EXPECT_FALSE(IsAnswered({.signatures = 1000}));
  EXPECT_FALSE(IsAnswered({.certificate_signatures = 1000}));
}

TEST_F(TlsTest, ACostlyGroupIsRefused) {
  EXPECT_FALSE(IsAnswered({.group = kFfdhe8192, .share_bytes = 1024}));
}

TEST_F(TlsTest, KeyUpdatesMustBeEarnedByData) {
  EXPECT_EQ(KeyUpdatesTaken(1), 7);
  EXPECT_EQ(KeyUpdatesTaken(1024), 100);
}

TEST(SecretsMatch, OnlyIfAllOfThemDo) {
  for (const size_t bytes : {0, 20, 255, 256, 1000}) {
    const std::string secret(bytes, 's');
    EXPECT_TRUE(SecretsMatch(secret, secret));
    EXPECT_FALSE(SecretsMatch(secret + "s", secret));
    EXPECT_FALSE(SecretsMatch(secret + std::string(5000, 's'), secret));
    EXPECT_FALSE(SecretsMatch(secret, secret + "s"));
  }
}

}  // namespace
}  // namespace gimbal
