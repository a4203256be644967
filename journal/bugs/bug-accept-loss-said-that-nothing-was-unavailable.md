# `gimbal accept-loss` said that no slot was unavailable, though some were

- Row: none
- State: fixed
- Found by: earlier testing; it was mended in [the refused feature work](../the-refused-feature-work.md)
- Cost: that answer comes only after a survey

This was known issue D8. The answer was given at once, while a member that had crashed still counted as heard, or beside recruits that were heard.

It is now given only after a survey, and only if a complete member or every holder is heard. `members-that-have-just-crashed-are-not-called-available` failed before the fix, with three seeds of three.
