"""Sums the trial's slots: slots.py HOSTS OUTS FROM [TO] [nodes SETTING]"""
import sys,gzip,collections as C,statistics as S,os
hosts={l.split()[4][5:]:l.split() for l in open(sys.argv[1])}
lo=int(sys.argv[3]); hi=int(sys.argv[4]) if len(sys.argv)>4 else 1<<40
H=C.defaultdict(lambda:C.defaultdict(C.Counter)); M=C.defaultdict(list); N=C.defaultdict(C.Counter); NM=C.defaultdict(list)
for n,h in hosts.items():
    f=f'{sys.argv[2]}/{n}/lab.gz'
    if not os.path.exists(f): continue
    for l in gzip.open(f,'rt'):
        t,s,k,*r=l.split(); t=int(t)
        if not lo<=t<hi: continue
        if os.environ.get('OS'): s=__import__('scheduling').mode(t)
        if n in os.environ.get('SKIP','').split(): continue
        if k=='machine':
            r=list(map(int,r)); v=[r[1]*10/r[0],r[2]*10/r[0],r[3]/r[0],r[4]/r[0]/1e3] if r[0] else None
            if v: M[h[1],s,h[3]].append(v); NM[n,s].append(v)
            continue
        c={int(a):int(b) for a,b in(x.split(':') for x in r)}
        H[h[1],s,k][t].update(c); N[n,s,k].update(c)
def q(c,p):
    left=c.total()*p
    for b in sorted(c):
        left-=c[b]
        if left<=0: return (b+1)/4
    return 0
def med(k,p): return S.median([q(c,p) for c in H[k].values()] or [0])
def tot(k): return sum(c.total() for c in H[k].values())
if len(sys.argv)>5:
    s=sys.argv[6]
    for n,h in hosts.items():
        if NM[n,s]: print(n,h[0],h[2],' '.join(f'{S.mean(x):.2f}' for x in zip(*NM[n,s])),*(f'{k} {q(N[n,s,k],.5)}/{q(N[n,s,k],.99)}'+(f' n={N[n,s,k].total()}' if k=='row' else '') for k in('page','late','outside','row','own','cut') if N[n,s,k]))
    sys.exit()
for dc in('east','west'):
    print(dc,'slots, page p50, p99 (median slot, pooled, worst slot) | p50/p99 | busy+stolen,kpackets')
    for s in sorted({k[1] for k in H if k[2]=='page'},key=lambda s:med((dc,s,'page'),.99)):
        P=H[dc,s,'page']; n=tot((dc,s,'page'))
        if not n: continue
        o=f"{s[:52]:52} {len(P)} {med((dc,s,'page'),.5):4.1f} {med((dc,s,'page'),.99):4.1f} {q(sum(P.values(),C.Counter()),.99):4.1f} {max(q(c,.99) for c in P.values()):3.0f} |"
        for k in('late','outside','inside','row','own','cut','ownpage','gathered','ack'):
            if H[dc,s,k]: o+=f" {k[:4]} {med((dc,s,k),.5):.1f}/{med((dc,s,k),.99):.0f}"
        o+=' |'+''.join(f" {r[:3]} {S.mean(x[0] for x in M[dc,s,r]):.2f}+{S.mean(x[1] for x in M[dc,s,r]):.2f},{S.mean(x[2] for x in M[dc,s,r]):.1f}" for r in('gateway','log') if M[dc,s,r])
        if tot((dc,s,'hedged')): o+=f" hedged {100*tot((dc,s,'hedged'))/n:.0f}%"
        print(o)
        if s in os.environ.get('MORE','base').split(): print('      %:',{k[2]:round(100*tot(k)/n,2) for k in list(H) if k[:2]==(dc,s) and k[2][:2] in('d_','s_','h_')},{k[2]:(round(tot(k)/n,2),med(k,.5),med(k,.99)) for k in list(H) if k[:2]==(dc,s) and k[2][:2]=='c_'})
