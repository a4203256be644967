#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "disk/folder.h"
#include "disk/joint_load.h"
#include "disk/log_format.h"
#include "store/store.h"
#include "tablet/slots/copy.h"

namespace gimbal {

// What a shard's folder held.
struct Loaded {
  // In the order of their images. Each is a state that the copy truly had, whatever the damage;
  // `saved.run` is 0 if the stream after its image is not whole.
  std::vector<std::unique_ptr<Copy>> copies;
  // Of the last sound block, but `position` is past everything in the folder, and `written_at` is
  // the time of the slot that is furthest behind. Zero for no stream.
  BlockHead end;
  // Whether the stream can go on from there with nothing left out.
  bool ends_soundly = false;
  bool ends_in_format1 = false;
  // See DiskStatus.
  WallMs failed_after = 0;
  // Blocks that were once synced are missing or damaged, and later ones are there.
  bool has_hole = false;
  // The first file is not the stream's first. Nothing in the folder tells who removed the others.
  bool lacks_its_start = false;
  // The incarnations whose exact last state this is.
  std::vector<ServerId> heir_of;
  // One for each damaged or foreign file.
  std::vector<std::string> complaints;
  // The most that the store's slots need during a load in one pass.
  size_t peak_bytes = 0;
  // False if the data needs more memory than the server has. Then all the rest is empty.
  bool fits = true;
  // Why the server must not start on this folder: it cannot be read, or it is not this shard's.
  // Then too all the rest is empty.
  std::string refusal;
};

// Reads the owner's stream. It changes no file, and is safe on any bytes. It reads no clock.
// What the stream ends with must fit in the pool; what it held on the way need not.
// With `joint` it returns only when all of those shards have loaded.
Loaded LoadFolder(Folder& folder, const StreamOwner& owner, Store& store,
                  JointLoad* joint = nullptr);

}  // namespace gimbal
