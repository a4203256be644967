import sys,json,subprocess,tempfile,time,resource,os
from pathlib import Path
from harness import NetworkedCluster, GIMBAL
resource.setrlimit(resource.RLIMIT_NOFILE,(20000,20000))
os.environ["ETCD_UNSAFE_NO_FSYNC"]="true"
f=Path(tempfile.mkdtemp(prefix="fleet-dial"))
c=NetworkedCluster(f,1,"256M",False)
try:
  c.start(servers=6)
  near=c.network.hosts["near"]; seeds=",".join(s.address for s in c.servers)
  near.run(GIMBAL,"bench","--servers",seeds,"--load","--keys",2000,"--duration",0)
  for prog,pps in (a.split(":") for a in sys.argv[1:]):
    pps=int(pps)
    near.run("tc","qdisc","replace","dev","eth0","root","tbf","rate",f"{pps*12}kbit","burst","16k","mpu",1500,"limit",f"{pps*3*100}")
    def snmp():
        n,v=[l.split() for l in near.run("cat","/proc/net/snmp").stdout.splitlines() if l.startswith("Tcp:")]
        d=dict(zip(n,v)); return [int(d[k]) for k in("ActiveOpens","RetransSegs","OutSegs","OutRsts")]
    a=snmp()
    r=near.run(prog,"bench","--servers",seeds,"--client","gimbal","--keys",2000,"--threads",8,"--maps",8,"--connections",200,"--rate",50,"--warmup",0,"--duration",20,"--window",1,"--json","--other-writers","--timeout",2,check=False)
    b=snmp()
    try:
      j=json.loads(r.stdout); print(prog,pps,"failed",j["phases"]["before"]["all"]["failed"],"of",j["phases"]["before"]["all"]["count"],"dials,retrans,out,rst",[y-x for x,y in zip(a,b)]); print("  ",[round(w/1000) if w else "F" for w in j["timeline"]["all"]])
    except Exception as e: print(e,r.stderr[-300:],r.stdout[:200])
    near.run("tc","qdisc","del","dev","eth0","root"); time.sleep(1)
finally: c.stop()
