#!/usr/bin/python3
"""Time in which the caller does not poll counts as its cluster's silence. So after a short break of its connections, as a fork makes,
a client that then rests for a second follows a stale seed to another cluster, which acknowledges its writes. CONTROL=1 polls while it rests."""
# Takes: 18 s
# Needs: CLIENT_LIBRARY
import rig
from rig_clients import *

WORKERS = 300
SOURCE = r"""
#include <gimbal/client.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
using namespace gimbal::client;
using namespace std::chrono;
void PollFor(Client& client, milliseconds time) {
  for (const auto end = steady_clock::now() + time; steady_clock::now() < end;) client.Poll(20ms);
}
int main(int count, char** words) {
  Client client({.seeds = {words[1]}});
  while (!client.ready()) client.Poll(1ms);
  dprintf(1, "ready\n");
  std::getchar();
  PollFor(client, 200ms);
  for (int worker = 0; worker < std::stoi(words[2]); ++worker, usleep(20'000)) {
    if (fork() != 0) continue;
    const std::string key = "worker" + std::to_string(worker);
    const std::string_view keys[] = {key};
    if (!client.MultiGet(keys, 10ms, [](auto) {})) _exit(1);
    while (client.unfinished() > 0) client.Poll(1ms);
    count > 3 ? PollFor(client, 1200ms) : void(usleep(1'200'000));
    if (!client.Get(key, [](auto) {})) _exit(1);
    while (client.unfinished() > 0) client.Poll(1ms);
    if (!client.Set(key, "v", [&](const Result& result) { if (result.outcome == Outcome::kOk) dprintf(1, "%s\n", key.c_str()); })) _exit(1);
    while (client.unfinished() > 0) client.Poll(1ms);
    _exit(0);
  }
  while (wait(nullptr) > 0) {}
}
"""
with program(SOURCE) as path, Cluster("--no-disk") as c, contextlib.ExitStack() as stack:
    client = subprocess.Popen([path, f"127.0.0.1:{PORT + 16}", str(WORKERS), *["control"] * CONTROL],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    stack.callback(client.kill)
    assert client.stdout.readline() == "ready\n"
    # The seed retires, and the first server of another cluster gets its address.
    os.kill(c.pid("s5"), signal.SIGTERM)
    wait_for("s5 to leave", lambda: not c.pid("s5"), 40)
    rig.PORT = PORT + 16
    stack.enter_context(Cluster("--no-disk", servers=3))
    rig.PORT = PORT
    acknowledged = client.communicate("\n", timeout=60)[0].split()
    values = [c.ask_owner("GET", key) for key in acknowledged]
    assert acknowledged and not any(map(is_error, values)) and set(c.declared_down()) <= {"s5"}
verdict(None in values, f"{values.count(None)} of {len(acknowledged)} writes that got kOk are not in the client's cluster, which answered throughout")
