#!/usr/bin/env python3
"""x.py 'RATE K=V --flag ...' ...: traced replays side by side. DIV=4 divides every size; Q=1 takes a quarter of the machines."""
import sys,os,json,subprocess,collections as c
from concurrent.futures import ProcessPoolExecutor
from capacity import SCALE_MODEL
def q(v,ps=(50,90,99)):
    v=sorted(v); return '/'.join(str(round(v[len(v)*p//100])) for p in ps) if v else '-'
def analyse(path,secs):
    W=[];T={};L={};G={}
    for l in open(path).read().split('\n')[:-1]:
        t,k,i,*r=l.split();t=float(t)
        if k=='S':T[i]=dict(s=t,cl=r[0],call=r[1],ix=int(r[2]),k=r[3],at=r[4],slack=int(r[5]))
        elif k=='W':W+=[int(r[0])]
        elif k=='L':L[i]=(t,r[0],*map(int,r[1:]))
        elif k=='G':G.setdefault(i,(int(r[0]),r[1],t))
        elif i in T:
            x=T[i]
            if k=='C':x['c']=x.get('c',0)+1
            elif k=='F':x['f']=t
            elif k=='Q':x['q']=int(r[0])
            elif k=='R':x.setdefault('r',r[0].replace('Refused(','')[:3])
            else:x['e']=t;x.setdefault('r','ok' if r[0]=='1' else 'stop')
    t1=max(l[0]-l[2] for l in L.values());t0=t1-secs*1e3
    L={i:l for i,l in L.items() if l[0]-l[2]>t0};T=[x for x in T.values() if x['s']>t0 and 'e' in x]
    n=sum(l[3] for l in L.values());last={(x['call'],x['ix']):x for x in T};loss=c.Counter()
    for i,(t,cl,ms,want,head,ok,lag) in L.items():
        g=G.get(i)
        if g:
            x=last.get((i,g[0]));why='win' if not x or x['e']<g[2]-3 else x['k']+('m' if x.get('f',1e99)<g[2] else 'q')
            loss[g[1]+('' if lag else '!')+':'+why]+=want-head*ok
        elif not ok:loss['late']+=want
    pc=lambda d,m:' '.join(f'{k}={100*v/n:.1f}' for k,v in d.most_common(m))
    o=[f' lost {100*sum(loss.values())/n:.1f} late {100*sum(l[4] for l in L.values() if not l[5])/n:.1f} '+pc(loss,5),' reads '+pc(c.Counter(x['k']+x['r']+('F' if x['r']=='stop' and 'f' in x else '') for x in T),7)]
    o.append(' '+' '.join(f"{k}:wait {q(x['f']-x['s'] for x in v)} move {q(x['e']-x['f'] for x in v)}" for k in('nb','p') for v in[[x for x in T if x['k'] in k and x['r']=='ok' and 'f' in x]]))
    o[-1]+=''.join(f" {k} {q(x['e']-x['s'] for x in T if x['r']==k)}" for k in('ref','Abs'))
    w=c.Counter();m=sum(x.get('c',0) for x in T)
    for x in T:
        if x['r']!='ok':w['cut' if abs(G.get(x['call'],(0,0,0))[2]-x['e'])<3 else x['k']+('F' if 'f' in x else 'Q' if x['e']-x['s']<50 else 'T')]+=x.get('c',0)*n/m
    o[1]+=' waste '+pc(w,3)+' win '+q(W,(50,))
    return '\n'.join(o)
def run(a):
    j,spec=a;rate,*w=spec.split();env=dict(x.split('=') for x in w if x[0]!='-');f=dict(SCALE_MODEL,**{'--seed':'1','--duration':'25s','--warmup':'5s'})
    d=int(env.get('DIV',1))
    if d>1:f|={'--node-link':f'{1000//d}Mbit','--worker-link':f'{1000//d}Mbit','--disk-size':f'{1600//d}MiB','--local-cache-size':f'{102400//d}KiB','--block-size':f'{2000//d}KB','--on-time-rate':f'{50000//d}KB','--memory':f'{8192//d}MiB'}
    if 'Q' in env:f|={'--nodes':4,'--machines':8,'--clients':8,'--sessions':100,'--prefill':1000}
    f|=dict(x.split('=') for x in w if x[0]=='-');tr=f"{f['--dir']}/trace{j}"
    p=subprocess.run([env.get('BIN','target/release/kvkeep'),'bench','replay','--json','--no-control',f'--rate={rate}',*(f'{k}={v}' for k,v in f.items())],env=os.environ|{'X_'+k:v for k,v in env.items()}|{'X_TRACE':tr},capture_output=True,text=True)
    try:r=json.loads(p.stdout)
    except Exception:return spec+p.stderr[-300:]
    open(tr+'.json','w').write(p.stdout)
    h=r['hit_bytes'];u=lambda k:' '.join(f"{w[:4]} {100*v['mean']:.0f}/{100*v['busiest']:.0f}" for w,v in r[k].items());k=r['cost']
    o=f"{rate} {' '.join(x for x in w if x[0]!='-' or 'seed' in x)}: LRU {100*r['on_time_share']['overall']:.1f} FOUND {100*r['found_on_time']:.1f} {r['on_time_gb_per_s']:.2f}GB/s loc {100*r['local_bytes']/h:.0f} peer {100*r['peer_bytes']/h:.0f} N {u('node_links')} W {u('worker_links')} cpu {(k['client_cpu_seconds']+k['server_cpu_seconds'])/r['seconds']:.1f} decl {r['declined_blocks']}+{r['unavailable_blocks']} p50 {r['load_p50_ms']:.0f} p99 {r['load_p99_ms']:.0f} wire {k['network']['bytes_to_workers']/h:.3f} wrong {r['wrong_bytes']} delay {r['start_delay_p99_ms']:.0f} rs {100*k['network']['segments_resent']/k['network']['segments_sent']:.1f}"
    if 'Q' not in env:o+=' gap '+' '.join(f"{k[:7]}={100*v/r['lru_hit_bytes']:.1f}" for k,v in r['lost_bytes'].items())
    if s:=r.get('surge'):o+=' surge '+' '.join(f"{k} {v['on_time_gb_per_s']:.2f},{100*v['found_on_time']:.0f}" if isinstance(v,dict) else f'{v}' for k,v in s.items())
    try:return o if 'B' in env else o+'\n'+analyse(tr,r['seconds'])
    except Exception as e:return o+repr(e)
if __name__=='__main__':
    with ProcessPoolExecutor(8) as p:print('\n'.join(p.map(run,enumerate(sys.argv[1:]))))
