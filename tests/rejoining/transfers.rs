//! Reads and writes that are under way while a mount changes hands.

use std::fs;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use allmend_torture::calls::{Way, has_readable_io_uring};

use super::rig::Rig;

#[test]
fn an_upgrade_doubles_no_piece_of_an_append_of_many_segments() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "fd = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND); say('at half'); n = 0
while not os.path.exists(f'{GO}.half'):
    n += 1; assert os.writev(fd, [b'%6d' % n] * 1000) == 6000
os.close(fd); say(get('log') == ''.join('%6d' % (it + 1) * 1000 for it in range(n)))",
    );
    (0..5).for_each(|_| rig.upgrade());
    job.expect(&["True"]);
    rig.finish();
}

#[test]
fn a_read_into_a_mapping_that_spans_an_upgrade_is_not_lost_quietly() {
    read_across_an_upgrade(Way::Pread, 0);
}

#[test]
fn a_rings_direct_read_into_a_mapping_that_spans_an_upgrade_is_not_lost_quietly() {
    if !has_readable_io_uring() {
        return allmend_env::skipped("a node cannot read the rings of io_uring here");
    }
    read_across_an_upgrade(Way::IoUring, libc::O_DIRECT);
}

fn read_across_an_upgrade(way: Way, flags: i32) {
    let rig = Rig::new(&[]);
    fs::write(rig.path(2, "source"), "pixels").unwrap();
    fs::write(rig.path(0, "target"), [0; 6]).unwrap();
    let target = fs::File::options().read(true).write(true).open(rig.path(0, "target")).unwrap();
    let source = fs::File::options().read(true).custom_flags(flags).open(rig.path(2, "source")).unwrap();
    let mapping = crate::common::Mapping::new(&target, 6, true);
    // SAFETY: it is the mapping, which nothing else uses meanwhile.
    #[allow(unsafe_code)]
    let buffer = unsafe { std::slice::from_raw_parts_mut(mapping.address() as usize as *mut u8, 6) };
    rig.node(2).set_failpoints("fuse.read.direct hold");
    std::thread::scope(|scope| {
        scope.spawn(|| match way {
            Way::Pread => source.read_exact_at(buffer, 0).unwrap(),
            _ => mapping.read_asynchronously(way, &source, 0),
        });
        rig.node(2).wait_for_failpoint("fuse.read.direct");
        rig.upgrade();
        rig.node(2).clear_failpoints();
    });
    assert_eq!(mapping.try_sync().is_ok(), rig.get("target") == "pixels", "the sync has not told the truth");
    drop((source, mapping, target));
    rig.finish();
}

#[test]
fn a_kill_leaves_no_half_of_an_append_through_a_descriptor_from_before_an_upgrade() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "fd = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND); pause()
def append(): return os.writev(fd, [b'a'] * 1024)
append(); append()
for round in range(20):
    pid = child(lambda: all(iter(append, 0))); time.sleep(0.05 + round / 3000); os.kill(pid, 9); ending(pid)
    if os.fstat(fd).st_size % 1024: break
say(os.fstat(fd).st_size % 1024 == 0)",
    );
    rig.upgrade();
    job.expect(&["True"]);
    rig.finish();
}
