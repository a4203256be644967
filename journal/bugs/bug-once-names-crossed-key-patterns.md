# A `ONCE` outcome answered any request with its name

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: a write under its caller's own name stores a second record, of 50 bytes, for as long as its outcome, and takes a SHA-256. The library's names are up to 19 bytes longer on the wire. Times were not measured

A user with `~ads:*` sent `ONCE 1 1` on its own key, and got the value that another team's `GETSET` had returned. If it used the name first, the other team's `SET` got `OK` and was never made.
An outcome was found by its name alone.

Beside the outcome there is now a print of the request: a digest of its commands and keys, and one of its scripts' patterns. Another request gets `ERR`. The same one under other patterns gets `UNCERTAIN`,
since it may be a true repeat after a reload. Values are not in the print, because a repeat with another value has always got the first outcome.

| where the print could go | why not |
|---|---|
| in the outcome's key, or mixed into the client id | during an upgrade each version would miss the other's outcomes, and apply a repeat twice |
| in the outcome's value | 0.2.0 sends that value to the client as it is |
| in a second record, for every write | it would about double the memory for the outcomes of the proxy and the C++ client, whose random ids nobody can guess |

So the library numbers its writes in a reserved range, which has no prints. Marking the client id instead would have cost it entropy, and a mark outside the name would let a user store an unprinted outcome under another's name.

The second record halved the named deletions that a full server takes, and `test_a_full_cluster_lets_elements_be_removed_with_once` failed. So their overdraft is now a 128th of the budget, twice what it was.

An outcome that a server of 0.2.0 stored has no print, and answers as before until it is forgotten. A user who guesses another's name can still have that write refused.

`test_a_name_repeats_nobody_elses_outcome` fails without the fix. `Once.OutcomesPassToAndFromFormat6` covers the upgrade.
