"""Benchmarks of whole clusters; see docs/bench.md."""
