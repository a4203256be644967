# `gimbal check` passed a recording that had lost its end

- Row: W21
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: recordings have a new format, and older ones are refused

Three quarters of a file that showed 611 losses passed the check. The last reading, which shows losses, is at the end of a recording, and only a
flag at its start said that it was finished.

The header now holds the number of operations. A file of any other length is refused, and so is one that cannot be read to its end while it is
judged. `Recording.IsRefusedOnceItHasLostItsEnd` fails without this.
