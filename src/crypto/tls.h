#pragma once

// TLS as a filter on bytes, so that each kind of connection keeps its own way of doing I/O. The
// client library includes it, so it uses nothing but OpenSSL.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

struct ssl_st;
struct ssl_session_st;

namespace gimbal {

// Paths of PEM files. A client needs only `ca`.
struct TlsFiles {
  std::string ca;
  std::string certificate;
  std::string key;
};

// One end of one connection.
class TlsSession {
 public:
  using Sink = std::function<void(std::string_view)>;
  using TicketSink = std::function<void(const ssl_session_st*)>;

  // OpenSSL does not say what it has allocated, so these two are estimates from above. The first is
  // for a session that is established and idle, and the second is what it holds beyond that.
  static constexpr size_t kIdleBytes = size_t{20} * 1024;
  size_t BufferBytes() const;

  // Null makes a session that has failed.
  explicit TlsSession(ssl_st* ssl, TicketSink on_ticket = nullptr);

  // Takes off `received` only what belongs to the handshake, and appends the answer to `wire`.
  [[nodiscard]] bool ShakeHands(std::string_view& received, std::string& wire);
  // Takes bytes from the wire, and shows `sink` what they complete. False when it is all over.
  [[nodiscard]] bool Decrypt(std::string_view wire, const Sink& sink);
  // Appends to `wire` what the handshake has to say; once that is over, also all of `plain`, which
  // is then cleared.
  [[nodiscard]] bool Encrypt(std::string& plain, std::string& wire);

  // What tells the other end that nothing has been cut off. Send it last.
  std::string CloseNotify();

  bool Established() const;
  bool WasResumed() const;
  // The host that the client says it has dialled. Empty if it names none.
  std::string DialledHost() const;
  bool HasHandshakeOutput() const { return !pipe_->outgoing.empty(); }
  // The same at both ends only if nobody is in between. Random unless it is Established().
  std::string Binding() const;
  // Why it is over; empty if the other end closed it in good order.
  const std::string& error() const { return error_; }

  // What OpenSSL has in place of a socket.
  struct Pipe {
    std::string_view incoming;
    std::string outgoing;
    TicketSink on_ticket;
    // Keys are derived for each hello and key update, outside any request's meter. So beyond a few,
    // the other end must earn them by the data that it moves, or the session ends.
    static constexpr int64_t kBytesPerKeying = 1024;
    static constexpr int64_t kKeyingCreditMax = 8 * kBytesPerKeying;
    int64_t keying_credit = kKeyingCreditMax;
  };

 private:
  bool MayGoOn(int result);

  std::unique_ptr<Pipe> pipe_ = std::make_unique<Pipe>();
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  std::string error_;
  bool has_received_ = false;
  // The last bytes received did not complete a record of data.
  bool amid_record_ = false;
};

// Loaded certificates. Copies share them, and may be used by different threads.
class TlsContext {
 public:
  // No TLS: it makes null sessions.
  TlsContext() = default;
  // No TLS if no file is named. If one cannot be used, error() says why and every session fails.
  explicit TlsContext(const TlsFiles& files);
  // Always with TLS. If no CA is named, the system's authorities are trusted.
  static TlsContext ForDialling(const TlsFiles& files);

  bool enabled() const { return enabled_; }
  const std::string& error() const { return error_; }

  std::unique_ptr<TlsSession> Accept() const;
  // The same, but a client of TLS 1.3 gets a ticket, with which it can resume until Adopt().
  std::unique_ptr<TlsSession> AcceptClient() const;
  // The other end's certificate must come from the CA and, unless `host` is empty, name it.
  std::unique_ptr<TlsSession> Dial(const std::string& host) const;
  // The same, but it resumes with the last ticket from that host and port, and keeps the next.
  std::unique_ptr<TlsSession> DialOrResume(const std::string& host, uint16_t port) const;

  // From now on, this context and all its copies make sessions with the certificates of `fresh`.
  // Sessions that exist go on. It does nothing unless both have loaded their files.
  void Adopt(const TlsContext& fresh);

 private:
  struct Shared;

  TlsContext(const TlsFiles& files, bool enabled);

  // Null if the files could not be used.
  ssl_st* NewSsl() const;
  ssl_st* NewSslToDial(const std::string& host) const;

  bool enabled_ = false;
  std::shared_ptr<Shared> shared_;
  std::string error_;
};

}  // namespace gimbal
