#pragma once

// The commands that concern every slot. Each goes through the slots in order, and addresses each
// step to a slot and not to a node, so that a move neither hides a slot nor shows it twice.
//
// Each returns false, and never calls `done`, if the router has no room.

#include "client/routing/router.h"
#include "gimbal/client.h"

namespace gimbal::client {

// One step of a scan. `command` is SCAN with its arguments.
bool ScanCluster(Router& router, Words command, Client::Timeout timeout, Client::Callback done);
// If these have a `time_left`, it takes the place of the timeout.
bool CountClustersKeys(Router& router, Client::Timeout timeout, Client::TimeLeft time_left,
                       Client::Callback done);
bool FlushCluster(Router& router, Client::Timeout timeout, Client::TimeLeft time_left,
                  Client::Callback done);

}  // namespace gimbal::client
