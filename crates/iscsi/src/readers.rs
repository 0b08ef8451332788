//! Further sessions for large reads of file data, each on a thread of its own.
//!
//! They never register and never write, so fencing knows nothing of them. Whether the bytes are still the file's is
//! decided by the caller when it gets them, as for any read. If one fails or is slow, the node's own session reads instead.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use allmend_device::Device;
use allmend_env::{Instant, block_on, now, spawn, timeout};
use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use crate::connect::open;
use crate::disk::Initiator;
use crate::{Options, Url};

/// A smaller read takes longer to hand over than to receive.
const BYTES_MIN: usize = 256 << 10;
const ANSWER_MAX: Duration = Duration::from_secs(1);
const IDLE_MAX: Duration = Duration::from_secs(10);
/// How long none is used after one has been slow, and none started after one has been refused.
const REST: Duration = Duration::from_secs(10);

type Job = (u64, usize, oneshot::Sender<Option<Bytes>>);

pub(crate) struct Readers {
    url: Url,
    options: Options,
    all: RefCell<Vec<Rc<Reader>>>,
    resting_until: Cell<Instant>,
}

/// Each read under way holds a reference.
struct Reader {
    jobs: mpsc::UnboundedSender<Job>,
    is_up: Arc<AtomicBool>,
    started: Instant,
}

impl Readers {
    pub fn new(url: &Url, options: &Options) -> Self {
        Self {
            url: url.clone(),
            options: options.clone(),
            all: RefCell::default(),
            resting_until: Cell::default(),
        }
    }

    /// `None` if `main` must read for itself.
    pub async fn read(&self, main: &Initiator, offset: u64, len: usize) -> Option<Bytes> {
        if len < BYTES_MIN || now() < self.resting_until.get() {
            return None;
        }
        let (reader, (answer, answered)) = (self.choose(main)?, oneshot::channel());
        reader.jobs.send((offset, len, answer)).ok()?;
        timeout(ANSWER_MAX, answered)
            .await
            .inspect_err(|_| self.resting_until.set(now() + REST))
            .ok()?
            .ok()?
    }

    /// The one with the least to do. If none is idle, another is started for later reads.
    fn choose(&self, main: &Initiator) -> Option<Rc<Reader>> {
        let mut all = self.all.borrow_mut();
        all.retain(|reader| !reader.jobs.is_closed() || reader.started.elapsed() < REST);
        let is_up = |reader: &&Rc<Reader>| reader.is_up.load(Relaxed) && !reader.jobs.is_closed();
        let is_busy = |reader: &Rc<Reader>| is_up(&reader) && Rc::strong_count(reader) > 1;
        if all.len() < self.options.read_sessions && all.iter().all(is_busy) {
            all.push(Rc::new(self.start(main)));
        }
        all.iter().filter(is_up).min_by_key(|reader| Rc::strong_count(reader)).cloned()
    }

    fn start(&self, main: &Initiator) -> Reader {
        let ((jobs, mut queue), is_up) = (mpsc::unbounded_channel::<Job>(), Arc::<AtomicBool>::default());
        let (url, options) = (self.url.clone(), Options { read_sessions: 0, ..self.options.clone() });
        let (identity, has_logged_in) = (main.shared.session.0.identity.get().cloned(), is_up.clone());
        let serve = async move || {
            let disk = open(&url, options).await.ok()?;
            (disk.shared.session.0.identity.get() == identity.as_ref())
                .then(|| has_logged_in.store(true, Relaxed))?;
            while let Ok(Some((offset, len, answer))) = timeout(IDLE_MAX, queue.recv()).await {
                let disk = disk.clone();
                spawn(async move { answer.send(disk.read(offset, len).await.ok()) });
            }
            Some(())
        };
        _ = std::thread::Builder::new().name("disk-reader".into()).spawn(move || block_on(serve()));
        Reader { jobs, is_up, started: now() }
    }
}
