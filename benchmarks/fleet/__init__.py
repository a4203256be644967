"""One unattended run on many machines: a load, operations under traffic, and rising rates."""
