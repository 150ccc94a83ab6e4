"""Sums the slots by the machines' sizes: sizes.py HOSTS OUTS FROM"""
import sys,gzip,json,collections as C
H=[l.split() for l in open(sys.argv[1])]; N=[h for h in H if h[3]!='load']; lo=int(sys.argv[3])
B=C.defaultdict(C.Counter); W=C.defaultdict(lambda:C.defaultdict(C.Counter)); G=C.defaultdict(list)
def q(c,p):
    left=c.total()*p
    for b in sorted(c):
        left-=c[b]
        if left<=0: return (b+1)/4
for h in H:
    s=[x for x in map(json.loads,open(f'{sys.argv[2]}/{h[4][5:]}/samples')) if x['time']>lo]
    G[h[3],h[2]]+=[((b['steal']-a['steal'])/5,(b['busy']-a['busy'])/5) for a,b in zip(s,s[1:])]
    for l in gzip.open(f'{sys.argv[2]}/{h[4][5:]}/lab.gz','rt'):
        t,s,k,*r=l.split(); t=int(t)
        if t<lo or k=='machine': continue
        c={int(a):int(b) for a,b in(x.split(':') for x in r)}
        if k in('page','outside','late'): B[k,h[1],h[2]].update(c)
        if k=='page': W[h[1],'all'][t//10].update(c); W[h[1],h[2]][t//10].update(c)
        if k[:2]=='n_' and int(k[2:])>=0: n=N[int(k[2:])]; B['feed',n[1],n[3],n[2]].update(c)
for k,v in G.items(): v.sort(); print(k,'busy %.2f steal %.2f p90 %.2f'%(sum(x[1] for x in v)/len(v),sum(x[0] for x in v)/len(v),v[len(v)*9//10][0]))
for k in sorted(B): print(k,B[k].total(),q(B[k],.5),q(B[k],.99),q(B[k],.999))
for k in sorted(W): print(k,*(round(q(W[k][t],.99)) for t in sorted(W[k])))
