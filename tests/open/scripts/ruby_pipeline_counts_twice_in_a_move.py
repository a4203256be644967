#!/usr/bin/python3
"""With no fault, ruby-redis's `pipelined` sends INCRs of one key while its slot moves. The old owner applies the first ones
and answers the rest with MOVED. The library sends the whole pipeline again, and reports success. CONTROL=1 moves nothing."""
# Takes: 10 s
from rig_clients import *

RUBY = """require "redis"
client, count = Redis.new(cluster: ["redis://127.0.0.1:#{ARGV[0]}"]), 0
until File.exist?(ARGV[1])
  client.pipelined { |p| 1000.times { p.incr("t") } }
  count += 1000
end
puts count"""
with Cluster("--no-disk") as c:
    client = subprocess.Popen(["ruby", "-e", RUBY, str(PORT), f"{c.dir}/stop"], stdout=subprocess.PIPE)
    wait_for("the client", lambda: c.ask_owner("GET", "t"))
    for _ in range(25):
        target = next(name for name in c.servers if name != c.tablet("t")["owner"])
        if not CONTROL:
            sh(f"{GIMBAL} move {slot_of('t')} --to {target} --at 127.0.0.1:{PORT + 400} 2>&1")
        time.sleep(0.2)
    os.mkdir(f"{c.dir}/stop")
    sent, stored = int(client.communicate()[0]), int(c.ask_owner("GET", "t"))
verdict(sent != stored, f"the client made {sent} increments and saw no error; the counter is {stored}")
