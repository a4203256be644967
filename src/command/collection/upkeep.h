#pragma once

#include "store/record/page_key.h"
#include "tablet/transaction.h"

namespace gimbal::collection {

// Does one short slice of the background work that a collection with pages needs. If no key holds
// its head any more, that deletes some of its pages. Otherwise it takes out some expired fields, or
// sets the timer for the next. If it writes nothing, there is nothing to do.
//
// Like a command, it must be discarded if it has missed a record. All progress is in the records,
// so any later owner can go on from there.
void Review(const CollectionId& id, Transaction& transaction);

// Deletes the key if it has expired, and makes absent those of its fields that have.
void Expire(const Key& key, Transaction& transaction);

}  // namespace gimbal::collection
