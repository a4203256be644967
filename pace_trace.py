import sys,collections
rows=[]
for l in open('/tmp/ptrace'):
    w=l.split()
    if len(w)==9:
        try: rows.append((w[0],*map(int,w[1:])))
        except ValueError: pass
def q(v): 
    v=sorted(v); return '/'.join(str(v[int(len(v)*p)]) for p in (.1,.5,.9,.99)) if v else '-'
by=collections.defaultdict(list)
for r in rows: by[r[0]].append(r)
print(' conns',len(by),'gap',q([b[1]-a[1] for v in by.values() for a,b in zip(v,v[1:])]),'path',q([r[5] for r in rows]),'spread',q([r[6] for r in rows]))
for s in (1,0):
    v=[r for r in rows if r[2]==s]; print(' start' if s else ' later',len(v),'rate',q([r[3] for r in v]),'rtt',q([r[4] for r in v]))
if len(sys.argv)>1:
    v=max(by.values(),key=len); b=collections.defaultdict(list)
    for r in v: b[(r[1]-v[0][1])//20000].append(r)
    print(' '.join(f"{k}:{max(r[3] for r in x)}/{max(r[4] for r in x)//100}" for k,x in list(b.items())[:70]))
