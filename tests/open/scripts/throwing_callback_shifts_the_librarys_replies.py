#!/usr/bin/python3
"""One callback of the C++ client throws (std::stoi on a value), and the program catches that around Poll() and goes on. On a connection whose replies
come in order, each later request then gets another request's reply: Get gives kOk with another key's value (kStock, or a proxy for a seed), and with the
default policy a SCAN misses keys. CONTROL=1 catches the exception inside the callback."""
# Takes: 5 s
# Needs: CLIENT_LIBRARY
from rig_clients import *

SOURCE = r"""
#include <gimbal/client.h>
#include <cstdio>
#include <cstdlib>
#include <set>
#include <stdexcept>
using namespace gimbal::client;
using namespace std::chrono_literals;
using std::string;

void Parse(std::string_view text) {
  try { std::stoi(string(text)); } catch (const std::invalid_argument&) { if (!getenv("CONTROL")) throw; }
}
void Run(Client& client, std::chrono::milliseconds time, const bool& done = false) {
  for (auto end = std::chrono::steady_clock::now() + time; !done && std::chrono::steady_clock::now() < end;) {
    try { client.Poll(1ms); } catch (const std::invalid_argument&) {}
  }
}
int main(int, char** argv) {
  const string mode = argv[2];
  Client client({.seeds = {argv[1]}, .policy = mode == "stock" ? Policy::kStock : Policy::kGimbal});
  Run(client, 300ms);
  if (!client.ready()) return 2;
  int wrong = 0;
  if (mode == "scan") {
    // A page of over 64 KiB, whose callback throws. Then a new scan, from the start.
    (void)client.Call({"SCAN", argv[3], "COUNT", "1000"}, [](const Result& r) { Parse(r.reply->elements[1].elements.at(0).text); });
    Run(client, 30ms);
    std::set<string> seen;
    string cursor = "0";
    do {
      bool done = false;
      (void)client.Call({"SCAN", cursor, "COUNT", "1000"}, [&](const Result& r) {
        if (r.outcome != Outcome::kOk || r.reply->elements.size() != 2) { puts("0"); exit(0); }
        cursor = r.reply->elements[0].text;
        for (auto& key : r.reply->elements[1].elements) seen.emplace(key.text);
        done = true;
      });
      Run(client, 5s, done);
    } while (cursor != "0");
    wrong = atoi(argv[4]) - seen.size();
  } else {
    for (int round = 0; round < 10; ++round) {
      for (int i = 0; i < 3; ++i) {
        const string key = "{a}user:" + std::to_string(3 * round + i);
        (void)client.Get(key, [&, key](const Result& r) {
          wrong += r.outcome == Outcome::kOk && r.value != "of " + key;
          if (key == "{a}user:0") Parse(r.value);
        });
      }
      Run(client, 5ms);
    }
  }
  printf("%d\n", wrong);
}
"""
with program(SOURCE) as path, Cluster("--no-disk", servers=3) as c, Proxy() as proxy:
    keys = [f"{{a}}user:{i}" for i in range(30)] + [f"k{i}" for i in range(1000)] + [f"{{a}}{i:0150}" for i in range(900)]
    assert proxy.ask("MSET", *(word for key in keys for word in (key, "of " + key))) == "+OK"
    run = lambda port, mode: int(sh(f"{path} 127.0.0.1:{port} {mode} {(slot_of('a') << 32) + 1} {len(keys)}"))
    stock, proxied, missed = run(PORT, "stock"), run(PROXY_PORT, "default"), run(PORT, "scan")
verdict(stock or proxied or missed, f"of 30 Gets, {stock} (kStock) and {proxied} (default policy, at a proxy) gave kOk with another key's value; "
        f"a whole SCAN (default policy, at the servers) missed {missed} of {len(keys)} keys with no error")
