# Programs that use a cluster from outside. No server depends on them.
add_subdirectory(transfer)
add_subdirectory(check)
add_subdirectory(bench)
