"""What the balancer has done, and how even that has left the servers."""

import re

STEP = re.compile(r"balancer: slots (\d+)-(\d+) go from (.*?) to (.*?):")


def steps(cluster):
    """For each of the balancer's steps so far, how many copies of slots it made."""
    return [(int(last) - int(first) + 1) * len(set(after.split(", ")) - set(before.split(", ")))
            for first, last, before, after in STEP.findall(cluster["c1"].log())]


def peak(cluster, *fields):
    """The largest sum of these fields of any server that is up, as a multiple of the mean."""
    amounts = [sum(server[field] for field in fields)
               for server in cluster.http("/v1/status")["servers"] if server["state"] == "up"]
    return max(amounts) * len(amounts) / max(1, sum(amounts))


def peak_requests(cluster):
    return peak(cluster, "reads_per_second", "writes_per_second")
