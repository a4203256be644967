# A donor outlasts a restart

**Problem.** [A restart](planned-absences.md) left a tablet's third copy only on a disk. Two crashes just then gave `CLUSTERDOWN` until that disk had loaded, though every tablet is promised to serve within 2 s.

| option | |
|---|---|
| Fill the stand-ins first | Sound, but it copies all the data, where the aim is a tenth. |
| The successor maps the old memory | Not built. The store's layout would become a format between versions. |
| Pass the slots over one by one | Not built. Both processes would have to serve slots that are half theirs. |
| A helper that serves from an indexed snapshot | Not built. It needs a new format, and a second donor's code. |
| **The old process pages itself out, forks, and stays** | Chosen. It has no new message or format, and is the donor that a server with a failed disk already was. |

- **Memory.** Each shard's region is written to a file without a name, synced, compared, and mapped over itself (`node/server/spill_file`). Pointers stay good, and the kernel can give the pages to the successor.
  If that fails, the server stays until its copies are handed over.
- **Ports.** The donor has none. It dials its tablets' members on both lanes, and they ask over those connections.
- **The name.** One change of the map puts the heir in the donor's place. A successor that is no heir waits until the donor has handed its copies over.

The price is one more write of the data, and room for it. Pages that come back from that file have no checksum. A donor that hears no coordinator for 15 s exits, since its disk has everything.

**Measured** once, on a crowded machine, with no load. A server of 1.19 GB left a donor with 61 MB of its own, and the restart took 14.5 s, of which 6.5 went on saving and spilling.
Its two partners were killed while the successor was held back. A read was answered after 0.47 s and a write after 0.91 s; the disk had loaded after 4.6 s.
1,000 runs of `swarm-planned-restarts`, over 800 seeds, passed. **Not tried:** a real systemd, TLS, a memory limit that forces the pages out, and a restart into an older program.
