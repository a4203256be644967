#pragma once

// SLOTLOAD NEWER goes by versions, but a hash also gets a new one when a field expires. That would
// let what a recovery took from an old disk pass for newer than a backup. So a hidden note then
// keeps the version that the contents are of.
// So does one for what SLOTLOAD NEWER itself has stored, or it would keep a later file's out.
// See journal/bugs/bug-an-expired-field-made-a-stale-hash-newer.md.

#include "tablet/transaction.h"

namespace gimbal::collection {

// The record's version, unless NoteOrigin() or NoteLoaded() was called for it.
Version OriginOf(const Record& record, Transaction& transaction);
// For what the transaction has just written under the key, if anything.
void NoteOrigin(const Key& key, Version origin, Transaction& transaction);
// All that the transaction has written comes from records that were saved at `origin` or before.
void NoteLoaded(size_t records, Version origin, Transaction& transaction);
// It is among the pages, but belongs to no collection, and goes when it expires.
bool IsLoadNote(const Record& record);
// For a record that is about to be deleted, or to be written again in the transaction that wrote
// it, which keeps its version.
void ForgetOrigin(const Record& record, Transaction& transaction);
// For a slot that is being emptied: drops what NoteOrigin() wrote for this record and for others.
void ForgetOriginsNear(const Record& record, Transaction& transaction);

}  // namespace gimbal::collection
