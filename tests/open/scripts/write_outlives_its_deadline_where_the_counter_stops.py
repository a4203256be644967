#!/usr/bin/python3
"""The servers' machine is frozen with its clocks and its processor's counter. A write that arrives meanwhile runs at the thaw,
seconds after its GIMBAL DEADLINE. CONTROL=1 lets them count through the pause."""
# Takes: 10 s
from rig_suspects import *

SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile long* stood; /* The ns for which the machine has stood still. */
static long now(clockid_t clock) {
  struct timespec t;
  syscall(SYS_clock_gettime, clock, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec - (stood && clock >= 0 && clock != CLOCK_THREAD_CPUTIME_ID ? *stood : 0);
}
int clock_gettime(clockid_t clock, struct timespec* t) { long n = now(clock); t->tv_sec = n / 1000000000; t->tv_nsec = n % 1000000000; return 0; }
int gettimeofday(struct timeval* t, void* zone) { return syscall(SYS_gettimeofday, t, zone); }
static void count(int number, siginfo_t* info, void* context) {
  greg_t* r = ((ucontext_t*)context)->uc_mcontext.gregs;
  if (*(unsigned short*)r[REG_RIP] != 0x310f) abort(); /* It is not RDTSC. */
  long ticks = 2 * now(CLOCK_BOOTTIME);
  r[REG_RAX] = ticks & 0xffffffff, r[REG_RDX] = ticks >> 32, r[REG_RIP] += 2;
}
int pthread_sigmask(int how, const sigset_t* set, sigset_t* old) {
  sigset_t others;
  if (set) others = *set, sigdelset(&others, SIGSEGV);
  return syscall(SYS_rt_sigprocmask, how, set ? &others : 0, old, 8);
}
__attribute__((constructor)) static void begin(void) {
  stood = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("STOOD"), O_RDONLY), 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = count, .sa_flags = SA_SIGINFO}, 0);
  if (prctl(PR_SET_TSC, PR_TSC_SIGSEGV)) abort();
}
"""
stood, library = tempfile.NamedTemporaryFile(buffering=0), tempfile.NamedTemporaryFile(suffix=".so")
stood.write(bytes(8))
subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library.name], input=SOURCE, text=True, check=True)
with Machines(["127.0.0.1"] * 3, prefixes=dict.fromkeys(["s1", "s2", "s3"], f"env LD_PRELOAD={library.name} STOOD={stood.name}")) as c:
    with c.connect(c.tablet("k")["owner"], timeout=10) as link:
        require(wait_for(lambda: link.call("SET", "k", "old") == "+OK", 10), "a write was refused")
        link.call("GIMBAL", "DEADLINE", int(link.call("GIMBAL", "DEADLINE")[1:]) + 2000)
        c.signal(signal.SIGSTOP, "c1", *c.servers)
        time.sleep(0.1)
        began = time.monotonic_ns()
        link.send(resp("SET", "k", "late"))
        time.sleep(4)
        os.pwrite(stood.fileno(), struct.pack("q", 0 if CONTROL else time.monotonic_ns() - began), 0)
        c.signal(signal.SIGCONT, *c.servers)
        reply = link.reply()
    require(reply == "+OK" or reply.startswith("-UNCERTAIN"), reply)
verdict(reply == "+OK", f"a write that was due within 2 s got {reply} after 4 s")
