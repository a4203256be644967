# `gimbal check` reported false losses for a prefix with a tag

- Row: J106
- State: fixed
- Found by: an independent model tester
- Cost: such a prefix is refused

The check puts a key's name inside a hash tag, to keep a group of keys in one slot. With `--prefix '{x}'` that tag ended early, so the keys were in another slot than it sent them to, and it reported a sound cluster as broken.
A prefix with a `}` is now bad usage; `--slots` is the way to choose slots. The test is `test_a_prefix_that_would_end_a_hash_tag_is_bad_usage`.
