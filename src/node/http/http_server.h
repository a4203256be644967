#pragma once

#include <absl/status/statusor.h>
#include <httplib.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "io/descriptor.h"
#include "node/http/guarded_http.h"

namespace gimbal {

// A process's HTTP port. Handlers run on its threads, from Start() until it is destroyed.
//
// Connections wait in a bounded queue, where one thread reads the heads of all their requests. Only
// those with a whole head get a worker, so slow or silent ones cannot keep a probe from being
// answered. The newest is served first, and the oldest is closed to make room.
class HttpServer {
 public:
  // Each waiting connection holds a descriptor that a client or a peer may need.
  static constexpr size_t kWaitingMax = 256;

  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(const Identity& identity, uint16_t port,
                                                            size_t threads);
  HttpServer(const Identity& identity, size_t threads);
  ~HttpServer();

  // Only before Start().
  httplib::Server& routes() { return http_; }
  void Start();

  const char* scheme() const { return http_.scheme(); }

 private:
  // Until it has its head, only the reader uses the stream.
  struct Waiting {
    BlockingStream stream;
    Instant deadline;
    bool has_head = false;
  };
  using WaitingList = std::vector<std::shared_ptr<Waiting>>;

  void Enqueue(Socket socket);
  void ReadHeads();
  // Closes those that are late or hold too much, and returns the others that lack their head.
  // Nothing once the server is stopping.
  std::optional<WaitingList> ListUnread();
  // Null once the server is stopping.
  std::shared_ptr<Waiting> AwaitRequest();

  GuardedHttp http_;
  int listener_ = -1;
  std::thread thread_;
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
