//! Group commit for one file: a single sync answers everyone who asked before it began.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use tokio::sync::oneshot;

type Outcome = Result<(), io::ErrorKind>;

/// Changes to the file are numbered; these are the newest, and the newest that is durable.
struct Progress {
    changed: AtomicU64,
    synced: AtomicU64,
}

pub(super) struct Syncer {
    progress: Arc<Progress>,
    requests: mpsc::Sender<(u64, oneshot::Sender<Outcome>)>,
}

impl Syncer {
    pub fn start(file: Arc<File>) -> io::Result<Syncer> {
        Syncer::with(move || file.sync_data())
    }

    fn with(mut sync: impl FnMut() -> io::Result<()> + Send + 'static) -> io::Result<Syncer> {
        // A killed predecessor may have left changes that were never synced.
        let progress = Arc::new(Progress { changed: AtomicU64::new(1), synced: AtomicU64::new(0) });
        let (requests, queue) = mpsc::channel();
        let syncer = Syncer { progress: progress.clone(), requests };
        std::thread::Builder::new().name("disk-sync".to_owned()).spawn(move || {
            // A failure is for good: the kernel has dropped the data, and its next sync would succeed.
            let mut outcome = Ok(());
            for (wanted, waiter) in queue {
                if outcome.is_ok() && wanted > progress.synced.load(SeqCst) {
                    let covered = progress.changed.load(SeqCst);
                    match sync() {
                        Ok(()) => progress.synced.store(covered, SeqCst),
                        Err(error) => {
                            tracing::error!("a sync failed: {error}; mend the host's disk, then restart");
                            outcome = Err(error.kind());
                        }
                    }
                }
                let _ = waiter.send(outcome);
            }
        })?;
        Ok(syncer)
    }

    /// Call it after each change, and before anyone can read the change.
    pub fn note_change(&self) {
        self.progress.changed.fetch_add(1, SeqCst);
    }

    /// Asks for every change so far to become durable. None if they all are.
    pub fn request(&self) -> Option<oneshot::Receiver<Outcome>> {
        let wanted = self.progress.changed.load(SeqCst);
        (wanted > self.progress.synced.load(SeqCst)).then(|| {
            let (waiter, done) = oneshot::channel();
            let _ = self.requests.send((wanted, waiter));
            done
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_made_during_a_sync_wait_for_the_next_and_share_it() {
        let ((began, beginnings), (finish, finishes)) = (mpsc::channel(), mpsc::channel());
        let syncer = Syncer::with(move || {
            began.send(()).unwrap();
            finishes.recv().unwrap()
        });
        let syncer = syncer.unwrap();
        let write = || {
            syncer.note_change();
            syncer.request().unwrap()
        };
        let first = write();
        beginnings.recv().unwrap();
        let mut later: Vec<_> = (0..10).map(|_| write()).collect();
        finish.send(Ok(())).unwrap();
        assert_eq!(first.blocking_recv(), Ok(Ok(())));
        beginnings.recv().unwrap();
        assert!(later.iter_mut().all(|write| write.try_recv().is_err()));
        finish.send(Ok(())).unwrap();
        drop(finish);
        assert!(later.into_iter().all(|write| write.blocking_recv() == Ok(Ok(()))));
        assert!(syncer.request().is_none());
    }

    #[test]
    fn a_failed_sync_is_never_followed_by_a_good_one() {
        let mut outcomes = [Err(io::ErrorKind::StorageFull.into()), Ok(())].into_iter();
        let syncer = Syncer::with(move || outcomes.next().unwrap()).unwrap();
        for _ in 0..2 {
            assert_eq!(syncer.request().unwrap().blocking_recv(), Ok(Err(io::ErrorKind::StorageFull)));
        }
    }
}
