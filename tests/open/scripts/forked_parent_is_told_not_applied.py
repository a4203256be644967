#!/usr/bin/python3
"""A write that is queued before a fork() is also sent by the child. The parent does not allow for that, and reports kTimedOut,
"not applied", for a write that was. CONTROL=1 has the child leave the client alone."""
# Takes: 7 s
# Needs: CLIENT_LIBRARY
from rig_clients import *

SOURCE = r"""
#include <gimbal/client.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
using namespace gimbal::client;
using namespace std::chrono_literals;
int main(int count, char** words) {
  Client client({.seeds = {words[1]}});
  Outcome outcome{};
  if (!client.Increment("n", 1, [&](const Result& result) { outcome = result.outcome; })) return 1;
  if (fork() == 0) {
    if (count == 2 && client.Get("other", [](const Result&) {})) {
      while (client.unfinished() > 0) client.Poll(1ms);
    }
    sleep(4);  // The child's work takes longer than the parent's timeout.
    _exit(0);
  }
  wait(nullptr);
  while (client.unfinished() > 0) client.Poll(1ms);
  const char* names[] = {"kOk", "kNotFound", "kConflict", "kRefused", "kTimedOut", "kUncertain"};
  std::puts(names[static_cast<int>(outcome)]);
}
"""
with program(SOURCE) as path, Cluster("--no-disk", servers=3) as c:
    outcome = sh(f"timeout 30 {path} 127.0.0.1:{PORT} {'control' * CONTROL}").strip()
    value = c.ask_owner("GET", "n")
    assert not is_error(value)
verdict(outcome in ("kTimedOut", "kRefused") and value is not None, f"the parent's Increment(n) gave {outcome}, and n is {value}")
