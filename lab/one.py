#!/usr/bin/env python3
"""one.py [BENCH OPTIONS]: one run at box, with its stages in a few lines."""
import collections as co, csv, datetime, glob, json, os, re, shutil, subprocess, sys, time
FS=os.path.dirname(os.path.abspath(__file__))+'/../cli/target/feedshift/bin/feedshift'; O='/tmp/one'; shutil.rmtree(O,ignore_errors=True); T=time.time()
def cpu(): return [int(x) for x in open('/proc/stat').readline().split()[1:]]
c0=cpu(); p=subprocess.run([FS,*'bench --scale box --seed 7 --keep-list --baseline-s 20 --after-s 1 --out'.split(),O,*sys.argv[1:]],capture_output=True,text=True)
print('##',*sys.argv[1:],'rc',p.returncode,f'wall {time.time()-T:.0f} steal {(cpu()[7]-c0[7])//100}')
try: r=json.load(open(O+'/result.json'))
except OSError: sys.exit(print(p.stderr[-900:]))
print(*(f'{k}={r.get(v)}' for k,v in dict(move='move_s',whole='whole_s',base='ack_p99_baseline_ms',ratio='ack_p99_ratio',wratio='ack_p99_whole_ratio',w10='ack_p99_worst_ratio',page='page_p99_worst_ms',wrong='wrong',failed='failed_calls',load='load_s').items()))
if r.get('failed'): print(r['failed'])
if r.get('stages'): print(*(f'{k}={v}'.replace(' ','') for k,v in r['stages'][0].items() if k!='true_left_s'))
sec=co.defaultdict(list); m0=None
for x in csv.DictReader(open(O+'/seconds.csv')):
    if x['phase'] in('move','trailing'): sec[int(x['second'])].append(float(x['ack_p99_ms'] or 0))
t0=r['start_unix_ms']/1e3+min(sec); ev=co.defaultdict(list); warn=[]
for f in glob.glob(O+'/**/east*.log',recursive=True):
    n=os.path.basename(f)[5:-4]; seen=co.Counter()
    for l in open(f,errors='replace'):
        try: t=datetime.datetime.fromisoformat(l[:23]+'+00:00').timestamp()-t0
        except ValueError: continue
        if not -1<t<(r.get('whole_s') or 999)+1: continue
        for k,w in (('fetch','has fetched'),('built','has built'),('copy',': copied'),('dig',': digested'),('ahead','ahead in'),('lost','gave up the digest'),('ready','are ready,'),('moved','are moved,')):
            if w in l and not (k in('fetch','built') and seen[k]>1): seen[k]+=1; ev[n,k].append(t)
        if ' WARN ' in l or ' ERROR ' in l: warn.append(f'{t:.0f} {n} {l[31:140]}')
print(*(f'{n}.{k}={min(v):.0f}-{max(v):.0f}'+(f'x{len(v)}' if len(v)>2 else '') for (n,k),v in sorted(ev.items())))
for w in warn[:2]: print(w.strip())
v=[sum(sec[s])/len(sec[s]) for s in sorted(sec)]; k=1+len(v)//100; print(*(f'{max(v[i:i+k]):.0f}' for i in range(0,len(v),k)))
