"""stall.py COMMAND: runs it, and now and then holds one thread or one process of its own descendants, as a stolen CPU would."""
import ctypes, os, random, sys, time, signal
libc=ctypes.CDLL(None); ALL=0x40000000
GAP=float(os.environ.get("GAP",0.4)); LONGEST=float(os.environ.get("LONGEST",0.1))
root=os.getpid()
if os.fork(): os.execvp(sys.argv[1],sys.argv[1:])
if os.fork(): os._exit(0)
me=os.getpid(); note=open(os.environ["TMPDIR"]+"/stalls.log","a",buffering=1)
os.close(1); os.close(2)
def rd(p):
    try: return open(p).read()
    except OSError: return ""
def tasks(p):
    try: return [int(t) for t in os.listdir(f"/proc/{p}/task")]
    except OSError: return []
def tree(p):
    yield p
    for t in tasks(p):
        for c in rd(f"/proc/{p}/task/{t}/children").split(): yield from tree(int(c))
def state(p,t): return rd(f"/proc/{p}/task/{t}/stat").rpartition(")")[2][1:2]
def pt(r,t,d=0): return libc.ptrace(r,t,None,ctypes.c_void_p(d))==0
time.sleep(0.5)
while state(root,root) not in ("","Z"):
    time.sleep(random.uniform(0.25,1.75)*GAP)
    ps=[p for p in tree(root) if state(p,p) in ("R","S") and rd(f"/proc/{p}/comm")[:6] not in("chromi","chrome") and (len(tasks(p))>1 or p==root or "witness" not in rd(f"/proc/{p}/cmdline"))]
    ps=[p for p in ps if len(tasks(p))>1 or p==root or random.random()<.2]
    if not ps: continue
    p=random.choice(ps); ts=tasks(p); what="all"
    if random.random()<.5:
        busy=lambda t:int((rd(f"/proc/{p}/task/{t}/schedstat") or "0").split()[0])+1
        if not ts: continue
        ts=random.choices(ts,[busy(t)**.5 for t in ts]); what=rd(f"/proc/{p}/task/{ts[0]}/comm").strip()
    d=random.uniform(LONGEST/3,LONGEST); cmd=rd(f"/proc/{p}/cmdline").replace("\0"," ").split("/gimbal ")[-1][:40]
    held={t for t in ts if pt(0x4206,t)}
    for t in held: pt(0x4207,t)
    began=time.time(); time.sleep(d)
    while held:
        try: t,st=os.waitpid(-1,ALL)
        except ChildProcessError: break
        if os.WIFSTOPPED(st):
            if not pt(17,t,0 if st>>16 else os.WSTOPSIG(st)): continue
        held.discard(t)
    print(time.strftime("%H:%M:%S",time.gmtime(began))+f"{began%1:.3f}"[1:],round((time.time()-began)*1000),what,cmd,file=note)
