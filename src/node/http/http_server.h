#pragma once

#include <absl/status/statusor.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "io/descriptor.h"
#include "io/net/blocking_stream.h"
#include "node/http/guarded_http.h"

namespace gimbal {

// A process's HTTP port. Handlers run on its threads, from Start() until it is destroyed.
//
// Connections wait in a bounded queue, where one thread reads all their requests. Only those with a
// whole request get a worker, so slow or silent ones cannot keep a probe from being answered. The
// newest is served first, and the oldest is closed to make room.
class HttpServer {
 public:
  // Each waiting connection holds a descriptor that a client or a peer may need.
  static constexpr size_t kWaitingMax = 256;

  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(const Identity& identity, uint16_t port,
                                                            size_t threads);
  HttpServer(const Identity& identity, Socket listener, size_t threads);
  ~HttpServer();

  // Only before Start().
  GuardedHttp& routes() { return http_; }
  void Start();

  const char* scheme() const { return tls_.enabled() ? "https" : "http"; }

 private:
  // Until it is whole, only the reader uses the stream and the parser.
  struct Waiting {
    BlockingStream stream;
    Instant accepted_at;
    HttpParser parser = GuardedHttp::NewParser();
    bool is_whole = false;
  };
  using WaitingList = std::vector<std::shared_ptr<Waiting>>;

  void ReadRequests();
  // False if the process has no descriptor for it.
  bool Accept();
  void Read(const std::shared_ptr<Waiting>& one);
  // Closes those that are late or hold too much, and returns the others that are not whole.
  // Nothing once the server is stopping.
  std::optional<WaitingList> ListUnread();
  // Null once the server is stopping.
  std::shared_ptr<Waiting> AwaitRequest();

  GuardedHttp http_;
  const TlsContext tls_;
  const Socket listener_;
  std::thread reader_;
  // Wakes the reader.
  Descriptor bell_;
  std::vector<std::thread> workers_;

  std::mutex mutex_;
  std::condition_variable changed_;
  // Oldest first.
  WaitingList waiting_;
  bool stopping_ = false;
};

}  // namespace gimbal
