#include "sim/clients/connection.h"

#include "client/resp_reader.h"
#include "client/resp_writer.h"
#include "sim/world/describe.h"
#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

constexpr Duration kRetransmission = 100ms;

}  // namespace

std::shared_ptr<Connection> Connection::Open(Host client, ShardLoop& loop, PortOffset port) {
  auto connection = std::make_shared<Connection>(client, loop, port);
  loop.Accept(connection);
  return connection;
}

Connection::Connection(Host client, ShardLoop& loop, PortOffset port)
    : world_(loop.process().world()),
      loop_(loop),
      port_(port),
      requests_{client, loop.process().host(), &Connection::OnRequestBytes},
      replies_{loop.process().host(), client, &Connection::OnReplyBytes} {}

void Connection::Call(std::span<const std::string> arguments, Done done) {
  std::string bytes;
  AppendWords(arguments, bytes);
  Send(requests_, bytes);
  waiting_.push_back(std::move(done));
  world_.scheduler.After(kPatience, [self = shared_from_this(), call = calls_++] {
    if (call + self->waiting_.size() >= self->calls_) self->Break();
  });
}

void Connection::Break() {
  if (std::exchange(broken_, true)) return;
  world_.scheduler.After(world_.random.Scale(100us, 1s), [self = shared_from_this()] {
    self->loop_.Post([self] {
      self->session_.reset();
      self->closed_at_server_ = true;
      self->Wake();
    });
  });
  for (Done& done : std::exchange(waiting_, {})) done(std::nullopt);
  if (on_bytes_) on_bytes_(std::nullopt);
}

void Connection::Send(Stream& stream, std::string_view bytes) {
  world_.trace.Record(bytes);
  stream.travelling += bytes;
  const Duration delay = world_.network.DrawDelay(stream.from, stream.to);
  if (world_.random.Chance(0.05)) {
    DeliverLater(stream, stream.bytes_sent + world_.random.Below(bytes.size()), delay / 2);
  }
  stream.bytes_sent += bytes.size();
  DeliverLater(stream, stream.bytes_sent, delay);
}

void Connection::DeliverLater(Stream& stream, uint64_t through, Duration delay) {
  world_.scheduler.After(delay, [this, self = shared_from_this(), &stream, through] {
    const uint64_t delivered = stream.bytes_sent - stream.travelling.size();
    if (through <= delivered) return;
    if (!world_.network.Passes(stream.from, stream.to)) {
      if (!broken_) DeliverLater(stream, through, kRetransmission);
      return;
    }
    stream.arrived.append(stream.travelling, 0, through - delivered);
    stream.travelling.erase(0, through - delivered);
    (this->*stream.on_arrival)();
  });
}

void Connection::OnRequestBytes() {
  loop_.Post([self = shared_from_this()] { self->RunRequests(); });
}

void Connection::RunRequests() {
  if (closed_at_server_) return;
  if (!session_) session_ = loop_.shard().Connect(*this, port_);
  requests_.arrived.erase(0, session_->Receive(requests_.arrived));
  stalled_ = !session_->Ready();
  loop_.WantFlush();
}

bool Connection::Flush() {
  if (!session_) return !closed_at_server_;
  if (!output_.empty()) Send(replies_, output_);
  output_.clear();
  session_->NoteOutputTaken();
  if (session_->Finished()) {
    session_.reset();
    closed_at_server_ = true;
    BreakSoon();
  } else if (stalled_ && session_->Ready()) {
    stalled_ = false;
    OnRequestBytes();
  }
  return !closed_at_server_;
}

void Connection::OnServerCrash() {
  session_.reset();
  closed_at_server_ = true;
  // When the whole machine dies, nobody is left to send a reset.
  if (!loop_.process().alive() && world_.random.Chance(0.8)) BreakSoon();
}

void Connection::BreakSoon() {
  world_.scheduler.After(2 * world_.network.weather.latency,
                         [self = shared_from_this()] { self->Break(); });
}

void Connection::OnReplyBytes() {
  if (on_bytes_) return on_bytes_(std::exchange(replies_.arrived, {}));
  RespValue value;
  while (!broken_ && !replies_.arrived.empty()) {
    const RespRead read = ReadResp(replies_.arrived, value);
    if (read.status == RespRead::Status::kIncomplete) return;
    if (read.status == RespRead::Status::kMalformed || waiting_.empty()) {
      throw Failure("a reply that is malformed or unasked for: " + Describe(replies_.arrived));
    }
    Done done = std::move(waiting_.front());
    waiting_.pop_front();
    done(std::string_view(replies_.arrived).substr(0, read.size));
    replies_.arrived.erase(0, read.size);
  }
}

}  // namespace gimbal::sim
