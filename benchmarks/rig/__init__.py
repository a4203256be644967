"""What the benchmarks share: cores, clusters, the load generator and the floors."""
