#pragma once

// The part of the command table that is about whole slots. Only table.cc includes this.

#include "command/table_rows.h"

namespace gimbal::rows {

constexpr Command Sweeping(Command command) {
  command.sweeps = true;
  return After(InMulti::kRefused, OnWholeSlot(command));
}

constexpr Command SpanningSlots(Command command) {
  command.spans_slots = true;
  return Reaching(Reach::kNoKey, Sweeping(command));
}

constexpr Command ForFollowers(Command command) {
  command.is_for_followers = true;
  return Sweeping(command);
}

inline constexpr Command kSlots[] = {
    Sweeping(
        Read("slotdump key cursor", 3, kOneKey, h::SlotDump,
             "Returns the next cursor and some encoded records of the key's slot; cursor 0 is both "
             "ends. It fails at a large collection.",
             kOwn)),
    Routed(
        Routing::kOwner,
        Sweeping(Read(
            "slotsnapshot key reader step version", 5, kOneKey, h::SlotSnapshot,
            "Reads the key's slot at its owner as of one version, in steps from 0. `reader` is any "
            "number, and `version` that of the first reply. Returns MORE or LAST, the version, the "
            "position, and encoded records and pages; or GONE, NOROOM or FILLING, to begin again.",
            kOwn))),
    OnWholeSlot(Write(
        "slotload key REPLACE|NX|NEWER records...", -4, kOneKey, h::SlotLoad,
        "Stores such records in the key's slot, with a new version, and counts them. They may be "
        "cut into several arguments anywhere. NX replaces no key, and NEWER only one of a lower "
        "version; a key that NEWER has stored counts for 30 days as of the latest version in that "
        "command.",
        kOwn)),
    Sweeping(
        Removal("slotflush key cursor", 3, kOneKey, h::SlotFlush,
                "Deletes some records of the key's slot. Returns the next cursor, their number and "
                "their bytes.",
                kOwn)),
    ForFollowers(Write("slotrole key [source term]", -2, kOneKey, h::SlotRole,
                       "For a standby: returns whom the key's tablet follows, in "
                       "which term, and its slots. With arguments it asks for a change.",
                       kOwn)),
    ForFollowers(Write("slotfollow key term STAGE|NEXT|WHOLE|SETTLE|FORGET [argument...]", -4,
                       kOneKey, h::SlotFollow,
                       "For a standby: applies its source's writes, and returns its position.",
                       kOwn)),
    SpanningSlots(Read("slotcount key", 2, kOneKey, h::SlotCount,
                       "Counts the keys from the key's slot to the end of its tablet, as "
                       "DBSIZE would. Returns that number and the last of those slots.",
                       kOwn)),
    Reaching(Reach::kNoKey,
             AtOwner(Read(
                 "slotsync key last after version", 5, kOneKey, h::SlotSync,
                 "The client library's part of WAITAOF. It hurries the disks that hold the slots "
                 "from the key's to `last`, or to the end of its tablet, and does not wait. "
                 "Returns a version to ask about next time (at first give 0); the last of those "
                 "slots; how many disks have their writes from `after` to that version; "
                 "whether this server has a disk; the epoch of the slots' last recovery; and for "
                 "how many microseconds the server has known of that.",
                 kOwn))),
};

}  // namespace gimbal::rows
