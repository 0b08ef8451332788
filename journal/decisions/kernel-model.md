# A model of the kernel, behind the wire protocol

About a third of the bugs in [bugs.md](../bugs/README.md) were in the FUSE adapter, the one part that the simulator left out. Most were races of a few
microseconds inside the kernel, which real mounts met once in tens of thousands of tries, and never twice alike.

## Where to cut

- **At the adapter's own types** (a lookup, a timeout, a recall). The earlier stand-in did that. It could only repeat what the adapter believed about the kernel.
- **At the bytes of `/dev/fuse`.** Chosen. The model has its own copy of the structures and shares no code with the adapter, so the same model can be held
  against a real kernel, with another server. A notification is a future, since the real `write` blocks on the kernel's locks.

The adapter asks the machine for two more things, both in the same trait: a caller's credentials, and whether a thread has run.

## Comparing with a real kernel

Recorded traces of the adapter would have shown only the replies that it happens to give. So one scripted server serves both kernels, and the script chooses
timeouts, errors, held replies and notifications at random. That corrected the model in ten places where reading the source had misled. For example, a walk is
retried only once after `ESTALE`, the root never caches its ACL, and a direct read takes the inode's lock if a page in its range is locked or dirty.

## Judging

A second model of the file system, for system calls, would have had its own mistakes. Instead each call is translated into operations of the existing history: a
path into one lookup for each component, a read into one observation for each page. The search needed one addition, an observation that may move back
past some changes and must follow others.

To excuse "a read near a truncate" would have hidden most of the bugs found. So the kernel model itself marks the bytes that it makes up, and only those are excused.

## What it found

At first 6% of seeds failed. [bugs.md](../bugs/README.md) has the causes. Nearly all had one form: the kernel acts on a reply later than the adapter supposed, and
something newer comes in between.
