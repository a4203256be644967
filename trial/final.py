"""Each call plays the next day that is needed, and prints the next page of results."""
import json, os, re, subprocess, sys, time
from pathlib import Path
os.chdir(sys.argv[1]); budget = float(sys.argv[2]); extra = sys.argv[4:]
path = Path("/tmp/final.json")
s = json.loads(path.read_text()) if path.exists() else {
    "began": time.time(), "pages": "", "need": sys.argv[3].split(",")}
if s["need"] and time.time() - s["began"] < budget:
    name = s["need"].pop(0)
    size = name[-2:]
    env = {**os.environ, "PYTHONPATH": "tests", "PATH": "/tmp/peers/bin:" + os.environ["PATH"]}
    flags = ["--system", "redis"] if name[0] == "r" else []
    t = time.time()
    out = subprocess.run(["timeout", "400", "/usr/bin/python3", "-m", "benchmarks", f"bad-day-{size}", *flags, *extra],
                         env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    s["voids"] = s.get("voids", 0) + 1 if "VOID" in out else 0
    s["valid"] = s.get("valid", 0) + ("VOID" not in out)
    if "VOID" in out: s["need"].insert(1, name)
    day = re.search(r"^day .* ([\d.]+)\s*$", out, re.M)
    if s["voids"] >= 2 or (s["voids"] and not s["valid"] and day and float(day[1]) > .5): s["need"] = []
    lines = [re.sub(r" +", " ", l)[:135 if l[:1] != "w" else 200] for l in out.splitlines()
             if l.strip() and not re.match(r"event |==|One bare|The goal", l)]
    kept, causes = [], 0
    for l in lines:
        causes = causes + 1 if l[0] == " " else 0
        if causes <= (1 if "stock" in "".join(k for k in kept[-2:] if "late for" in k) and name[0] != "r" else 2) : kept.append(l)
    s["pages"] += f"## {name} {time.time() - t:.0f}s\n" + "\n".join(kept[-40:]) + "\n"
print(s["pages"][:1960], end=""); s["pages"] = s["pages"][1960:]
path.write_text(json.dumps(s))
