#!/usr/bin/python3
"""Servers and the proxy refuse FLUSHDB 3 as a syntax error. The C++ client does not look at the arguments, and empties the cluster.
CONTROL=1 sends the same words through the proxy."""
# Takes: 3 s
# Needs: CLIENT_LIBRARY
from rig_clients import *

SOURCE = r"""
#include <gimbal/client.h>
#include <iostream>
using namespace gimbal::client;
int main(int, char** words) {
  Client client({.seeds = {words[1]}});
  if (!client.Call({"FLUSHDB", "3"}, [](const Result& result) { std::cout << result.value << result.error; })) return 1;
  while (client.unfinished() > 0) client.Poll(std::chrono::milliseconds(1));
}
"""
with program(SOURCE) as path, Cluster("--no-disk", servers=3) as c, Proxy() as proxy:
    assert proxy.ask("SET", "k", "v") == "+OK"
    reply = proxy.ask("FLUSHDB", 3) if CONTROL else sh(f"timeout 30 {path} 127.0.0.1:{PORT}")
    value = proxy.ask("GET", "k")
verdict(value is None, f"FLUSHDB 3 got {reply}, and k is {value}")
