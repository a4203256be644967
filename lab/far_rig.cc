// LinkPace between machines. far_rig: a sink and an echo. far_rig HOST SECONDS [bare]: one sender.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <poll.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <thread>
#include <vector>
#include "io/peer/link_pace.h"
using namespace gimbal;
Instant Now(){return Instant{}+std::chrono::steady_clock::now().time_since_epoch();}
int one=1;
int main(int argc,char**argv){sockaddr_in a{AF_INET,htons(16001)};
 if(argc==1){int l=socket(AF_INET,SOCK_STREAM,0);setsockopt(l,SOL_SOCKET,SO_REUSEADDR,&one,4);bind(l,(sockaddr*)&a,sizeof a);listen(l,64);
  for(;;)std::thread([f=accept(l,0,0)]{std::vector<char>b(1<<18);setsockopt(f,IPPROTO_TCP,TCP_NODELAY,&one,4);while(recv(f,b.data(),b.size(),0)>0)if(b[0]=='p')send(f,"p",1,MSG_NOSIGNAL);close(f);}).detach();}
 a.sin_addr=*(in_addr*)gethostbyname(argv[1])->h_addr;bool bare=argc>3;
 auto dial=[&]{int f=socket(AF_INET,SOCK_STREAM,0);if(connect(f,(sockaddr*)&a,sizeof a))exit(1);setsockopt(f,IPPROTO_TCP,TCP_NODELAY,&one,4);return f;};
 int f=dial(),g=dial();fcntl(f,F_SETFL,O_NONBLOCK);double secs=atof(argv[2]);Instant end=Now()+1ms*int(secs*1000);std::vector<double> q;
 std::thread t([&]{while(Now()<end){auto b=Now();char c='p';send(g,&c,1,0);recv(g,&c,1,0);q.push_back(Seconds(Now()-b)*1e3);usleep(1000);}});
 static char b[1<<20];LinkPace p;size_t burst=0;bool blocked=false;tcp_info k{};socklen_t z=sizeof k;
 while(Now()<end){Instant now=Now();
  if(!bare&&p.WantsSample(now)){getsockopt(f,IPPROTO_TCP,TCP_INFO,&k,&z);uint64_t sent=k.tcpi_bytes_sent-k.tcpi_bytes_retrans;
   if(p.OnSample({k.tcpi_bytes_acked,sent-std::min<uint64_t>(sent,k.tcpi_bytes_acked),1us*k.tcpi_rtt,k.tcpi_snd_mss,k.tcpi_notsent_bytes},blocked,now)){uint64_t r=p.bytes_per_second();setsockopt(f,SOL_SOCKET,SO_MAX_PACING_RATE,&r,8);burst=p.BurstBytes();if(burst>=56*1024)burst=0;int w=p.UnsentBytes();setsockopt(f,IPPROTO_TCP,TCP_NOTSENT_LOWAT,&w,4);}}
  blocked=false;for(long all=0;all<1<<20;){long w=burst?burst:1<<18,n=send(f,b,w,burst?MSG_EOR:0);if(n<w){blocked=true;break;}all+=n;}
  pollfd w{f,POLLOUT};poll(&w,1,100);}
 getsockopt(f,IPPROTO_TCP,TCP_INFO,&k,&z);linger l{1,0};setsockopt(f,SOL_SOCKET,SO_LINGER,&l,sizeof l);close(f);t.join();std::sort(q.begin(),q.end());
 printf("%.0f MB/s %.1f %.1f\n",k.tcpi_bytes_acked/secs/1e6,q[q.size()/2],q[q.size()*99/100]);}
