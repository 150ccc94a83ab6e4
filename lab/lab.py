#!/usr/bin/env python3
"""lab.py DIST FRACTION ROWS ROUND...; ROUND = name:K=V,K=V/K=V:flags"""
import collections as co, csv, datetime, glob, json, mmap, os, re, shutil, signal, statistics as st, struct, subprocess, sys, threading, time, traceback, ctypes
W=os.environ.get('LABW','/tmp/lab'); os.makedirs(W,exist_ok=True); C=W+'/c'; FS=os.path.abspath(sys.argv[1]) if '/' in sys.argv[1] else f'{W}/dist/{sys.argv[1]}/bin/feedshift'; fr=float(sys.argv[2]); rows=int(sys.argv[3]); T0=time.time()
KN='DW DR SW SR LOG LD RAMP SHIP'.split(); CPUS=sorted(os.sched_getaffinity(0)); libc=ctypes.CDLL(None); PER=float(os.environ.get('PER',2))
def say(*a): print(*a,flush=True)
def sh(*a,**k): return subprocess.run([FS,*map(str,a)],capture_output=True,text=True,**k)
def rd(p):
    try:
        with open(p) as f: return f.read()
    except OSError: return ''
def nodes(): return {n['name']:n['pid'] for n in json.load(open(C+'/cluster.json'))['nodes'] if n.get('pid')}
def board():
    import uuid,hashlib
    cid=json.load(open(C+'/cluster.json'))['id']; u=uuid.UUID(bytes=hashlib.md5(cid.encode()).digest(),version=3)
    p=f'/dev/shm/feedshift-{u}-disk-{os.stat(C).st_dev}'; f=os.open(p,os.O_RDWR|os.O_CREAT,0o600); os.ftruncate(f,4096); return mmap.mmap(f,4096),u
def cls(c):
    for p,n in (('idle','idle'),('background','bg'),('C1','c1'),('C2','c2'),('Z','gc'),('worker','wk'),('network','net'),('flusher','fl'),('disk-r','dr'),('shrink','shr')):
        if c.startswith(p): return n
    return 'oth'
def watch(ns,gen,sets,S,stop):
    names={}; applied={}; cutover=False; size={n:len(rd(f'{C}/logs/{n}.log')) for n in ns if '-row-' in n}
    while not stop:
        t=time.time(); turn=int(t/PER)%len(sets); v=dict(x.split('=') for x in sets[turn].split(',') if x)
        for i,k in enumerate(KN): B[128+8*i:136+8*i]=struct.pack('q',int(v.get(k,0)))
        was=cutover; cutover=cutover or any('digested' in rd(f'{C}/logs/{n}.log')[size[n]:] and rd(f'{C}/logs/{n}.log')[size[n]:].count('digested')>=16 for n in size)
        if cutover!=was: applied={}
        d=co.Counter(); q=co.Counter(); snap={}
        for n,p in list(ns.items())+[('x-gen',gen)]:
            try: tids=os.listdir(f'/proc/{p}/task')
            except OSError: continue
            for tid in tids:
                if tid not in names: names[tid]=(n.split('-')[1][:3],cls(rd(f'/proc/{p}/task/{tid}/comm')))
                r,c=names[tid]
                if r in('row','log','lis') and applied.get(tid)!=turn:
                    applied[tid]=turn; x=int(tid)
                    try:
                        low=(r,c)==('row','idle') or (c=='c2' and 'LC' in v) or (r=='row' and 'PALL' in v and not(cutover and n[-1]!='3')) or (r=='row' and c in('c2','c1','gc','bg') and 'PGC' in v)
                        if any('PIN' in s for s in sets): os.sched_setaffinity(x,CPUS[-int(v['PIN']):] if low and 'PIN' in v else CPUS)
                        if r=='row' and c in('idle','bg') and any('IO' in s for s in sets): libc.syscall(251,1,x,(3<<13) if 'IO' in v else (2<<13|4))
                        if r=='log' and c=='bg' and any('LN' in s for s in sets): os.setpriority(0,x,0 if 'LN' in v else 10)
                        if r=='row' and c in('c2','gc','c1') and any('IC' in s for s in sets): os.sched_setscheduler(x,os.SCHED_IDLE if 'IC' in v else os.SCHED_BATCH if c=='c2' else os.SCHED_OTHER,os.sched_param(0))
                    except OSError: pass
        for n,p in list(ns.items())+[('x-gen',gen)]:
            try: tids=os.listdir(f'/proc/{p}/task')
            except OSError: continue
            for tid in tids:
                x=rd(f'/proc/{p}/task/{tid}/schedstat').split()
                if x and tid in names: snap[tid]=('.'.join(names[tid]),int(x[0]),int(x[1]))
        io=[0,0]
        for n,p in ns.items():
            if '-row-' in n:
                m=dict(l.split(': ') for l in rd(f'/proc/{p}/io').splitlines()); io[0]+=int(m.get('read_bytes',0)); io[1]+=int(m.get('write_bytes',0))
        ds=rd('/sys/block/vda/stat').split()
        S.append((t,turn,snap,io+[int(ds[2])*512,int(ds[6])*512]))
        time.sleep(1-time.time()%1+0.002)
def events(t0,t1):
    ev=co.defaultdict(list)
    for f in glob.glob(C+'/logs/*.log'):
        n=os.path.basename(f)[:-4]; seen=co.Counter()
        for l in rd(f).splitlines():
            try: t=datetime.datetime.fromisoformat(l[:23]+'+00:00').timestamp()
            except ValueError: continue
            if not t0<=t<=t1: continue
            for k,w in () if n.endswith('row-3') else (('fetch','has fetched'),('posts','sorted its posts'),('built','has built')):
                if w in l: seen[k]+=1; ev[k+str(seen[k])].append(t-t0)
            if m:=re.search(r'digested (\d+) MiB at cut \d+ in (\d+)',l):
                r=n.split('-')[1]+('3' if n.endswith('3') else ''); ev['dig'+r]+=[t-t0-int(m[2])/1e3,t-t0]
            if ' WARN ' in l or ' ERROR ' in l: ev['warn'].append(f'{t-t0:.0f} {n} {l[31:150]}')
    return ev
def analyse(spec,out,S,sets):
    r=json.load(open(out+'/result.json')); s0=r['start_unix_ms']/1e3
    head='## '+spec[:60]+' '+' '.join(f'{k}={r.get(v)}' for k,v in dict(move='move_s',whole='whole_s',base='ack_p99_baseline_ms',ratio='ack_p99_ratio',wratio='ack_p99_whole_ratio',page='page_p99_worst_ms',wrong='wrong').items())
    sec=co.defaultdict(list); ph={}
    for x in csv.DictReader(open(out+'/seconds.csv')): sec[int(x['second'])].append(x); ph[int(x['second'])]=x['phase']
    m0=min(s for s in ph if ph[s]=='move'); ev=events(s0+m0-1,time.time()); warn=ev.pop('warn',[])
    [say('  ',w) for w in warn[:4]]; head+='\n'+' '.join(f'{k}={min(v)-1:.0f}-{max(v)-1:.0f}' for k,v in sorted(ev.items(),key=lambda i:min(i[1])) if k[:5]!='posts')
    f1=max(ev.get('fetch1',[1]))-1; b1=max(ev.get('built1',[1]))-1; d0=min(ev.get('digrow',[1]))-1
    G=co.defaultdict(list); line=co.defaultdict(list)
    for a,b in zip(S,S[1:]):
        s=round(a[0]-s0)
        if s not in ph or ph[s].startswith(('warm','after')): continue
        k=ph[s] if ph[s]!='move' else 'fetch' if s-m0<f1 else 'build' if s-m0<b1 else 'digest'
        cpu=co.Counter(); wt=co.Counter()
        for tid,(c,x,y) in b[2].items():
            o=a[2].get(tid,(c,x,y)); cpu[c]+=(x-o[1])/1e9; wt[c]+=(y-o[2])/1e9
        io=[(y-x)/1e6 for x,y in zip(a[3],b[3])]; p99=[float(x['ack_p99_ms']) for x in sec[s]]
        rec=(p99,[float(x['ack_p50_ms']) for x in sec[s]],[float(x['page_p99_ms']) for x in sec[s]],cpu,io,wt)
        G[(k,None)].append(rec)
        if len(sets)>1 and k!='baseline': G[(k,a[1])].append(rec)
        line[k].append(f"{st.mean(p99):.0f}")
    for k in line:
        for turn in [None]+list(range(len(sets))):
            g=G.get((k,turn))
            if not g: continue
            n=len(g); cpu=sum((x[3] for x in g),co.Counter()); wt=sum((x[5] for x in g),co.Counter()); io=[sum(x[4][i] for x in g)/n for i in range(4)]; a=[y for x in g for y in x[0]]
            if turn is not None and (k=='fetch' or n<2): continue
            say(f"{k[:5] if turn is None else ' '+'abcdef'[turn]} {n}s p50 {st.mean(y for x in g for y in x[1]):.1f} p99 {st.median(a):.1f}/{st.mean(a):.1f} cpu {sum(cpu.values())/n:.0f} rq {sum(v for c,v in wt.items() if c[:3] in('log','gat','gen'))/n:.1f} rw {io[0]:.0f}/{io[1]:.0f}"+(f" all {io[2]:.0f}/{io[3]:.0f}" if turn is None else ''))
            if turn is None:
                if k=='baseline': base={c:v/n for c,v in cpu.items()}; continue
                say(' '.join(f'{c} {v:.0f}' for c,v in sorted(((c,v-base.get(c,0)*n) for c,v in cpu.items()),key=lambda i:-i[1])[:7])); say(' '.join(line[k][:40]))
    say(head)
os.environ['LABSKIP']='1'; u=None
try:
    shutil.rmtree(C,ignore_errors=True)
    for n,spec in enumerate(sys.argv[4:]):
        if time.time()-T0>float(os.environ.get('LAST',325)): say('skipped',spec); continue
        name,sets,flags=(spec.split(':')+['',''])[:3]; common,_,rest=sets.partition('+'); sets=[common+','+x for x in rest.split('/')]
        os.environ['LABROW']=os.environ.get('ROW_'+name,'-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150')
        if n==0:
            p=sh('local','up','--dir',C,'--memory-gb',max(16,round(fr*1760))-9*(3-rows),*os.environ.get('UP','').split(),env=dict(os.environ,JAVA_TOOL_OPTIONS=f'-Dlab.rows={rows}'))
            if p.returncode: say(p.stdout[-500:],p.stderr[-500:])
            B,u=board()
        else:
            sh('migrate','rollback','--dir',C,'--wait'); time.sleep(1)
            rs={k:p for k,p in nodes().items() if '-row-' in k}; seen={k:rd(f'{C}/logs/{k}.log').count('Prepared') for k in rs}
            for p in rs.values(): os.kill(p,signal.SIGTERM)
            while any(rd(f'/proc/{p}/cmdline') for p in rs.values()): time.sleep(.1)
            sh('local','up','--dir',C); until=time.time()+15
            while time.time()<until and any(rd(f'{C}/logs/{k}.log').count('Prepared')==seen[k] for k in rs): time.sleep(.2)
        out=f'{W}/o{n}'; shutil.rmtree(out,ignore_errors=True)
        g=subprocess.Popen([FS,*map(str,['bench','--dir',C,'--fraction',fr,'--seed',7,'--keep-list','--warm-up-s',int(os.environ.get('WARM',12)) if n==0 else 6,'--baseline-s',int(os.environ.get('BASE',10)),'--after-s',1,'--out',out]+(['--no-throttle'] if 'N' in flags else [])+os.environ.get('BENCH','').split())],stdout=subprocess.DEVNULL,stderr=open(out+'.err','w'))
        while g.poll() is None and 'Warming up' not in rd(out+'.err'): time.sleep(.2)
        S=[]; stop=[]; w=threading.Thread(target=watch,args=(nodes(),g.pid,sets,S,stop)); w.start()
        try: g.wait(max(1,405-(time.time()-T0)))
        except subprocess.TimeoutExpired: g.terminate(); say('timeout')
        stop.append(1); w.join()
        try: analyse(spec,out,S,sets)
        except Exception: say(traceback.format_exc()[-600:],rd(out+'.err')[-500:])
finally:
    for p in nodes().values():
        try: os.kill(p,9)
        except OSError: pass
    shutil.rmtree(W+'/logs',ignore_errors=True); shutil.copytree(C+'/logs',W+'/logs'); shutil.rmtree(C,ignore_errors=True)
    for f in glob.glob(f'/dev/shm/feedshift-{u}-*'): os.remove(f)
    say(f'done {time.time()-T0:.0f}')
