"""One experiment on many machines. See docs/fleet.md."""
