# The list of wrong answers

These are the 46 rows of `docs/known-issues.md` at `e0fb3075` that lose confirmed data, answer wrongly in silence or grant a right, by their lines there,
and five that only the journal had. The choice is model-labelled, from reading.

A row ends in one of three ways. It is **fixed**. Or it is **refused** by default. Or it is **outside**: a proof, which a second reader (a model) has checked,
shows that only a change to Linux, Ganesha or Samba, or a power switch, can help. Until then it is **open**.

## io_uring

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 18 | [a-ring-read-on-from-its-start](../bugs/a-ring-read-on-from-its-start.md) | refused; one corner is outside, not yet checked | A probe turns the guards on, and a transfer at a position in doubt fails. [The corner](../bugs/a-ring-read-on-from-its-start.md#what-is-left). `exactness::rings::positions`, in the guests. |
| 155 | [a-write-by-a-busy-ring-is-refused](../bugs/a-write-by-a-busy-ring-is-refused.md) | fixed | A probe sees whether the notification waits for the lock. Otherwise no time counts as proof. `an_append_by_a_busy_io_uring_overwrites_nothing_however_late_it_comes`; no kernel at hand lacks the lock. |
| 156 | [a-ring-read-on-from-its-start](../bugs/a-ring-read-on-from-its-start.md) | fixed | The order of a ring's polls tells the rest of a short transfer, which is ended. `short_reads_in_chains_…` and `reads_that_a_takeover_interrupts_…`, in the guests. |

## Shared mappings

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 16 | [read-into-a-mapping-was-lost](../bugs/read-into-a-mapping-was-lost.md) | open | |
| 17 | [stores-zeroed-a-synced-write](../bugs/stores-zeroed-a-synced-write.md) | open | |
| 48 | [syncfs-makes-nothing-durable](../bugs/syncfs-makes-nothing-durable.md) | open | |
| 93 | [a-store-past-the-end-entered-the-file](../bugs/a-store-past-the-end-entered-the-file.md) | open | |
| 114 | [a-futex-was-woken-on-one-node-only](../bugs/a-futex-was-woken-on-one-node-only.md) | open | |
| 138 | [a-script-outlived-its-steps-loss](../bugs/a-script-outlived-its-steps-loss.md) | open | |

## Jobs

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| | [a-barred-scripts-su-went-on](../bugs/a-barred-scripts-su-went-on.md) | open | |

## An overlay's upper layer

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 107 | [an-overlay-went-by-old-attributes](../bugs/an-overlay-went-by-old-attributes.md) | open | |
| 140 | [an-overlays-worker-was-not-barred](../bugs/an-overlays-worker-was-not-barred.md) | open | |
| 160 | [a-rootless-containers-user-was-refused](../bugs/a-rootless-containers-user-was-refused.md) | open | |

## The kernel answers while its node is away

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 21 | [pages-stay-behind-a-busy-one](../bugs/pages-stay-behind-a-busy-one.md) | open | |
| 30 | [getcwd-on-a-paused-node-shows-the-old-path](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) | open | |
| 51 | [lease-outlives-a-hidden-pause](../bugs/lease-outlives-a-hidden-pause.md) | open | |
| 91 | [pages-stay-behind-a-busy-one](../bugs/pages-stay-behind-a-busy-one.md) | open | |
| 92 | [a-thread-that-runs-late-undoes-news](../bugs/a-thread-that-runs-late-undoes-news.md) | open | |
| 94 | [a-seek-found-the-hidden-end](../bugs/a-seek-found-the-hidden-end.md) | open | |
| 100 | [a-takeover-of-many-files-was-slow](../bugs/a-takeover-of-many-files-was-slow.md) | open | |
| 101 | [a-false-end-between-two-nodes](../bugs/a-false-end-between-two-nodes.md) | open | |
| 154 | [pages-of-a-dead-node](../decisions/pages-of-a-dead-node.md) | open | |

## Single-user mounts

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 68 | [append-by-flag-overwrote-appends](../bugs/append-by-flag-overwrote-appends.md) | open | |
| 69 | [pages-stay-behind-a-busy-one](../bugs/pages-stay-behind-a-busy-one.md) | open | |
| 70 | [a-users-mount-goes-by-an-old-mode](../bugs/a-users-mount-goes-by-an-old-mode.md) | open | |
| 75 | [a-chown-of-nothing-kept-the-set-id-bits](../bugs/a-chown-of-nothing-kept-the-set-id-bits.md) | open | |
| | [failed-aio-truncated-appends](../bugs/failed-aio-truncated-appends.md) | open | |
| | [long-append-by-flag-overwrote-itself](../bugs/long-append-by-flag-overwrote-itself.md) | open | |

## Unsafe settings

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 49 | [scattered-write-is-torn](../bugs/scattered-write-is-torn.md) | fixed or refused; one corner is outside, not yet checked | Shared memory is written ahead, and what cannot be fetched fails. [The corner](../bugs/scattered-write-is-torn.md#what-is-left). `…_from_a_shared_mapping_is_not_torn` and `…_that_cannot_be_kept_whole_fails_…`. |
| 57 | [a-timeout-passed-for-proof-that-a-write-had-ended](../bugs/a-timeout-passed-for-proof-that-a-write-had-ended.md) | refused, in part | A fresh mount refuses an array without resets, and LIO with several portal groups or a given name: `a_mount_refuses_what_mkfs_does_…`, `lio_is_refused_…`. **Open:** a reset that does not wait, which no trial can show, and several portal groups on FreeBSD. |
| 59 | [turning-features-on](../decisions/turning-features-on.md) | refused | Without the features of 0.2.0 a volume mounts only read-only: `a_volume_without_the_features_of_0_2_0_…`. Later ones are the operator's choice. |
| 125 | [proving-a-fence](../decisions/proving-a-fence.md) | refused | By `check-disk`, and by the second machine's mount: `an_array_that_ties_names_to_addresses_…`. |
| 165 | [disk-does-not-prove-itself](../bugs/disk-does-not-prove-itself.md) | closed | One-way CHAP stays, as the operator's choice. A second secret ends it. |
| 202 | promise X2 | refused | As line 59, so all that is written has checksums. Older files get theirs from one scrub. |

## Single bugs

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 86 | [the-table-and-its-copies-share-a-block](../bugs/the-table-and-its-copies-share-a-block.md) | open | |
| 130 | [a-wrong-clock-restores-an-older-version](../bugs/a-wrong-clock-restores-an-older-version.md) | open | |
| 139 | [fsync-confirmed-a-write-that-died-with-its-node](../bugs/fsync-confirmed-a-write-that-died-with-its-node.md) | open | |

## Linux, Ganesha and Samba

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 15 | [locks-on-directories-stay-on-one-node](../bugs/locks-on-directories-stay-on-one-node.md) | open | |
| 19 | [append-went-by-an-old-size](../bugs/append-went-by-an-old-size.md) | open | |
| 22 | [killed-extension-is-announced-late](../bugs/killed-extension-is-announced-late.md) | open | |
| 23 | [reads-gave-zeros-past-the-end](../bugs/reads-gave-zeros-past-the-end.md) | open | |
| 24 | [a-writer-woke-and-raised-the-size-unseen](../bugs/a-writer-woke-and-raised-the-size-unseen.md) | open | |
| 35 | [a-renamed-program-keeps-its-old-path](../bugs/a-renamed-program-keeps-its-old-path.md) | open | |
| 103 | [an-smb-client-outlived-its-lock](../bugs/an-smb-client-outlived-its-lock.md) | open | |
| 106 | [ganesha-keeps-old-parents](../bugs/ganesha-keeps-old-parents.md) | open | |
| 111 | [running-program-is-guarded-on-one-node](../bugs/running-program-is-guarded-on-one-node.md) | open | |
| 161 | [flags-and-overlays](../decisions/flags-and-overlays.md) | open | |
| 166 | [a-check-went-by-a-mode-without-its-acl](../bugs/a-check-went-by-a-mode-without-its-acl.md) | open | |
| 167 | [refused-calls-do-harm](../bugs/refused-calls-do-harm.md) | open | |
| | [getcwd-below-a-moved-directory-shows-the-old-path](../bugs/getcwd-below-a-moved-directory-shows-the-old-path.md) | open | |

## Never traced

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| | [testers-after-c7713e51](../checks/testers-after-c7713e51.md) | open | |
