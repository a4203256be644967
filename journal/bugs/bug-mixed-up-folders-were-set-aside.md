# Servers that were started on each other's folders set the only copies aside

- Row: L19
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a server no longer starts on a folder that was written under another name

Three servers ran on each other's folders for a few seconds after a shutdown. Each moved the files that it found to `set-aside/`, where
nothing looks again, and two tablets never came back.

The loader called every file foreign that was not of the server's own stream, and the scribe moved all of those away. Now the server refuses to
start if the folder has another server's files and none of its own. It also refuses in two neighbouring cases. If folders of shards were swapped, or files were
renamed, the blocks name another owner; those files used to be deleted. If two of the server's own streams are mixed, it used to keep the one with more files.
A stray file beside the server's own stream is named in an alarm and stays where it is. Only another cluster's files are still set aside.

`test_a_server_refuses_files_that_it_cannot_read_or_that_are_not_its_own` shows it, and was seen to fail without the fix.
`AnotherServersFileStaysWhereItIs` and `TheLoaderDoesNotGuessBetweenTwoStreams` in `src/disk/stream_test.cc` cover the rest.
