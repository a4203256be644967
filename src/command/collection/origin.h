#pragma once

// SLOTLOAD NEWER goes by versions, but a hash also gets a new one when a field expires. That would
// let what a recovery took from an old disk pass for newer than a backup. So a hidden note then
// keeps the version that the contents are of.
// See journal/bugs/bug-an-expired-field-made-a-stale-hash-newer.md.

#include "tablet/transaction.h"

namespace gimbal::collection {

// The record's version, unless NoteOrigin() was called for it.
Version OriginOf(const Record& record, Transaction& transaction);
// For what the transaction has just written under the key, if anything.
void NoteOrigin(const Key& key, Version origin, Transaction& transaction);
// For a record that is about to be deleted, or to be written again in the transaction that wrote
// it, which keeps its version.
void ForgetOrigin(const Record& record, Transaction& transaction);
// For a slot that is being emptied: drops the key's note with all that share records with it.
void ForgetOriginsNear(const Key& key, Transaction& transaction);

}  // namespace gimbal::collection
