//! A node that is told to leave while the disk keeps a call waiting.

use std::time::Duration;

use allmend_disk::{Faults, SlowRange};
use allmend_env::sim::{self, Sim};
use allmend_env::sleep;
use allmend_format::Slot;

use super::backlog::run_as;
use super::{Hall, connect};

const WAIT_MS: u32 = 65_000;

/// Whether it finds that it has saved all stores, of which there are none. Its heartbeats wait too if the disk `stalls`.
pub fn leaves_without_a_loss(stalls: bool) -> bool {
    Sim::new(1).block_on(async {
        sim::set_time_limit(Duration::from_secs(600));
        let hall = Hall::open(1, &[0]).await;
        let (seat, disk) = (hall.seats[0].clone(), &hall.disk);
        seat.await_service().await;
        let superblock = allmend_fs::read_superblock(&connect(disk).await.expect("it is up")).await;
        let offset = superblock.expect("it is a volume").ledger_page(Slot(0), 0).offset();
        let writer = seat.clone();
        allmend_env::spawn(async move {
            run_as(&writer, 0, async |process| {
                let file = process.open("frame".into(), libc::O_CREAT | libc::O_WRONLY, 0o644).await;
                let file = file.expect("it is new");
                while process.write(&file, 0, &[7; 5000]).await.is_ok() {}
            })
            .await;
        });
        sleep(Duration::from_millis(100)).await;
        if stalls {
            disk.stall(Duration::from_millis(WAIT_MS.into()));
        } else {
            let slow_ranges = vec![SlowRange { offset, bytes: (1 << 30) - offset, delay_ms: WAIT_MS }];
            disk.set_faults(Faults { slow_ranges, ..Faults::default() });
        }
        sleep(Duration::from_secs(1)).await;
        let adapter = seat.adapter.borrow().upgrade().expect("it serves");
        let closing = seat.host.spawn(async move { adapter.close(&|| {}).await });
        sleep(Duration::from_secs(62)).await;
        assert!(!closing.is_finished(), "no call was waiting");
        disk.set_faults(Faults::default());
        closing.await
    })
}
