#include "crypto/tls.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <mutex>
#include <system_error>
#include <utility>

namespace gimbal {
namespace {

// The most that TLS allows. A ticket is given when a connection begins, and needed when it ends.
constexpr int kTicketSeconds = 7 * 24 * 3600;
// Several for each server of the largest cluster.
constexpr size_t kTicketsMax = 4096;

std::string TakeLibraryError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

TlsSession::Pipe& PipeOf(BIO* bio) { return *static_cast<TlsSession::Pipe*>(BIO_get_data(bio)); }

// OpenSSL's own memory BIOs would copy the input, and keep their largest size for ever.
const BIO_METHOD* PipeMethod() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "pipe");
    BIO_meth_set_read(made, [](BIO* bio, char* into, int size) {
      std::string_view& incoming = PipeOf(bio).incoming;
      const size_t count = PipeOf(bio).keying_credit < 0 ? 0 : incoming.copy(into, size);
      incoming.remove_prefix(count);
      BIO_clear_retry_flags(bio);
      if (count == 0) BIO_set_retry_read(bio);
      return count == 0 ? -1 : static_cast<int>(count);
    });
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      PipeOf(bio).outgoing.append(bytes, size);
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, int64_t, void*) {
      return int64_t{command == BIO_CTRL_FLUSH ? 1 : 0};
    });
    return made;
  }();
  return method;
}

bool IsNumeric(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

// Only the certificate's alternative names count, and never its common name.
bool DemandName(X509_VERIFY_PARAM* checks, const std::string& host) {
  if (IsNumeric(host)) return X509_VERIFY_PARAM_set1_ip_asc(checks, host.c_str()) == 1;
  X509_VERIFY_PARAM_set_hostflags(checks, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  return X509_VERIFY_PARAM_set1_host(checks, host.data(), host.size()) == 1;
}

bool ExpectHost(SSL* ssl, const std::string& host) {
  return DemandName(SSL_get0_param(ssl), host) &&
         (IsNumeric(host) || SSL_set_tlsext_host_name(ssl, host.c_str()) == 1);
}

// OpenSSL would do so in whichever handshakes come first, and orders those threads with atomics
// that ThreadSanitizer cannot see.
void ParseExtensionsOfTheTrusted(SSL_CTX* context) {
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int i = 0; i < sk_X509_OBJECT_num(objects); ++i) {
    X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, i));
    if (certificate != nullptr) X509_check_purpose(certificate, -1, 0);
  }
}

size_t ExtensionBytes(SSL* ssl, unsigned type) {
  const unsigned char* bytes = nullptr;
  size_t size = 0;
  return SSL_client_hello_get0_ext(ssl, type, &bytes, &size) == 1 ? size : 0;
}

// OpenSSL compares the lists of a client's hello with each other, in quadratic time, and that comes
// before anybody has logged in. So this looks at their lengths first.
int RefuseLongHello(SSL* ssl, int* alert) {
  // Of a list of two-byte numbers. Real clients name fewer than 200 ciphers, and far fewer groups.
  constexpr size_t kListBytesMax = 2 * 256;
  // Room for several post-quantum key shares.
  constexpr size_t kExtensionBytesMax = 8192;
  const unsigned char* ciphers = nullptr;
  bool fits = SSL_client_hello_get0_ciphers(ssl, &ciphers) <= kListBytesMax;
  for (const unsigned type : {TLSEXT_TYPE_supported_groups, TLSEXT_TYPE_signature_algorithms,
                              TLSEXT_TYPE_signature_algorithms_cert}) {
    fits &= ExtensionBytes(ssl, type) <= kListBytesMax;
  }
  for (const unsigned type : {TLSEXT_TYPE_key_share, TLSEXT_TYPE_psk, TLSEXT_TYPE_status_request}) {
    fits &= ExtensionBytes(ssl, type) <= kExtensionBytesMax;
  }
  if (fits) return SSL_CLIENT_HELLO_SUCCESS;
  *alert = SSL_AD_ILLEGAL_PARAMETER;
  return SSL_CLIENT_HELLO_ERROR;
}

bool OffersTls13(SSL* ssl) {
  const unsigned char* list = nullptr;
  size_t size = 0;
  if (SSL_client_hello_get0_ext(ssl, TLSEXT_TYPE_supported_versions, &list, &size) != 1)
    return false;
  for (size_t i = 1; i + 1 < size; i += 2) {
    if ((list[i] << 8 | list[i + 1]) == TLS1_3_VERSION) return true;
  }
  return false;
}

// TLS 1.2 resumes with no new exchange of keys, so the key of the tickets would open recorded
// traffic.
int OnHello(SSL* ssl, int* alert, void* /*unused*/) {
  if (OffersTls13(ssl)) SSL_clear_options(ssl, SSL_OP_NO_TICKET);
  return RefuseLongHello(ssl, alert);
}

int OnTicket(SSL* ssl, SSL_SESSION* ticket) {
  if (const auto& sink = PipeOf(SSL_get_rbio(ssl)).on_ticket) sink(ticket);
  return 0;
}

void OnMessage(int is_sent, int /*version*/, int type, const void* bytes, size_t size, SSL* ssl,
               void* /*unused*/) {
  if (is_sent != 0 || type != SSL3_RT_HANDSHAKE || size == 0) return;
  const unsigned char kind = *static_cast<const unsigned char*>(bytes);
  if (kind == SSL3_MT_KEY_UPDATE || kind == SSL3_MT_CLIENT_HELLO) {
    PipeOf(SSL_get_rbio(ssl)).keying_credit -= TlsSession::Pipe::kBytesPerKeying;
  }
}

void NoteData(size_t bytes, TlsSession::Pipe& pipe) {
  pipe.keying_credit = std::min(pipe.keying_credit + static_cast<int64_t>(bytes),
                                TlsSession::Pipe::kKeyingCreditMax);
}

// The client chooses the group, and one key in the largest of the others takes a long time.
// OpenSSL has the post-quantum one from 3.5 on.
void ChooseGroups(SSL_CTX* context) {
  if (SSL_CTX_set1_groups_list(context, "X25519:X25519MLKEM768:P-256:P-384") == 1) return;
  ERR_clear_error();
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
}

// Null if there is none, or no certificate. OpenSSL leaves this check to the other end.
const char* FlawInDates(const X509* certificate) {
  if (certificate == nullptr) return nullptr;
  if (X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0) return "it has expired";
  const bool is_early = X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0;
  return is_early ? "it is not valid yet" : nullptr;
}

// Only the leaf's own issuer is looked at, since clients bear an old cross-signature further up.
const char* FlawInDates(SSL_CTX* context) {
  X509* leaf = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* chain = nullptr;
  if (leaf == nullptr || FlawInDates(leaf) != nullptr ||
      SSL_CTX_get0_chain_certs(context, &chain) != 1) {
    return FlawInDates(leaf);
  }
  const char* flaw = nullptr;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    X509* issuer = sk_X509_value(chain, i);
    // Clients use their own copy of a root.
    if (X509_check_issued(issuer, leaf) != X509_V_OK || X509_self_signed(issuer, 0) == 1) continue;
    if (FlawInDates(issuer) == nullptr) return nullptr;
    flaw = "its issuer's certificate has expired, or is not valid yet";
  }
  return flaw;
}

// Returns the file that could not be used, if any.
std::string Load(SSL_CTX* context, const TlsFiles& files) {
  if (!files.ca.empty() && SSL_CTX_load_verify_file(context, files.ca.c_str()) != 1) {
    return files.ca;
  }
  ParseExtensionsOfTheTrusted(context);
  if (files.certificate.empty()) return "";
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return files.certificate;
  }
  const bool has_key =
      SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) == 1;
  return has_key && SSL_CTX_check_private_key(context) == 1 ? "" : files.key;
}

}  // namespace

TlsSession::TlsSession(SSL* ssl, TicketSink on_ticket) : ssl_(ssl, SSL_free) {
  pipe_->on_ticket = std::move(on_ticket);
  BIO* bio = ssl == nullptr ? nullptr : BIO_new(PipeMethod());
  if (bio == nullptr) {
    error_ = "TLS could not be set up: are its files readable?";
    return;
  }
  BIO_set_data(bio, pipe_.get());
  SSL_set_bio(ssl, bio, bio);
}

bool TlsSession::Established() const {
  return error_.empty() && SSL_is_init_finished(ssl_.get()) == 1;
}

bool TlsSession::WasResumed() const { return Established() && SSL_session_reused(ssl_.get()) == 1; }

std::string TlsSession::DialledHost() const {
  const char* name =
      Established() ? SSL_get_servername(ssl_.get(), TLSEXT_NAMETYPE_host_name) : nullptr;
  return name == nullptr ? "" : name;
}

size_t TlsSession::BufferBytes() const {
  constexpr size_t kRecordBytes = size_t{20} * 1024;
  constexpr size_t kHandshakeBytes = size_t{64} * 1024;
  // OpenSSL allocates as much as a client's first message announces, which may be 128 KiB.
  constexpr size_t kHelloBytes = size_t{192} * 1024;
  if (ssl_ == nullptr) return 0;
  const size_t unsent = pipe_->outgoing.capacity();
  if (SSL_is_init_finished(ssl_.get()) == 1) return unsent + (amid_record_ ? kRecordBytes : 0);
  if (!has_received_) return unsent;
  const OSSL_HANDSHAKE_STATE state = SSL_get_state(ssl_.get());
  const bool amid_hello = state == TLS_ST_BEFORE || state == TLS_ST_SR_CLNT_HELLO;
  return unsent + kHandshakeBytes + (amid_hello ? kHelloBytes : 0);
}

bool TlsSession::MayGoOn(int result) {
  if (pipe_->keying_credit < 0) {
    error_ = "TLS: the other end changes its keys too often";
    return false;
  }
  const int kind = SSL_get_error(ssl_.get(), result);
  if (kind == SSL_ERROR_NONE || kind == SSL_ERROR_WANT_READ) return true;
  if (kind == SSL_ERROR_ZERO_RETURN) return false;
  error_ = "TLS: " + TakeLibraryError();
  if (const auto verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    error_ += std::string(": ") + X509_verify_cert_error_string(verdict);
  }
  return false;
}

bool TlsSession::ShakeHands(std::string_view& received, std::string& wire) {
  if (!error_.empty()) return false;
  ERR_clear_error();
  pipe_->incoming = received;
  const int result = SSL_do_handshake(ssl_.get());
  received = std::exchange(pipe_->incoming, {});
  has_received_ = true;
  wire += std::exchange(pipe_->outgoing, {});
  return result == 1 || MayGoOn(result);
}

bool TlsSession::Decrypt(std::string_view wire, const Sink& sink) {
  if (!error_.empty()) return false;
  ERR_clear_error();
  pipe_->incoming = wire;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;  // NOLINT: written before it is read.
  int count = 0;
  // Each read takes a whole record, so nothing is left inside once the pipe is empty.
  do {
    count = SSL_read(ssl_.get(), record.data(), record.size());
    if (count <= 0) break;
    NoteData(count, *pipe_);
    sink({record.data(), static_cast<size_t>(count)});
  } while (!pipe_->incoming.empty());
  pipe_->incoming = {};
  has_received_ = true;
  amid_record_ = count <= 0;
  return count > 0 || MayGoOn(count);
}

bool TlsSession::Encrypt(std::string& plain, std::string& wire) {
  if (!error_.empty()) return false;
  // Records go straight into the caller's buffer, which is likely to have room.
  wire += pipe_->outgoing;
  wire.swap(pipe_->outgoing);
  int result = 1;
  if (!Established()) {
    ERR_clear_error();
    result = SSL_do_handshake(ssl_.get());
  }
  if (Established() && !plain.empty()) {
    size_t written = 0;
    result = SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &written);
    plain.erase(0, written);
    NoteData(written, *pipe_);
  }
  wire.swap(pipe_->outgoing);
  std::string().swap(pipe_->outgoing);
  return result == 1 || MayGoOn(result);
}

std::string TlsSession::Binding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266.
  std::string binding(32, '\0');
  auto* bytes = reinterpret_cast<unsigned char*>(binding.data());
  if (SSL_export_keying_material(ssl_.get(), bytes, binding.size(), kLabel.data(), kLabel.size(),
                                 nullptr, 0, 0) != 1 &&
      RAND_bytes(bytes, static_cast<int>(binding.size())) != 1) {
    std::abort();
  }
  return binding;
}

std::string TlsSession::CloseNotify() {
  if (!Established()) return "";
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
  return std::exchange(pipe_->outgoing, {});
}

struct TlsContext::Shared {
  std::shared_ptr<SSL_CTX> Get() {
    const std::scoped_lock lock(mutex);
    return context;
  }

  std::mutex mutex;
  std::shared_ptr<SSL_CTX> context;
  // Copies go in and out, since OpenSSL spoils the ticket of a connection that breaks.
  std::map<std::pair<std::string, uint16_t>, std::shared_ptr<SSL_SESSION>> tickets;
};

TlsContext TlsContext::ForDialling(const TlsFiles& files) {
  TlsContext context(files, /*enabled=*/true);
  if (files.ca.empty() && context.shared_ != nullptr) {
    SSL_CTX_set_default_verify_paths(context.shared_->context.get());
  }
  return context;
}

TlsContext::TlsContext(const TlsFiles& files)
    : TlsContext(files, !files.ca.empty() || !files.certificate.empty()) {}

TlsContext::TlsContext(const TlsFiles& files, bool enabled) : enabled_(enabled) {
  if (!enabled_) return;
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  shared_ = std::make_shared<Shared>();
  shared_->context.reset(context, SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  ChooseGroups(context);
  SSL_CTX_set_client_hello_cb(context, OnHello, nullptr);
  SSL_CTX_set_msg_callback(context, OnMessage);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_CLIENT | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_sess_set_new_cb(context, OnTicket);
  SSL_CTX_set_timeout(context, kTicketSeconds);
  SSL_CTX_set_num_tickets(context, 0);
  // An idle connection then holds no record buffers.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  if (const std::string file = Load(context, files); !file.empty()) {
    error_ = "cannot use " + file + ": " + TakeLibraryError();
  } else if (const char* flaw = FlawInDates(context)) {
    error_ = "cannot use " + files.certificate + ": " + flaw;
  }
  if (!error_.empty()) shared_.reset();
}

void TlsContext::Adopt(const TlsContext& fresh) {
  if (shared_ == nullptr || fresh.shared_ == nullptr) return;
  std::shared_ptr<SSL_CTX> context = fresh.shared_->Get();
  const std::scoped_lock lock(shared_->mutex);
  shared_->context.swap(context);
  shared_->tickets.clear();
}

// A session keeps its own reference to the context.
SSL* TlsContext::NewSsl() const {
  return shared_ == nullptr ? nullptr : SSL_new(shared_->Get().get());
}

std::unique_ptr<TlsSession> TlsContext::Accept() const {
  if (!enabled_) return nullptr;
  SSL* ssl = NewSsl();
  if (ssl != nullptr) SSL_set_accept_state(ssl);
  return std::make_unique<TlsSession>(ssl);
}

std::unique_ptr<TlsSession> TlsContext::AcceptClient() const {
  if (!enabled_) return nullptr;
  SSL* ssl = NewSsl();
  if (ssl != nullptr) {
    SSL_set_accept_state(ssl);
    SSL_set_num_tickets(ssl, 1);
  }
  return std::make_unique<TlsSession>(ssl);
}

SSL* TlsContext::NewSslToDial(const std::string& host) const {
  SSL* ssl = NewSsl();
  if (ssl == nullptr || (!host.empty() && !ExpectHost(ssl, host))) {
    SSL_free(ssl);
    return nullptr;
  }
  SSL_set_connect_state(ssl);
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  return ssl;
}

std::unique_ptr<TlsSession> TlsContext::Dial(const std::string& host) const {
  return enabled_ ? std::make_unique<TlsSession>(NewSslToDial(host)) : nullptr;
}

std::unique_ptr<TlsSession> TlsContext::DialOrResume(const std::string& host, uint16_t port) const {
  if (!enabled_) return nullptr;
  SSL* ssl = NewSslToDial(host);
  if (ssl == nullptr) return std::make_unique<TlsSession>(nullptr);
  const std::pair place(host, port);
  if (const std::scoped_lock lock(shared_->mutex); shared_->tickets.contains(place)) {
    SSL_SESSION* ticket = SSL_SESSION_dup(shared_->tickets[place].get());
    SSL_set_session(ssl, ticket);
    SSL_SESSION_free(ticket);
  }
  return std::make_unique<TlsSession>(ssl, [shared = shared_, place](const SSL_SESSION* ticket) {
    const std::scoped_lock lock(shared->mutex);
    if (shared->tickets.size() >= kTicketsMax) shared->tickets.clear();
    if (SSL_SESSION* copy = SSL_SESSION_dup(ticket))
      shared->tickets[place].reset(copy, SSL_SESSION_free);
  });
}

}  // namespace gimbal
