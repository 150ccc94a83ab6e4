import sys,gzip,re,collections as C
f=sys.argv[1]; thr=float(sys.argv[2]) if len(sys.argv)>2 else 2
T=lambda:[0,C.defaultdict(T)]; root=T()
for l in (gzip.open(f,'rt') if f.endswith('gz') else open(f)):
    s,n=l.rsplit(' ',1); n=int(n); fr=s.split(';')
    p=[re.sub(r'[-#]?\d+| tid=','',fr[0])]+[x.split('/')[-1] for x in fr[1:-1] if x.startswith('feedshift') and 'ambda' not in x and 'guard' not in x]+[fr[-1].split('/')[-1]]
    t=root; t[0]+=n
    for x in p: t=t[1][x]; t[0]+=n
def show(t,d):
    for k,c in sorted(t[1].items(),key=lambda x:-x[1][0]):
        if c[0]*100>=thr*root[0]:
            n=c[0]
            while c[1] and (b:=max(c[1].items(),key=lambda x:x[1][0]))[1][0]>.9*n: k=k.split('>')[0]+'>'+b[0]; c=b[1]
            print(' '*d+f'{100*n/root[0]:.0f} {k}'); show(c,d+1)
print(f,root[0]*.004,'s'); show(root,0)
