#!/usr/bin/env python3
"""budget.py TWINFS TWINFS-TEST CASE...   CASE = own|shared:RATE:SECONDS. Prints each case's processor time a file, by process."""
import json,os,subprocess,sys,tempfile,time,threading,urllib.request,collections,shutil
B,T=sys.argv[1:3]; E=os.environ.get
w=tempfile.mkdtemp(dir=E('UNDER')); os.chmod(w,0o755); g=w+'/g'
log=open(w+'/log','w'); up=subprocess.Popen([B,'up','--dir',g,'--mounts','3']+E('UP','').split(),stdout=log,stderr=log)
def cpu(pid):
    f=open(f'/proc/{pid}/stat').read().rsplit(')')[1].split(); return int(f[11])*1e4,int(f[12])*1e4
def disk():
    d=os.stat(g).st_dev
    try: f=open(f'/sys/dev/block/{os.major(d)}:{os.minor(d)}/stat').read().split(); return int(f[6])*512
    except OSError: return 0
try:
    while '\nready' not in '\n'+open(w+'/log').read():
        assert up.poll() is None, open(w+'/log').read(); time.sleep(.2)
    time.sleep(1)
    ps=json.loads(subprocess.check_output([B,'lab','--dir',g,'ps','--json']))
    if isinstance(ps,dict): ps=ps['processes']
    def role(n): return 'pri' if n=='northgate-meta1' else 'fol' if 'meta' in n else 'sto' if 'store' in n else 'mnt' if 'mount' in n else None
    on=[g+'/mnt/'+m for m in('northgate','northgate-2','southmere','southmere-2')]
    metrics=','.join(p['metrics'].replace('http://','') for p in ps if p.get('mount_point') in on)
    for case in sys.argv[3:]:
        kind,rate,secs=case.split(':'); rate,secs=int(rate),int(secs)
        pids=[(role(p['name']),p['pid']) for p in ps if role(p['name'])]+[('lnk',up.pid)]
        before={pid:cpu(pid) for _,pid in pids}; d0=disk()
        for p in ps:
            if p['name'] in E('PROF','').split():
                def get(p=p,what=E('WHAT','profile')): open(f"{E('TMPDIR')}/{p['name']}.{what}",'wb').write(urllib.request.urlopen(f"{p['metrics']}/debug/pprof/{what}?seconds={secs+1}").read())
                threading.Thread(target=get).start(); threading.Thread(target=get,args=(p,'allocs')).start()
        if E('PERF') and case is sys.argv[-1]: subprocess.Popen(f"perf record -q -F 499 -g -o {E('TMPDIR')}/perf.data -p {','.join(str(pid) for r,pid in pids if r in E('PERF'))} sleep {secs+1}",shell=True); json.dump({pid:r for r,pid in pids},open(E('TMPDIR')+'/pids','w'))
        b=subprocess.Popen([T,'bench','--json','--on',','.join(on),'--from',f'{g}/mnt/southmere-3,{g}/mnt/northgate-3','--metrics',metrics,'--workers',E('WORKERS','1024'),'--census','--size=64KiB','--settle=2s',
            f'--rate={rate}',f'--files={rate*secs or 900000}',f'--limit={secs+(rate>0)}s']+['--own']*(kind=='own'),stdout=subprocess.PIPE,stderr=subprocess.PIPE)
        time.sleep(secs+2.5)
        use=collections.defaultdict(lambda:[0,0]); d1=disk()
        for r,pid in pids+[('prg',b.pid)]:
            for i in 0,1: use[r][i]+=cpu(pid)[i]-before.get(pid,(0,0))[i]
        out,err=b.communicate(); assert b.returncode==0,err
        r=json.loads(out); ph=r['phases'][0]; n=ph['count']; l=r['ms']['save']
        print(case,f"{ph['per_s']:.0f}/s ms {l['p50']:.0f}/{l['p90']:.0f}/{l['p99']:.0f}/{l['max']:.0f}",' '.join(f"{k} {sum(v)/n:.0f}({v[1]/n:.0f})" for k,v in use.items()),f"disk {(d1-d0)/ph['mb_per_s']/ph['seconds']/1e6:.1f}",flush=True)
        if E('DUMP'):
            json.dump(r,open(E('TMPDIR')+'/last.json','w'))
            open(E('TMPDIR')+'/metrics','wb').write(urllib.request.urlopen(ps[0]['metrics']+'/metrics').read())
        def mean(share):
            bands=r['stages']['bands'][::-1]; want=share*sum(b['saves'] for b in bands); k=0; t=[0]*9
            for b in bands:
                if k<want: k+=b['saves']; t=[x+y for x,y in zip(t,b['ns'])]
            return ' '.join(f'{s[:3]} {x/k/1e6:.1f}' for s,x in zip(r['stages']['stages'],t) if x/k>3e5)
        if 'stages' in r: print('  all:',mean(1),'| tail:',mean(.02),flush=True)
finally:
    up.terminate(); up.wait(); subprocess.run(['rm','-rf','--one-file-system',w])
