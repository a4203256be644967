# A scan missed one of many names with one hash

- Row: J29
- State: fixed
- Found by: a model that read the documents for limits
- Cost: one SHA-256 of a name at each end of a step, only among such names; they may be given again

Among eight or more names with one hash, the cursor counted how many had been given. If one of those was removed, the count passed over another: a scan that removed what it got saw 153 of 200.

The cursor now also has a fingerprint of the last name given, salted with the collection's id. If another name is at that place, the scan begins the hash again. The test is `AScanMissesNoNameWhileOthersOfItsHashAreRemoved`.

The fingerprint has 24 bits among the first 63 such names, 18 up to 4,095, 12 up to 262,143 and then 6. A change is missed with that chance. No cursor can be exact: it has 64 bits, and a hash may have any names.
Whoever keeps changing such names between two steps keeps the scan among them. Such a cursor can be above 2^53. A server of 0.2.0 that gets one passes over the rest of that hash.
