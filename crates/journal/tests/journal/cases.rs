//! One behaviour at a time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::{BadRange, Faults, SlowRange};
use allmend_env::sim::{self, Fault, Sim};
use allmend_env::{sleep, spawn, timeout};
use allmend_format::{Block, NodeId, SECTOR_BYTES, Slot};
use allmend_iscsi::Disk;
use allmend_journal::{Change, Config, Error, Journal, Lsn, Replayed, Ticket, salvage, scan};
use futures::future::join_all;

use crate::rig::{Rig, key_of, owner, scribble};

const ME: NodeId = NodeId { slot: Slot(0), generation: 1 };
const SECOND: Duration = Duration::from_secs(1);

struct Case {
    rig: Rig,
    disk: Disk,
    journal: Journal,
}

fn case(config: Config, test: impl AsyncFnOnce(Case)) {
    Sim::new(1).block_on(async {
        let rig = Rig::new().await;
        let disk = rig.connect(key_of(ME)).await;
        let journal = rig.open(&disk, ME, config).await;
        test(Case { rig, disk, journal }).await;
    });
}

async fn write(journal: &Journal, block: &Block) -> Lsn {
    journal.append(journal.room().await.unwrap(), vec![Change::Write(block.clone())])
}

impl Case {
    fn block(&self, number: u64) -> Block {
        let mut block = self.rig.block(self.rig.addr(number), owner(number));
        scribble(&mut block, 100);
        block
    }

    async fn commit(&self, block: &Block) {
        self.journal.durable(write(&self.journal, block).await).await.unwrap();
    }

    async fn writes_during(&self, work: impl Future) -> u64 {
        let before = self.disk.stats().writes;
        work.await;
        self.disk.stats().writes - before
    }

    async fn fence_and_replay(&self) -> Result<Replayed, Error> {
        self.rig.disk.preempt_and_abort(key_of(ME)).await.map(drop).unwrap();
        self.rig.replay(&self.rig.disk, ME).await
    }

    /// The write ends two seconds after it began.
    async fn free_a_block_during_a_slow_write(&self) -> Lsn {
        let (journal, block) = (&self.journal, self.block(0));
        self.commit(&block).await;
        let slow = SlowRange { offset: block.addr().offset(), bytes: 1, delay_ms: 2000 };
        self.rig.target.set_faults(Faults { slow_ranges: vec![slow], ..Faults::default() });
        assert!(timeout(SECOND, journal.write_home(block.owner())).await.is_err());
        journal.append(journal.room().await.unwrap(), vec![Change::Forget(block.addr())])
    }

    /// Makes one sector of the ring unreadable.
    fn lose_sector(&self, position: u64) {
        let offset = self.rig.superblock.journal_area(ME.slot).start + position;
        let bad = BadRange { offset, bytes: SECTOR_BYTES as u64, reads: true, writes: false };
        self.rig.target.set_faults(Faults { bad_ranges: vec![bad], ..Faults::default() });
    }

    async fn spoil_sector(&self, position: u64) {
        let offset = self.rig.superblock.journal_area(ME.slot).start + position;
        self.rig.disk.write(offset, vec![0xaa; SECTOR_BYTES].into()).await.unwrap();
    }
}

#[test]
fn a_small_change_to_a_full_block_costs_one_sector() {
    case(Config::default(), async |case| {
        let mut block = case.block(0);
        scribble(&mut block, 4000);
        case.commit(&block).await;
        let before = case.journal.stats().committed_bytes;
        scribble(&mut block, 100);
        assert_eq!(case.writes_during(case.commit(&block)).await, 1);
        assert_eq!(case.journal.stats().committed_bytes - before, SECTOR_BYTES as u64);
    });
}

#[test]
fn a_change_that_nobody_waits_for_is_durable_within_half_a_second() {
    case(Config::default(), async |case| {
        let lsn = write(&case.journal, &case.block(0)).await;
        sleep(SECOND / 2).await;
        assert!(case.journal.is_durable(lsn));
    });
}

#[test]
fn a_release_writes_only_what_is_still_to_do() {
    case(Config::default(), async |case| {
        let release = async |number| {
            case.writes_during(async { case.journal.release(owner(number)).await.unwrap() }).await
        };
        write(&case.journal, &case.block(0)).await;
        assert_eq!(release(0).await, 3, "commit, home and record");
        assert_eq!(release(0).await, 0);
        case.commit(&case.block(1)).await;
        assert_eq!(release(1).await, 2, "home and record");
        case.commit(&case.block(2)).await;
        sleep(Config::default().checkpoint_after + SECOND).await;
        assert_eq!(release(2).await, 0);
    });
}

#[test]
fn releases_together_share_their_commits() {
    case(Config::default(), async |case| {
        for number in 0..50 {
            write(&case.journal, &case.block(number)).await;
        }
        join_all((0..50).map(|number| case.journal.release(owner(number)))).await;
        assert!(case.journal.stats().commits < 15, "{:?}", case.journal.stats());
    });
}

#[test]
fn adjacent_blocks_go_home_in_one_write() {
    case(Config::default(), async |case| {
        for number in 0..50 {
            write(&case.journal, &case.block(number)).await;
        }
        case.journal.close().await.unwrap();
        assert_eq!((case.journal.stats().home_writes, case.journal.stats().home_blocks), (1, 50));
        assert_eq!(case.journal.room().await.unwrap_err(), Error::Closed);
        assert_eq!(case.fence_and_replay().await, Ok(Replayed::default()));
    });
}

#[test]
fn a_block_that_never_rests_starves_neither_checkpoint_nor_release() {
    case(Config { checkpoint_after: SECOND / 100, ..Config::default() }, async |case| {
        let (journal, mut block) = (case.journal.clone(), case.block(0));
        case.commit(&block).await;
        spawn(async move {
            loop {
                scribble(&mut block, 8);
                write(&journal, &block).await;
                sleep(Duration::from_micros(10)).await;
            }
        });
        timeout(SECOND / 10, case.journal.release(owner(0))).await.unwrap().unwrap();
        sleep(SECOND / 10).await;
        assert!(case.journal.stats().checkpoints > 1);
    });
}

#[test]
fn commits_go_on_while_a_checkpoint_is_stuck() {
    case(Config { checkpoint_after: Duration::ZERO, ..Config::default() }, async |case| {
        sim::on_failpoint(|_, name| {
            (name == "journal.home.before_write").then_some(Fault::Delay(60 * SECOND))
        });
        for _ in 0..20 {
            timeout(SECOND, case.commit(&case.block(0))).await.unwrap();
        }
        assert_eq!(case.journal.stats().checkpoints, 0);
    });
}

#[test]
fn a_block_created_over_one_that_is_owed_to_its_home_is_not_new() {
    case(Config::default(), async |case| {
        let (journal, fresh, reused) = (&case.journal, case.block(0), case.block(1));
        write(journal, &reused).await;
        journal.append(
            journal.room().await.unwrap(),
            vec![Change::Create(fresh.clone()), Change::Create(reused.clone())],
        );
        assert!(journal.never_home(fresh.addr()) && !journal.never_home(reused.addr()));
        journal.write_home(fresh.owner()).await.unwrap();
        assert!(!journal.never_home(fresh.addr()) && journal.dirty(fresh.addr()).is_none());
    });
}

#[test]
fn a_fenced_journal_fails_every_call() {
    case(Config::default(), async |case| {
        case.fence_and_replay().await.unwrap();
        let lsn = write(&case.journal, &case.block(0)).await;
        assert!(case.journal.failed().await.is_fenced());
        assert!(case.journal.durable(lsn).await.is_err() && case.journal.room().await.is_err());
        assert!(case.journal.release(owner(9)).await.is_err() && case.journal.close().await.is_err());
    });
}

#[test]
fn a_node_that_never_opened_its_journal_does_not_inherit_the_last() {
    case(Config::default(), async |case| {
        case.commit(&case.block(0)).await;
        let successor = NodeId { generation: 2, ..ME };
        assert_eq!(case.rig.replay(&case.rig.disk, successor).await, Ok(Replayed::default()));
    });
}

#[test]
fn damage_among_acknowledged_commits_is_an_error_and_replays_nothing() {
    case(Config::default(), async |case| {
        for number in 0..3 {
            case.commit(&case.block(number)).await;
        }
        case.spoil_sector(SECTOR_BYTES as u64).await;
        assert!(matches!(case.fence_and_replay().await, Err(Error::Damaged { .. })));
        assert!(case.rig.read_home(&case.disk, case.rig.addr(0)).await.is_err());
    });
}

#[test]
fn a_commit_that_overtook_a_lost_one_is_dropped_quietly() {
    case(Config::default(), async |case| {
        case.commit(&case.block(0)).await;
        sim::on_failpoint(|_, name| {
            (name == "journal.commit.after_write").then_some(Fault::Delay(60 * SECOND))
        });
        for number in 1..3 {
            assert!(timeout(SECOND, case.commit(&case.block(number))).await.is_err());
        }
        assert_eq!(scan(&case.disk, &case.rig.superblock, ME.slot, |_, _| {}).await.unwrap().images, 3);
        case.spoil_sector(SECTOR_BYTES as u64).await;
        assert_eq!(case.fence_and_replay().await.unwrap().blocks, 1);
    });
}

#[test]
fn an_unreadable_sector_beyond_the_end_does_not_hinder_a_replay() {
    for beyond in [SECTOR_BYTES as u64, 100 << 10, 900 << 10] {
        case(Config::default(), async |case| {
            let block = case.block(0);
            case.commit(&block).await;
            case.lose_sector(case.journal.stats().used_bytes + beyond);
            case.fence_and_replay().await.unwrap();
            case.rig.check_home(&case.disk, &block).await;
        });
    }
}

#[test]
fn an_unreadable_sector_that_may_be_a_confirmed_commits_never_passes_for_the_end() {
    // Every sector of three commits, and the one where a fourth would begin.
    for sector in 0..=9 {
        case(Config::default(), async |case| {
            for number in 0..3 {
                let mut block = case.block(number);
                block.bytes_mut()[64..1264].fill(7);
                block.bytes_mut()[1264..].fill(0);
                case.commit(&block).await;
            }
            assert_eq!(case.journal.stats().used_bytes, 9 * SECTOR_BYTES as u64);
            case.lose_sector(sector * SECTOR_BYTES as u64);
            match case.fence_and_replay().await {
                Err(Error::Damaged { .. }) => assert!(sector < 6),
                Err(Error::UnreadableEnd { .. }) => assert!(sector >= 6),
                other => panic!("sector {sector}: {other:?}"),
            }
            assert!(case.rig.read_home(&case.disk, case.rig.addr(0)).await.is_err());
        });
    }
}

#[test]
fn a_salvage_is_certain_only_of_chains_that_reach_past_the_loss_whole() {
    case(Config::default(), async |case| {
        let [idle, mut spared, mut broken, late] = [0, 1, 2, 3].map(|number| case.block(number));
        for block in [&idle, &spared, &broken] {
            case.commit(block).await;
        }
        let (before_loss, lost) = (broken.clone(), case.journal.stats().used_bytes);
        scribble(&mut broken, 100);
        case.commit(&broken).await;
        [&mut spared, &mut broken].into_iter().for_each(|block| scribble(block, 100));
        for block in [&spared, &broken, &late] {
            case.commit(block).await;
        }
        case.spoil_sector(lost).await;
        let saved = salvage(&case.disk, &case.rig.superblock, ME.slot).await.unwrap();
        assert_eq!((saved.certain, saved.doubtful), (vec![spared, late], vec![idle, before_loss]));
    });
}

#[test]
fn a_commit_waits_for_an_unmap_that_could_land_on_it() {
    case(Config::put_off_checkpoints(), async |case| {
        case.rig.target.set_faults(Faults { unmap_delay_ms: 500, ..Faults::default() });
        let block = case.block(0);
        let (unmapped, ()) = futures::future::join(case.journal.unmap_spent(), case.commit(&block)).await;
        assert_eq!(unmapped, Ok(case.journal.stats().capacity_bytes));
        case.fence_and_replay().await.unwrap();
        case.rig.check_home(&case.disk, &block).await;
    });
}

#[test]
fn a_damaged_head_does_not_hinder_a_replay() {
    case(Config::default(), async |case| {
        let (rig, block) = (&case.rig, case.block(0));
        case.commit(&block).await;
        rig.target.poke(rig.superblock.journal_head_offset(ME.slot), &[0xaa; SECTOR_BYTES]);
        case.fence_and_replay().await.unwrap();
        rig.check_home(&case.disk, &block).await;
    });
}

#[test]
fn a_journal_that_reads_differently_every_time_is_not_called_damaged() {
    case(Config::default(), async |case| {
        case.commit(&case.block(0)).await;
        // A replay first reads the table of bad sectors. The flips begin while it waits for the journal.
        let offset = case.rig.superblock.journal_head_offset(ME.slot);
        let slow = SlowRange { offset, bytes: 1, delay_ms: 2000 };
        case.rig.target.set_faults(Faults { slow_ranges: vec![slow], ..Faults::default() });
        let garble = async {
            allmend_env::sleep(SECOND).await;
            case.rig.target.set_faults(Faults { flip_rate: 1.0, ..Faults::default() });
        };
        assert_eq!(tokio::join!(case.fence_and_replay(), garble).0, Err(Error::Unsteady(ME.slot)));

        let of_the_table = case.rig.replay(&case.rig.disk, ME).await.unwrap_err().to_string();
        assert!(of_the_table.contains("the table of bad sectors reads differently"), "{of_the_table}");
    });
}

#[test]
fn a_replay_ends_although_no_connection_lasts_as_long_as_reading_or_writing_takes() {
    case(Config::put_off_checkpoints(), async |case| {
        let mut blocks: Vec<_> = (0..700).map(|number| case.block(2 * number)).collect();
        for block in &mut blocks {
            scribble(block, 4000);
            case.commit(block).await;
        }
        case.rig.disk.preempt_and_abort(key_of(ME)).await.map(drop).unwrap();
        case.rig.target.set_faults(Faults { latency_us: 20_000, ..Faults::default() });
        let (host, rig) = (case.rig.host(), Rc::new(case.rig));
        let replayer = rig.clone();
        let replay = host.spawn(async move { replayer.replay(&replayer.connect(7).await, ME).await });
        sleep(SECOND / 10).await;
        while !replay.is_finished() {
            assert!(sim::elapsed() < 20 * SECOND, "the replay gets nowhere");
            sim::break_connections(host, rig.target.host());
            sleep(SECOND / 16).await;
        }
        replay.await.unwrap();
        join_all(blocks.iter().map(|block| rig.check_home(&rig.disk, block))).await;
    });
}

#[test]
fn a_journal_that_is_full_to_the_brim_replays() {
    case(Config::put_off_checkpoints(), async |case| {
        sim::on_failpoint(|_, name| {
            (name == "journal.checkpoint.begin").then_some(Fault::Delay(600 * SECOND))
        });
        let mut block = case.block(0);
        while timeout(SECOND, case.journal.room()).await.is_ok() {
            scribble(&mut block, 4000);
            case.commit(&block).await;
        }
        let replayed = case.fence_and_replay().await.unwrap();
        assert!(replayed.journal_bytes > case.journal.stats().capacity_bytes - (512 << 10));
        case.rig.check_home(&case.disk, &block).await;
    });
}

#[test]
fn a_bit_flipped_in_transit_does_not_pass_for_the_end() {
    case(Config::default(), async |case| {
        let mut block = case.block(0);
        for _ in 0..20 {
            scribble(&mut block, 4000);
            case.commit(&block).await;
        }
        case.rig.target.set_faults(Faults { flip_rate: 0.3, ..Faults::default() });
        for _ in 0..200 {
            let summary = scan(&case.disk, &case.rig.superblock, ME.slot, |_, _| {}).await.unwrap();
            assert_eq!(summary.used_bytes, case.journal.stats().used_bytes);
        }
    });
}

#[test]
fn a_release_commits_the_freeing_of_a_clean_block() {
    case(Config::default(), async |case| {
        let lsn =
            case.journal.append(case.journal.room().await.unwrap(), vec![Change::Forget(case.rig.addr(0))]);
        case.journal.release(owner(0)).await.unwrap();
        assert!(case.journal.is_durable(lsn));
    });
}

#[test]
fn closing_waits_for_a_write_to_a_freed_block() {
    case(Config::default(), async |case| {
        case.free_a_block_during_a_slow_write().await;
        case.journal.close().await.unwrap();
        assert!(sim::elapsed() > 2 * SECOND);
    });
}

#[test]
fn a_freed_block_is_not_settled_while_a_write_to_it_is_in_flight() {
    case(Config::default(), async |case| {
        let lsn = case.free_a_block_during_a_slow_write().await;
        case.journal.settled(lsn).await.unwrap();
        assert!(sim::elapsed() > 2 * SECOND);
    });
}

#[test]
fn an_image_does_not_go_home_while_its_commit_is_in_flight() {
    case(Config::default(), async |case| {
        let (journal, mut block) = (case.journal.clone(), case.block(0));
        case.commit(&block).await;
        sim::on_failpoint(|_, name| match name {
            "journal.release.before_home" => Some(Fault::Delay(SECOND)),
            "journal.commit.before_write" => Some(Fault::Delay(60 * SECOND)),
            _ => None,
        });
        spawn(async move { journal.write_home(owner(0)).await });
        sleep(SECOND / 10).await;
        scribble(&mut block, 100);
        assert!(timeout(10 * SECOND, case.commit(&block)).await.is_err());
        assert_ne!(case.rig.read_home(&case.disk, block.addr()).await, Ok(block));
    });
}

impl Case {
    /// Commits a block, and returns what the journal has told of that.
    async fn last_commit(&self, number: u64) -> Ticket {
        let told = Rc::new(Cell::new(None));
        let heard = told.clone();
        self.journal.on_commit(move |ticket| heard.set(Some(ticket.to_words())));
        self.commit(&self.block(number)).await;
        Ticket::from_words(told.get().unwrap())
    }

    async fn is_undone(&self, ticket: Ticket) -> bool {
        ticket.is_undone(&self.rig.disk, &self.rig.superblock).await.unwrap()
    }
}

#[test]
fn a_commit_that_the_disk_has_taken_back_is_missed_before_and_after_the_replay() {
    case(Config::default(), async |case| {
        let kept = case.last_commit(0).await;
        let ring = case.rig.superblock.journal_area(ME.slot);
        let snapshot = case.rig.target.peek(ring.start, (ring.end - ring.start) as usize);
        let lost = case.last_commit(1).await;
        case.rig.target.poke(ring.start, &snapshot);
        assert!(case.is_undone(lost).await && !case.is_undone(kept).await);
        case.fence_and_replay().await.unwrap();
        assert!(case.is_undone(lost).await && !case.is_undone(kept).await);
    });
}

#[test]
fn no_commit_is_missed_on_a_correct_disk() {
    case(Config::default(), async |case| {
        let early = case.last_commit(0).await;
        sleep(Config::default().checkpoint_after + SECOND).await;
        case.spoil_sector(0).await;
        assert!(!case.is_undone(early).await, "it is behind the tail");
        let last = case.last_commit(1).await;
        case.rig.target.set_faults(Faults { flip_rate: 0.2, ..Faults::default() });
        for _ in 0..100 {
            assert!(!case.is_undone(last).await, "a read was garbled");
        }
        case.lose_sector(last.to_words()[2]);
        assert!(!case.is_undone(last).await, "its sector is bad");
    });
}

#[test]
fn nor_one_whose_ring_is_replayed_and_unmapped_during_the_search() {
    case(Config::default(), async |case| {
        let (last, Rig { disk, superblock, target, .. }) = (case.last_commit(0).await, &case.rig);
        let slow = SlowRange { offset: superblock.journal_area(ME.slot).start, bytes: 1, delay_ms: 5000 };
        target.set_faults(Faults { slow_ranges: vec![slow], ..Faults::default() });
        let recover = async {
            sleep(SECOND).await;
            target.set_faults(Faults::default());
            case.fence_and_replay().await.unwrap();
            allmend_journal::unmap_if_closed(disk, superblock, ME.slot).await.unwrap();
        };
        assert!(!futures::join!(case.is_undone(last), recover).0);
    });
}
