#include "cli/daemon/restart_donor.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "cli/daemon/daemon.h"

namespace gimbal {
namespace {

// The server's threads have stopped. That leaves the log's, and those that look names up.
pid_t Fork(Server& server, const std::string& name) {
  const auto hold = server.resolver().HoldLookUps();
  spdlog::shutdown();
  const pid_t child = fork();
  BeginDaemon(name);
  return child;
}

void Donate(Server& server) {
  server.ResumeAsDonor();
  // Its disk has all that it has, so these may end it at once.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  const timespec gap{.tv_nsec = Duration(20ms).count()};
  while (!server.MayExit() && sigtimedwait(&signals, nullptr, &gap) < 0) continue;
}

}  // namespace

void LeaveADonorBehind(std::unique_ptr<Server> server, const std::string& name) {
  // The next program inherits this, so the child needs nobody to wait for it.
  std::signal(SIGCHLD, SIG_IGN);
  server->MakeWayForSuccessor();
  const pid_t child = Fork(*server, name);
  if (child < 0) {
    spdlog::error("leaving: it cannot fork, so it stays until other servers have its tablets");
    return Donate(*server);
  }
  if (child == 0) {
    pthread_setname_np(pthread_self(), "gimbal-donor");
    Donate(*server);
    spdlog::info("the donor, process {}, exits", getpid());
    spdlog::shutdown();
    _exit(0);
  }
  spdlog::info("process {} stays a donor until the next one has loaded the disk", child);
  if (server->HasSavedEverything()) spdlog::info(kSavedEverything);
  // Destroying it would take the child's connections out of the epoll sets that the two share.
  [[maybe_unused]] static const Server* volatile left_to_the_child = nullptr;
  left_to_the_child = server.release();
}

}  // namespace gimbal
