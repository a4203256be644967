#!/usr/bin/python3
"""With no fault, ruby-redis's `pipelined` sends INCRs of one key while its slot moves. The old owner applies the first ones
and answers the rest with MOVED. The library sends the whole pipeline again, and reports success. CONTROL=1 moves nothing."""
# Takes: 10 s
# Safe: multi
from rig_users import *

RUBY = """require "redis"
client, count = Redis.new(cluster: ["redis://127.0.0.1:#{ARGV[0]}"]), 0
until File.exist?(ARGV[1])
  client.send(ENV["SAFE"] == "1" ? :multi : :pipelined) { |p| 1000.times { p.incr("t") } }
  count += 1000
end
puts count"""
with DefaultCluster() as c:
    client = subprocess.Popen(["ruby", "-e", RUBY, str(PORT), f"{c.dir}/stop"], stdout=subprocess.PIPE)
    while not c.ask_owner("GET", "t"):
        time.sleep(0.1)
    move_about(c, "t", 25)
    os.mkdir(f"{c.dir}/stop")
    sent, stored = int(client.communicate()[0]), int(c.ask_owner("GET", "t"))
verdict(sent != stored, f"the client made {sent} increments and saw no error; the counter is {stored}")
