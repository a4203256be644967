"""Throwaway: variants that take turns within one case."""
import collections, mmap, os, struct
NAMES = dict(tick=0, tickspan=1, share=2, win=3, chunk=4, steps=5, rest=6, wave=7, queue=8, pulls=9, tail=10, lag=11, floor=12, sharemin=13, cut=14, q=15, cap=16, a=17, b=18, c=19, d=20, e=21)
path = os.environ.setdefault("GIMBAL_KNOBS", "/dev/shm/gimbal-knobs")
fd = os.open(path, os.O_RDWR | os.O_CREAT); os.ftruncate(fd, 8 << 20); page = mmap.mmap(fd, 8 << 20)
current, variants = "", [""]
def use(variant):
    global current
    current, values = variant, [0.0] * 64
    for word in filter(None, variant.split("+") + os.environ.get("BASE", "").split("+")):
        name, value = word.split("=")
        values[NAMES[name]] = values[NAMES[name]] or float(value) or -1
    page[:512] = struct.pack("64d", *values)
def reset(): page[2048:2056] = bytes(8)
def trace(spans):
    import bisect
    found, starts = collections.defaultdict(list), [a for a, b in spans]
    for i in range(min(250000, struct.unpack_from("q", page, 2048)[0])):
        at, value, kind, name = struct.unpack_from("qii16s", page, 4096 + 32 * i)
        k = bisect.bisect(starts, at / 1e9) - 1
        if k >= 0 and at / 1e9 < spans[k][1]: found[name.split(b"\0")[0].decode() + str(kind or "")].append(value)
    total = sum(b - a for a, b in spans)
    return " ".join(f"{k}:{len(v) / total:.0f}/s,{sorted(v)[len(v) // 2]},{sorted(v)[len(v) * 9 // 10]}" for k, v in sorted(found.items()) if sum(v) / total >= 0 or k[:4] in ("hand", "rest"))
