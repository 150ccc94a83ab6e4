"""Applies the trial's scheduling settings to this machine's own node: scheduling.py SECONDS"""
import ctypes,glob,os,signal,struct,sys,time
libc=ctypes.CDLL(None); n=os.cpu_count()
pid=[open(f).read().split()[0] for f in glob.glob('/run/feedshift-bench/*st-*')][0]
spin=[]
for c in range(n):
    p=os.fork()
    if p==0:
        os.sched_setaffinity(0,{c}); os.sched_setscheduler(0,os.SCHED_IDLE,os.sched_param(0)); os.kill(os.getpid(),signal.SIGSTOP)
        os.execv(os.path.dirname(os.path.abspath(__file__))+'/spin',['spin'])
    spin.append(p)
def apply(s):
    for p in spin: os.kill(p,signal.SIGCONT if 'spin' in s else signal.SIGSTOP)
    k=0
    for t in sorted(map(int,os.listdir(f'/proc/{pid}/task'))):
        try:
            name=open(f'/proc/{pid}/task/{t}/comm').read()
            hot=name.startswith(('reads','gateway','load','pacer','network','log','store-lat','control','disk-r'))
            os.sched_setaffinity(t,{k%n} if hot and 'pin' in s else range(min(2,n)) if hot and 'two' in s else range(n)); k+=hot
            if hot: libc.syscall(314,t,struct.pack('IIQiIQQQ',48,1 if 'fifo' in s else 3 if 'batch' in s else 0,0,0,1 if 'fifo' in s else 0,100000 if 'slice' in s else 0,0,0),0)
        except OSError: pass
end=time.time()+int(sys.argv[1]); last=set()
while time.time()<end:
    try: s=set(open('/tmp/lab-now').read().split(','))&{'spin','pin','two','fifo','batch','slice'}
    except OSError: s=set()
    if s!=last: apply(s); last=s
    time.sleep(1.05-time.time()%1)
apply(set())
for p in spin: os.kill(p,signal.SIGKILL)
