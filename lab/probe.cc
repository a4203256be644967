// probe ROUTER_PID SERVER_PID ADDRESS: the queue in front of a server's link, until it is killed.
#include <arpa/inet.h>
#include <fcntl.h>
#include <sched.h>
#include <unistd.h>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <string>
int in(const char*p){setns(open((std::string("/proc/")+p+"/ns/net").c_str(),O_RDONLY),CLONE_NEWNET);return socket(AF_INET,SOCK_DGRAM,0);}
double Us(timespec t){return (t.tv_sec%10000)*1e6+t.tv_nsec/1e3;}
int main(int,char**v){int f=in(v[1]),u=in(v[2]),one=1;sockaddr_in a{AF_INET,htons(16001)};inet_pton(AF_INET,v[3],&a.sin_addr);bind(u,(sockaddr*)&a,sizeof a);connect(f,(sockaddr*)&a,sizeof a);setsockopt(u,SOL_SOCKET,SO_TIMESTAMPNS,&one,4);
 int d=open("/proc/self/net/dev",O_RDONLY);setlinebuf(stdout);
 for(;;){timespec z;clock_gettime(CLOCK_REALTIME,&z);double m[8]={Us(z)};send(f,m,sizeof m,0);usleep(250);char b[4096]={};pread(d,b,4095,0);char*e=strstr(b,"eth0:");if(!e)return 0;
  for(;;){char c[64];iovec i{m,sizeof m};msghdr h{0,0,&i,1,c,sizeof c};if(recvmsg(u,&h,MSG_DONTWAIT)<0)break;memcpy(&z,CMSG_DATA(CMSG_FIRSTHDR(&h)),sizeof z);printf("%.0f %.0f %ld\n",m[0],Us(z)-m[0],atol(e+5));}}}
