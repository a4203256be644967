#include "check/record/connections.h"

#include <deque>

#include "client/resp_reader.h"
#include "client/resp_writer.h"
#include "io/net/stream.h"

namespace gimbal::check {
namespace {

// Enough that a request held by a server seldom delays another. Beyond it, requests are pipelined.
constexpr size_t kConnectionsPerPoolMax = 32;

// Some are pipelined in any case, since a server can get that wrong.
constexpr uint32_t kPipelineOneIn = 10;
// More of them follow an unanswered request for the same key.
constexpr uint32_t kFollowOneIn = 2;

// 0 until they have all come. A malformed one takes whatever is left, for the judge to see.
size_t SizeOfReplies(std::string_view input, size_t count) {
  size_t size = 0;
  for (; count > 0; --count) {
    const RespRead read = MeasureResp(input.substr(size));
    if (read.status == RespRead::Status::kIncomplete) return 0;
    if (read.status == RespRead::Status::kMalformed) return input.size();
    size += read.size;
  }
  return size;
}

}  // namespace

class Connections::Connection final : private Watcher {
 public:
  Connection(EventLoop& loop, Socket socket, std::unique_ptr<TlsSession> tls, uint32_t number)
      : stream_(loop, std::move(socket), std::move(tls), *this), last_{.connection = number} {}

  void Send(std::optional<KeyId> key, std::span<const Command> commands, Instant deadline,
            Callback callback) {
    std::string& output = stream_.Output();
    const size_t before = output.size();
    for (const Command& command : commands) AppendWords(command, output);
    ++last_.position;
    waiting_.push_back({bytes_queued_, commands.size(), key, last_, deadline, std::move(callback)});
    bytes_queued_ += output.size() - before;
    Flush();
  }

  bool Idle() const { return waiting_.empty(); }
  bool LastAskedFor(KeyId key) const { return !Idle() && waiting_.back().key == key; }
  bool ShakingHands() const { return stream_.tls() != nullptr && !stream_.tls()->Established(); }
  bool Broken() const { return broken_; }
  bool Overdue(Instant now) const { return !Idle() && waiting_.front().deadline <= now; }

  void Abandon() {
    // Encrypted bytes cannot be matched with requests, so any of them may have gone.
    const size_t unsent = stream_.tls() == nullptr ? stream_.Unsent() : stream_.Output().size();
    const size_t bytes_sent = bytes_queued_ - unsent;
    for (const Waiting& request : waiting_) {
      request.callback(request.offset < bytes_sent ? Fate::kNoReply : Fate::kNotSent, request.place,
                       {});
    }
  }

 private:
  struct Waiting {
    size_t offset;
    size_t commands;
    std::optional<KeyId> key;
    Place place;
    Instant deadline;
    Callback callback;
  };

  void Flush() { broken_ = broken_ || !stream_.Flush(); }

  void OnReady(Readiness ready) override {
    if (ready.write) Flush();
    if (!stream_.Read([this](std::string_view input) { return Consume(input); })) broken_ = true;
  }

  size_t Consume(std::string_view input) {
    size_t consumed = 0;
    for (; !waiting_.empty(); waiting_.pop_front()) {
      const size_t size = SizeOfReplies(input.substr(consumed), waiting_.front().commands);
      if (size == 0) break;
      waiting_.front().callback(Fate::kReplied, waiting_.front().place,
                                input.substr(consumed, size));
      consumed += size;
    }
    return consumed;
  }

  Stream stream_;
  Place last_;
  std::deque<Waiting> waiting_;  // Bounded by the rate of requests and by their deadline.
  size_t bytes_queued_ = 0;
  bool broken_ = false;
};

Connections::Connections(EventLoop& loop, const client::Login& login, Duration patience)
    : loop_(loop),
      auth_(AuthCommand(login)),
      tls_(TlsFiles{.ca = login.tls_ca_file}),
      patience_(patience) {}

Connections::~Connections() = default;

void Connections::Send(const Endpoint& to, bool read_only, std::optional<KeyId> key,
                       std::span<const Command> commands, Callback callback) {
  if (Connection* connection = Choose(to, read_only, key)) {
    connection->Send(key, commands, loop_.Now() + patience_, std::move(callback));
  } else {
    unsent_.push_back(std::move(callback));
  }
}

Connections::Connection* Connections::Choose(const Endpoint& to, bool read_only,
                                             std::optional<KeyId> key) {
  Pool& pool = pools_[{to, read_only}];
  if (key && random_() % kFollowOneIn == 0) {
    for (Connection& connection : pool) {
      if (connection.LastAskedFor(*key)) return &connection;
    }
  }
  auto chosen = std::ranges::find_if(pool, &Connection::Idle);
  if (!pool.empty() && (random_() % kPipelineOneIn == 0 ||
                        (chosen == pool.end() && pool.size() == kConnectionsPerPoolMax))) {
    chosen = std::next(pool.begin(), random_() % pool.size());
  }
  // A TLS handshake costs far more than a request. Opening more connections because those are
  // slow would make them slower still.
  if (chosen == pool.end()) chosen = std::ranges::find_if(pool, &Connection::ShakingHands);
  if (chosen != pool.end()) return &*chosen;

  std::string why;
  const std::vector<Address> addresses = Address::LookUp(to, why);
  if (addresses.empty()) return nullptr;
  absl::StatusOr<Socket> socket =
      Socket::Connect(addresses[addresses_passed_[to] % addresses.size()]);
  if (!socket.ok()) return nullptr;
  Connection& connection =
      pool.emplace_back(loop_, *std::move(socket), tls_.Dial(to.host), ++opened_);
  const auto greet = [&](const Command& command) {
    connection.Send({}, {&command, 1}, loop_.Now() + patience_,
                    [](Fate, Place, std::string_view) {});
  };
  if (!auth_.empty()) greet(auth_);
  if (read_only) greet({"READONLY"});
  return &connection;
}

void Connections::Sweep() {
  for (const Callback& callback : std::exchange(unsent_, {})) callback(Fate::kNotSent, {}, {});
  const Instant now = loop_.Now();
  for (auto& [endpoint, pool] : pools_) {
    pool.remove_if([&](Connection& connection) {
      const bool over = connection.Broken() || connection.Overdue(now);
      if (over) connection.Abandon();
      return over;
    });
  }
}

}  // namespace gimbal::check
