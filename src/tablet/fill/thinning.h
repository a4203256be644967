#pragma once

// A member that was away may have no room for its changes beside its old copy. So as they come, it
// erases the old records that they replace. The old copy stays a donor, since whoever pulls from it
// has those later writes. See "Thinning" in docs/architecture.md.

#include <cstddef>

#include "tablet/context.h"
#include "tablet/slots/copy.h"

namespace gimbal {

// Whether the complete copy below this member's may be thinned, if the disk allows it.
bool MayThin(const Context& context, const Copy& copy);

// Looks at about `bytes` more of the member's copy. It also erases the pulled tombstones there,
// which then have nothing left to delete. Returns whether it has erased any of those.
bool ThinOldCopy(Context& context, Copy& copy, size_t bytes);

}  // namespace gimbal
