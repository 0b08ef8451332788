//! A node is paused in the midst of eight streams, so that it has bytes in every stage between its programs and the disk: with
//! responders, buffered, written behind, with the pump, in the sockets, with readers and with senders.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use super::worker::close;
use crate::common::{Farm, Setup, contents, cores, in_parallel, open_direct, wait_until};

const MIB: usize = 1 << 20;
const FRAME: usize = 12 * MIB;
const STREAMS: usize = 4;
/// The frames that are read. They do not fit in the cache, so they keep coming from the disk.
const LIBRARY: usize = 16;
const MOVERS: [&str; 4] = ["read request", "send reply", "read disk", "write disk"];

struct Streams<'a> {
    farm: &'a Farm,
    /// Frame `n` is the stretch of this that begins at byte `n`.
    source: Vec<u8>,
    confirmed: Mutex<Vec<usize>>,
    is_over: AtomicBool,
}

impl Streams<'_> {
    /// Runs `fault` once node 0 has all its threads, and returns how each stream has ended.
    fn beside(&self, fault: impl Fn() + Sync) -> Vec<io::Result<()>> {
        (0..LIBRARY).for_each(|number| self.write(1, number).unwrap());
        in_parallel(1 + 2 * STREAMS, |thread| {
            let mut rounds = (0..).take_while(|_| !self.is_over.load(SeqCst));
            if thread < STREAMS {
                rounds.try_for_each(|round| self.check(0, (round * STREAMS + thread) % LIBRARY))
            } else if thread < 2 * STREAMS {
                rounds.try_for_each(|round| self.write(0, LIBRARY + round * STREAMS + thread % STREAMS))
            } else {
                let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                    let is_moving = |name| cores() < 2 || self.farm.node(0).threads_named(name) > 0;
                    wait_until("a frame", || self.confirmed.lock().unwrap().len() > LIBRARY);
                    MOVERS.into_iter().for_each(|name| wait_until(name, || is_moving(name)));
                    fault();
                }));
                self.is_over.store(true, SeqCst);
                outcome.map_err(|panic| std::panic::resume_unwind(panic))
            }
        })
    }

    /// Each writer keeps only its last two frames.
    fn write(&self, node: usize, number: usize) -> io::Result<()> {
        if let Some(old) = number.checked_sub(2 * STREAMS).filter(|old| node == 0 && *old >= LIBRARY) {
            self.confirmed.lock().unwrap().retain(|confirmed| *confirmed != old);
            fs::remove_file(self.farm.path(node, old.to_string()))?;
        }
        let mut file = File::create(self.farm.path(node, number.to_string()))?;
        self.source[number..][..FRAME].chunks(MIB).try_for_each(|chunk| file.write_all(chunk))?;
        close(file)?;
        self.confirmed.lock().unwrap().push(number);
        Ok(())
    }

    fn check(&self, node: usize, number: usize) -> io::Result<()> {
        // Only direct reads are large enough for the senders.
        let path = self.farm.path(node, number.to_string());
        let mut file = if number.is_multiple_of(4) { File::open(path) } else { open_direct(&path) }?;
        let mut read = vec![0; MIB];
        for chunk in self.source[number..][..FRAME].chunks(MIB) {
            file.read_exact(&mut read)?;
            assert!(read == chunk, "frame {number} is wrong on node {node}");
        }
        Ok(())
    }

    fn check_all(&self, node: usize) {
        self.confirmed.lock().unwrap().iter().for_each(|number| self.check(node, *number).unwrap());
    }
}

fn farm() -> Farm {
    Farm::with(3, Setup { mount_options: vec!["--cache-size", "128M"], ..Setup::default() })
}

fn streams(farm: &Farm) -> Streams<'_> {
    Streams { farm, source: contents(1, FRAME + MIB), confirmed: Mutex::default(), is_over: false.into() }
}

#[test]
fn short_pauses_amid_streams_fail_no_call_and_the_threads_leave_with_the_streams() {
    let farm = farm();
    let streams = streams(&farm);
    let pause = || {
        for pause_ms in [5, 50, 300, 700] {
            farm.node(0).pause();
            std::thread::sleep(Duration::from_millis(pause_ms));
            farm.node(0).resume();
            let before = streams.confirmed.lock().unwrap().last().copied();
            wait_until("another frame", || streams.confirmed.lock().unwrap().last().copied() != before);
        }
    };
    streams.beside(pause).into_iter().for_each(Result::unwrap);
    streams.check_all(2);
    wait_until("the threads to exit", || MOVERS.iter().all(|name| farm.node(0).threads_named(name) == 0));
    farm.finish();
}

#[test]
fn a_node_that_is_fenced_amid_streams_loses_no_closed_frame_and_writes_nothing_more() {
    let farm = farm();
    let streams = streams(&farm);
    let control = allmend_disk::control::Control::new(farm.dir().join("disk"));
    let admitted_once_fenced = || {
        let fenced = control.report().unwrap().initiators.into_iter().find(|it| it.counters.preempted > 0);
        fenced.map(|it| it.counters.admitted)
    };
    let fence = || {
        farm.node(0).pause();
        wait_until("the fence", || admitted_once_fenced().is_some());
        // These may get the blocks to which its last writes were going.
        (100_000..100_008).for_each(|number| streams.write(1, number).unwrap());
        let admitted = admitted_once_fenced();
        farm.node(0).resume();
        assert!(!farm.node(0).wait().success());
        assert_eq!(admitted_once_fenced(), admitted, "the disk took a write from a fenced node");
    };
    assert!(streams.beside(fence)[STREAMS..2 * STREAMS].iter().all(Result::is_err));
    streams.check_all(2);
    farm.mount(0);
    streams.check_all(0);
    farm.finish();
}
