"""Merges what every machine measured into tables, and a picture of p99."""

import itertools
import math
import statistics
from collections import defaultdict
from pathlib import Path

from ..rig import table
from . import picture
from .latencies import Tally, pooled
from .machine import load
from .plan import RECORD_BYTES

JUDGED = ["all", "moving", "writes", "auctions"]
# The seconds after a crash that count as the failover, and not as the repair.
FAILOVER_SECONDS = 3
BALANCE_SECONDS = 10


def ratio(part, whole):
    return part / whole if whole else math.nan


def spread(values):
    return (statistics.median(values), max(values)) if values else (math.nan, math.nan)


class Results:
    """The files of all the machines, wherever they are under one folder."""

    def __init__(self, folder, without):
        self.parts = defaultdict(lambda: defaultdict(dict))
        self.samples = defaultdict(dict)
        for path in sorted(folder.rglob("*.gz")):
            host = path.parent.name
            if path.name.startswith("samples-"):
                self.samples[host].update((sample["at"], sample) for sample in load(path))
            elif host not in without:
                name, part = path.stem.rsplit(".", 1)
                self.parts[part][name][host] = load(path)[0]

    def single(self, part):
        """For each phase that has this part, what the one machine that writes it wrote."""
        return {name: next(iter(hosts.values())) for name, hosts in self.parts[part].items()}

    def traffic(self, name):
        """For each kind of client, its machines and the tally of each second."""
        kinds = defaultdict(lambda: ([], defaultdict(Tally)))
        for host, result in self.parts["traffic"][name].items():
            hosts, seconds = kinds[result["kind"]]
            hosts += [host] if result["seconds"] else []
            for second, packed in result["seconds"].items():
                seconds[int(second)].add_packed(packed)
        return dict(sorted(kinds.items(), reverse=True))

    def readings(self, field, first, end, hosts=None):
        """For each machine, or each process if the field begins with a slash, its readings over these seconds."""
        found = defaultdict(list)
        for host in hosts or self.samples:
            for at in range(first + 1, end + 1):
                for name, value in self.samples[host].get(at, {}).items():
                    if name == field or field[0] == "/" and name.endswith(field):
                        found[name.removesuffix(field) or host].append(value)
        return found

    def cpu(self, hosts, first, end):
        """The busy and the stolen share of the machines' CPU time, each as the median and the highest, in percent."""
        totals = [[sum(column) for column in zip(*rises)] for rises in self.readings("cpu", first, end, hosts).values()]
        return spread([100 * busy / (busy + idle + stolen) for busy, idle, stolen in totals]) + spread(
            [100 * stolen / (busy + idle + stolen) for busy, idle, stolen in totals])

    def busiest_shard(self, first, end):
        """Its busy time over the mean of all shards."""
        shards = [statistics.mean(column) for rises in self.readings("/busy_ms", first, end).values() for column in zip(*rises)]
        return max(shards) / statistics.mean(shards) if shards else math.nan

    def overhead(self, at, window):
        """Resident bytes for each record held, beyond its key and value, over the servers that hold any."""
        records, resident = (self.readings(field, int(at) - window, int(at)) for field in ("/records", "/resident_mb"))
        holders = [name for name, counts in records.items() if sum(counts[-1]) > 0 and name in resident]
        return ratio(sum(resident[name][-1] for name in holders) * 1e3, sum(sum(records[name][-1]) for name in holders)) - RECORD_BYTES


class Periods:
    """The whole seconds before an event, during it and after it, each as (first, end)."""

    def __init__(self, event):
        began, end = event["event_at"], int(event["end"]) - 1
        rest_at = event["rest_at"] or end
        self.seconds = (self._finished_at(event) or rest_at) - began
        finished = min(math.ceil(began + self.seconds), end)
        self.before = event["at"], event.get("steady_until", began)
        self.during = began + (FAILOVER_SECONDS if event["phase"] == "crash" else 0), finished
        self.freeing = finished, math.ceil(rest_at)
        self.after = math.ceil(rest_at), end
        self.whole = event["at"], end

    @staticmethod
    def _finished_at(event):
        """When the copying ended, if the event has any. What the cluster does later for other reasons is left out."""
        states = event["states"]
        if event["phase"] == "move" and event["move"]["state"] == "done":
            return event["event_at"] + event["move"]["copy_seconds"]
        if event["phase"] == "crash":
            repairs = itertools.dropwhile(lambda state: not state["repairing"], states)
            return next((state["at"] for state in repairs if not state["repairing"] and not state["unavailable"]), None)
        copying = {"drain": "moving", "limp": "repairing"}.get(event["phase"])
        return max((state["at"] for state in states if state.get(copying)), default=None)


class Report:
    """Prints the tables from the results of all the machines, once they have been gathered under --results."""

    def __init__(self, plan):
        self.plan, self.results = plan, Results(plan.results, plan.without)
        streams = [speed for hosts in self.results.parts["stream"].values() for speed in hosts.values()]
        self.streams = sorted(speed / 1e6 for speed in streams)

    @staticmethod
    def define(parser):
        parser.add_argument("--svg", type=Path, help="Draw p99 through the events in this file.")
        parser.add_argument("--only", nargs="+", help="Report only on the phases with these names.")
        parser.add_argument("--without", nargs="+", default=[], help="Leave out what these clients' machines measured.")

    def wanted(self, part):
        return {name: value for name, value in self.results.single(part).items() if name in (self.plan.only or [name])}

    def run(self):
        events = dict(sorted(self.wanted("event").items(), key=lambda item: item[1]["at"]))
        traffic = {name: self.results.traffic(name) for name in events}
        tables = [self.sweeps(), *(self.steps(name, steps) for name, steps in self.wanted("steps").items()),
                  [self.cluster(name, event) for name, event in events.items()]]
        for kind in self.plan.kinds:
            tables.append([self.clients(name, kind, Periods(event), *traffic[name][kind])
                           for name, event in events.items() if kind in traffic[name]])
        print(*(table.render(rows) for rows in tables if rows), *self.troubles(), sep="\n\n")
        if self.plan.svg:
            self.plan.svg.write_text(picture.draw([(name, Periods(event), {kind: seconds for kind, (_, seconds) in traffic[name].items()})
                                                   for name, event in events.items()]))

    def sweeps(self):
        rows = []
        for part in "load", "overwrite", "verify":
            for name in self.wanted(part):
                runs = self.results.parts[part][name].values()
                end = max(run["to"] for run in runs)
                row = {"phase": name, "machines": len(runs), "seconds: median / slowest": spread([run["to"] - run["from"] for run in runs]),
                       "bytes beyond key and value": self.results.overhead(end + 2, 2 + self.plan.sample_every)}
                if part == "overwrite":
                    row["writes"] = sum(run["output"]["count"] for run in runs)
                if part == "verify":
                    counts = self.results.single("counts").get(name, {})
                    row |= {"records: loaded / read / wrong": (self.plan.records + self.plan.region_records(),
                                                               *(sum(run["output"][field] for run in runs) for field in ("keys", "faults"))),
                            "with gimbal check's keys: owned / held": (counts.get("owned"), counts.get("held"))}
                rows.append(row)
        return rows + [{"phase": "stream", "MB/s": tuple(self.streams)}] if self.streams else rows

    def steps(self, name, steps):
        traffic, rows = self.results.traffic(name), []
        for step in steps:
            period, served = (step["from"], step["to"]), 0
            row = {name + ": keys/s offered": step["rate"]}
            for kind, (_, seconds) in traffic.items():
                tally = pooled(seconds, *period)
                served += (tally.count() - tally.failed()) / (period[1] - period[0])
                row |= {f"{kind}: p50 / p99 / auctions' p99 ms": (tally.quantile_ms(0.5), tally.p99_ms(), tally.p99_ms("auctions")),
                        f"{kind}: send lag p99 ms / late auctions %":
                            (tally.p99_ms("send_lag"), 100 * ratio(tally.counts["late_auctions"], tally.count("auctions")))}
            rows.append(row | {"keys/s served, scaled to all servers": served * step.get("scale", 1), **self.machines(period)})
        return rows

    def machines(self, period):
        return {f"{role}' CPU %: median / most; stolen": tuple(round(share) if share == share else share for share in self.results.cpu(hosts, *period))
                for role, hosts in [("servers", [*self.plan.servers, self.plan.spare]), ("clients", self.plan.clients)]}

    def cluster(self, name, event):
        results, periods, check = self.results, Periods(event), self.results.single("check").get(name, {})
        traffic = results.parts["traffic"][name].values()
        ticks = [rise[0] / 100 / self.plan.sample_every for rise in results.readings("coordinator/ticks", *periods.whole).get(self.plan.coordinator, [])]
        copied = sum(sum(map(sum, rises)) for rises in results.readings("/filled_mb", event["event_at"], periods.whole[1]).values())
        row = {
            "event": name, "keys/s offered": float(event["rate"]), "finished": event["rest_at"] is not None,
            "seconds": periods.seconds, "MB copied; a second": (copied, ratio(copied, periods.seconds)),
            "wrong answers / written keys read back": tuple(sum(result[field] for result in traffic) for field in ("wrong_answers", "keys_read_back")),
            "gimbal check: passed / operations": (check.get("passed"), check.get("operations")),
            "its slowest answer / longest outage, ms": (check.get("slowest_answer_ms"), max(
                (max(slots["reads_ms"], slots["writes_ms"]) for slots in check.get("unavailable", [])), default=None)),
            "servers down / limping; tablets with a broken link":
                tuple(sum(words in entry["text"] for entry in event["events"]) for words in (" is down:", " is limping:", "a link is broken")),
            "coordinator's cores: mean / most": (statistics.mean(ticks), max(ticks)) if ticks else None,
            "busiest shard over the mean: before / after": tuple(results.busiest_shard(*period) for period in (periods.before, periods.after)),
            "bytes beyond key and value, before": results.overhead(periods.before[1], self.plan.sample_every),
            **self.machines(periods.during)}
        if move := event.get("move"):
            speed = ratio(move["bytes"] / 1e6, periods.seconds)
            row |= {"state / way / changes": (move["state"], move["way"], move["changes_of_way"]), "over a bare stream": ratio(speed, spread(self.streams)[0]),
                    "p99 us in the servers: before / during": (move["p99_us"]["before"], move["p99_us"]["during"])}
        if move := event.get("interrupted_move"):
            served = [entry["at_ms"] / 1000 - event["event_at"] for entry in event["events"] if "serves again" in entry["text"]]
            row |= {"the move at the crash": (move["state"], move["way"]), "seconds until every tablet serves": min(served, default=None)}
        if event["phase"] == "wake":
            ends = [event["event_at"] + seconds for seconds in (15, 30, 60)]
            row["busiest shard at 15 / 30 / 60 s"] = tuple(results.busiest_shard(end - BALANCE_SECONDS, end) for end in ends)
        if event["phase"] == "limp":
            row["seconds until it is seen to limp"] = min(
                (entry["at_ms"] / 1000 - event["event_at"] for entry in event["events"] if "limp" in entry["text"]), default=None)
        return row

    def clients(self, name, kind, periods, hosts, seconds):
        before, during, freeing, after = (pooled(seconds, *period) for period in (periods.before, periods.during, periods.freeing, periods.after))
        whole = pooled(seconds, *periods.whole)
        row = {f"{kind} clients": name, "machines / keys a second": (len(hosts), float(statistics.median(seconds[at].count() for at in range(*periods.before)))),
               "p50 ms: before / during / after": tuple(tally.quantile_ms(0.5) for tally in (before, during, after))}
        for series in JUDGED:
            row[f"p99 ms of {series}, likewise"] = tuple(tally.p99_ms(series) for tally in (before, during, after))

        def each_second(period, series):
            """The median and the worst of the seconds' own p99."""
            return spread([seconds[at].p99_ms(series) for at in range(*period) if seconds[at].count(series)])

        def worst(period, series):
            return ratio(each_second(period, series)[1], before.p99_ms(series))

        return row | {
            "during over before: " + " / ".join(JUDGED): tuple(ratio(during.p99_ms(series), before.p99_ms(series)) for series in JUDGED),
            "the same for their median seconds":
                tuple(ratio(each_second(periods.during, series)[0], each_second(periods.before, series)[0]) for series in JUDGED),
            "the worst second over before, likewise": tuple(worst(periods.during, series) for series in JUDGED),
            "the worst second before, likewise": tuple(worst(periods.before, series) for series in JUDGED),
            "freeing over before": ratio(freeing.p99_ms(), before.p99_ms()),
            "late auctions %: before / during / after":
                tuple(100 * ratio(tally.counts["late_auctions"], tally.count("auctions")) for tally in (before, during, after)),
            "send lag p99 ms: before / during": (before.p99_ms("send_lag"), during.p99_ms("send_lag")),
            "messages for an auction": ratio(before.counts["messages"] - before.count("writes"), before.count("auctions")),
            "failed / longest outage ms": (whole.failed(), whole.outage_ms),
            "redirects / map loads": (whole.counts["redirects"], whole.counts["map_loads"])}

    def troubles(self):
        for name in self.wanted("traffic"):
            hosts = self.results.parts["traffic"][name]
            if missing := set(self.plan.clients) - set(hosts) - set(self.plan.without):
                yield f"{name}: nothing from {', '.join(sorted(missing))}"
            for field in "wrong_examples", "lost_generators", "failure_examples":
                if examples := sorted({example for result in hosts.values() for example in result[field]}):
                    yield f"{name}: {field.replace('_', ' ')}: {'; '.join(examples[:3])}"
        for name, check in self.wanted("check").items():
            if not check.get("passed"):
                yield f"{name}: gimbal check: {check.get('violations') or check['error']}"
