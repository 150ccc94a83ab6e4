#!/usr/bin/env python3
"""lab.py FRACTION ROUND...; ROUND = name:COMMON+K=V,K=V/K=V. Settings after the + take turns inside one move."""
import collections as co, csv, datetime, glob, json, mmap, os, re, shutil, signal, statistics as st, struct, subprocess, sys, threading, time, traceback
W=os.environ.get('LABW','/tmp/lab'); os.makedirs(W,exist_ok=True); C=W+'/c'
FS=os.path.dirname(os.path.abspath(__file__))+'/../cli/target/feedshift/bin/feedshift'; fr=float(sys.argv[1]); T0=time.time()
KN='DW DR SW SR LOG PAUSE SHIP NB THREE LD K10 K11 BURN WK RK MB SMALL'.split(); CPUS=set(os.sched_getaffinity(0)); PER=float(os.environ.get('PER',2))
f=os.open('/dev/shm/lab-knobs',os.O_RDWR|os.O_CREAT,0o600); os.ftruncate(f,4096); B=mmap.mmap(f,4096)
SYN=[]
def say(*a): print(*a,flush=True)
def sh(*a,**k): return subprocess.run([FS,*map(str,a)],capture_output=True,text=True,**k)
def rd(p):
    try:
        with open(p) as f: return f.read()
    except OSError: return ''
def nodes(): return {n['name']:n['pid'] for n in json.load(open(C+'/cluster.json'))['nodes'] if n.get('pid')}
def cls(c):
    for p,n in (('idle','idle'),('burn','burn'),('background','bg'),('C1','c1'),('C2','c2'),('Z','gc'),('worker','wk'),('network','net'),('flusher','fl'),('disk-r','dr'),('disk-m','mov')):
        if c.startswith(p): return n
    return 'oth'
def watch(ns,gen,sets,S,stop):
    names={}; own={}; others=set()
    while not stop:
        t=time.time(); turn=int(t/PER)%len(sets); v=dict(x.split('=') for x in sets[turn].split(',') if x)
        if SYN and 0<t-SYN[0]<SYN[1]:
            turn=int(t)%len(SYN[2]); v.update(x.split('=') for x in SYN[2][turn].split(',')); turn+=100
        for i,k in enumerate(KN): B[8*i:8+8*i]=struct.pack('q',int(v.get(k,0)))
        count=struct.unpack('24q',B[1024:1024+192]); snap={}
        for n,p in list(ns.items())+[('x-gen',gen)]+([('x-syn',SYN[3].pid)] if SYN else []):
            try: tids=os.listdir(f'/proc/{p}/task')
            except OSError: continue
            for tid in tids:
                if tid not in names: names[tid]=(n.split('-')[1][:3],cls(rd(f'/proc/{p}/task/{tid}/comm')))
                r,c=names[tid]
                try:
                    if (r,c)==('row','c2'): others=os.sched_getaffinity(int(tid))
                    if c=='c2' and r=='row' and 'C2I' in v: os.sched_setscheduler(int(tid),os.SCHED_IDLE,os.sched_param(0))
                    if c=='burn': os.sched_setaffinity(int(tid),set(sorted(CPUS)[:int(v.get('BC',32))]))
                    if c=='idle' and any('IC' in s for s in sets):
                        mine=own.setdefault(tid,os.sched_getaffinity(int(tid))); k=int(v.get('IC',0))
                        os.sched_setaffinity(int(tid),set((sorted(mine)+sorted(CPUS-mine-others)+sorted(others))[:k or len(mine)]))
                    if c=='mov' and any('MOV' in s for s in sets): os.sched_setaffinity(int(tid),CPUS if 'MOV' in v else others)
                except OSError: pass
                x=rd(f'/proc/{p}/task/{tid}/schedstat').split()
                if x: snap[tid]=(r+'.'+c,int(x[0]),int(x[1]))
        ds=rd('/sys/block/vda/stat').split(); cpu=rd('/proc/stat').split()
        S.append((t,turn,snap,[int(ds[2])*512,int(ds[6])*512,int(cpu[8]),*count,int(ds[13])*512,int(ds[7]),int(ds[4])]))
        time.sleep(1-time.time()%1+0.002)
def events(t0,t1):
    ev=co.defaultdict(list)
    for f in glob.glob(C+'/logs/*.log'):
        n=os.path.basename(f)[:-4]; seen=co.Counter(); rows=[]
        for l in rd(f).splitlines():
            try: t=datetime.datetime.fromisoformat(l[:23]+'+00:00').timestamp()
            except ValueError: continue
            if t0<=t<=t1: rows.append((t,l))
        third='3' if any('copying' in l for _,l in rows) else ''
        for t,l in rows:
            for k,w in (('copy',': copying'),('copy',': copied')) if third else (('fetch','has fetched'),('posts','sorted its posts'),('built','has built')):
                if w in l: seen[k]+=1; ev[k+('' if third else str(seen[k]))].append(t-t0)
            if m:=re.search(r'digested (\d+) MiB at cut \d+ in (\d+)',l): ev['dig'+n.split('-')[1]+third]+=[t-t0-int(m[2])/1e3,t-t0]
            if ' WARN ' in l or ' ERROR ' in l: ev['warn'].append(f'{t-t0:.0f} {n} {l[31:130]}')
    return ev
def analyse(spec,out,S,sets,n_round):
    r=json.load(open(out+'/result.json')); s0=r['start_unix_ms']/1e3
    say('## '+spec+' '+' '.join(f'{k}={r.get(v)}' for k,v in dict(move='move_s',whole='whole_s',base='ack_p99_baseline_ms',ratio='ack_p99_ratio',wratio='ack_p99_whole_ratio',w10='ack_p99_worst_ratio',page='page_p99_worst_ms',failed='failed_calls',wrong='wrong').items()),'steal',(S[-1][3][2]-S[0][3][2])//100)
    sec=co.defaultdict(list); ph={}
    for x in csv.DictReader(open(out+'/seconds.csv')): sec[int(x['second'])].append(x); ph[int(x['second'])]=x['phase']
    m0=min(s for s in ph if ph[s]=='move'); ev=events(s0+m0-1,time.time()); warn=ev.pop('warn',[])
    [say('  ',w) for w in warn[:2]]; say(' '.join(f'{k}={min(v)-1:.0f}-{max(v)-1:.0f}' for k,v in sorted(ev.items(),key=lambda i:min(i[1]))))
    f1=max(ev.get('fetch1',[1]))-1; b1=max(ev.get('built1',[1]))-1
    Y=co.defaultdict(list); T=[]; b0=co.Counter(); RQ=('log.oth','log.net','gat.oth','gat.net','gen.oth','gen.net'); G=co.defaultdict(list); line=co.defaultdict(list)
    for a,b in zip(S,S[1:]):
        s=round(a[0]-s0)
        if s not in ph or ph[s].startswith(('warm','after')): continue
        k=ph[s] if ph[s]!='move' else 'fetch' if s-m0<f1 else 'build' if s-m0<b1 else 'digest'
        cpu=co.Counter(); wt=co.Counter()
        for tid,(c,x,y) in b[2].items():
            o=a[2].get(tid,(c,x,y)); cpu[c]+=(x-o[1])/1e9; wt[c]+=(y-o[2])/1e9
        io=[y-x for x,y in zip(a[3],b[3])]; p99=[float(x['ack_p99_ms']) for x in sec[s]]
        rq=sum(v for c,v in wt.items() if c in RQ); own=sum(v for c,v in cpu.items() if c in RQ)
        if a[1]>=100: Y[a[1]-100].append((st.mean(p99),st.mean(float(x['ack_p50_ms']) for x in sec[s]),sum(cpu.values()),own,rq,io[0]/1e6,io[1]/1e6,io[28]/max(1,io[29]))); continue
        if 'TAB' in spec and (k!='baseline' and st.mean(p99)>14 or k=='baseline' and s>m0-2):
            if k=='baseline': b0=cpu
            T.append(f"{s-m0} {st.mean(p99):.0f} c{sum(cpu.values()):.0f} q{rq:.1f} {io[0]/1e7:.0f}/{io[1]/1e7:.0f}"+(f" D{io[27]/1e6:.0f}" if io[27]>5e6 else '')+(f" s{io[15]}" if io[15]>30 else '')+(f" P{io[19]/1e9:.1f}" if io[19] else '')+(' '+' '.join(f'{c}{v:.1f}' for c,v in (cpu-b0).most_common(4)) if st.mean(p99)>12.5 else ''))
        rec=(p99,cpu,io,wt); G[(k,None)].append(rec)
        if len(sets)>1 and k!='baseline': G[(k,a[1])].append(rec)
        line[k].append(f"{st.mean(p99):.0f}")
    for i,y in sorted(Y.items()): say(SYN[2][i],len(y),'p99 med %.1f'%st.median(x[0] for x in y),'mean %.1f p50 %.2f cpu %.1f own %.2f rq %.2f r %.0f w %.0f wms %.2f'%tuple(st.mean(x[j] for x in y) for j in range(8)))
    say('; '.join(T))
    for k in line:
        for turn in [None]+list(range(len(sets))):
            g=G.get((k,turn))
            if n_round and k not in('trailing',): continue
            if not g or (turn is not None and (k=='fetch' or len(g)<2)): continue
            n=len(g); cpu=sum((x[1] for x in g),co.Counter()); wt=sum((x[3] for x in g),co.Counter()); io=[sum(x[2][i] for x in g)/n for i in range(27)]; a=[y for x in g for y in x[0]]; c=io[3:]
            # MB/s, transfers a second, ms for each, and threads in the transfer, the clock, a pause and the whole call.
            def disk(w,c): return f" {w}{c[5]/1e6:.0f} n{c[0]:.0f} {c[1]/c[0]/1e6:.2f}ms q{c[1]/1e9:.1f}/{c[2]/1e9:.1f}/{c[3]/1e9:.1f}/{c[6]/1e9:.1f} st{c[4]:.0f}" if c[0]>100 else ''
            say(f"{k[:5] if turn is None else ' '+'abcdef'[turn]} {n}s p99 {st.median(a):.1f}/{st.mean(a):.1f} cpu{sum(cpu.values())/n:.0f} idle {cpu['row.idle']/n:.1f}w{wt['row.idle']/n:.1f} rq{sum(wt[c] for c in RQ)/n:.1f}"+disk('R',c)+disk('W',c[8:])+(f" P{c[16]/1e9:.2f}" if c[16] else '')+(f" dev {io[0]/1e6:.0f}/{io[1]/1e6:.0f}" if turn is None else ''))
            if turn is None:
                if k=='baseline': continue
                g0=G[('baseline',None)]; base={c:v/len(g0) for c,v in sum((x[1] for x in g0),co.Counter()).items()}
                say('   ',' '.join(f'{c} {v:.0f}' for c,v in sorted(((c,v-base.get(c,0)*n) for c,v in cpu.items()),key=lambda i:-i[1])[:6]),'|',' '.join(line[k][:40]))
os.environ['LABSKIP']='1'
def down():
    if os.path.exists(C+'/cluster.json'):
        for p in nodes().values():
            try: os.kill(p,9)
            except OSError: pass
        shutil.rmtree(W+'/logs',ignore_errors=True); shutil.copytree(C+'/logs',W+'/logs')
    shutil.rmtree(C,ignore_errors=True)
try:
    shutil.rmtree(C,ignore_errors=True)
    for n,spec in enumerate(sys.argv[2:]):
        if time.time()-T0>float(os.environ.get('LAST',700)): say('skipped',spec); continue
        name,sets=spec.split(':'); common,_,rest=sets.partition('+'); sets=[common+','+x for x in rest.split('/')]
        if n==0:
            p=sh('local','up','--dir',C,'--memory-gb',os.environ.get('GB',max(16,round(fr*1760))))
            if p.returncode: say(p.stdout[-500:],p.stderr[-500:])
        else:
            sh('migrate','rollback','--dir',C,'--wait'); time.sleep(1)
            rs={k:p for k,p in nodes().items() if '-row-' in k}; seen={k:rd(f'{C}/logs/{k}.log').count('Prepared') for k in rs}
            for p in rs.values(): os.kill(p,signal.SIGTERM)
            while any(rd(f'/proc/{p}/cmdline') for p in rs.values()): time.sleep(.1)
            sh('local','up','--dir',C); until=time.time()+15
            while time.time()<until and any(rd(f'{C}/logs/{k}.log').count('Prepared')==seen[k] for k in rs): time.sleep(.2)
        syn=os.environ.get('SYN','').split('/') if n==0 and 'SYN' in os.environ else []
        if syn:
            subprocess.run(f'gcc -O2 -pthread {os.path.dirname(os.path.abspath(__file__))}/load.c -o {W}/load && dd if=/dev/zero of={W}/syn bs=1M count=1026 oflag=direct status=none',shell=True)
        out=f'{W}/o{n}'; shutil.rmtree(out,ignore_errors=True)
        g=subprocess.Popen([FS,*map(str,['bench','--dir',C,'--fraction',fr,'--seed',int(os.environ.get('SEED',7)),'--keep-list','--warm-up-s',int(os.environ.get('WARM',20)) if n==0 else 8,'--baseline-s',int(os.environ.get('BASE',10))+8*len(syn),'--after-s',1,'--out',out]+(['--no-throttle'] if 'FLAT' in name else [])+os.environ.get('BENCH','').split())],stdout=subprocess.DEVNULL,stderr=open(out+'.err','w'))
        while g.poll() is None and 'Warming up' not in rd(out+'.err'): time.sleep(.2)
        SYN[:]=[time.time()+int(os.environ.get('WARM',20)),8*len(syn),syn,subprocess.Popen([W+'/load',W+'/syn'])] if syn else []
        say(f'warming at {time.time()-T0:.0f}'); S=[]; stop=[]; w=threading.Thread(target=watch,args=(nodes(),g.pid,sets,S,stop)); w.start()
        if 'DEAD' in name: threading.Timer(8+int(os.environ.get('BASE',10))+int(name[4:]),lambda:[os.kill(p,9) for k,p in nodes().items() if k in('east-row-1','west-row-3')]).start()
        try: g.wait(max(1,min(330,860-(time.time()-T0))))
        except subprocess.TimeoutExpired: g.terminate(); say('timeout')
        stop.append(1); w.join()
        if SYN: SYN[3].kill()
        try: analyse(spec,out,S,sets,n)
        except Exception: say(traceback.format_exc()[-600:],rd(out+'.err')[-500:])
finally:
    down(); say(f'done {time.time()-T0:.0f}')
