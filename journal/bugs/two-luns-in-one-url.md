# A URL with portals of two LUNs reached either, at random

## How it showed

One mistyped portal put a second LUN in the URL. Six equal `mount` commands put five nodes on one volume and one on the other. `status` advised `mkfs`, which then
chose the production LUN and suggested `--force`.

## Cause

The first portal to accept a login decided which disk was meant. The others were compared with it, by serial number, but a difference only kept that path down.

## Fix

Each login reads the page of designators (VPD 0x83) in place of the serial number, so it costs no more round trips. That page also gives the target port and its ALUA group
(`iscsi/src/identity.rs`). `connect` fails if two of the URL's portals differ, so every command does. `--volume` covers the case that no comparison can: only the wrong portal is up.

| Question | Choice | Why not the other |
|---|---|---|
| Compare the whole page, or names? | The best name of the first must be among the other's. | The page also names the port, and an upgrade of the array may add a name under mounted nodes. |
| Refuse a *discovered* portal that differs? | No, it stays unused. | Behind NAT a target names addresses that here belong to someone else, and the administrator could not mend that in the URL. |
| Refuse a portal that lacks the LUN? | Only if it belongs to another target. | A controller that is starting may take logins before it has its LUNs, and must not prevent a mount. |
| How long to wait for a portal? | 5 s more once it has answered anything. A silent one gets 3 s from a command that may write and names no volume, and otherwise 0.5 s. | With 0.5 s for all, a busy wrong LUN passes for a portal that is down. With 3 s for all, `status` and `fence` are slow just when a controller hangs. |

## Test

`tests/commands/wrong_disk.rs`, and the first three tests in `tools/disk/tests/choosing_paths.rs`.
