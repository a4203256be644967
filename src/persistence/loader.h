#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/folder.h"
#include "persistence/log_format.h"
#include "replication/slots/copy.h"
#include "store/store.h"

namespace gimbal {

// What a shard's folder held.
struct Loaded {
  // The copies, in the order of their images. Whatever the damage, each is a state that the copy
  // really had. Its `saved.run` is 0 if the stream after its image has a gap.
  std::vector<std::unique_ptr<Copy>> copies;
  // The head of the last sound block, with `position` moved past everything in the folder. It is
  // all zeros if there is no stream.
  BlockHead end;
  // Whether the stream can go on from there with nothing left out.
  bool ends_soundly = false;
  // The incarnations that stopped cleanly and left exactly this state.
  std::vector<ServerId> heir_of;
  // A message for each damaged or foreign file.
  std::vector<std::string> complaints;
  // False if the data needs more memory than the server has. The other fields are then empty.
  bool fits = true;
};

// Reads the owner's stream, in one pass. It changes no file, and is safe on any bytes. ONCE records
// that have expired by `now` are left out.
Loaded LoadFolder(Folder& folder, const StreamOwner& owner, Store& store, WallMs now = 0);

}  // namespace gimbal
