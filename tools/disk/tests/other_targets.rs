//! Our initiator against a target that we did not write. It destroys what is on that disk.
//!
//! `scripts/test-against-lio` runs this on Linux's own. For any other, name it in `ALLMEND_TEST_DISK`, and
//! its secret's file in `ALLMEND_TEST_CHAP`, and pass `--ignored --test-threads 1`.

use std::io::{self, Write};
use std::net::TcpStream;
use std::time::Duration;

use allmend_env::{block_on, random, sleep, timeout};
use allmend_iscsi::{Chap, Disk, Error, Options, Preempt, Swap};
use bytes::Bytes;
use futures::future::join_all;

async fn connect() -> Disk {
    connect_to("ALLMEND_TEST_DISK").await
}

async fn connect_to(variable: &str) -> Disk {
    let url = std::env::var(variable).unwrap_or_else(|_| panic!("set {variable}")).parse().unwrap();
    let chap = std::env::var("ALLMEND_TEST_CHAP").ok().map(|path| Chap::from_file(path.as_ref()).unwrap());
    allmend_iscsi::connect(&url, Options { chap, ..Options::default() }).await.unwrap()
}

fn noise(bytes: usize) -> Bytes {
    (0..bytes / 8).flat_map(|_| random().to_le_bytes()).collect()
}

#[test]
#[ignore = "needs another target"]
fn data_of_every_size_comes_back_with_hundreds_of_commands_waiting() {
    block_on(async {
        let disk = connect().await;
        let round_trip = async |offset: u64, bytes: usize| {
            let data = noise(bytes);
            disk.write(offset, data.clone()).await.unwrap();
            assert!(disk.read(offset, bytes).await.unwrap() == data);
        };
        join_all((0..14).map(|power| round_trip(512 + (512 << power), 512 << power))).await;
        join_all((0..600).map(|index| round_trip(index * 4096, 4096))).await;
        disk.flush().await.and(disk.unmap(0, 1 << 20).await).unwrap();
        // LIO pings after 15 s, and gives up 30 s later on an initiator that does not answer.
        sleep(Duration::from_secs(50)).await;
        round_trip(0, 512).await;
        assert_eq!(disk.stats().reconnects, 0);
    });
}

#[test]
#[ignore = "needs another target"]
fn a_preempted_initiator_is_refused_and_the_other_goes_on() {
    block_on(async {
        let (fencer, victim) = (connect().await, connect().await);
        let can = fencer.capabilities().await.unwrap();
        assert!(can.compare_and_write && can.all_registrants && can.aptpl, "{can:?}");
        fencer.register(1).await.and(fencer.reserve().await).unwrap();
        victim.register(2).await.unwrap();
        victim.reserve().await.unwrap();
        assert!(fencer.capabilities().await.unwrap().aptpl_active);
        assert!(victim.is_reserved().await.unwrap());

        victim.write(0, vec![1; 512].into()).await.unwrap();
        assert_eq!(victim.compare_and_write(0, &[1; 512], &[2; 512]).await, Ok(Swap::Done));
        assert_eq!(fencer.compare_and_write(0, &[1; 512], &[3; 512]).await, Ok(Swap::Miscompare));

        let writes = join_all((1..=16).map(async |lane| {
            while victim
                .write(lane << 16, noise(1 << 16))
                .await
                .inspect_err(|e| assert_eq!(*e, Error::Fenced))
                .is_ok()
            {}
        }));
        let fence = async {
            sleep(Duration::from_millis(200)).await;
            assert_eq!(fencer.preempt_and_abort(2).await, Ok(Preempt::Done));
            fencer.read(0, 17 << 16).await.unwrap()
        };
        let (_, fenced) = futures::future::join(writes, fence).await;
        assert_eq!(victim.compare_and_write(0, &[2; 512], &[4; 512]).await, Err(Error::Fenced));
        assert_eq!(victim.unmap(0, 1 << 16).await, if can.unmap { Err(Error::Fenced) } else { Ok(()) });
        assert!(fencer.read(0, fenced.len()).await.unwrap() == fenced);
        assert_eq!(victim.read_keys().await.unwrap(), [1]);
        assert_eq!(fencer.preempt_and_abort(2).await, Ok(Preempt::Conflict));
        fencer.drain().await.unwrap();
        assert_eq!(fencer.stats().resets, 1);
        fencer.write(0, vec![5; 512].into()).await.unwrap();
        assert_eq!(victim.write(0, vec![6; 512].into()).await, Err(Error::Fenced));
        fencer.unregister().await.unwrap();
    });
}

fn serve_slow_disk(is_served: bool) {
    let switch = std::env::var("ALLMEND_TEST_SWITCH").expect("set ALLMEND_TEST_SWITCH");
    let mut stream = TcpStream::connect(switch).unwrap();
    writeln!(stream, "slow {}", u8::from(is_served)).unwrap();
    assert_eq!(io::read_to_string(stream).unwrap(), "done\n");
}

#[test]
#[ignore = "needs another target, which holds writes to its first MiB for 2 s and to its second for 8 s"]
fn a_fence_outlasts_the_writes_that_the_disk_holds() {
    const DISK: &str = "ALLMEND_TEST_SLOW_DISK";
    serve_slow_disk(true);
    block_on(async {
        let fencer = connect_to(DISK).await;
        fencer.register(1).await.and(fencer.reserve().await).unwrap();
        for (offset, seconds) in [(0, 2), (1 << 20, 8)] {
            for (dies, has_slot) in [(false, false), (false, true), (true, false), (true, true)] {
                let (wake, woken) = std::sync::mpsc::channel::<()>();
                let (tell, told) = tokio::sync::oneshot::channel();
                std::thread::spawn(move || {
                    block_on(async {
                        let victim = connect_to(DISK).await;
                        victim.register(2).await.unwrap();
                        let _ = timeout(Duration::from_millis(300), victim.write(offset, noise(512))).await;
                        tell.send(()).unwrap();
                        if !dies {
                            let _ = woken.recv();
                        }
                    });
                });
                told.await.unwrap();
                sleep(Duration::from_millis(200)).await;
                if has_slot {
                    fencer.end_sessions(2).await.unwrap();
                }
                assert_eq!(fencer.preempt_and_abort(2).await, Ok(Preempt::Done));
                let fenced = fencer.read(offset, 512).await.unwrap();
                sleep(Duration::from_secs(seconds)).await;
                assert!(
                    fencer.read(offset, 512).await.unwrap() == fenced,
                    "a write has landed after the fence"
                );
                drop(wake);
            }
        }
        fencer.unregister().await.unwrap();
    });
    serve_slow_disk(false);
}
