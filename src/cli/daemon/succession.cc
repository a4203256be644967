#include "cli/daemon/succession.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/daemon/daemon.h"

namespace gimbal {
namespace {

class Succession {
 public:
  Succession(Server& server, const MemoryOwner& owner, const Invocation& invocation)
      : server_(server), owner_(owner), invocation_(invocation) {}

  void OnOrder(const LeaveOrder& order) {
    const bool is_first = !std::exchange(leaving_, true);
    if (!order.is_own) signal_ = order.signal;
    // Only its manager is sure to start it again before it frees the files.
    const bool is_managed = is_first && order.signal == SIGUSR2 && order.is_from_parent &&
                            Invocation::RoomAtTheManager() >= server_.CountFilesToPassOn();
    if (!is_managed && !StartsAgain()) passes_signal_on_ = !server_.ForgoMemory();
    if (!is_first) return;
    server_.Leave(/*to_restart=*/order.signal == SIGUSR2);
    if (server_.keeps_memory() && !WouldBeAdopted()) {
      spdlog::warn("it does not keep its memory: its next program or settings could not use that");
      server_.ForgoMemory();
    }
  }

  // Whoever sends a signal expects an exit. But a server whose copies are by then only in the
  // memory that it keeps must leave that to its next process, which can hand them over.
  bool StartsAgain() const {
    return passes_signal_on_ || (signal_ == 0 && server_.IsToldToRestart());
  }
  int SignalToPassOn() const { return passes_signal_on_ ? signal_ : 0; }

 private:
  // A version that knows nothing of the files would not close them, and could not take its ports.
  bool WouldBeAdopted() const {
    return invocation_.SucceedsWith(
        fmt::format("{}={}", kWouldAdoptFlag, TermsForMemory(owner_, server_.BudgetNeeded())));
  }

  Server& server_;
  const MemoryOwner& owner_;
  const Invocation& invocation_;
  bool leaving_ = false;
  int signal_ = 0;
  bool passes_signal_on_ = false;
};

}  // namespace

absl::Status ServeAndPassOn(std::unique_ptr<Server> server, const ServerOptions& options,
                            Invocation& invocation) {
  const MemoryOwner owner = options.OwnerOfMemory();
  Succession succession(*server, owner, invocation);
  const bool has_left =
      HandleSignals({.reload = [&] { return server->ReloadCredentials(); },
                     .leave = [&](const LeaveOrder& order) { succession.OnOrder(order); },
                     .has_left = [&] { return server->HasLeft(); },
                     .starts_again = [&] { return succession.StartsAgain(); }});
  const bool starts_again = has_left && succession.StartsAgain();
  const int signal = succession.SignalToPassOn();
  const bool passes_on = has_left && server->keeps_memory();
  auto [memory, files] = passes_on ? server->PassOn() : std::pair<KeptMemory, PassedFiles>();
  server.reset();
  invocation.RestoreCpus();
  if (passes_on) PassMemoryOn(owner, memory, files);
  if (!starts_again) {
    Invocation::LeaveWithTheManager(files);
    return absl::OkStatus();
  }
  // It is blocked, and stays pending.
  if (signal != 0) kill(getpid(), signal);
  return invocation.Repeat(files);
}

}  // namespace gimbal
