# A mounted copy of the disk joined the original's nodes

## How it showed

Found by an independent tester of the operator's tools, 5 times of 5. The disk of a mounted volume was copied with its reservations, and the copy was mounted. That mount hung. The next node to mount the original
got the same id and was fenced. The copy's mount then came up, and `rm` in it deleted 7 to 20 of the *original's* 200 synced files.

## Cause

The handshake proved the volume's secret, and a node was its slot and generation. A copy has the secret and the addresses of the original's nodes, and gives out the same ids. So the original's nodes answered, which kept
them from being fenced on the copy, and they carried out what the copy's node asked once their view had reached its number.

## Fix

A reservation key is random, so one that is drawn after the copy is on one disk only. Peers now go by it (`cluster/src/peers/same_disk.rs`):

- The caller sends its key. The answerer reads nothing more from it until its own disk has listed that key. One list serves all callers that were registered by then.
- The answerer's proof covers its key, which the caller has read with its address. So a copy's node cannot pass for a dead one that had its id and its port.

The copy's node hears nothing, and after `--fence-after` recovers the original's nodes on the copy, as after a crash.

The list of keys is used, and not the caller's control sector, so that a bad sector cuts nobody off. A node that has lost the disk cannot check a new caller. It sends empty frames meanwhile, since a guardian gives
the time for a failover only to a node that answers.

The disk's serial number would not do: a copy of the stand-in's directory has the same.

## Test

`a_node_on_a_copy_recovers_the_originals_nodes_there_and_disturbs_none_of_them` and `a_node_on_a_copy_is_not_taken_for_the_one_that_had_its_id_and_its_address`, in `crates/cluster/tests/simulated/copies.rs`.

## Cost

The first call from a node that has joined since the last list waits for one READ KEYS. Both ends must speak version 8 of the protocol.
