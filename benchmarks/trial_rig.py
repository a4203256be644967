"""Many servers on CPUs 1-3 and the generator on 0: what an auction costs."""
import argparse, os, sys, time, subprocess, shutil, collections
from pathlib import Path
ROOT=Path(__file__).resolve().parents[1] if Path(__file__).parent.name=="benchmarks" else Path.cwd()
os.environ.setdefault("GIMBAL_GENERATOR",str(ROOT/"build/gimbal"))
sys.path[:0]=[str(ROOT),str(ROOT/"tests")]
from benchmarks import gateways as g
from benchmarks.rig.bad_link import enter_private_network
from benchmarks.rig.cores import Cores
from benchmarks.rig.generator import Generator
from benchmarks.rig.gimbal import gimbal_cluster
p=argparse.ArgumentParser()
for k,v in dict(servers=18,threads=1,background_cpus=0,generators=1,server_flags="--busy-poll off",bench_flags="",records=300000,clients=36,seconds=2.0,perf="",runs="gateway:1500",disk=0,one_zone=0,whole=0,label="").items():
    p.add_argument("--"+k.replace("_","-"),type=type(v),default=v)
a=p.parse_args(); a.no_disk=not a.disk; a.all_zones=not a.one_zone
enter_private_network()
c=Cores.__new__(Cores); c.threads=c.per_server=a.threads; c.servers=[1,2,3]; c.generators=[0]; c.generator_flags=["--cpus","0"]
os.sched_setaffinity(0,range(4,32))
if a.whole:
    c.servers=list(range(2,2+a.whole)); c.generators=list(range(22,32)); c.generator_flags=["--cpus",",".join(map(str,c.generators))]; os.sched_setaffinity(0,[0,1])
folder=Path(f"/tmp/costrun{os.getpid()}"); folder.mkdir()
def sw(ps):
    t=collections.Counter()
    for pr in ps:
        for th in Path(f"/proc/{pr.pid}/task").iterdir():
            x=(th/"schedstat").read_text().split(); t["cpu"]+=int(x[0]); t["wait"]+=int(x[1]); t["sw"]+=int(x[2])
    return t
def steal(): return sum(int(l.split()[8]) for l in Path("/proc/stat").read_text().splitlines()[1:33] if int(l.split()[0][3:]) in c.servers)
with gimbal_cluster(a,c,folder,"1G",g.zone_of,gateways="gateway" in a.runs) as cl:
    Generator(a,c,folder,cl["s1"].address,"--keys",a.records).load()
    for run in a.runs.split():
        way,rate,*more=run.split(":"); rate=int(rate)
        fl=g.flags_for(way,a,cl) if way!="stock" else [cl["s1"].address]
        gen=Generator(a,c,folder,*fl,"--keys",a.records,"--zipf",0.8,"--auction",40,"--other-writers",*more,connections=a.clients)
        with gen.driven("x","--rate",rate*45) as tell:
            time.sleep(1); tell("before")
            t0,p0,s0,st=time.monotonic(),g.packets_sent(),sw(cl.servers),steal()
            if a.perf: Path(a.perf).write_text("x\n")
            time.sleep(a.seconds)
            n=rate*(time.monotonic()-t0); pk=g.packets_sent()-p0; s=sw(cl.servers); s.subtract(s0); st=steal()-st
            tell("unmeasured")
        ph=gen.summary("x")["phases"]["before"]; au=ph.get("auctions",{}); w=ph.get("writes",{})
        print(f"{a.label or os.path.basename(os.environ.get('GIMBAL','')):6} {run[0]+run[run.index(':'):]:8} {au.get('p50_us',0)/1e3:.2f} {au.get('p99_us',0)/1e3:.2f} w {w.get('p50_us',0)/1e3:.1f} {w.get('p99_us',0)/1e3:.1f} lag {ph.get('send_lag',{}).get('p99_us',0)/1e3:.1f} pk {pk/n:.1f} cpu {s['cpu']/n/1e3:.0f} wt {s['wait']/n/1e3:.0f} sw {s['sw']/n:.1f} st {st}",flush=True)
        if a.whole and au.get('p99_us',1e9)>200e3: break
    if os.environ.get("M"):
        import re
        from harness.http import get
        for sv in cl.servers[:3]:
            print(" ".join(l.replace("gimbal_","") for l in get(cl.http_port(sv.name),"/metrics").text.splitlines() if not l.startswith("#") and re.search(os.environ["M"],l)))
shutil.rmtree(folder)
