# Sixty gateways

## The question

The gateway had never run between machines. What binds there, on the way to 13.5 M keys a second on 60 servers, and does gathering gain anything?
Nine servers at the same rate for each can say what a machine's CPUs and network bear. Only sixty have sixty links from each gateway, and so its nearly empty packets.
