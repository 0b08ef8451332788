# How a grant reaches three keepers

**The problem.** A grant counts only once all three keepers know it, and a busy directory's lock changes hands
thousands of times a second. With many nodes to a core, messages cost more than hops.

**Options,** counted from the first keeper's decision, for *n* nodes granted together. Only the chain was built.

| | hops | messages | |
|---|---|---|---|
| Copy, wait for both answers, then grant | 3 | 4 + *n* | The plain way. |
| Both other keepers confirm straight to each grantee | 2 | 2 + 3*n* | The grantee must collect three parts, perhaps from different epochs. |
| **A chain, whose last keeper grants** | 3 | 2 + *n* | Nothing is collected or acknowledged, and each copy is a prefix of the one before. |
| Copy a request while it queues, and grant directly | 1 | 4 + *n* | A dead node would be charged with all that it had queued for. |

For 63 readers after a writer, the chain sends 65 messages where confirming sends 191; for one grantee, 3 against 5. It
pays one hop for that. If slow networks come to matter more than processors, the last row is the one to try.

What else shortens a handoff: a grant that others wait behind carries its own recall; releases are copied along with
the next grant; all messages to a peer in one turn of the event loop go as one.

**Measured** with `examples/measure`: every node takes one lock in a loop and has nothing to write. One run each, on 32
cores shared with other work (load average 115 to 130). Messages are counted before batching, lazy copies included.

| | 8 nodes | 64 nodes |
|---|---|---|
| all writers | 4,900 grants/s, 7.0 messages each | 4,900 grants/s, 7.0 each |
| one write in ten | 12,400 grants/s, 6.4 each | 20,800 grants/s, 5.3 each |
| first grants of new keys | 529,000/s | 411,000/s |
| a cached lock, taken and dropped | 143 ns | 145 ns |

In the simulator, with 2,000 keys and one write in ten, an operation took 4.4 messages at 64 nodes and 5.3 at 256; the
larger cluster has more readers to recall from each key.

**Nothing is acknowledged.** Acknowledging releases would double an eviction's messages. A lost one only makes the
table list too much, so the table is shown to its holders once after each takeover instead.
