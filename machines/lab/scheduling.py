"""Tries ways to schedule this machine's own node, each for 2 s: scheduling.py SECONDS"""
import ctypes,glob,os,random,struct,sys,time
def mode(t):
    m=os.environ.get('OS','usual,pin,two,one,batch,slice').split(','); s=int(t)//2; random.Random(s//len(m)).shuffle(m); return m[s%len(m)]
def apply(s):
    k=0
    for t in sorted(map(int,os.listdir(f'/proc/{pid}/task'))):
        try:
            name=open(f'/proc/{pid}/task/{t}/comm').read()
            hot=name.startswith(('reads','gateway','load','pacer','network','log','store-lat','control','disk-r'))
            if not hot: continue
            one=s=='one' and name.startswith(('network','store-lat','pacer'))
            os.sched_setaffinity(t,{n-1} if one else {k%n} if s=='pin' else range(max(0,n-2),n) if s=='two' else range(n)); k+=1
            libc.syscall(314,t,struct.pack('IIQiIQQQ',48,3 if s=='batch' else 0,0,0,0,100000 if s=='slice' else 0,0,0),0)
        except OSError: pass
if __name__=='__main__':
    libc=ctypes.CDLL(None); n=os.cpu_count()
    pid=[open(f).read().split()[0] for f in glob.glob('/run/feedshift-bench/*st-*')][0]
    end=time.time()+int(sys.argv[1])
    while time.time()<end:
        apply(mode(time.time())); time.sleep(2.02-time.time()%2)
    apply('usual')
