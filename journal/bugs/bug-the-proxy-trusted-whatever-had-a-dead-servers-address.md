# The proxy believed whatever had a dead server's address

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: a server that puts off `GIMBAL CLUSTER` is dialled again

A plain Redis at a dead server's address made reads give nil, and another cluster's proxy there acknowledged writes. Each connection begins with `GIMBAL CLUSTER <tag>`, but only
`WRONGCLUSTER` counted as a refusal, so any other error passed for a yes.

Now only the tag does (`Pipeline::MayBeBelieved`). After `NOAUTH` the connection may go on giving `NOAUTH`, so that a wrong password is still named, and nothing else.
Writes to keys already waited for the answer to a later question, so none leaves before the proof. Reads and commands without keys still leave with the question.
The test is `NoAnswerIsBelievedFromAnAddressThatDoesNotGiveTheTag`.

An independent model tester of this fix found that it shut out tools and clients whose seed is a proxy, since a proxy refused the question. A proxy now answers it for the tag of its own map.
The test of that is `test_a_tool_works_through_a_proxy`.
