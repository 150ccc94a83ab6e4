"""Names the machines behind the worst slots: worst.py HOSTS OUTS FROM"""
import sys,gzip,collections as C,os
T=C.defaultdict(C.Counter); S={}
for h in map(str.split,open(sys.argv[1])):
    f=f'{sys.argv[2]}/{h[4][5:]}/lab.gz'
    for l in gzip.open(f,'rt') if os.path.exists(f) else []:
        t,s,k,*r=l.split(); t=int(t)
        if t<int(sys.argv[3]) or k=='machine': continue
        c=[tuple(map(int,x.split(':'))) for x in r]; S[t]=s; slow=sum(b for a,b in c if a>=120); X=T[h[1],t]
        if k=='page': X['n']+=sum(b for a,b in c); X['slow']+=slow; X[h[0][5:]]+=slow
        elif k in('row','cut','own'): X[k+h[0][12:]]+=slow
        elif k[:2]=='s_': X[k]+=c[0][1]
for dc in('east','west'):
    ts=sorted(t for d,t in T if d==dc and T[d,t]['n'])
    print(dc,'% over 30 ms in each five slots:',*(f"{100*sum(T[dc,t]['slow'] for t in ts[i:i+5])/sum(T[dc,t]['n'] for t in ts[i:i+5]):.2f}" for i in range(0,len(ts),5)))
    for t in sorted(ts,key=lambda t:-T[dc,t]['slow'])[:7]: print(' ',t,S[t],*(f'{k}={v}' for k,v in T[dc,t].most_common(13)))
