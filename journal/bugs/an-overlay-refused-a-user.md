# An overlay refused a user

**Found by** a tester (a model).

**How it showed.** A user could not make a name again that he had removed, so an editor's save left no file.

**Cause.** An overlay acts in its work directory with the mounter's capabilities, which `/proc` does not show.

**Fix.** For a request about that directory, the node reads the caller's stack. If an overlay is at work, the kernel's check stands. At first it did so only once it had met an overlay, which a successor has not; now it goes by the directory's name and mode. A tester then showed two more ways: a copy-up in a user namespace, and a new name in a set-group-ID directory, whose request has ids that `/proc` does not show.

**Test.** `tests/exactness/overlays.rs`: `a_user_without_capabilities_saves_in_an_overlay_and_gains_no_right`, `a_user_goes_on_saving_in_an_overlay_after_an_upgrade`.
