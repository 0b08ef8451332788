//! Each kind of change, with its node killed at each of its steps. See `src/rejoining/steps`.

use std::collections::BTreeMap;
use std::time::Duration;

use allmend_env::Bug;
use allmend_kernel_model::Change::{Mode, Modified, Owner, Size};
use allmend_sim::steps::Call::{self, *};
use allmend_sim::steps::{APPEND_ONLY, Case, IMMUTABLE, Scene, run};
use libc::{FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, O_EXCL, O_RDONLY, O_TRUNC, O_WRONLY};
use libc::{RENAME_EXCHANGE, RENAME_NOREPLACE, XATTR_CREATE, XATTR_REPLACE};

const OWN: Scene = Scene { shared: &[], is_owner: false, is_maker: true };
const OTHERS: Scene = Scene { is_maker: false, ..OWN };
const SHARED: Scene = Scene { shared: &["a"], ..OWN };

const OF_A_FILE: &[Scene] = &[OWN, OTHERS];
const IN_ONE_DIRECTORY: &[Scene] =
    &[OWN, SHARED, Scene { is_maker: false, ..SHARED }, Scene { is_owner: true, ..SHARED }];
const ACROSS_TWO: &[Scene] = &[
    OWN,
    SHARED,
    Scene { shared: &["b"], ..OWN },
    Scene { shared: &["a", "b"], ..OWN },
    Scene { shared: &["a", "b"], ..OTHERS },
];

/// A file whose bytes lie in its inode, and one that has blocks.
const SMALL: Call = Write("a/f", 0..100, 1);
const LARGE: Call = Write("a/f", 0..50_000, 1);

/// Longer than a file without a name is kept for a successor.
const LONG_OUTAGE: Duration = Duration::from_secs(70);

fn case(setup: &[Call], call: Call, rival: Call) -> Case {
    Case {
        setup: setup.to_vec(),
        call,
        rival,
        outage: Duration::ZERO,
        last_step: None,
        may_lose_its_file: false,
    }
}

/// Returns how often each rare path was reached.
fn check(scenes: &[Scene], cases: impl IntoIterator<Item = Case>) -> BTreeMap<&'static str, u64> {
    let mut all = BTreeMap::new();
    for case in cases {
        for scene in scenes {
            run(&case, *scene, None)
                .into_iter()
                .for_each(|(path, count)| *all.entry(path).or_default() += count);
        }
    }
    println!("{} kills", all["a node was killed at a step of a change"]);
    let is_shared = scenes.iter().any(|it| !it.shared.is_empty());
    assert!(all.contains_key("a successor found a receipt"), "{all:?}");
    assert!(all.contains_key("a successor found that there is no receipt"), "{all:?}");
    assert!(!is_shared || all.contains_key("a successor looked for an owner's receipt"), "{all:?}");
    all
}

fn creations() -> [Case; 6] {
    [
        case(&[], Mkdir("a/new"), Rmdir("a/new")),
        case(&[], Mkfifo("a/new"), Unlink("a/new")),
        case(&[], Symlink("a/new"), Unlink("a/new")),
        case(&[], Create("a/new", O_WRONLY), Unlink("a/new")),
        case(&[], Create("a/new", O_RDONLY | O_EXCL), Unlink("a/new")),
        case(&[SMALL], Link("a/f", "a/new"), Unlink("a/new")),
    ]
}

#[test]
fn a_new_name() {
    check(IN_ONE_DIRECTORY, creations());
}

#[test]
fn a_new_name_that_a_rival_wants_too() {
    let claims = [Mkdir("a/new"), Create("a/new", O_WRONLY | O_EXCL), Create("a/new", O_WRONLY | O_TRUNC)];
    check(&[OWN, SHARED], claims.map(|call| case(&[], call, Create("a/new", O_WRONLY | O_EXCL))));
    check(&[OWN, SHARED], [case(&[], Create("a/new", O_WRONLY | O_TRUNC), Write("a/new", 0..9, 2))]);
}

#[test]
fn a_new_name_whose_file_is_freed_before_the_successor_comes() {
    let [directory, _, _, written, claimed, _] = creations();
    // Once it is open, such a file says `ESTALE`.
    let until_open = |case| Case { outage: LONG_OUTAGE, last_step: Some("fuse.confirm.end"), ..case };
    let reached = check(&[SHARED], [directory, written, claimed].map(until_open));
    assert!(reached.contains_key("a successor answered for a file that had been freed"));
    assert!(reached.contains_key("a successor replaced a new file that had been freed"));
}

#[test]
fn nor_is_such_a_file_made_again_by_the_rest_of_its_open() {
    let [_, _, _, written, claimed, _] = creations();
    check(
        &[OWN],
        [written, claimed].map(|case| Case { outage: LONG_OUTAGE, may_lose_its_file: true, ..case }),
    );
}

#[test]
fn a_removal() {
    let again = || Create("a/f", O_WRONLY | O_EXCL);
    let cases = [
        case(&[LARGE], Unlink("a/f"), again()),
        case(&[SMALL, Link("a/f", "b/f")], Unlink("a/f"), again()),
        case(&[Mkdir("a/d")], Rmdir("a/d"), Mkdir("a/d")),
    ];
    check(IN_ONE_DIRECTORY, cases);
}

/// Of `a/f` to `new`, which is vacant, replaced and exchanged.
fn renames_of_a_file(new: &'static str) -> [Case; 4] {
    let (both, back) = ([SMALL, Write(new, 0..9, 2)], || Rename(new, "a/f", RENAME_NOREPLACE));
    [
        case(&[SMALL], Rename("a/f", new, 0), back()),
        case(&[SMALL], Rename("a/f", new, RENAME_NOREPLACE), Create(new, O_WRONLY | O_EXCL)),
        case(&both, Rename("a/f", new, 0), back()),
        case(&both, Rename("a/f", new, RENAME_EXCHANGE), Append(new, 1, 3)),
    ]
}

fn renames_of_a_directory(new: &'static str) -> [Case; 3] {
    let (one, back) = ([Mkdir("a/d"), Mkdir("a/d/x")], || Rename(new, "a/d", RENAME_NOREPLACE));
    let both = [&one[..], &[Mkdir(new)]].concat();
    [
        case(&one, Rename("a/d", new, 0), back()),
        case(&both, Rename("a/d", new, 0), back()),
        case(&both, Rename("a/d", new, RENAME_EXCHANGE), Set(new, Mode(0o700))),
    ]
}

#[test]
fn a_rename_of_a_file_within_a_directory() {
    check(IN_ONE_DIRECTORY, renames_of_a_file("a/new"));
}

#[test]
fn a_rename_of_a_file_to_another_directory() {
    check(ACROSS_TWO, renames_of_a_file("b/new"));
}

#[test]
fn a_link_in_another_directory() {
    check(ACROSS_TWO, [case(&[SMALL], Link("a/f", "b/new"), Unlink("b/new"))]);
}

#[test]
fn a_rename_of_a_directory_within_its_parent() {
    check(IN_ONE_DIRECTORY, renames_of_a_directory("a/new"));
}

#[test]
fn a_rename_of_a_directory_to_another_parent() {
    check(ACROSS_TWO, renames_of_a_directory("b/new"));
}

#[test]
fn a_change_of_attributes() {
    let (freeze, noted) = (|| Chattr("a/f", IMMUTABLE), [SMALL, SetXattr("a/f", 1, 0)]);
    let cases = [
        case(&[SMALL], Set("a/f", Mode(0o600)), Set("a/f", Mode(0o666))),
        case(&[SMALL], Set("a/f", Mode(0o600)), freeze()),
        case(&[SMALL], Set("a/f", Owner(7)), Set("a/f", Owner(8))),
        case(&[SMALL], Set("a/f", Modified(7)), Append("a/f", 1, 2)),
        case(&[SMALL], SetXattr("a/f", 2, XATTR_CREATE), RemoveXattr("a/f")),
        case(&noted, SetXattr("a/f", 2, XATTR_REPLACE), RemoveXattr("a/f")),
        case(&noted, RemoveXattr("a/f"), SetXattr("a/f", 2, XATTR_CREATE)),
        case(&[SMALL], freeze(), Chattr("a/f", APPEND_ONLY)),
    ];
    check(OF_A_FILE, cases);
}

#[test]
fn a_change_of_a_directorys_attributes() {
    let changes = [[Mode(0o700), Mode(0o777)], [Owner(7), Owner(8)]];
    let cases = changes.map(|[own, rival]| case(&[], Set("a", own), Set("a", rival)));
    cases.iter().for_each(|case| _ = run(case, SHARED, None));
    check(&[OWN], cases);
}

#[test]
fn a_change_of_size() {
    let (later, punch) = (|| Write("a/f", 40..70_000, 2), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE);
    let calls = [
        Set("a/f", Size(50)),
        Set("a/f", Size(60_000)),
        Create("a/f", O_WRONLY | O_TRUNC),
        Allocate("a/f", 0, 0..60_000),
        Allocate("a/f", punch, 50..30_000),
    ];
    let cases = [SMALL, LARGE]
        .into_iter()
        .flat_map(|file| calls.clone().map(|it| case(std::slice::from_ref(&file), it, later())));
    let frozen = case(&[LARGE], Set("a/f", Size(60_000)), Chattr("a/f", IMMUTABLE));
    check(OF_A_FILE, cases.chain([frozen]));
}

#[test]
fn an_append() {
    let files = [vec![SMALL], vec![LARGE], vec![LARGE, Chattr("a/f", APPEND_ONLY)]];
    check(OF_A_FILE, files.map(|file| case(&file, Append("a/f", 3000, 2), Append("a/f", 9, 3))));
}

fn overwrite(file: &[Call], bytes: std::ops::Range<u64>) -> Case {
    case(file, Write("a/f", bytes.clone(), 2), Write("a/f", bytes.start + 5..bytes.start + 9, 3))
}

#[test]
fn an_overwrite() {
    let sparse = [Write("a/f", 50_000..50_001, 1)];
    let allocated = [SMALL, Allocate("a/f", 0, 0..50_000)];
    let cases = [
        overwrite(&[SMALL], 10..20),
        overwrite(&[LARGE], 10..20),
        overwrite(&[LARGE], 100..40_000),
        overwrite(&[LARGE], 30_000..70_000),
        overwrite(&sparse, 100..40_000),
        overwrite(&allocated, 50..40_000),
    ];
    check(OF_A_FILE, cases);
}

#[test]
fn an_overwrite_that_is_written_behind() {
    check(&[OWN], [overwrite(&[Write("a/f", 0..1 << 20, 1)], 0..1 << 20)]);
}

#[test]
fn an_overwrite_of_more_extents_than_a_transaction_holds() {
    let patches = (0..40).map(|block| Write("a/f", 8192 * block..8192 * block + 1, 4));
    let file = Vec::from_iter([Write("a/f", 0..330_000, 1)].into_iter().chain(patches));
    assert!(
        check(&[OWN], [overwrite(&file, 0..330_000)]).contains_key("a write-back took several transactions")
    );
}

#[test]
fn a_copy() {
    let (source, copy) = (|| Write("b/source", 0..40_000, 2), || Copy("b/source", "a/f", 40_000));
    let cases = [
        case(&[source(), Create("a/f", O_WRONLY)], copy(), Write("b/source", 0..9, 3)),
        case(&[source(), LARGE], copy(), Write("a/f", 0..9, 3)),
    ];
    check(OF_A_FILE, cases);
}

#[test]
fn a_wrong_receipt_is_caught() {
    let [vacant, ..] = renames_of_a_file("a/new");
    let plants = [
        (Bug::ReceiptWithoutCommit, vacant.clone(), OWN),
        (Bug::OwnersReceiptMissed, vacant, SHARED),
        (Bug::OverwriteShowsEarly, overwrite(&[LARGE], 100..40_000), OWN),
    ];
    for (bug, case, scene) in plants {
        let panic = std::panic::catch_unwind(|| run(&case, scene, Some(bug))).expect_err(bug.name());
        assert!(panic.downcast_ref::<String>().is_some_and(|it| it.contains("killed at")), "{bug}");
    }
}
