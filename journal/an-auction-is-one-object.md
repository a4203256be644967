# An auction is one object

## The problem

A key cost a gateway about 3 µs, and 6 to 7 on [borrowed machines](sixty-gateways.md), where one thread could not carry a server's share. It had a request of some hundred bytes in the session, and another in the library with an alarm, a callback and a buffer.
Nearly all of that is for trouble that few keys have. The aim was 0.3 µs.

## Options

| | verdict |
|---|---|
| A new command that carries many keys to a server | Not built. A server holds some keys of a packet for a commit, so each needs a reply of its own anyway, and 0.3.0 would need the old way beside it. Numbered `GET`s cost 23 bytes more on 237. |
| One request for the whole `MGET`, ordered and retried as a whole | Not built. A write would wait for a late key of another slot, and two auctions that share a hot key would wait for each other whole. |
| Hedges, retries and redirects written again for batches | Not built: a second copy of the most delicate rules. |
| **A few words for each key, which becomes a request when something happens to it** | **Chosen.** |

In the library (`routing/batch_reader`) a read is a `FirstAttempt`, and its batch has one alarm. A read that is late, gets an error or loses its connection *escalates*: it becomes the `Request` that it would have been, in the same place of the same connection.
Every shared read goes this way, so there is still one way to share a fetch.

In the session (`gateway/key_row`) up to 64 keys have one place among the replies. A key whose slot is busy on that connection ends the row, and is an ordinary request. A later request waits for its own key of a row, and not for the row.
The servers' bytes are spliced into the reply, and the session hears of a row only when it is whole or late.

Keys of one `MGET` that share a slot now go side by side: each is still linearizable, and no order among them was promised. In order, they would give one auction in twenty a second round trip.

## What each step gained

Instructions for a key in a proxy before 12 servers in three zones, by callgrind: 1,000 auctions of 40 Zipf keys. It includes each auction's own work and its packets' user code.

| | instructions |
|---|---|
| a request for each key | 7,000 to 7,100 |
| rows and batches, with each layer's code as it was | 3,960 |
| a bitmap for the order of slots; a table of each tablet's nearest copy; a ring for a deque; strings and numbers read without the general parser; replies counted by the row | 2,360 |
| `memcpy` for a loop of bytes, and one sample of a packet's round trip | 2,100 |

**The wrong guess was that the objects were the cost.** Without them a key still passed through some fifty small functions, at 20 to 200 instructions each.

The last step came from a profile in which a quarter of the time was escalation, with no fault anywhere. The hedging delay took each key as a sample. Hundreds of equal ones brought it down to the last packet's time, and the next packet was late as a whole.

Three things came with it:

- The header of an `MGET`'s array used to leave at once, in a packet of its own. A row's replies now leave together, unless a key is late.
- Eight keys of a row count as one request. With 512 keys in flight at most, a bidder that had one reply 150 ms late never caught up.
- A gateway has a thread for every two shards, where it had one for four.

**The aim is missed.** A gateway with a CPU of its own takes 0.70 to 0.78 µs for a key of an `MGET`, with its system calls; [the manual](../docs/benchmarks.md#gateways) has the other commands.
On a slower and busier machine the same test took 2.08 µs before, and 1.20 after the third step, in one run each. A write in a pipeline, a lone command and a large value cost what they did.

## What was tried and gained nothing

Sending to the own server last, since its shard may take the gateway's CPU in the middle of the other sends: at a light load the medians were 0.39 to 0.61 ms with it, and 0.41 to 0.81 without, on a busy machine.

## The shards

A `GET` takes a shard about 2,500 instructions, of which some 500 are the second parse, slot and hash after its lookahead. That is a few percent of an auction [among sixty](a-beat-on-a-saturated-cpu.md#where-the-time-goes), so it was left.
