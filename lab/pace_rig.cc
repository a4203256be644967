// Real connections with LinkPace through a shaped veth. Probes read the queue by the kernel's stamps.
// pace_rig SENDERS SECONDS_EACH MOVES [trace]; run by pace_rig.sh.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>
#define private public
#include "io/peer/link_pace.h"
using namespace gimbal;
Instant Now(){return Instant{}+std::chrono::steady_clock::now().time_since_epoch();}
double Real(){timespec t;clock_gettime(CLOCK_REALTIME,&t);return (t.tv_sec%10000)*1e6+t.tv_nsec/1e3;}
double Us(Duration d){return Seconds(d)*1e6;}
std::atomic<int> phase{-1};std::atomic<bool> stop;std::atomic<long> got;std::atomic<int> lastq;
int main(int argc,char**argv){
  int n=atoi(argv[1]),moves=atoi(argv[3]);double secs=atof(argv[2]);bool trace=argc>4;
  int work=getenv("WORK")?atoi(getenv("WORK")):400;  // the receiver's ns for each KB
  prctl(PR_SET_TIMERSLACK,1000);
  sockaddr_in a{AF_INET,htons(16001)};inet_pton(AF_INET,"10.9.0.2",&a.sin_addr);
  int l,u;std::thread([&]{setns(open(getenv("PEER"),O_RDONLY),CLONE_NEWNET);l=socket(AF_INET,SOCK_STREAM,0);u=socket(AF_INET,SOCK_DGRAM,0);}).join();
  int one=1;setsockopt(l,SOL_SOCKET,SO_REUSEADDR,&one,4);bind(l,(sockaddr*)&a,sizeof a);listen(l,64);bind(u,(sockaddr*)&a,sizeof a);setsockopt(u,SOL_SOCKET,SO_TIMESTAMPNS,&one,4);
  std::vector<int> s;std::vector<pollfd> r;
  for(int i=0;i<n;i++){int f=socket(AF_INET,SOCK_STREAM,0);connect(f,(sockaddr*)&a,sizeof a);setsockopt(f,IPPROTO_TCP,TCP_NODELAY,&one,4);fcntl(f,F_SETFL,O_NONBLOCK);s.push_back(f);r.push_back({accept(l,0,0),POLLIN});}
  std::vector<std::thread> t;Instant t0=Now();std::vector<std::vector<double>> q(moves+1);
  t.emplace_back([&]{static char b[1<<18];long owed=0;while(!stop){timespec w{0,100000};ppoll(r.data(),n,&w,0);for(auto&p:r)if(p.revents){long k=recv(p.fd,b,sizeof b,MSG_DONTWAIT);if(k>0)got+=k,owed+=k;
    if(owed>=1<<18){for(auto e=Now()+1ns*(owed/1000*work);Now()<e;);owed=0;}}}});
  t.emplace_back([&]{int f=socket(AF_INET,SOCK_DGRAM,0);connect(f,(sockaddr*)&a,sizeof a);while(!stop){double m[100]={Real(),(double)phase};send(f,m,sizeof m,0);usleep(50+rand()%100);
    for(;;){char c[64];iovec v{m,sizeof m};msghdr h{0,0,&v,1,c,sizeof c};if(recvmsg(u,&h,MSG_DONTWAIT)<0)break;timespec z;memcpy(&z,CMSG_DATA(CMSG_FIRSTHDR(&h)),sizeof z);double d=(z.tv_sec%10000)*1e6+z.tv_nsec/1e3-m[0];lastq=d;q[m[1]+1].push_back(d);}}});
  for(int i=0;i<n;i++)t.emplace_back([&,i]{static char b[1<<20];LinkPace p;int f=s[i];size_t burst=0;bool blocked=false,writable=true;
    while(!stop){if(phase<0){usleep(200);blocked=false;writable=true;continue;}
      Instant now=Now();
#ifdef OLD
      if(writable)
#endif
      if(p.WantsSample(now)){tcp_info k{};socklen_t z=sizeof k;getsockopt(f,IPPROTO_TCP,TCP_INFO,&k,&z);uint64_t sent=k.tcpi_bytes_sent-k.tcpi_bytes_retrans;
        TcpProgress g{k.tcpi_bytes_acked,sent-std::min<uint64_t>(sent,k.tcpi_bytes_acked),1us*k.tcpi_rtt,k.tcpi_snd_mss,k.tcpi_notsent_bytes};
        if(p.OnSample(g,blocked,now)){uint64_t rate=p.bytes_per_second();setsockopt(f,SOL_SOCKET,SO_MAX_PACING_RATE,&rate,8);burst=p.BurstBytes();if(getenv("BURST"))burst=std::max(1448.,p.rate_*100e-6);if(burst>=56*1024)burst=0;int w=p.UnsentBytes();setsockopt(f,IPPROTO_TCP,TCP_NOTSENT_LOWAT,&w,4);}
        if(trace)printf("%d t %.2f rate %.1f eff %.1f k %.1f fl %zu rtt %.0f path %.0f spread %.0f q %d cwnd %u st %lu proven %.1f\n",i,Us(now-t0)/1e3,p.rate_/1e6,p.bytes_per_second()/1e6,k.tcpi_pacing_rate/1e6,g.bytes_in_flight,Us(g.round_trip),Us(p.path_),Us(p.spread_),(int)lastq,k.tcpi_snd_cwnd,p.stage_,p.proven_/1e6);}
      if(writable){long all=0;blocked=false;while(all<1<<18){long w=burst?burst:1<<18;long k=send(f,b,w,burst?MSG_EOR:0);if(k<w){blocked=true;break;}all+=k;}}
      pollfd w{f,POLLOUT};timespec z{0,100000};writable=ppoll(&w,1,&z,0)>0;}});
  std::vector<double> mb;usleep(100000);
  for(int m=0;m<moves;m++){long g=got;phase=m;usleep(secs*1e6);phase=-1;mb.push_back((got-g)/secs/1e6);usleep(m+1<moves?600000:20000);}
  stop=true;for(auto&x:t)x.join();
  for(int m=0;m<=moves;m++){auto&v=q[m];std::sort(v.begin(),v.end());size_t k=v.size();fprintf(stderr,m?"| %4.0f MB/s %4.0f %4.0f %4.0f ":"rest%.0f %.0f %.0f %.0f ",m?mb[m-1]:0,v[k*95/100],v[k*99/100],v[k-1]);}
  fprintf(stderr,"\n");}
