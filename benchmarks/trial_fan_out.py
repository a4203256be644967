import sys,time,tempfile,shutil,threading
from pathlib import Path
sys.path[:0]=["/work/wt/cost/tests"]
from harness import Cluster, Connection
d=Path(tempfile.mkdtemp(dir="/tmp/cost")); c=Cluster(d,1,"8G",False)
try:
    c.start(servers=3,gateways=True); g=c.connect_gateway("s1"); v="v"*(1<<20); g.call("SET","k",v)
    cs=[c.connect_gateway("s1") for _ in range(600)]
    import os
    if os.fork()==0:
        p=Connection(c["s1"].port); m=0; end=time.time()+5
        while time.time()<end: t=time.time(); p.call("PING"); m=max(m,time.time()-t); time.sleep(.002)
        print("longest PING",round(m,3),flush=True); os._exit(0)
    t=time.time(); c["s1"].pause()
    for x in cs: x.send("GET","k")
    c["s1"].resume(); print("paused",round(time.time()-t,3))
    print("right",sum(x.read()==v for x in cs),round(time.time()-t,1)); os.wait()
    print([l for l in c["c1"].log().splitlines() if "is down" in l])
finally:
    c.stop(); shutil.rmtree(d)
