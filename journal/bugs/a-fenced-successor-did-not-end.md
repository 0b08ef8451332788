# A successor that was fenced while it took over did not end

**Open.** No answer was wrong, but every call on that mount hung until its supervisor was killed, three minutes later.

## How it showed

Once, in the promise checker's scene `rejoin` with every load, on `a9c54a8e` and a machine with a load of 200. A short pause had fenced a node. Its successor logged "joined", and within a second was paused
until it was fenced too, before it had logged "mounted". On waking it logged "this node has been fenced ...; trying again", and nothing more. No other successor started,
and 90 s later the supervisor still had a child named `allmend-node`.

    tests/promises/check.py DIR --scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 \
        --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams

The same seed did not show it on `8010af6e` or `b1045b87`, which have no fix for it. Four other successors that logged "trying again" were replaced as they should be,
two of them among seven that were paused on purpose just after "joined".

## Cause

Not traced: no stack of that process was kept. A guess is that one of its threads slept in a call on its own mount, which the takeover makes, so that the process could not finish its exit.
The supervisor starts no successor before that, and only a successor would answer the call.

## What to try

Hold a takeover at each of its own calls on the mount, fence it there, and read `/proc/PID/task/*/stack`. The supervisor could fail the requests of a node that has said that it exits.
