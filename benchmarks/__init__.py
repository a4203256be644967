"""Benchmarks of whole clusters; see docs/benchmarks.md."""
