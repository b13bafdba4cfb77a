import os,sys,glob,collections,bisect,time
d,secs=sys.argv[1],int(sys.argv[2])
off=time.time()-time.monotonic()
kinds=[('idle',['do_idle']),('fresh',['post_alloc_hook','folio_zero_user','async_pf']),('mark',['gcDrain','gcBgMark','gcAssist','gcStart']),('sweep',['bgsweep','PollDuringSweeps']),
 ('merge',['pebble/v2.(*DB).compact','runCompaction']),('ckpt',['checkpointer','sstable.(*RawColumnWriter)']),('check',['igest','scrub']),('log',['logWriter']),
 ('wset',['applyWriteSet']),('lead',['RunHigh']),('rerun',['applyCommitted']),('view',['internal/view'])]
cpu=collections.defaultdict(list)
for s in sys.stdin.read().split('\n\n'):
    h=s.lstrip().split('\n',1)[0].split()
    if len(h)<3: continue
    k=next((k for k,ws in kinds if any(w in s for w in ws)),'rest' if 'runtime.' in s else 'kernel')
    cpu[h[-2]].append((int((float(h[-1][:-1])+off)*1e6),k))
ev=collections.defaultdict(list)
for f in glob.glob(d+'/ev*'):
    for l in open(f):
        w=l.split()
        if len(w)==3: ev[w[0]].append((int(w[1]),int(w[2])))
ev.update(cpu)
for v in ev.values(): v.sort()
pub=ev['pub']; t0=pub[0][0]; t1=t0+(secs-2)*10**6
pub=[p for p in pub if p[0]<t1]
def q(v,p): v=sorted(v); return v[int(p*(len(v)-1))]/1000 if v else 0
def win(k,a=t0,b=t1): v=ev[k]; return [x for _,x in v[bisect.bisect(v,(a,)):bisect.bisect(v,(b,))]]
rate=lambda k:len(win(k))/3/(t1-t0)*1e6
print('\nrounds %.0f rcpt %.0f gc %.2f live %d logMB %.1f sync %.1f/%.1f/%.0f touch %.1f*%.1f'%(rate('sync'),rate('receipt'),rate('gc'),max(win('gc')+[0]),sum(win('bytes'))/3/(t1-t0),q(win('sync'),.5),q(win('sync'),.99),q(win('sync'),1),rate('touch'),q(win('touch'),.5)))
c=collections.Counter(k for n in cpu for k in win(n)); n=sum(c.values())
print(*['%s %.1f'%(k,100*v/n) for k,v in c.most_common()])
step=(t1-t0)//12
print('p99',*['%.0f'%q(win('pub',a,a+step),.99) for a in range(t0,t1-step//2,step)])
cut=q([x for _,x in pub],.99)*1000
episodes=[]
for t,l in pub:
    if l<cut: continue
    if episodes and t-l<episodes[-1][2]: e=episodes[-1]; e[0]+=1; e[1]=min(e[1],t-l); e[2]=t; e[3]=max(e[3],l)
    else: episodes.append([1,t-l,t,l])
total=sum(e[0] for e in episodes)
for n,a,b,l in sorted(episodes,reverse=True)[:int(os.environ.get("EPISODES",4))]:
    busiest=min((collections.Counter(win(k,a,b)) for k in cpu),key=lambda c:c['idle'])
    busiest['gone']=max(0,(b-a)//5000-sum(busiest.values())); m=sum(busiest.values())
    print('%d%% @%.0f for %d max %d sync %.0f:'%(100*n/total,(a-t0)/1e6,(b-a)/1000,l/1000,q(win('sync',a,b),1)),*['%s%d'%(k,100*v/m) for k,v in busiest.most_common(4) if v])
