#!/usr/bin/python3
"""A child that is forked while the C++ client looks up a host's name inherits a lock of getaddrinfo that nobody will release.
Its client never becomes ready, and all its requests time out for good. CONTROL=1 forks only once the client is ready."""
# Takes: 25 s
# Needs: CLIENT_LIBRARY
from rig_clients import *

SOURCE = r"""
#include <gimbal/client.h>
#include <sys/wait.h>
#include <unistd.h>
using namespace gimbal::client;
using namespace std::chrono_literals;
int main(int count, char** words) {
  Client client({.seeds = {words[1]}});
  do client.Poll(); while (count > 2 && !client.ready());
  for (int worker = 0; worker < 16; ++worker) {
    if (fork() != 0) continue;
    alarm(20);
    bool done = false;
    for (int attempt = 0; attempt < 3 && !done; ++attempt) {
      if (!client.Increment("n", 1, [&](const Result& result) { done = result.outcome == Outcome::kOk; })) break;
      while (client.unfinished() > 0) client.Poll(1ms);
    }
    _exit(!done);
  }
  int failed = 0;
  for (int status; wait(&status) > 0;) failed += status != 0;
  return failed;
}
"""
with program(SOURCE) as path, Cluster("--no-disk", servers=3) as c:
    failed, starts, end = 0, 0, time.time() + 40
    while not failed and starts < 1000 and time.time() < end:
        starts += 1
        failed = subprocess.run([path, f"localhost:{PORT}", *["control"] * CONTROL], timeout=30).returncode
    assert not c.declared_down()
verdict(failed, f"in start {starts} of a program that polls once and forks 16 workers, {failed} reached no server in three requests of 3 s each")
