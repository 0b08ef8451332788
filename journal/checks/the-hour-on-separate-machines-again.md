# The hour on separate machines, again

**The question,** written before the run. [The first hour](an-hour-on-separate-machines.md) had two healthy nodes fenced after short stalls, and calls of over 30 s on a starved host. Rules for stalls and starvation have changed since, and only hosts of their own stall independently.
Does `farm` now stay right and alive for an hour, with no false fence? The machines and the commands are those of that run.
