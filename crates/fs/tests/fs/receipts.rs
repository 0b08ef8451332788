//! A successor looks up whether a change of a file was made, whatever others have done since. `owners/resumed.rs` has the names.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::{Task, sleep};
use allmend_format::record::Ends;
use allmend_fs::{
    Allocate, Error, FileFlags, FileId, FileKind, Fs, IfExists, Intent, Interrupt, NewFile, Result, Root,
    SetAttr, WriteAt,
};

use crate::rig::*;
use crate::successors::rejoining;

const BEFORE_COMMIT: &str = "journal.commit.before_write";
const AFTER_COMMIT: &str = "journal.commit.after_write";

/// A call that one node after another may take up, as far as its notes go.
#[derive(Default)]
pub struct Call(Rc<RefCell<Option<Vec<u8>>>>);

impl Call {
    pub fn make(&self, node: &Node, work: impl AsyncFnOnce(&Fs) -> Result<()> + 'static) -> Task<Result<()>> {
        let (kept, inherited) = (self.0.clone(), self.0.borrow().clone());
        node.run(async move |fs| {
            let call = async {
                let intent = Intent::keep(move |notes| _ = kept.replace(Some(notes.into())));
                if let Some(notes) = inherited {
                    fs.resume(&intent, &notes).await?;
                }
                work(fs).await
            };
            Interrupt::default().scope(call).await
        })
    }

    /// Kills `node` when the call has come to `step`.
    pub async fn die_at(
        &self,
        rig: &Rig,
        node: &Node,
        step: &'static str,
        work: impl AsyncFnOnce(&Fs) -> Result<()> + 'static,
    ) {
        let trap = Trap::set_for(node, step, Fault::Kill);
        self.make(node, work);
        trap.sprung().await;
        rig.kill(node);
    }
}

async fn write(fs: &Fs, file: FileId, at: WriteAt, data: &[u8]) -> Result<()> {
    let (handle, _) = fs.open(file).await?;
    fs.write(&handle, at, data).await?;
    fs.flush(&handle).await
}

/// Two nodes and a file with these `contents`, which the first holds and has nothing left to commit for.
async fn file_with(rig: &Rig, contents: Vec<u8>) -> (Node, Node, FileId) {
    file_of(rig, rig.mount().await, contents).await
}

/// A node as the adapter sets it up for a mount that rejoins.
async fn with_margin(rig: &Rig, is_successor: bool) -> Node {
    let node = rig.mount_with(rejoining(is_successor)).await;
    node.run(async |fs| fs.keep_margin()).await;
    node
}

async fn file_of(rig: &Rig, victim: Node, contents: Vec<u8>) -> (Node, Node, FileId) {
    let other = rig.mount().await;
    let file = victim.run(async move |fs| put(fs, fs.root(), "file", &contents).await.unwrap()).await;
    sleep(Duration::from_secs(10)).await;
    (victim, other, file)
}

async fn text(node: &Node, file: FileId) -> String {
    let bytes = node.run(async move |fs| contents(fs, file).await).await;
    String::from_utf8(bytes).unwrap().replace(['.', '\0'], "")
}

#[test]
fn an_append_to_a_shared_log_is_made_once() {
    for bytes in [10, 10_000] {
        for (step, log) in [(BEFORE_COMMIT, "theirs ours "), (AFTER_COMMIT, "ours theirs ")] {
            on_volume(256 * MIB, async |rig| {
                let ((victim, other, file), call) =
                    (file_with(rig, vec![b'.'; bytes]).await, Call::default());
                let append = async move |fs: &Fs| write(fs, file, WriteAt::End, b"ours ").await;
                call.die_at(rig, &victim, step, append).await;
                other.run(async move |fs| write(fs, file, WriteAt::End, b"theirs ").await.unwrap()).await;
                call.make(&rig.mount().await, append).await.unwrap();
                assert_eq!(text(&other, file).await, log, "{bytes} bytes, {step}");
            });
        }
    }
}

#[test]
fn also_if_one_successor_after_another_dies_in_it() {
    for last in [BEFORE_COMMIT, AFTER_COMMIT] {
        on_volume(256 * MIB, async |rig| {
            let ((victim, other, file), call) = (file_with(rig, Vec::new()).await, Call::default());
            let append = async move |fs: &Fs| write(fs, file, WriteAt::End, b"ours ").await;
            call.die_at(rig, &victim, BEFORE_COMMIT, append).await;
            for step in [BEFORE_COMMIT, last, "fs.flush.before_commit"] {
                let successor = rig.mount().await;
                other.run(async move |fs| write(fs, file, WriteAt::End, b"x").await.unwrap()).await;
                sleep(Duration::from_secs(10)).await;
                call.die_at(rig, &successor, step, append).await;
            }
            call.make(&rig.mount().await, append).await.unwrap();
            assert_eq!(text(&other, file).await, if last == AFTER_COMMIT { "xxours x" } else { "xxxours " });
        });
    }
}

#[test]
fn a_receipt_outlasts_many_tenants_of_its_slot_and_is_never_taken_for_absent() {
    for step in [BEFORE_COMMIT, AFTER_COMMIT] {
        for deaths in [Ends::KEPT - 1, Ends::KEPT] {
            on_volume_with_slots(1, 2, 256 * MIB, async |rig| {
                let ((victim, other, file), call) = (file_with(rig, Vec::new()).await, Call::default());
                let append = async move |fs: &Fs| write(fs, file, WriteAt::End, b"ours").await;
                call.die_at(rig, &victim, step, append).await;
                for tenant in 0..2 * deaths {
                    let node = rig.mount().await;
                    node.run(async move |fs| put(fs, fs.root(), &tenant.to_string(), b"x").await.unwrap())
                        .await;
                    if tenant % 2 == 0 { rig.unmount(&node).await } else { rig.kill(&node) }
                }
                let outcome = call.make(&rig.mount().await, append).await;
                let is_kept = deaths < Ends::KEPT;
                assert!(
                    if is_kept { outcome.is_ok() } else { matches!(outcome, Err(Error::InDoubt)) },
                    "{outcome:?}"
                );
                assert_eq!(
                    text(&other, file).await,
                    if is_kept || step == AFTER_COMMIT { "ours" } else { "" }
                );
            });
        }
    }
}

#[test]
fn a_truncate_or_a_hole_that_was_made_does_not_undo_a_later_write() {
    let change = async |fs: &Fs, file, kind| {
        let (handle, _) = fs.open(file).await?;
        match kind {
            0 => _ = fs.setattr(file, SetAttr { size: Some(1), ..SetAttr::default() }).await?,
            1 => _ = fs.setattr(file, SetAttr { size: Some(9000), ..SetAttr::default() }).await?,
            _ => fs.allocate(&handle, Allocate::Punch, 4096, 4 * 4096).await?,
        }
        fs.commit_all().await
    };
    for kind in 0..3 {
        for (step, left) in [(BEFORE_COMMIT, ""), (AFTER_COMMIT, "later")] {
            on_volume(256 * MIB, async |rig| {
                let ((victim, other, file), call) = (file_with(rig, vec![b'.'; 8192]).await, Call::default());
                call.die_at(rig, &victim, step, async move |fs| change(fs, file, kind).await).await;
                other
                    .run(async move |fs| write(fs, file, WriteAt::Offset(10_000), b"later").await.unwrap())
                    .await;
                call.make(&rig.mount().await, async move |fs| change(fs, file, kind).await).await.unwrap();
                assert_eq!(text(&other, file).await, left, "kind {kind} at {step}");
            });
        }
    }
}

#[test]
fn an_extension_whose_size_has_landed_is_not_judged_again() {
    on_volume(256 * MIB, async |rig| {
        let ((victim, other, file), call) = (file_with(rig, vec![b'.'; 8192]).await, Call::default());
        let longer = SetAttr { size: Some(9000), ..SetAttr::default() };
        let extend = async move |fs: &Fs| fs.setattr(file, longer).await.map(drop);
        let _trap = Trap::set_for(&victim, "fs.truncate.before_commit", Fault::Delay(Duration::from_secs(9)));
        call.make(&victim, extend);
        sleep(Duration::from_secs(3)).await;
        rig.kill(&victim);
        let freeze = async move |fs: &Fs| {
            assert!(fs.set_flags_for(file, FileFlags::IMMUTABLE, &Root).await.unwrap());
            fs.getattr(file).await.unwrap().size
        };
        assert_eq!(other.run(freeze).await, 9000);
        call.make(&rig.mount().await, extend).await.unwrap();
    });
}

/// Has `node` leave no room to move an overwrite, if the volume is to be full.
pub async fn fill_if(is_full: bool, node: &Node) {
    if is_full {
        let fill = async |fs: &Fs| {
            let ballast = create(fs, fs.root(), "ballast").await.unwrap();
            let mut end = 0;
            for step in [MIB, 4096] {
                while fs.allocate(&ballast, Allocate::Reserve { keep_size: false }, end, step).await.is_ok() {
                    end += step;
                }
            }
            let usage = fs.statfs().await.unwrap();
            assert!(usage.free_blocks < usage.blocks / 400, "it is refused beside free space: {usage:?}");
        };
        node.run(fill).await;
    }
    sleep(Duration::from_secs(10)).await;
}

const SENT: &str = "fs.write_back.before_map";

/// Each case is a step, where another node then writes, and what the file holds in the end. The overwrite's own place is 0.
fn overwrite_at(is_full: bool, cases: &[(&'static str, Option<u64>, Result<&str, &str>)]) {
    for &(step, place, expected) in cases {
        on_volume(256 * MIB, async |rig| {
            let ((victim, other, file), call) = (file_with(rig, vec![b'.'; 8192]).await, Call::default());
            fill_if(is_full, &other).await;
            let overwrite = async move |fs: &Fs| write(fs, file, WriteAt::Offset(0), b"ours").await;
            call.die_at(rig, &victim, step, overwrite).await;
            if let Some(place) = place {
                other
                    .run(async move |fs| write(fs, file, WriteAt::Offset(place), b"late").await.unwrap())
                    .await;
            }
            let (outcome, found) = (call.make(&rig.mount().await, overwrite).await, text(&other, file).await);
            assert!(matches!(outcome, Ok(()) | Err(Error::InDoubt)), "{outcome:?}");
            assert_eq!(outcome.map(|()| &*found).or(Err(&*found)), expected, "{step}, {place:?}");
        });
    }
}

#[test]
fn an_overwrite_whose_commit_has_not_landed_comes_after_another_nodes() {
    overwrite_at(
        false,
        &[(SENT, None, Ok("ours")), (SENT, Some(100), Ok("ourslate")), (SENT, Some(0), Ok("ours"))],
    );
}

#[test]
fn without_a_margin_on_a_full_volume_one_that_may_have_shown_is_finished_unless_that_would_undo_a_later_one()
{
    let cases = [
        (BEFORE_COMMIT, Some(0), Ok("ours")),
        ("fs.write_back.before_data", None, Ok("ours")),
        (SENT, None, Ok("ours")),
        (SENT, Some(100), Ok("ourslate")),
        (SENT, Some(0), Err("late")),
    ];
    overwrite_at(true, &cases);
}

/// The overwrite is of a block that has been written, and of one that has only been set aside.
fn read_amid_an_overwrite(is_full: bool) {
    on_volume(256 * MIB, async |rig| {
        let (victim, other, file) = file_of(rig, with_margin(rig, false).await, vec![b'.'; 4096]).await;
        let extend = async move |fs: &Fs| {
            let (handle, _) = fs.open(file).await?;
            fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, 8192).await
        };
        victim.run(extend).await.unwrap();
        fill_if(is_full, &other).await;
        let (call, overwrite) =
            (Call::default(), async move |fs: &Fs| write(fs, file, WriteAt::Offset(0), &[b'n'; 8192]).await);
        call.die_at(rig, &victim, SENT, overwrite).await;
        let seen = text(&other, file).await.len();
        call.make(&rig.mount().await, overwrite).await.unwrap();
        assert_eq!(text(&other, file).await.len(), 8192);
        assert_eq!(seen, 0, "a write that succeeds was seen torn");
    });
}

#[test]
fn nobody_sees_a_part_of_an_overwrite_that_a_successor_finishes() {
    read_amid_an_overwrite(false);
}

#[test]
fn nor_on_a_full_volume() {
    read_amid_an_overwrite(true);
}

/// Has one node after another overwrite tiles of a file, eight at a time and more than a thin disk gives new storage for, and die in one more.
fn overwrite_tiles(is_full: bool) {
    const TILE: usize = MIB as usize;
    on_volume(4096 * MIB, async |rig| {
        let (mut victim, other, file) =
            file_of(rig, with_margin(rig, false).await, vec![b'.'; 9 * TILE]).await;
        fill_if(is_full, &other).await;
        let tile = move |place: u64, value: u8| {
            async move |fs: &Fs| write(fs, file, WriteAt::Offset(place * MIB), &vec![value; TILE]).await
        };
        for value in [b'a', b'b', b'c'] {
            for _ in 0..4 {
                let calls = (0..8).map(|place| Call::default().make(&victim, tile(place, value)));
                futures::future::try_join_all(calls).await.unwrap();
            }
            let call = Call::default();
            call.die_at(rig, &victim, SENT, tile(0, b'n')).await;
            other.run(async move |fs| tile(8, value)(fs).await.unwrap()).await;
            let seen = other.run(async move |fs| contents(fs, file).await).await;
            assert!(seen == vec![value; 9 * TILE], "a write has shown before its commit");
            victim = with_margin(rig, true).await;
            call.make(&victim, tile(0, b'n')).await.unwrap();
            assert!(other.run(async move |fs| contents(fs, file).await).await[..TILE] == vec![b'n'; TILE]);
        }
    });
}

#[test]
fn nor_amid_heavy_overwriting_on_a_thin_disk() {
    overwrite_tiles(false);
}

#[test]
fn nor_if_the_volume_stays_full_through_several_takeovers() {
    overwrite_tiles(true);
}

#[test]
fn an_overwrite_calls_in_no_space_since_that_can_cost_an_absent_node_its_deleted_files() {
    on_volume(256 * MIB, async |rig| {
        let (node, other, file) = file_of(rig, with_margin(rig, false).await, vec![0; MIB as usize]).await;
        fill_if(true, &other).await;
        let calls_in = || allmend_env::sim::reached_counts().get("space was called in").copied();
        let (before, overwrite) = (calls_in(), async move |fs: &Fs| {
            write(fs, file, WriteAt::Offset(0), &vec![1; MIB as usize]).await
        });
        Call::default().make(&node, overwrite).await.unwrap();
        assert_eq!(calls_in(), before);
    });
}

#[test]
fn one_that_is_too_large_for_the_margin_does_not_wait_for_an_earlier_one_that_has_ended() {
    on_volume(256 * MIB, async |rig| {
        let (node, other, file) = file_of(rig, with_margin(rig, false).await, vec![0; MIB as usize]).await;
        fill_if(true, &other).await;
        for length in [4096, MIB as usize] {
            let overwrite = async move |fs: &Fs| write(fs, file, WriteAt::Offset(0), &vec![1; length]).await;
            let began = allmend_env::now();
            Call::default().make(&node, overwrite).await.unwrap();
            assert!(began.elapsed() < Duration::from_millis(500), "it took {:?}", began.elapsed());
        }
        assert!(allmend_env::sim::reached_counts().contains_key("a wish was met from the margin"));
    });
}

#[test]
fn overwrites_that_move_take_no_more_space_than_there_is() {
    on_volume(256 * MIB, async |rig| {
        let (node, other, file) = file_with(rig, vec![0; 8 * MIB as usize]).await;
        let mut expected = vec![0; 8 * MIB as usize];
        // They write more than the volume's size, with pauses, and cut the file into many extents.
        for round in 0..1000 {
            if round % 24 == 0 {
                sleep(Duration::from_secs(60)).await;
            }
            let length = [1, 4096, 70_000, MIB][round % 4];
            let (offset, data) =
                (allmend_env::random() % (8 * MIB - length), vec![round as u8; length as usize]);
            expected[offset as usize..][..data.len()].copy_from_slice(&data);
            let overwrite = async move |fs: &Fs| write(fs, file, WriteAt::Offset(offset), &data).await;
            Call::default().make(&node, overwrite).await.unwrap();
        }
        assert!(other.run(async move |fs| contents(fs, file).await).await == expected);
        let reached = allmend_env::sim::reached_counts();
        assert!(!reached.contains_key("a call did without the space that it had wished for"), "{reached:?}");
    });
}

#[test]
fn nor_do_they_take_much_of_a_thin_disks_storage() {
    on_volume(1024 * MIB, async |rig| {
        let (node, _, file) = file_with(rig, vec![1; 8 * MIB as usize]).await;
        let before = rig.disk.mapped_bytes();
        for round in 0..200 {
            let at = WriteAt::Offset(round % 8 * MIB);
            let overwrite = async move |fs: &Fs| write(fs, file, at, &[2; MIB as usize]).await;
            Call::default().make(&node, overwrite).await.unwrap();
            let taken = rig.disk.mapped_bytes().saturating_sub(before);
            assert!(taken < 16 * MIB, "{round} overwrites have taken {taken} bytes");
        }
    });
}

#[test]
fn a_new_file_that_others_have_filled_and_freed_is_not_read_as_empty() {
    for (bytes, is_answered) in [(&b""[..], true), (b"theirs", false)] {
        on_volume(256 * MIB, async |rig| {
            let ((victim, other, _), call) = (file_with(rig, Vec::new()).await, Call::default());
            let claim = async |fs: &Fs| {
                let new = NewFile::of(FileKind::Regular, 0o644);
                let (_, handle) = fs.create(fs.root(), b"claim", new, IfExists::Fail).await?;
                fs.flush(&handle).await
            };
            call.die_at(rig, &victim, AFTER_COMMIT, claim).await;
            let consume = async move |fs: &Fs| {
                let file = find(fs, fs.root(), "claim").await.unwrap();
                write(fs, file, WriteAt::End, bytes).await.and(fs.unlink(fs.root(), b"claim").await).unwrap();
            };
            other.run(consume).await;
            sleep(Duration::from_secs(70)).await;
            let outcome = call.make(&rig.mount().await, claim).await;
            assert!(
                if is_answered { outcome.is_ok() } else { matches!(outcome, Err(Error::InDoubt)) },
                "{outcome:?}"
            );
            assert_eq!(other.run(async |fs| find(fs, fs.root(), "claim").await).await, None);
        });
    }
}
