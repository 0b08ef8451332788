# What real targets do that the stand-in did not

Each of these is now a fault of the stand-in (`docs/disk.md`), and has a test in `tools/disk/tests/quirks.rs`.

## HEAD OF QUEUE

On SCST a node's commits cut its own reads from 400 a second to 32. Urgent commands went as HEAD OF QUEUE, on the wrong guess that this means "sooner".
In SAM it also means that no later SIMPLE command begins until this one has ended. SIMPLE commands do not wait for each other, so there was little to overtake.

In the simulator, with reads of 2 ms, writes of 30 ms, commits back to back and ten heartbeats a second, one reader gets 466 reads a second alone. Beside those writes:

| Sent as HEAD OF QUEUE | Reads a second |
|---|--:|
| Commits and heartbeats, as before | 32 |
| Only heartbeats (the commit "Send only commands of one sector as HEAD OF QUEUE") | 320 |
| **Nothing** | 467 |

So every command now goes as SIMPLE. That was not run again on SCST itself.
Heartbeats and commits still overtake in the node's own queue, whose windows keep the target's short.

## How long to stay away

A target can ask for a pause before the next login, as `DefaultTime2Wait` or in the message with which it drops a connection. And a refused secret was tried ten to twenty times a second.
But on a disk with one controller, a node that answers its peers may be fenced once its heartbeat has stood still for 6 s. To heed a Time2Wait of 20 s
would turn a dropped connection into a lost mount. So a path stays away for up to 60 s while another serves, and otherwise for up to 3 s.
No pause follows a connection that the node has ended itself, as after a reset.

At first `DefaultTime2Wait` was heeded on the only path too. 3,000 simulated seeds passed, but `torture --nodes 4 --rate 500 --duration 60s --seed 4` did not: a node was killed during such a pause, and lost an unclosed
write that was 2.15 s old, where a second is promised. LIO asks for 2 s by default, so every broken connection would have cost that. A node without a serving path now logs in again at once.
It still waits if the target has announced the drop of every path, since that is an outage of the disk. The stand-in announces only the drops that it means, and no longer those of `lost_answer_rate`, which stand for accidents.

ABORTED COMMAND and BUSY were repeated every 5 ms for ever. The pause now doubles up to 320 ms. They are still never an error, since a failover can look just so.

## Drawing them

The simulator gives these faults to seeds that leave 4 or 5 when divided by 8, from dice of their own. So the seeds that tests name keep their scenarios.

Their courses did change, and sparing a session with one path every new task did not prevent that. The simulated network cuts reads short by their length, and a login now asks for a page of another length.
