#!/usr/bin/python3
"""A program queues FLUSHALL and forks a worker. The parent gets kOk, and then loads 2,000 keys, all acknowledged. The worker only does a Get,
but its Poll() goes on with the inherited flush under names of its own, and deletes them. CONTROL=1 forks once the flush has ended."""
# Takes: 5 s
# Needs: CLIENT_LIBRARY
from rig_clients import *

SOURCE = r"""
#include <gimbal/client.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
using namespace gimbal::client;
using namespace std::chrono_literals;

int main(int, char** argv) {
  Client client({.seeds = {argv[1]}});
  const auto finish = [&] { while (client.unfinished() > 0) client.Poll(1ms); };
  while (!client.ready()) client.Poll(1ms);
  int flushed = 0, written = 0, loaded[2];
  if (pipe(loaded) != 0) return 2;
  (void)client.Call({"FLUSHALL"}, [&](const Result& r) { flushed = r.outcome == Outcome::kOk; });
  if (getenv("CONTROL")) finish();
  if (char go; fork() == 0) {
    if (read(loaded[0], &go, 1) == 1) (void)client.Get("k0", [](const Result&) {});
    finish();
    _exit(0);
  }
  finish();
  for (int i = 0; i < 2000; ++i) (void)client.Set("k" + std::to_string(i), "v", [&](const Result& r) { written += r.outcome == Outcome::kOk; });
  finish();
  if (write(loaded[1], "x", 1) == 1) wait(nullptr);
  printf("%d %d\n", flushed, written);
}
"""
with program(SOURCE) as path, Cluster("--no-disk", servers=3) as c, Proxy() as proxy:
    assert sh(f"{path} 127.0.0.1:{PORT}").split() == ["1", "2000"]
    lost = proxy.ask("MGET", *(f"k{i}" for i in range(2000))).count(None)
verdict(lost, f"{lost} of 2,000 keys that were acknowledged after the only FLUSHALL had said OK are gone")
