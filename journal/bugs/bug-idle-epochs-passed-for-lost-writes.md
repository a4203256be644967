# Epochs without a write passed for lost writes

- Row: none
- State: fixed
- Found by: earlier testing; it was mended in [the refused feature work](../the-refused-feature-work.md)
- Cost: a commit point in a load report has one more field, in format 7

This was known issue D10. `gimbal recover` refused a tablet that nobody had written to, and `gimbal accept-loss` then said that it had lost later writes. The coordinator's note was a commit point, and a new epoch raises that with no write.

The note is now the last write as of that point. A note for each slot would be exact, but is too much for etcd. So neighbouring slots share one, and a range that is said to have lost writes may have slots that had none.

`epochs-without-a-write-are-no-loss` failed before the fix, with three seeds of three. `one-write-among-idle-epochs-is-missed` demands that a real loss is still reported.
