//! The disk on real sockets and files.
//!
//! Each connection has a thread. So a command needs no handoff, the kernel spreads the load over the cores,
//! and an initiator that waits for the host's disk keeps no other waiting.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use allmend_iscsi::{Chap, Url};
use rustix::net::{Shutdown, sockopt};
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};
use tokio::sync::watch;

use crate::connection::{self, Addresses};
use crate::store::FileStore;
use crate::target::Target;
use crate::{Faults, Report, caller, control};

const CONNECTIONS_MAX: u64 = 8192;
/// The descriptors to allow for each connection: its socket, those of its event loop, and one to spare for
/// the store.
const DESCRIPTORS_EACH: u64 = 6;
const BACKLOG: i32 = 4096;
const KEEPALIVE: Duration = Duration::from_secs(15);

/// What to serve, and how.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Where the disk's contents are kept.
    pub dir: PathBuf,
    /// The size of a new disk. An existing disk that is smaller is enlarged to it.
    pub size_bytes: Option<u64>,
    /// Where to listen. Each address is a controller. Port 0 picks a free one.
    pub listen: Vec<SocketAddr>,
    /// The secret that initiators must know, and the one with which the disk proves itself.
    pub chap: Option<Chap>,
    /// On a private disk, also admit initiators that have no secret.
    pub chap_optional: bool,
    /// Admit only programs on this machine that root or this user runs.
    pub private: bool,
    /// The faults to begin with.
    pub faults: Faults,
    /// Decides where they strike.
    pub seed: u64,
}

impl Settings {
    /// A disk on a free loopback port, with no secret and the default faults.
    pub fn new(dir: impl Into<PathBuf>, size_bytes: u64) -> Settings {
        Settings {
            dir: dir.into(),
            size_bytes: Some(size_bytes),
            listen: vec![(Ipv4Addr::LOCALHOST, 0).into()],
            chap: None,
            chap_optional: false,
            private: false,
            faults: Faults::default(),
            seed: 0,
        }
    }
}

/// A running disk. Dropping it is a crash: connections break, and the volatile cache is lost.
pub struct Server {
    target: Arc<Target>,
    listeners: Arc<Listeners>,
    stop: watch::Sender<()>,
    acceptors: Vec<JoinHandle<()>>,
}

struct Listeners {
    portals: Vec<TcpListener>,
    control: UnixListener,
    closed: AtomicBool,
}

impl Server {
    /// Opens or makes the disk, and returns once it accepts connections.
    pub fn start(settings: Settings) -> io::Result<Server> {
        let Settings { dir, size_bytes, listen, chap, chap_optional, private, faults, seed } = settings;
        let connections_max = CONNECTIONS_MAX.min(raise_descriptor_limit() / DESCRIPTORS_EACH);
        let store = FileStore::open(&dir, size_bytes).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot use {}: {error}", dir.display()))
        })?;
        let portals = listen.into_iter().map(bind).collect::<io::Result<Vec<_>>>()?;
        let addresses = portals.iter().map(TcpListener::local_addr).collect::<io::Result<Vec<_>>>()?;
        let mut target = Target::new(Arc::new(store), &addresses, chap, faults, seed)?;
        target.is_private = private;
        target.is_chap_optional = private && chap_optional;
        let target = Arc::new(target);
        let listeners =
            Arc::new(Listeners { portals, control: control::listen(&dir)?, closed: false.into() });
        let stop = watch::Sender::new(());
        let mut acceptors = Vec::new();
        for controller in 0..addresses.len() {
            let (target, listeners, stop) = (target.clone(), listeners.clone(), stop.clone());
            acceptors.push(spawn("disk-accept", move || {
                let portal = &listeners.portals[controller];
                listeners.each(|| admit(&target, controller, portal.accept()?, &stop, connections_max))
            })?);
        }
        acceptors.push(spawn("disk-control", {
            let (target, listeners) = (target.clone(), listeners.clone());
            move || {
                listeners.each(|| {
                    let (target, (stream, _)) = (Arc::downgrade(&target), listeners.control.accept()?);
                    spawn("disk-control", move || control::serve(&target, &stream)).map(drop)
                })
            }
        })?);
        Ok(Server { target, listeners, stop, acceptors })
    }

    /// Where its first controller listens.
    pub fn address(&self) -> SocketAddr {
        self.target.controllers[0].address
    }

    /// How to reach it.
    pub fn url(&self) -> Url {
        self.target.controllers.iter().map(|controller| controller.address).collect()
    }

    /// Replaces the faults, for commands that arrive from now on.
    pub fn set_faults(&self, faults: Faults) {
        self.target.set_faults(faults);
    }

    /// Holds every command for this long. Zero ends a stall.
    pub fn stall(&self, duration: Duration) {
        self.target.stall(duration, Duration::ZERO);
    }

    /// Its counters.
    pub fn report(&self) -> Report {
        self.target.report()
    }

    /// Makes durable all that has been written.
    #[allmend_env::boxed]
    pub async fn flush(&self) -> io::Result<()> {
        self.target.medium.persist(0..self.target.medium.store.capacity_bytes()).await
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.listeners.closed.store(true, SeqCst);
        for listener in self.listeners.portals.iter().map(AsFd::as_fd).chain([self.listeners.control.as_fd()])
        {
            // This wakes the thread that waits in `accept`.
            let _ = rustix::net::shutdown(listener, Shutdown::Both);
        }
        self.acceptors.drain(..).for_each(|acceptor| drop(acceptor.join()));
        self.stop.send_replace(());
        futures::executor::block_on(self.stop.closed());
    }
}

impl Listeners {
    fn each(&self, accept: impl Fn() -> io::Result<()>) {
        while !self.closed.load(SeqCst) {
            if let Err(error) = accept()
                && !self.closed.load(SeqCst)
            {
                tracing::warn!("turned a connection away: {error}");
                thread::sleep(Duration::from_millis(10));
            }
        }
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let portal = TcpListener::bind(address).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}; choose another --listen"))
    })?;
    // After an outage the whole farm knocks at once.
    rustix::net::listen(&portal, BACKLOG)?;
    Ok(portal)
}

fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.to_owned()).spawn(run)
}

/// Gives a connection its thread. Each thread holds two receivers of `stop`, which is how they are counted.
fn admit(
    target: &Arc<Target>,
    controller: usize,
    (stream, peer): (TcpStream, SocketAddr),
    stop: &watch::Sender<()>,
    connections_max: u64,
) -> io::Result<()> {
    let is_trusted = |uid| uid == 0 || uid == geteuid().as_raw();
    // A stranger's connection that has been reset leaves its port to the next caller, whose user is then the one found.
    let is_admitted = |local| caller::user(peer, local).is_some_and(is_trusted) && stream.peer_addr().is_ok();
    if target.is_private && !stream.local_addr().is_ok_and(is_admitted) {
        // An error would be logged and would pause the acceptor, and a stranger can call without end.
        return Ok(());
    }
    if stop.receiver_count() as u64 / 2 >= connections_max {
        return Err(io::Error::other(format!("{connections_max} are open already; see `ulimit -Hn`")));
    }
    stream.set_nonblocking(true)?;
    stream.set_nodelay(true)?;
    // An initiator whose machine lost power would otherwise keep its thread for ever.
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE)?;
    let addresses = Addresses { controller, local: stream.local_addr()?, peer };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (target, counted, mut stop) = (target.clone(), stop.subscribe(), stop.subscribe());
    // The wait for `stop` has a task of its own, since each poll of it takes a lock that all threads share.
    let stopped = runtime.spawn(async move { stop.changed().await });
    let serve = move || {
        runtime.block_on(async {
            let Ok(stream) = tokio::net::TcpStream::from_std(stream) else { return };
            let (reader, writer) = stream.into_split();
            tokio::select! {
                biased;
                () = connection::serve(target, addresses, reader, writer) => {}
                _ = stopped => {}
            }
        });
        drop((runtime, counted));
    };
    spawn("disk-initiator", serve).map(drop)
}

/// Returns how many files this process may now have open.
fn raise_descriptor_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
