"""What the reproductions about latency share: the program's own load generator, and processes that lack CPU time."""
from rig_leads import *


def begin_bench(*flags, host="127.0.0.1"):
    return subprocess.Popen([GIMBAL, "bench", "--servers", f"{host}:{PORT}", "--json", *map(str, flags)], stdout=subprocess.PIPE, text=True)


def phases_of(run):
    return json.loads(run.communicate()[0])["phases"]


def bench(*flags, **where):
    return phases_of(begin_bench(*flags, **where))


def cpu_seconds(pid):
    """Of all its threads."""
    return sum(int(open(path).read().split()[0]) for path in glob.glob(f"/proc/{pid}/task/*/schedstat")) / 1e9


def allow_many_connections():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)


@contextlib.contextmanager
def starved(pids, stopped=0.09, running=0.01):
    def starve():
        while not ended.is_set():
            for number, seconds in (signal.SIGSTOP, stopped), (signal.SIGCONT, running):
                for pid in pids:
                    quietly(lambda: os.kill(pid, number))
                time.sleep(seconds)

    ended = threading.Event()
    (thread := threading.Thread(target=starve, daemon=True)).start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
