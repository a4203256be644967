import sys
for i in range(1,5):
    r=[tuple(map(float,l.split())) for l in open(f"{sys.argv[1]}/q{i}") if len(l.split())==3]
    bins={}
    for t,q,b in r: bins.setdefault(int(t//40000),[]).append((t,q,b))
    line=[];last=-9
    for k,v in sorted(bins.items()):
        rate=(v[-1][2]-v[0][2])/max(v[-1][0]-v[0][0],1)
        if rate>25:
            if k>last+3: line.append(f"\ns{i}:")
            last=k; q=sorted(x[1] for x in v); line.append(f"{rate:.0f}/{q[len(q)*9//10]:.0f}/{q[-1]:.0f}")
    print(*line)
