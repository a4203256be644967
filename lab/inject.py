"""Adds the tracer to a checkout. usage: inject.py FROM TO"""
import sys, os
from pathlib import Path
KINDS = {64:"poll",65:"adv",66:"send",67:"tick",68:"hando",69:"report",70:"flush",71:"followmap",72:"tidy",73:"bulkwork",74:"diskadv",75:"woken",
 80:"free",81:"store",82:"donor",83:"absorb",84:"build",85:"expire",86:"t6",87:"t7",
 100:"rpoll",101:"unpack",102:"fillblk",103:"parcels",104:"rflush",105:"index",
 120:"SEALING",121:"INSTALL",122:"STARTED",123:"BEGAN",124:"CROWDED",125:"CONTENDED",126:"COMPLETE",130:"auction",131:"write",132:"lag",133:"redir", 134:"genpoll"}
KINDS.update(enumerate("Append Ack Ping Pong Seal Sealed Install Outcome KeyPull KeyReply SlotPull SlotChunk Report LoadReport MapWanted MapUpdate Probe Echo Relayed LatencyReport MapCheck MapChecked Piece SizeQuery SizeReply".split()))
def pre(anchor, text): return (anchor, anchor + text)
EDITS = {
 "shard/shard.cc": [pre("void Shard::OnMessage(NodeId from, const Message& message) {", " lab::Span ls(message.index());"), pre("void Shard::Advance() {", " lab::Span ls(65);"), ("reporter_.Advance(now);", "{ lab::Span l(69); reporter_.Advance(now); }")],
 "tablet/tablets.cc": [pre("void Tablets::Tick(Instant now) {", " lab::Span ls(67);"), pre("void Tablets::AdvanceHandovers(Instant now) {", " lab::Span ls(68);"), pre("void Tablets::OnInstalled(const Replica& replica) {", " lab::Event(121, replica.ref().slots.first);")],
 "tablet/handover/handover.cc": [pre('Mark("handover.sealing");', " lab::Event(120, proposal_.slots.first);"), pre('Mark("handover.began");', " lab::Event(123, proposal_.slots.first);")],
 "tablet/log/replica.cc": [pre("void Replica::ApplyInherited() {", " if (IsOwner()) lab::Event(122, ref_.slots.first);")],
 "tablet/fill/fill.cc": [pre('Mark("fill.complete");', " lab::Event(126, fill.tablet.slots.first);")],
 "scheduler/scheduler.cc": [("entry->task.run_slice();", "{ lab::Span l(80 + (entry - tasks_.data())); entry->task.run_slice(); }"), pre("crowded_until_ = now_ + kCrowdedFor;", " lab::Event(124, 0);"), pre("contended_until_ = now_ + kPollAgainAfter;", " lab::Event(125, 0);")],
 "node/server/shard_thread.cc": [pre("if (!runs_) return;", '\n  lab::Open("shard", index);'), pre("void ShardThread::SendAll() {", " lab::Span ls(66, 300000);"), pre("void ShardThread::FollowMap() {", " lab::Span ls(71);"), pre("void ShardThread::Turn() {", " lab::Span ls(64, 400000);")],
 "node/server/bulk_relay.cc": [pre("void BulkRelay::Run() {", ' lab::Open("bulk", 0);'), pre("bool BulkRelay::SendParcels() {", " lab::Span ls(103, 1e9);"), pre("bool BulkRelay::FillDeliveries() {", " lab::Span ls(102, 1e9);"), pre("bool BulkRelay::BuildIndexes() {", " lab::Span ls(105, 1e9);"), pre("void BulkRelay::OnMessage(NodeId from, const Message& message) {", " lab::Span ls(101, 1e9);")],
 "bench/run/generator.cc": [pre("const bool spin = !plan_.cpus.empty();", ' lab::Open("gen", gettid());'),
   ("  accesses_.Release(access);", "  if (access.is_write) lab::Put(131, group.due.time_since_epoch().count(), (now - group.due).count(), slot);\n  if (group.is_auction && group.unfinished == 1) lab::Put(130, group.due.time_since_epoch().count(), (now - group.due).count(), slot);\n  if (out.samples.back().counts[0]) lab::Event(133, slot);\n  accesses_.Release(access);"),
   ("    next_due_ += FromSeconds(", "    if (now - next_due_ > 300us) lab::Put(132, next_due_.time_since_epoch().count(), (now - next_due_).count());\n    next_due_ += FromSeconds(")],
}
if __name__ == "__main__":
    src, to = map(Path, sys.argv[1:3])
    for name, edits in EDITS.items():
        text = (src / "src" / name).read_text()
        for old, new in edits:
            if old not in text: print("MISSING", name, old)
            text = text.replace(old, new, 1)
        text = (Path(__file__).parent / "trace.h").read_text().replace("#pragma once", "") + text
        out = to / "src" / name; out.parent.mkdir(parents=True, exist_ok=True)
        if not out.exists() or out.read_text() != text: out.write_text(text)
    if src.resolve() != to.resolve():
        import subprocess, shutil
        names = subprocess.run(["git", "ls-files", "-co", "--exclude-standard"], cwd=src, capture_output=True, text=True).stdout.split("\n")
        for n in names:
            if not (src / n).is_file() or n[4:] in EDITS: continue
            b = (src / n).read_bytes(); o = to / n
            if not o.exists() or o.read_bytes() != b: o.parent.mkdir(parents=True, exist_ok=True); o.write_bytes(b); shutil.copymode(src / n, o)
        for o in (to / "src").rglob("*"):
            if o.is_file() and not (src / o.relative_to(to)).exists(): o.unlink()
