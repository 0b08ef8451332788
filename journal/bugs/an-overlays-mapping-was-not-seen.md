# A read into an overlay's mapping was lost

**Found by** a tester (a model).

**How it showed.** In an overlay whose upper layer was on the volume, 7% of plain reads into a shared mapping were lost after `fsync`. Once the node kept witnesses of its pages, `msync` failed instead.

**Cause.** `/proc/PID/maps` shows the overlay's device and number, so the buffer passed for ordinary memory.

**Fix.** The node reads an attribute of its own invention through `/proc/PID/map_files`. The overlay passes that on, and the request names the file below. So does the read's descriptor. `stat` and file handles were rejected: of a file that was copied up they give the lower one's. Each such mapping costs two short threads whenever a read's buffer is looked up.

**Test.** `tests/exactness/overlays.rs`: `a_read_into_a_mapping_in_an_overlay_is_kept`.
