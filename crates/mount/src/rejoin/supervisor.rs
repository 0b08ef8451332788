//! The process that outlives the nodes of one mount. It never touches the disk, and answers no request.
//!
//! It starts a successor whenever a node has been fenced or has crashed, and from the program that last served the mount,
//! whatever has been installed since. An upgrade starts the new program first, and has the old node hand over only when
//! that is fit. If the new one fails even so, the old program takes over again.
//!
//! **A node has ended when it can run no more, and not when it can be reaped.** Its threads may be asleep in calls on its own
//! mount, which only a successor will answer.
//!
//! Another supervisor asks for the mount at a socket that is named after the connection. Only this one's user may.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::OsStr;
use std::future::pending;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use allmend_env::{Instant, now, sleep, timeout};
use allmend_fuse::tables::{Field, Header, Tables};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{Pid, PidfdFlags, Signal, geteuid, pidfd_open, pidfd_send_signal};
use tokio::signal::unix::{SignalKind, signal};

use super::channel::{Channel, Message, Mounted, Received, Watched, socket_pair};
use super::link::{Exit, SUPERVISED};
use super::{memory, processes};
use crate::mountpoint::{Connection, MountTable, hold_namespace};
use crate::threads::is_shortage;

/// So many nodes in a row may break down within [`SHORT_LIFE`] of their start. A call that crashes one is sent to the next.
const BREAKDOWNS_MAX: u32 = 5;
const SHORT_LIFE: Duration = Duration::from_secs(3);

/// The pause after a successor that could not join.
const RETRY: Duration = Duration::from_millis(100);

/// How often a node is looked at whose end nobody would report.
const LOOK: Duration = Duration::from_millis(50);

/// How long the node of an upgrade has to become fit, and a caller to say what it wants.
const FIT_MAX: Duration = Duration::from_secs(60);
const CALLER_MAX: Duration = Duration::from_secs(5);

/// One node's process.
struct Node {
    child: Child,
    channel: Channel,
    /// Readable once all its threads have ended.
    process: Watched,
    /// Its program, which stays there though another is installed.
    program: OwnedFd,
    started: Instant,
    has_served: bool,
    /// The code with which it has said that it exits.
    code: Option<u8>,
}

/// What a node has done.
enum Event {
    Said(Received),
    /// It has exited with this code. A crash counts as [`Exit::Broken`], and a kill as [`Exit::Replaced`].
    Ended(u8),
}

/// The keeper of one mount.
pub struct Supervisor {
    memory: OwnedFd,
    header: Header,
    /// A watchdog says here that its node has ended, and ends the mount if this is closed.
    line: Watched,
    watchdogs_line: OwnedFd,
    /// Once it is mounted, with the device and any gate.
    mounted: Option<(Mounted, Vec<OwnedFd>)>,
    listener: Option<Watched>,
    /// Where this program was installed when it began.
    installed: PathBuf,
    /// The nodes that have ended, and have threads left.
    unreaped: Vec<Child>,
    is_quitting: Cell<bool>,
}

impl Supervisor {
    /// Runs this process's command line as one node after another, until the mount at `dir` ends or has another
    /// supervisor. If it has one now, this one takes its place. `ready` is called once programs are served. Returns the exit code.
    pub async fn run(dir: &Path, ready: impl FnOnce()) -> io::Result<u8> {
        hold_namespace();
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let mut hang_up = signal(SignalKind::hangup())?;
        let mut quit = async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
        let (mut this, mut node) = match call(dir)? {
            Some(old) => tokio::select! {
                biased;
                taken = Self::succeed(&old) => taken?,
                () = quit() => return Err(io::Error::other("interrupted; the mount goes on as it was")),
            },
            None => {
                let (line, watchdogs_line) = socket_pair()?;
                let this = Self::new(memory::create()?, line, watchdogs_line)?;
                let node = this.start(own_program()?, false)?;
                (this, node)
            }
        };
        let (mut ready, mut breakdowns) = (Some(ready), 0);
        loop {
            ready.take_if(|_| node.has_served).into_iter().for_each(|ready| ready());
            let event = tokio::select! {
                biased;
                event = this.next_event(&mut node) => event,
                () = quit() => {
                    this.is_quitting.set(true);
                    // Not the same signal, since the node may have had that too, and counts them.
                    node.signal(Signal::USR2);
                    node.signal(Signal::CONT);
                    continue;
                }
                _ = hang_up.recv(), if node.has_served => {
                    _ = this.reload(&mut node).await;
                    continue;
                }
                caller = this.next_caller(), if node.has_served => match this.serve_caller(&caller, &mut node).await {
                    true => return Ok(Exit::Left as u8),
                    false => continue,
                },
            };
            match event {
                Event::Said((Message::Mounted(mounted), descriptors)) => {
                    allmend_env::failpoint("mount.supervisor.keep").await;
                    this.keep(mounted, descriptors);
                    node.channel.send(&Message::Kept, &[]);
                }
                Event::Said(_) => {}
                Event::Ended(code) if code != Exit::Replaced as u8 && code != Exit::Broken as u8 => {
                    return Ok(code);
                }
                Event::Ended(_) if this.mounted.is_none() || this.is_quitting.get() => {
                    return Err(io::Error::other("the node has ended without leaving"));
                }
                Event::Ended(code) => {
                    let is_early = code == Exit::Broken as u8 && node.started.elapsed() < SHORT_LIFE;
                    breakdowns = if is_early { breakdowns + 1 } else { 0 };
                    if breakdowns == BREAKDOWNS_MAX {
                        return Err(io::Error::other("one node after another breaks down"));
                    } else if !node.has_served {
                        sleep(RETRY).await;
                    }
                    let next = tokio::select! {
                        biased;
                        next = this.start_successor(&node) => next?,
                        () = quit() => return Err(io::Error::other("the node has ended without leaving")),
                    };
                    this.replace(&mut node, next);
                }
            }
        }
    }

    /// Has the supervisor of the mount at `dir` upgrade its node to the program that is installed now.
    #[allmend_env::boxed]
    pub async fn order_reload(dir: &Path) -> io::Result<()> {
        let none = || io::Error::other("nothing is mounted there with --rejoin");
        let supervisor = call(dir)?.ok_or_else(none)?;
        supervisor.send(&Message::Reload, &[]);
        match supervisor.receive().await {
            Some((Message::Serving, _)) => Ok(()),
            answer => Err(refusal(answer)),
        }
    }

    fn new(memory: OwnedFd, line: OwnedFd, watchdogs_line: OwnedFd) -> io::Result<Self> {
        Ok(Self {
            header: Tables::header_of(memory::map(&memory)?).ok_or_else(memory::other_layout)?,
            memory,
            line: Watched::new(line)?,
            watchdogs_line,
            mounted: None,
            listener: None,
            installed: installed_program()?,
            unreaped: Vec::new(),
            is_quitting: Cell::new(false),
        })
    }

    /// Takes the mount from the `old` supervisor, which goes on with it if this fails.
    async fn succeed(old: &Channel) -> io::Result<(Self, Node)> {
        old.send(&Message::Inherit, &[]);
        let (mounted, mut descriptors) = match old.receive().await {
            Some((Message::Holdings(mounted), descriptors)) if descriptors.len() > 4 => {
                (mounted, descriptors)
            }
            answer => return Err(refusal(answer)),
        };
        let rest = descriptors.split_off(4);
        let [line, listener, memory, watchdogs_line] = descriptors.try_into().expect("there are four");
        let mut this = Self::new(memory, line, watchdogs_line)?;
        (this.mounted, this.listener) = (Some((mounted, rest)), Some(Watched::new(listener)?));
        let mut node = this.start(own_program()?, true)?;
        this.await_fit(&mut node).await?;
        old.send(&Message::HandOver, &[]);
        match old.receive().await {
            Some((Message::Gone, _)) => this.let_take_over(&mut node).await?,
            answer => return Err(refusal(answer)),
        }
        old.send(&Message::Serving, &[]);
        Ok((this, node))
    }

    /// Keeps the mount that the first node has made.
    fn keep(&mut self, mounted: Mounted, descriptors: Vec<OwnedFd>) {
        let listener = listen(mounted.attachment.connection());
        self.listener =
            listener.inspect_err(|error| tracing::warn!("only SIGHUP can upgrade this mount: {error}")).ok();
        self.mounted = Some((mounted, descriptors));
    }

    fn descriptors(&self) -> Vec<BorrowedFd<'_>> {
        let mount = self.mounted.iter().flat_map(|(_, descriptors)| descriptors);
        [&self.memory, &self.watchdogs_line].into_iter().chain(mount).map(AsFd::as_fd).collect()
    }

    /// Calls wait for as long as the machine is short of what that takes.
    async fn start_successor(&self, last: &Node) -> io::Result<Node> {
        let mut has_said = false;
        loop {
            match last.program.try_clone().and_then(|program| self.start(program, false)) {
                Err(error) if is_shortage(&error) => {
                    if !std::mem::replace(&mut has_said, true) {
                        tracing::warn!("calls wait until a successor can be started: {error}");
                    }
                    sleep(RETRY).await;
                }
                outcome => return outcome,
            }
        }
    }

    fn start(&self, program: OwnedFd, is_upgrade: bool) -> io::Result<Node> {
        let ((ours, theirs), supervisor) = (socket_pair()?, rustix::process::getpid());
        let channel = Channel::new(ours)?;
        // By way of this process, since a script's interpreter opens it when the child's own copy has been closed.
        let mut command =
            Command::new(format!("/proc/{}/fd/{}", supervisor.as_raw_pid(), program.as_raw_fd()));
        let mut arguments = std::env::args_os();
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        command.env(SUPERVISED, "1").env_remove("NOTIFY_SOCKET").stdin(Stdio::from(theirs));
        let prepare = move || {
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            // SAFETY: a plain system call. That signal is the supervisor's to act on.
            unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
            (rustix::process::getppid() == Some(supervisor))
                .then_some(())
                .ok_or(io::ErrorKind::BrokenPipe.into())
        };
        // SAFETY: it makes only plain system calls.
        let mut child = unsafe { command.pre_exec(prepare) }.spawn()?;
        let watch = |child: &Child| Watched::new(pidfd_open(Pid::from_child(child), PidfdFlags::empty())?);
        // It has been told nothing yet, and so has done nothing.
        let process = watch(&child).inspect_err(|_| _ = child.kill().and_then(|()| child.wait()))?;
        let mounted = self.mounted.as_ref().map(|(mounted, _)| mounted.clone());
        channel.send(&Message::Start { mounted, is_upgrade }, &self.descriptors());
        Ok(Node { child, channel, process, program, started: now(), has_served: false, code: None })
    }

    fn replace(&mut self, node: &mut Node, next: Node) {
        let old = std::mem::replace(node, next);
        self.discard(old);
    }

    fn discard(&mut self, node: Node) {
        node.signal(Signal::KILL);
        self.unreaped.push(node.child);
        self.unreaped.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
    }

    /// It may be cancelled. Once the node has ended, it says so each time.
    async fn next_event(&self, node: &mut Node) -> Event {
        loop {
            let status = node.child.try_wait().ok().flatten();
            let has_ended = status.is_some()
                || self.header.get(Field::Ended) == u64::from(node.child.id())
                || processes::has_ended(node.child.id());
            // Only the watchdog of a node that has served tells of its end. During an upgrade another supervisor may read that.
            let next_look = if node.has_served && node.code.is_none() { SHORT_LIFE } else { LOOK };
            let received = match node.channel.try_receive() {
                None if has_ended => {
                    // The watchdog hears of an end a moment before its cause can be had.
                    let exit =
                        node.process.read(|_| node.child.try_wait().ok().flatten().ok_or(Errno::AGAIN));
                    let status = match status {
                        None if node.code.is_none() => timeout(RETRY, exit).await.ok().and_then(Result::ok),
                        status => status,
                    };
                    let code = status.and_then(|it| it.code()).and_then(|code| u8::try_from(code).ok());
                    let is_killed = status.is_none_or(|it| it.signal() == Some(libc::SIGKILL));
                    let crash = if is_killed { Exit::Replaced } else { Exit::Broken };
                    // A panic that unwinds exits with 101.
                    return Event::Ended(
                        node.code.or(code.filter(|code| *code < 100)).unwrap_or(crash as u8),
                    );
                }
                None => tokio::select! {
                    biased;
                    Some(received) = node.channel.receive() => received,
                    _ = node.process.read(|_| node.child.try_wait().ok().flatten().ok_or(Errno::AGAIN)) => continue,
                    _ = self.line.read(|line| rustix::net::recv(line, &mut [0], RecvFlags::DONTWAIT).map(drop)) => continue,
                    () = sleep(next_look) => continue,
                },
                Some(received) => received,
            };
            match received.0 {
                Message::Exiting(code) => node.code = Some(code),
                Message::Serving => node.has_served = true,
                _ => {}
            }
            return Event::Said(received);
        }
    }

    async fn next_caller(&self) -> Channel {
        let Some(listener) = &self.listener else { return pending().await };
        loop {
            let accepted = listener.read(|it| rustix::net::accept_with(it, SocketFlags::CLOEXEC)).await;
            match accepted.and_then(trusted).and_then(Channel::new) {
                Ok(caller) => return caller,
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Does what `caller` asks for. True if that is the mount's supervisor now.
    async fn serve_caller(&mut self, caller: &Channel, node: &mut Node) -> bool {
        let outcome = match timeout(CALLER_MAX, caller.receive()).await {
            Ok(Some((Message::Reload, _))) => self.reload(node).await.map(|()| false),
            Ok(Some((Message::Inherit, _))) => self.give_way(caller, node).await.map(|()| true),
            _ => return false,
        };
        caller.send(
            &outcome.as_ref().map_or_else(|it| Message::Refused(it.to_string()), |_| Message::Serving),
            &[],
        );
        outcome.unwrap_or(false)
    }

    async fn give_way(&mut self, new: &Channel, node: &mut Node) -> io::Result<()> {
        self.expect_to_stay()?;
        let (mounted, _) = self.mounted.as_ref().expect("a node is serving");
        let own = [self.line.as_fd(), self.listener.as_ref().expect("it has had a caller").as_fd()];
        new.send(&Message::Holdings(mounted.clone()), &[&own[..], &self.descriptors()].concat());
        let outcome = async {
            // The node needs a successor at once if it ends meanwhile.
            let asked = tokio::select! {
                biased;
                asked = timeout(FIT_MAX, new.receive()) => asked.ok().flatten(),
                () = async { while let Event::Said(_) = self.next_event(node).await {} } => None,
            };
            let Some((Message::HandOver, _)) = asked else {
                return Err(io::Error::other("it did not start"));
            };
            self.hand_over(node).await?;
            new.send(&Message::Gone, &[]);
            match new.receive().await {
                Some((Message::Serving, _)) => Ok(()),
                _ => Err(io::Error::other("it could not take over")),
            }
        };
        let outcome = outcome.await;
        match &outcome {
            Ok(()) => tracing::info!("another `allmend mount` has taken the mount over"),
            Err(error) => {
                tracing::warn!("another `allmend mount` was to take over, and this one goes on: {error}")
            }
        }
        outcome
    }

    async fn reload(&mut self, node: &mut Node) -> io::Result<()> {
        let outcome = async {
            self.expect_to_stay()?;
            let mut next = self.start(open_program(&self.installed)?, true)?;
            let outcome = async {
                self.await_fit(&mut next).await?;
                self.hand_over(node).await?;
                self.let_take_over(&mut next).await
            };
            let outcome = outcome.await;
            match outcome {
                Ok(()) => self.replace(node, next),
                Err(_) => self.discard(next),
            }
            outcome
        };
        let (outcome, program) = (outcome.await, self.installed.display());
        outcome.inspect_err(|error| {
            tracing::warn!("cannot upgrade to {program}, so the old program goes on: {error}")
        })
    }

    fn expect_to_stay(&self) -> io::Result<()> {
        match !self.is_quitting.get() {
            true => Ok(()),
            false => Err(io::Error::other("its node is leaving")),
        }
    }

    async fn await_fit(&self, node: &mut Node) -> io::Result<()> {
        match timeout(FIT_MAX, self.next_event(node)).await {
            Ok(Event::Said((Message::Fit, _))) => Ok(()),
            _ => Err(io::Error::other("the new node did not start")),
        }
    }

    /// Returns when `node` has ended, and wants a successor.
    async fn hand_over(&self, node: &mut Node) -> io::Result<()> {
        node.channel.send(&Message::HandOver, &[]);
        loop {
            match self.next_event(node).await {
                Event::Said(answer @ (Message::Refused(_), _)) => return Err(refusal(Some(answer))),
                Event::Said(_) => {}
                Event::Ended(code) if code == Exit::Replaced as u8 || code == Exit::Broken as u8 => {
                    return Ok(());
                }
                Event::Ended(_) => return Err(io::Error::other("the mount has ended")),
            }
        }
    }

    async fn let_take_over(&self, node: &mut Node) -> io::Result<()> {
        node.channel.send(&Message::Go, &[]);
        match self.next_event(node).await {
            Event::Said((Message::Serving, _)) => Ok(()),
            _ => Err(io::Error::other("the new node could not take over")),
        }
    }
}

impl Node {
    fn signal(&self, signal: Signal) {
        _ = pidfd_send_signal(&self.process, signal);
    }
}

fn refusal(answer: Option<Received>) -> io::Error {
    match answer {
        Some((Message::Refused(reason), _)) => io::Error::other(reason),
        _ => io::Error::other("its supervisor did not answer"),
    }
}

/// The path by which this program was started. Its symbolic links are not resolved, since an upgrade may switch one.
fn installed_program() -> io::Result<PathBuf> {
    let given = std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()))?;
    if given.starts_with("/proc") || given.starts_with("/dev/fd") {
        std::env::current_exe()
    } else {
        Ok(given)
    }
}

fn own_program() -> io::Result<OwnedFd> {
    open_program(Path::new("/proc/self/exe"))
}

fn open_program(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

fn address_of(connection: Connection) -> io::Result<SocketAddrUnix> {
    Ok(SocketAddrUnix::new_abstract_name(format!("allmend/supervisor/{connection}").as_bytes())?)
}

fn new_socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(rustix::net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?)
}

fn listen(connection: Connection) -> io::Result<Watched> {
    let socket = new_socket()?;
    rustix::net::bind(&socket, &address_of(connection)?)?;
    rustix::net::listen(&socket, 16)?;
    Watched::new(socket)
}

/// Calls the supervisor of the mount at `dir`, if it has one. The mount itself is not asked, since it may have no node.
fn call(dir: &Path) -> io::Result<Option<Channel>> {
    let table = MountTable::read()?;
    let path = std::path::absolute(dir)?;
    let path = match path.parent().zip(path.file_name()) {
        Some((parent, name)) if !path.is_symlink() => parent.canonicalize().map(|it| it.join(name)),
        _ => path.canonicalize(),
    };
    let top = table.iter().rfind(|mount| path.as_ref().is_ok_and(|path| mount.dir() == *path));
    let Some(mount) = top.filter(|mount| mount.is_ours()) else { return Ok(None) };
    let socket = new_socket()?;
    match rustix::net::connect(&socket, &address_of(mount.connection())?) {
        Err(Errno::CONNREFUSED) => Ok(None),
        outcome => outcome.map_err(Into::into).and(trusted(socket)).and_then(Channel::new).map(Some),
    }
}

fn trusted(socket: OwnedFd) -> io::Result<OwnedFd> {
    match rustix::net::sockopt::socket_peercred(&socket)?.uid {
        user if user == geteuid() => Ok(socket),
        _ => Err(io::Error::other("the mount is another user's; run this as that user")),
    }
}
