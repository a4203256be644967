"""Load and harm that last for the length of a `with` block."""

import contextlib
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def repeating(*steps):
    """Repeats each step on a thread of its own. A step's exception is raised at the end."""
    over = threading.Event()

    def repeat(step):
        while not over.is_set():
            step()

    with ThreadPoolExecutor(len(steps)) as pool:
        running = [pool.submit(repeat, step) for step in steps]
        try:
            yield
        finally:
            over.set()
    for each in running:
        each.result()


def starving(process, stopped_ms, running_ms):
    def starve():
        process.signal(signal.SIGSTOP)
        time.sleep(stopped_ms / 1000)
        process.resume()
        time.sleep(running_ms / 1000)

    return repeating(starve)


@contextlib.contextmanager
def running(cluster, *args):
    """Yields the Popen of a `gimbal` command, which is killed at the end."""
    with subprocess.Popen(cluster.admin_host.command(cluster.program, *args),
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
        try:
            yield command
        finally:
            command.kill()
