# The loader never searches for a frame

## The problem

After a damaged frame the loader looked for the next four bytes that read `GMLG` and began a frame with a correct checksum. The bytes
that it searched were the damaged frame's payload, which holds clients' values. The checksum has no key, and a stream's name follows
from `CLUSTER MYID`. So a client could store a value that was a sound block of another cluster. A power cut that tore the last block
then made every server set all its files aside as foreign, and `gimbal recover` found nothing. A review found this, and showed it with
three servers and one `SET`.

## Options

Only the last was built.

- **A checksum with a secret key**, or **escaping the four bytes** in payloads. Either changes the file format, which takes two
  releases, and leaves the files that exist today open to the attack.
- **A stream name that cannot be guessed.** A stream keeps its name across restarts, so this too leaves old files open, and
  `gimbal status` shows the name of a damaged file.
- **Stepping over the damaged frame by its size.** No checksum covers the size alone. One flipped bit in it lands the loader inside a
  value, so this makes the attack unlikely but not impossible.
- **Stopping at the first damaged frame of a file.** A frame then begins only where the writer began one. The next file is read as before.

## What it costs

A torn tail costs nothing, since nothing is ever appended to a file after a failed write or a restart. Damage in the middle of a file
costs the images that begin in the rest of it, at most about 16 MiB. The gap has already made every earlier image on that disk stale,
and two other servers have the same data.

The stream goes on from a position past the bytes that were not read. If the damage was only a bad read, the next load finds those
blocks again, and would otherwise refuse the newer ones for going backwards.

The test stores such a value, and then flips every bit of the file and cuts it at every length.
