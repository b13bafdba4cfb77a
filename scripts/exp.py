import sys,glob,collections,bisect
d,step=sys.argv[1],int(sys.argv[2])*10**6
ev=collections.defaultdict(list)
for f in glob.glob(d+'/ev*'):
    for l in open(f):
        w=l.split()
        if len(w)==3: ev[w[0]].append((int(w[1]),int(w[2])))
for v in ev.values(): v.sort()
pub=ev['pub']; t0=pub[0][0]; t1=min(pub[-1][0],t0+int(sys.argv[3])*10**6+5*10**6)
def q(v,p): v=sorted(v); return v[int(p*(len(v)-1))]/1000 if v else 0
def win(k,a,b): v=ev[k]; return [x for _,x in v[bisect.bisect(v,(a,)):bisect.bisect(v,(b,))]]
print('t p50/p99 cpu apply ckpt merge press sync99')
for a in range(t0,t1-step//2,step):
    b=min(t1,a+step); p=win('pub',a,b); s=lambda k:sum(win(k,a,b))/3/(b-a)*100
    print('%d %.0f/%.0f %.0f %.0f %.0f %.0f %.0f %.0f'%((a-t0)/1e6,q(p,.5),q(p,.99),s('cpu'),s('apply'),s('slice'),s('merge'),s('press'),q(win('sync',a,b),.99)))
pub=[p for p in pub if p[0]<t1]
cut=q([x for _,x in pub],.99)*1000; slow=[p for p in pub if p[1]>=cut]; anyp=pub[::50]
o=[]
for k,m in(('gc',0),('press',0),('rerun',0),('merge',0),('touch',4000),('sync',20000),('slice',10000),('apply',25000)):
    f=lambda ps:100*sum(any(x>=m for x in win(k,t-l,t-l+cut)) for t,l in ps)/len(ps)
    o.append('%s %.0f/%.0f'%(k,f(slow),f(anyp)))
print(*o,'| rounds/s %.0f sync50 %.1f gcs %d'%(len(win('sync',t0,t1))/3/(t1-t0)*1e6,q(win('sync',t0,t1),.5),len(win('gc',t0,t1))))
