# A firewall in front of one server hung a rolling restart

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

The check of servers' addresses (H25) caused this, and it was never released. The coordinator could not dial one server of four, and so gave it no tablets. A server that was told to stop then waited for ever for a third one to take its copies.

Nobody is now blamed unless three other servers are up and have been reached. `Planning.AServerThatALeaverNeedsIsNotBlamed` shows it.
