use std::collections::*;
#[derive(Clone,Copy,PartialEq,Debug)] enum S{Wait,Asked,Queued,Moving,Done}
#[derive(Clone)] struct R{l:usize,i:usize,b:usize,s:S,src:usize,refd:bool,peers:Vec<usize>,left:f64,t0:f64,at:f64,busy:bool,claimed:bool,inw:bool,rank:f64,due:f64}
struct L{c:usize,t:f64,r:Vec<usize>,want:usize,head:usize,done:bool,lag:bool,q:usize,cut:f64}
#[derive(Clone,Copy)] struct E{b:usize,seg:u8,t:f64,cold:bool}
#[derive(Default)] struct C{e:Vec<E>,claims:usize,ghost:VecDeque<usize>,f:HashMap<usize,(f64,f64)>}
fn run(p:&HashMap<String,f64>,seed:u64)->Vec<f64>{
 let g=|k:&str,d:f64|*p.get(k).unwrap_or(&d);
 let quarter=g("q",0.)>0.;let(nn,nw,pre)=if quarter{(4,8,1000)}else{(16,32,4000)};
 let(rate,rtt,win,turns,lag,headk,cold,late,prot,cap,srccap,unq,blend,adm,half,wr,eff,wasteon,stay,gh,drop,hole,surge,mv,ttl,early,skip)=(g("rate",110.),g("rtt",10.),g("win",8.) as usize,g("turns",6.) as usize,g("lag",400.),g("head",0.5),g("cold",0.)>0.,g("late",0.),g("prot",0.75),g("cap",72.),g("srccap",99.) as usize,g("unq",1e9),g("blend",0.),g("adm",0.),g("half",10000.),g("wr",1.),g("eff",0.95),g("waste",1.)>0.,g("stay",0.),g("gh",2.),g("drop",-1e9),g("hole",0.),g("surge",1.),g("mv",0.),g("ttl",1e9),g("early",0.),g("skip",0.));
 let mut ids=HashMap::new();let mut rq:Vec<(f64,Vec<usize>)>=vec![];
 for l in std::fs::read_to_string(format!("/tmp/capm/t{}{seed}",if quarter{"q"}else{""})).unwrap().lines(){let mut w=l.split(' ');let t:f64=w.next().unwrap().parse().unwrap();rq.push((t*1e3/rate,w.map(|x|{let n=ids.len();*ids.entry(x.to_string()).or_insert(n)}).collect()));}
 let t0=rq[pre].0;for r in &mut rq{r.0-=t0; if r.0>20000.{r.0=20000.+(r.0-20000.)/surge}}
 let (from,end)=if surge>1.{(20000.,30000.)}else{(5000.,45000.)};
 let mut x=seed*77+1;let mut rnd=move||{x^=x<<13;x^=x>>7;x^=x<<17;(x>>20) as usize};
 let mut home=vec![usize::MAX;ids.len()];let w=if quarter{2}else{4};
 let mut kid=vec![false;ids.len()];let mut dep=vec![0usize;ids.len()];let mut place=|home:&mut Vec<usize>,bs:&[usize]|for i in 0..bs.len(){if home[bs[i]]==usize::MAX{let run=(g("run",16.) as usize/w).max(1);let d=if i==0||kid[bs[i-1]]{0}else{dep[bs[i-1]]+1};if i>0{kid[bs[i-1]]=true}dep[bs[i]]=d;home[bs[i]]=if d>=run*w{home[bs[i-d+(d%w)*run]]}else if d%run>0{home[bs[i-1]]}else{loop{let n=rnd()%nn;if !bs[i-d..i].iter().any(|b|home[*b]==n){break n}}}}};
 for r in &rq[..pre]{place(&mut home,&r.1)}
 let(ach,held,maxh,mem)=(g("ach",0.),g("held",1e9),g("maxh",1e9),g("mem",1000.));let mut ar=vec![(1f64,bt0());nw];let(trim,tk,re)=(g("trim",1e9),g("tk",1.),g("re",0.));let(pk,pm,sb,bcap)=(g("pk",0.),g("pm",100.),g("sb",1.),g("bcap",1e9));let mut by=vec![0f64;5];let(pl,nl,dl,prio)=(g("pl",1.),g("nl",1.),g("dl",1.),g("prio",0.));let wide=g("wide",0.) as usize;
 let mut hold:Vec<Vec<(usize,f64)>>=vec![vec![];ids.len()];let mut nf=vec![(0f64,0f64);ids.len()];let hot=g("hot",1e9);
 let mut cs:Vec<C>=(0..nw).map(|_|C::default()).collect();let mut rs:Vec<R>=vec![];let mut ls:Vec<L>=vec![];
 let mut act:Vec<Vec<usize>>=vec![vec![];nw];let mut q:Vec<Vec<usize>>=vec![vec![];nn+nw];let mut known=vec![vec![0f64;nn+nw];nw];
 let mut waste=vec![(0f64,0f64);nw];let mut up=vec![0f64;nw];let mut saves:Vec<VecDeque<usize>>=vec![VecDeque::new();nw];let mut lat=vec![50f64;nw];
 let(mut found,mut ont,mut loc,mut peer,mut node,mut vain,mut nb,mut wb,mut lcut,mut llate)=(0.,0.,0.,0.,0.,0.,0.,0.,0.,0.);let mut next=pre;let bt=11.3/eff;
 let room=|c:&mut C|{while c.e.len() as f64+c.claims as f64*1.43>cap{let k=(0..c.e.len()).min_by(|a,b|{let f=|e:&E|(e.seg,!e.cold,e.t);f(&c.e[*a]).partial_cmp(&f(&c.e[*b])).unwrap()}).unwrap();let e=c.e.swap_remove(k);c.ghost.push_back(e.b);while c.ghost.len() as f64>gh*cap{c.ghost.pop_front();}}};
 let bal=|c:&mut C,now:f64|{while c.e.iter().filter(|e|e.seg==1).count() as f64>prot*cap{let e=c.e.iter_mut().filter(|e|e.seg==1).min_by(|a,b|a.t.total_cmp(&b.t)).unwrap();e.seg=0;e.t=now;}};
 let usec=|c:&mut C,b:usize,now:f64|{if let Some(e)=c.e.iter_mut().find(|e|e.b==b){e.seg=1;e.t=now;e.cold=false;bal(c,now);true}else{false}};
 let claim=|c:&mut C,sh:f64|{let pr=c.e.iter().filter(|e|e.seg==1).count() as f64;if (c.claims+1) as f64*1.43<=(cap-pr)/sh{c.claims+=1;room(c);true}else{false}};
 let ins=|c:&mut C,b:usize,bor:bool,force:bool,now:f64|{if c.e.iter().any(|e|e.b==b){return}let gi=c.ghost.iter().position(|x|*x==b);if let Some(i)=gi{c.ghost.remove(i);}c.e.push(E{b,seg:(force||gi.is_some()&&!bor) as u8,t:now,cold:bor&&cold&&!force});bal(c,now);room(c)};
 let tell=|h:&mut Vec<(usize,f64)>,c:usize,t:f64|{h.retain(|x|x.0!=c);h.insert(0,(c,t));h.truncate(4)};
 let mut now=0.;while now<end+3000.{now+=1.;
  let hm=|home:&Vec<usize>,b:usize,i:usize|if wide>0&&i>=wide{(b.wrapping_mul(0x9e3779b97f4a7c15)>>40)%nn}else{home[b]};
  while rq[next].0<=now&&rq[next].0<end{let c=next%nw;let bs=&rq[next].1;let n=bs.iter().take_while(|b|home[**b]!=usize::MAX).count();let mut r=vec![];
   for i in 0..n{let b=bs[i];let f=cs[c].f.entry(b).or_insert((0.,now));*f=(f.0*0.5f64.powf((now-f.1)/half)+1.,now);let hit=usec(&mut cs[c],b,now);if hit&&now>from{loc+=1.}r.push(rs.len());let due=now+100.+40.*i as f64;
    rs.push(R{l:ls.len(),i,b,s:if hit{S::Done}else{S::Wait},src:hm(&home,b,i),refd:false,peers:vec![],left:1.,t0:0.,at:0.,busy:false,claimed:false,inw:false,due,rank:due+(blend*40.*(n-i) as f64).min(bcap)});}
   if late==0.{for &k in &r{if rs[k].s==S::Wait{rs[k].claimed=claim(&mut cs[c],2.)}}}
   act[c].push(ls.len());ls.push(L{c,t:now,r,want:n,head:0,done:false,lag:!wasteon||waste[c].1<=waste[c].0/20.,q:next,cut:1e18});next+=1;}
  for c in 0..nw{
   let mut all:Vec<usize>=act[c].iter().filter(|l|now>=ls[**l].t+rtt).flat_map(|l|ls[*l].r[..ls[*l].want].iter().copied()).filter(|k|rs[*k].s!=S::Done).collect();all.sort_by(|a,b|rs[*a].rank.total_cmp(&rs[*b].rank));
   if trim<1e8{let mut t=now;for &k in &all{let r=&rs[k];let l=&mut ls[r.l];if r.i>=l.want{continue}if r.s==S::Wait&&t+bt*tk>r.due+trim{l.want=r.i}else{t+=bt*tk}}}
   if !all.is_empty(){ar[c].1+=1.;if ar[c].1>mem{ar[c].0*=mem/ar[c].1;ar[c].1=mem}}
   let mut n=0;let mut per=vec![0;nn+nw];
   if skip>0.{n=all.iter().filter(|k|rs[**k].s!=S::Wait&&rs[**k].inw).count().saturating_sub(skip as usize+win);}
   for &k in &all{let r=&mut rs[k];let l=&mut ls[r.l];if r.i>=l.want{continue}
    let exp=r.rank+40.+if l.lag{lag}else{100.};
    if r.s==S::Wait{ if (n<win||early>0.&&r.src<nn&&(!r.refd&&early>1.||known[c][r.src]-now>unq))&&per[r.src]<srccap{
      if !l.lag&&now+lat[c]*drop>r.due&&r.i>0{l.want=r.i;continue}
      r.s=S::Asked;r.t0=now;r.at=now+rtt;r.inw=true}else{continue}}
    if r.s==S::Asked&&now>=r.at{let back=(q[r.src].len()+1) as f64*bt;let h=hm(&home,r.b,r.i);let mut nextp=false;
     if r.src<nn&&!r.refd{let f=&mut nf[r.b];*f=(f.0*0.5f64.powf((now-f.1)/half)+1.,now);hold[r.b].retain(|x|now-x.1<ttl);}
     if r.src<nn&&!r.refd&&!hold[r.b].is_empty(){known[c][r.src]=now+back;r.peers=hold[r.b].iter().map(|x|x.0).filter(|x|*x!=c).collect();nextp=true}
     else if r.src>=nn&&!usec(&mut cs[r.src-nn],r.b,now){if now>from{vain+=1.}hold[r.b].retain(|x|x.0!=r.src-nn);nextp=true}
     else{if q[r.src].len()>=turns{known[c][r.src]=now+back;if back>unq{r.inw=false}
       if r.src>=nn{r.busy=true;let e=r.peers.iter().map(|p|known[c][p+nn]).reduce(f64::min).unwrap_or(known[c][h].max(now)+stay);nextp=(e-now).max(0.)+2.*bt<back}}
      if !nextp{r.s=S::Queued;q[r.src].push(k)}}
     r.refd=true;
     if nextp{r.src=match (0..r.peers.len()).min_by_key(|i|((known[c][r.peers[*i]+nn]-now).max(0.)/10.) as u64){Some(i)=>r.peers.remove(i)+nn,None=>h};r.s=S::Wait;}
    }
    if now>exp{l.want=r.i;continue}
    if r.inw&&now-r.t0<300.{n+=1}per[r.src]+=1;}
  }
  let mut fl:Vec<(usize,usize,usize)>=vec![];
  for s in 0..nn+nw{q[s].retain(|k|{let r=&rs[*k];r.s!=S::Done&&!ls[r.l].done&&r.i<ls[r.l].want});q[s].sort_by_key(|a|(rs[*a].rank*sb+rs[*a].due*(1.-sb)) as u64);
   let mut cl:Vec<usize>=vec![];for &k in &q[s]{let c=ls[rs[k].l].c;if rs[k].s==S::Moving&&!cl.contains(&c){cl.push(c)}}
   let mut seen=vec![];for &k in &q[s]{let c=ls[rs[k].l].c;if seen.contains(&c){continue}
    if rs[k].s==S::Queued{if cl.contains(&c)||cl.len()>=turns{continue}cl.push(c);rs[k].s=S::Moving;
      let admit=g("all",0.)>0.||s<nn||adm==0.||cs[c].f[&rs[k].b].0>=adm||rs[k].busy&&mv==0.;
      if !rs[k].claimed&&admit&&late<2.{rs[k].claimed=claim(&mut cs[c],1.)}}
    seen.push(c);fl.push((s,c,k));}
   if s>=nn&&!saves[s-nn].is_empty(){fl.push((s,nw+s-nn,usize::MAX))}}
  let mut ca=vec![pl;nn+nw];ca[..nn].fill(nl);let mut cb=vec![dl;2*nw];let mut rt=vec![0f64;fl.len()];
  if prio>0.{fl.sort_by_key(|f|rs.get(f.2).map_or(now+300.,|r|r.rank) as u64);for(i,f)in fl.iter().enumerate(){rt[i]=ca[f.0].min(cb[f.1]);ca[f.0]-=rt[i];cb[f.1]-=rt[i]}}
  for _ in 0..5{let mut na=vec![0.;nn+nw];let mut nbb=vec![0.;2*nw];let live:Vec<usize>=(0..fl.len()).filter(|i|ca[fl[*i].0]>1e-6&&cb[fl[*i].1]>1e-6).collect();for &i in &live{na[fl[i].0]+=1.;nbb[fl[i].1]+=1.}
   let d:Vec<f64>=live.iter().map(|i|(ca[fl[*i].0]/na[fl[*i].0]).min(cb[fl[*i].1]/nbb[fl[*i].1])).collect();for(i,d)in live.iter().zip(d){rt[*i]+=d;ca[fl[*i].0]-=d;cb[fl[*i].1]-=d}}
  for(&(s,c,k),v)in fl.iter().zip(rt){let v=v/bt;
   if k==usize::MAX{let c=s-nn;up[c]+=v;if up[c]>=1.{up[c]=0.;let b=saves[c].pop_front().unwrap();if wr>0.{ins(&mut cs[c],b,false,false,now);tell(&mut hold[b],c,now)}}continue}
   let r=&mut rs[k];if now>from&&now<end{wb+=v;if s<nn{nb+=v}}r.left-=v;
   if r.left<=v/2.{r.s=S::Done;ar[c].0+=1.;lat[c]+=(now-r.t0-lat[c])/16.;let bor=s>=nn;if now>from{if bor{peer+=1.}else{node+=1.}}
    let freq=adm>0.&&cs[c].f[&r.b].0>=adm;let busy=r.busy&&mv==0.;let keep=if late==2.{!bor||adm==0.||freq||busy}else{r.claimed};
    if r.claimed{r.claimed=false;cs[c].claims-=1}if keep{ins(&mut cs[c],r.b,bor&&!(busy&&adm>0.),freq||!bor&&nf[r.b].0>=hot,now)}
    if !bor||busy{tell(&mut hold[r.b],c,now)}if bor{tell(&mut hold[r.b],s-nn,1e12)}}}
  for c in 0..nw{let open:Vec<f64>=if act[c].iter().any(|l|ls[*l].cut<=now){act[c].iter().flat_map(|l|ls[*l].r[..ls[*l].want].iter()).filter(|k|rs[**k].s!=S::Done).map(|k|rs[*k].rank).collect()}else{vec![]};act[c].retain(|&li|{let l=&mut ls[li];let h0=l.head;while l.head<l.want&&rs[l.r[l.head]].s==S::Done{l.head+=1}
   let due=|n:usize|l.t+100.+40.*n as f64;
   if l.head>h0{let at=due(l.head)-10.;l.cut=if now<=at&&l.head as f64>if l.lag{(l.want-l.head) as f64*headk}else{0.}{at}else{1e18}}
   if now>=l.cut&&pk>0.&&l.lag&&(rs[l.r[l.head.min(l.r.len()-1)]].s==S::Wait||now-rs[l.r[l.head.min(l.r.len()-1)]].t0<held||(l.head as f64)<re*(l.want-l.head) as f64)&&(l.head as f64)<maxh*(l.want-l.head) as f64&&now+pm+pk*if ach>0.{ar[c].1/ar[c].0}else{bt}*open.iter().filter(|r|**r<=due(l.want)+1.).count() as f64<=due(l.want){l.cut=1e18}
   if now>=l.cut&&hole>0.{ // hope: little is missing of what is under way
     let mut miss=0.;for i in l.head..l.want{let r=&rs[l.r[i]];if r.s!=S::Done{miss+=1.} if (i+1-l.head) as f64*40.>hole+miss*bt*2.&&(i+1-l.head) as f64>l.head as f64*g("gain",0.3){l.cut=1e18}}}
   if l.head<l.want&&now<l.cut&&now<due(l.want){return true}
   l.done=true;let ok=now<=due(l.head);for &k in &l.r{if rs[k].claimed{rs[k].claimed=false;cs[c].claims-=1}}
   if l.t>from{by[[4,10,20,35].iter().filter(|x|l.r.len()>**x).count()]+=(l.r.len()-if ok{l.head}else{0}) as f64;found+=l.r.len() as f64;if ok{ont+=l.head as f64;lcut+=(l.r.len()-l.head) as f64}else{llate+=l.r.len() as f64}}
   let w=&mut waste[c];w.0=w.0*15./16.+l.head as f64;w.1=(w.1*15./16.+if ok{0.}else{l.head as f64}).min(w.0/10.);
   for &b in &rq[l.q].1{if home[b]==usize::MAX&&saves[c].len()<80{saves[c].push_back(b)}}place(&mut home,&rq[l.q].1);false});}
 }
 let t=loc+peer+node;let d=end-from;vec![ont/found*100.,ont*2./d,loc/t*100.,peer/t*100.,node/t*100.,vain/t*100.,nb*11.3/d/nn as f64*100.,wb*11.3/d/nw as f64*100.,lcut/found*100.,llate/found*100.,by[0]/found*100.,by[1]/found*100.,by[2]/found*100.,by[3]/found*100.,by[4]/found*100.]
}
fn main(){let a:Vec<String>=std::env::args().skip(1).collect();for ch in a.chunks(2){let hs:Vec<Vec<_>>=ch.iter().map(|s|{let p:HashMap<String,f64>=s.split_whitespace().map(|x|{let(k,v)=x.split_once('=').unwrap();(k.into(),v.parse().unwrap())}).collect();(1..=3).map(|seed|{let p=p.clone();std::thread::spawn(move||run(&p,seed))}).collect()}).collect();
 for(s,h)in ch.iter().zip(hs){let r:Vec<Vec<f64>>=h.into_iter().map(|h|h.join().unwrap()).collect();print!("{:.1} {:.1} {:.1} |",r[0][0],r[1][0],r[2][0]);for(i,n)in["ok","GB","loc","peer","node","vain","N","W","cut","late","<4","<10","<20","<35",">"].iter().enumerate(){print!(" {n} {:.*}",if i==1{2}else{1},r.iter().map(|x|x[i]).sum::<f64>()/3.)}println!(" | {s}")}}}

fn bt0()->f64{12.}