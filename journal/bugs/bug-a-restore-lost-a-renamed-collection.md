# The restore of a salvage lost a renamed collection

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: a small record in a backup for each large collection

The salvage had the old name's deletion and a head with no pages. The backup had the elements under the old name, and files were joined by name. So neither name existed, and the exit code was 0.

In both kinds of file a tag now follows a large collection, with a digest of its id, and the restore joins by that. The tag is an empty first part, which is valid in 0.2.0's format.
The salvage no longer redates old pages to the rename; its tag carries that version, and the restore applies it only against other values of the key.
A collection of which some span is in no file is named, and the exit code is 1. That is the outcome with a backup of 0.2.0, which has no tags. But if such a backup has a collection that the rename replaced, that still fills the holes, since it cannot be told from the same one.
The test is `test_a_renamed_hash_is_restored_whole_or_named`.
