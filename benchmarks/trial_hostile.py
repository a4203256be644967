import sys,os,time,pickle,tempfile,shutil
from pathlib import Path
sys.path[:0]=["/work/wt/cost/tests"]
from harness import Cluster, hostile
d=Path(tempfile.mkdtemp(dir="/tmp/cost")); c=Cluster(d,1,str(512<<20),False)
full=list(hostile.command_table())
keep=set("RPUSHX RPUSH ZADD MGET EVAL_RO EVAL HGETALL SCRIPT GET SET HSET SADD LRANGE ZRANGE COMMAND SCAN DEL HSCAN ZUNIONSTORE SUNIONSTORE".split())
hostile.command_table=lambda:[x for x in full if x[0][0].upper() in keep]
P=Path("/tmp/cost/pay.pkl"); ex=hostile.exchange; rec=[]
if P.exists():
    def attack(port):
        for m,(pl,ra) in zip("many reads multi largest slow mux muxlarge muxslow".split(),pickle.loads(P.read_bytes())):
            if m not in os.environ.get("W","many mux").split(): continue
            ex(port,[b"".join(hostile.TARGETS.values())]); print(m,time.time()%1000,flush=True); yield m,"all"; ex(port,pl,ra)
    hostile.attack=attack
else:
    def exch(port,pl,*a):
        if a:
            u={}; pl=[u.setdefault(x,x) for x in pl]; rec.append((pl,a[0]))
            if len(rec)==8: P.write_bytes(pickle.dumps(rec))
        return ex(port,pl,*a)
    hostile.exchange=exch
try:
    c.start(servers=3,gateways=True,server_flags=sys.argv[1:])
    e=c[c.tablet(hostile.SLOT)["owner"]]; c.connect_gateway(e.name); marks=[]
    with hostile.innocent_client(e.gateway_port) as answers:
        for m,t in hostile.attack(e.gateway_port):
            marks.append((time.monotonic(),m if t=="all" else "single"))
    marks.append((time.monotonic(),""))
    r={}
    for (a,m),(b,_) in zip(marks,marks[1:]):
        x=[y for y in answers if a<=y[0]+y[1]/2<b]; o=r.setdefault(m,[0,0,0,0])
        o[0]+=b-a; o[1]+=len(x); o[2]=max([o[2]]+[y[1] for y in x]); o[3]+=sum(y[3] is not None for y in x)
    for m,o in r.items(): print(f"{m:30} {o[0]:.1f}s n={o[1]} max={o[2]:.2f} bad={o[3]}")
    print([(y[2],round(y[0]-time.monotonic()+time.time()%1000,2),round(y[1],2)) for y in answers if y[1]>0.4])
    if os.environ.get("L"): os.system(f"cp {d}/{e.name}.log /tmp/cost/e.log")
finally:
    c.stop(); shutil.rmtree(d)
