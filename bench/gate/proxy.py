import torch, sys, math
torch.manual_seed(0)
ETA=.87
def vof(R): return 1/torch.expm1(2*ETA*math.log(2)*torch.as_tensor(R))
def chunk_noise(g, total, fbits, prec, col, gamma, order="after", old=None, rowp=.5,passes=2,var=0,pen=0):
    h,w=g.shape
    rank=int((fbits*h*w-4*h)/((prec+.0625)*(h+w))) if fbits else 0
    used=(rank*(prec+.0625)*(h+w)+4*h*(rank>0))/(h*w)+.0625+(4/h if col else 0)
    def cols(f):
        sq=f.square(); return (sq/(sq.mean(1,keepdim=True)+1e-30)).mean(0).add(1e-3)**col
    c=torch.ones(w)
    if col and order!="after": c=cols(g)
    f=g/c
    if rank:
        unit=(f.norm(dim=1,keepdim=True)+1e-20)**rowp; u=f/unit
        left=torch.randn(rank,h)
        for _ in range(passes): left=torch.linalg.qr(u@(left@u).T).Q.T
        DS={2:.089,3:.026,3.5:.0135,4:.0095,5:.0035,6:.001,7:.0003,8:.0001}
        d=DS[prec]
        if var:
            st=(left@u).square().sum(1); order_=st.argsort(descending=True); left=left[order_]; st=st[order_].tolist(); b=[0]*rank; room=rank*prec
            D=lambda k:1 if k==0 else 2*DS[k-pen]
            while True:
                c_=[(st[i]*(D(b[i])-D(n))/(n-b[i]),i,n) for i in range(rank) for n in ([b[i]+var] if b[i] else [3+pen]) if n<=8 and n-b[i]<=room]
                if not c_: break
                _,i,n=max(c_); room-=n-b[i]; b[i]=n
            keep=[i for i in range(rank) if b[i]]; left=left[keep]; d=torch.tensor([DS[b[i]-pen] for i in keep])[:,None]
        def q(x): return (1-d)*x+(d*(1-d)*x.square().mean(1,keepdim=True)).sqrt()*torch.randn_like(x)
        left=q(left); right=q(torch.linalg.lstsq(left.T,u).solution)
        f=f-unit*(left.T@right)
    if col and order!="before": c2=cols(f); f=f/c2; c=c*c2
    e=f.square().view(-1,256).mean(1) if f.numel()%256==0 else None
    if old: v=old
    elif gamma:
        t=(e/e.mean())**(gamma/2); lo,hi=-8,8
        for _ in range(16):
            m=(lo+hi)/2; R=(torch.asinh(math.exp(m)*t)/ETA/math.log(2)).clamp(.06,4)
            lo,hi=(lo,m) if R.mean()>total-used else (m,hi)
        v=vof(R)
    else: v=vof(total-used)
    return ((e*v).sqrt()[:,None]*torch.randn(len(e),256)).view(h,w)*c
def score(data,**k):
    out=[]
    for g,l,r in data:
        n=max(1,round(g.numel()/2**18)); rows=-(-len(g)//n//4)*4
        err=torch.cat([chunk_noise(p,**k) for p in g.split(rows)])
        out.append(float((l.T@err@r).square().sum()/(l.T@g@r).square().sum()))
    return math.exp(sum(map(math.log,out))/len(out))
D=[torch.load(n+".pt") for n in ("gpt2","smol")]
D[0]=[(g.T.contiguous(),r,l) for g,l,r in D[0]]
B=dict(total=.967,fbits=.154,prec=4,col=0,gamma=0)
for ch in eval(sys.argv[1]):
    print(ch, *(f"{score(d,**(B|ch)):.2f}" for d in D),flush=True)
