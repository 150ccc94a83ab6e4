import sys,gzip,collections as C,statistics as S,os
d,name=sys.argv[1:3]; lo=int(sys.argv[3]) if len(sys.argv)>3 else 0
hosts={l.split()[4][5:]:l.split() for l in open(os.environ.get('HOSTS','hosts'))}
H=C.defaultdict(lambda:C.defaultdict(C.Counter)); M=C.defaultdict(list)
for n,h in hosts.items():
    f=f'{d}/{n}/{name}.gz'
    if not os.path.exists(f): continue
    for l in gzip.open(f,'rt'):
        t,s,k,*r=l.split(); t=int(t)
        if t<lo: continue
        if k=='machine':
            r=list(map(int,r))
            if r[0]:
                for role in {h[3],h[3]+str(int(h[0].split(h[3])[1])%3)}: M[h[1],s,role].append([r[1]*10/r[0],r[2]*10/r[0],r[3]/r[0]])
        else: H[h[1],s,k][t].update({int(a):int(b) for a,b in(x.split(':') for x in r)})
def q(c,p):
    left=c.total()*p
    for b in sorted(c):
        left-=c[b]
        if left<=0: return (b+1)/20
    return 0
def med(k,p): return S.median([q(c,p) for c in H[k].values()] or [0])
for dc in('east','west'):
    print(dc)
    for s in sorted({k[1] for k in H if k[2]=='ack'},key=lambda s:med((dc,s,'ack'),.5)):
        o=f"{s[:34]:34} {len(H[dc,s,'ack'])}"
        for k in('ack','page','TURN','NETWORK','LOG_QUEUE','COMMIT','commit','sync','judge','mirror'): o+=f" {k[:4]} {med((dc,s,k),.5):.{2 if k=='sync' else 1}f}/{med((dc,s,k),.99):.1f}"
        o+=f" ag {sum(c.total() for c in H[dc,s,'again'].values())} |"
        if M[dc,s,'log']: o+=' %.2f+%.2f,%.1fk '%tuple(map(S.mean,zip(*M[dc,s,'log'])))+' '.join(f"{S.mean(x[0] for x in M[dc,s,r]):.2f}" for r in('log0','log1','log2'))
        print(o)
