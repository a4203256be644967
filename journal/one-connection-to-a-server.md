# One connection to a server

**Problem.** An auction reads 40 keys. On 60 servers of 5 shards it sent 37.5 messages, because a client had to ask each shard at its own port.
A message costs both ends many times what a key does. Each client also kept two to six connections to every shard, because replies
came in order: writes needed a connection of their own, and so did getting round a read that was held.

**The protocol.** `GIMBAL MULTIPLEX` makes a connection reach every shard of its server. Requests stay ordinary RESP. They are numbered
by their position, and each reply follows its number, so the requests carry no extra bytes and the server uses the parser that it had. A batch
command such as a cross-slot `MGET` would have made one held key hold up its batch, and would not have carried writes.
The server finds the shard from its own map, so that a client needs to know only which server holds a slot.

**One request path.** A request that reaches another shard runs there in an ordinary `Session`, taken from a pool and kept until the reply is made.
So the rules for reads, the deadlines, the meter and the run queue apply to it without a second copy of any of them.
