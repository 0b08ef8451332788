//! A descriptor that is already open goes by the file's true size, however it is read.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use allmend_torture::calls::Way;
use rustix::fs::{FallocateFlags, fallocate};

use crate::common::contents;
use crate::rig::{PAGE, beside, judge, judge_confined, read_write, tries};

/// How the file comes to end one page later, or earlier.
#[derive(Clone, Copy, Debug)]
enum Change {
    AppendAndClose,
    Append,
    Lengthen,
    Allocate,
    Shorten,
}

/// Changes the size through `name` on `node`, and then reads the page in question on node 0.
fn read_after_each_change(node: usize, name: &str) {
    use Change::*;
    const CHANGES: [Change; 6] = [AppendAndClose, Append, Shorten, Append, Lengthen, Allocate];
    judge_confined(2, |rig| {
        let scratch = File::create_new(rig.path(0, "scratch")).unwrap();
        let cases = Way::all().into_iter().flat_map(|way| [(way, false), (way, true)]);
        for (number, (way, is_writable)) in cases.cycle().take(tries(14, 700)).enumerate() {
            let (here, there) =
                (rig.path(0, format!("file{number}")), rig.path(node, format!("{name}{number}")));
            fs::write(&here, [1; PAGE]).unwrap();
            if name != "file" {
                fs::hard_link(&here, rig.path(0, format!("{name}{number}"))).unwrap();
            }
            let reader = File::options().read(true).write(is_writable).open(&here).unwrap();
            let append = || File::options().append(true).open(&there).unwrap();
            let (mut writer, mut end) = (append(), PAGE as u64);
            for (round, change) in CHANGES.into_iter().enumerate() {
                // This leaves the old size in the kernel, as valid as it ever is.
                reader.metadata().unwrap();
                way.read_page(&reader, end - PAGE as u64, &scratch).unwrap();
                let (data, zeros) = (contents(round as u64, PAGE), vec![0; PAGE]);
                let (offset, expected) = match change {
                    AppendAndClose => append().write_all(&data).map(|()| (end, data)),
                    Append => writer.write_all(&data).map(|()| (end, data)),
                    Lengthen => writer.set_len(end + PAGE as u64).map(|()| (end, zeros)),
                    Allocate => fallocate(&writer, FallocateFlags::empty(), end, PAGE as u64)
                        .map(|()| (end, zeros))
                        .map_err(Into::into),
                    Shorten => writer.set_len(end - PAGE as u64).map(|()| (end - PAGE as u64, Vec::new())),
                }
                .unwrap();
                end = offset + expected.len() as u64;
                let found = way.read_page(&reader, offset, &scratch);
                rig.check(found == Ok(expected), || {
                    format!("{way:?} after {change:?} gave {:?} bytes", found.map(|page| page.len()))
                });
            }
        }
    });
}

#[test]
fn every_way_to_read_sees_another_nodes_change_of_size() {
    read_after_each_change(1, "file");
}

#[test]
fn every_way_to_read_sees_a_change_of_size_through_another_name() {
    read_after_each_change(0, "link");
    read_after_each_change(1, "link");
}

#[test]
fn every_way_to_read_follows_a_log_that_nobody_stats() {
    judge(3, |rig| {
        File::create(rig.path(1, "log")).unwrap();
        let scratch = File::create_new(rig.path(0, "scratch")).unwrap();
        let (reader, ways) = (File::open(rig.path(0, "log")).unwrap(), Way::all());
        let writers = [1, 2].map(|node| File::options().append(true).open(rig.path(node, "log")).unwrap());
        let rival = read_write(&rig.path(0, "log"));
        // Replies to these reads are in flight while the size changes.
        let step = |thread: usize| _ = [&reader, &rival][thread].read_at(&mut [0; 8], 1 << 40).unwrap();
        beside(2, step, || {
            for page in 0..tries(280, 28_000) {
                let (way, data) = (ways[page % ways.len()], contents(page as u64, PAGE));
                (&writers[page / 5 % 2]).write_all(&data).unwrap();
                let found = way.read_page(&reader, (page * PAGE) as u64, &scratch);
                rig.check(found == Ok(data), || {
                    format!("{way:?} gave {:?} bytes", found.map(|page| page.len()))
                });
            }
        });
    });
}

/// The kernel reads a cached page and the size at different moments, so a cached read that overlaps a save can end
/// in zeros (`docs/semantics.md`). Those reads are counted apart. No other read has zeros, and none fails.
#[test]
fn a_reader_gets_neither_zeros_nor_an_error_while_another_node_saves_over_the_file() {
    const LENS: [usize; 5] = [20_000, 700, 9000, 100_000, 5000];
    const SAVES_OF_A_FILE: usize = 100;
    judge(2, |rig| {
        // How many saves have begun, and how many have ended.
        let [begun, ended, excused] = [0; 3].map(AtomicUsize::new);
        let saves = tries(600, 30_000);
        for number in 0..saves / SAVES_OF_A_FILE {
            let name = format!("scene{number}");
            fs::write(rig.path(0, &name), [1; LENS[0]]).unwrap();
            let readers = [0, 0, libc::O_DIRECT].map(|flags| {
                File::options().read(true).custom_flags(flags).open(rig.path(0, &name)).unwrap()
            });
            let step = |thread: usize| {
                let (mut buffer, ended_before) = (vec![0; 128 << 10], ended.load(SeqCst));
                let read = rustix::io::pread(&readers[thread], &mut buffer[..], 0).map(|len| &buffer[..len]);
                let zeros =
                    read.map(|bytes| bytes.iter().position(|byte| *byte == 0).map(|first| &bytes[first..]));
                let is_exposed = thread < 2 && begun.load(SeqCst) > ended_before;
                match zeros {
                    Ok(Some(rest)) if is_exposed && rest.iter().all(|byte| *byte == 0) => {
                        _ = excused.fetch_add(1, SeqCst)
                    }
                    _ => {
                        rig.check_eq(zeros.map(|rest| rest.is_some()), Ok(false), "whether a read had zeros")
                    }
                }
            };
            beside(readers.len(), step, || {
                for save in 0..SAVES_OF_A_FILE {
                    begun.fetch_add(1, SeqCst);
                    fs::write(rig.path(1, &name), vec![1 + save as u8; LENS[save % LENS.len()]]).unwrap();
                    ended.fetch_add(1, SeqCst);
                    std::thread::sleep(Duration::from_micros(save as u64 % 7 * 100));
                }
            });
        }
        let excused = excused.into_inner();
        println!("counted apart: {excused} cached reads that ended in zeros, under {saves} saves");
        rig.check(excused <= saves / 50, || format!("{excused} reads that ended in zeros are not rare"));
    });
}
