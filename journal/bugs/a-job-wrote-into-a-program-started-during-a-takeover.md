# A job wrote into a program that had been started during a takeover

## How it showed

A tester (a model) [had a job keep an executable open for writing](../checks/a-record-of-requests-at-0ffce882.md#finds), and reloaded or killed its node. Another node could start it meanwhile, and the job's next write changed the running program.

## Cause

Trustees stood in only for programs that ran. Nothing was retained for a writer, and a successor gave write rights back without asking.

## Fix

- **A successor asks whether the file runs elsewhere,** as an `open` does. If so, the writer's descriptor gives `ESTALE`. This alone makes it safe, whatever the other nodes' release.
- A trustee registers in the writer's place, and answers for it.
- A writer that rejoins registers after 0.1 s, and no longer only when its lock goes. A starter waits while a registered node is retained.

| Option | Why not |
|---|---|
| List the writers in the estate | Its encoding passes between releases. The trustee asks the keepers who has registered, and then that node. |
| Take the keepers' word alone | They may list a node that has closed the file. The successor of one that now runs it would then find a writer, and fail the program. |
| Have starters wait for any retained node that had the file's lock | Every start of a shared interpreter would wait for every death. |

A node that is handing over answers at once. It used to wait 0.25 s for a close, which is all that the first try of a hand-over may take.

## A wrong guess

With all that, the tester's script still got its start through a reload, though the write now failed. Its starter had listed the writer before there was a trustee, and had its answer after that node had gone.
So a starter that has asked anybody lists again, until no new node is there. A writer has no such race, since its exclusive lock keeps a trust from beginning.

## Cost

A trustee asks the keepers once about each open file. A start just after a close on another node can say `ETXTBSY` if that node's hand-over has begun in between.

## What is left

A file that gets its first execute bit while it is open may not be registered. Its writer then fails if it is started during a change of hands.

## Test

`tests/rejoining/programs.rs`.
