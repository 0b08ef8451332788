//! A process on a node, making random system calls and recording each.
//!
//! Sizes, offsets and lengths are whole sectors, and a mapping is stored to only in the first sector of a page. So a
//! store never lies past the end in a page that exists, where POSIX would not say what becomes of it.

use std::rc::Rc;

use allmend_env::{sim, sleep, yield_now};
use allmend_kernel_model::{
    BusError, Change, Credentials, File, Found, Mapping, PAGE, Path, Process, Result,
};
use libc::{O_CREAT, O_DIRECTORY, O_EXCL, O_RDONLY, O_TRUNC, O_WRONLY};
use rustix::io::Errno;

use super::SECTOR;
use super::dead_mappers::{self, Settled};
use super::machine::Machine;
use super::record::{Answer, Call, Reading, Record, Step};
use super::workload::{Activity, Workload};
use crate::Kills;
use crate::dice::{self, below, between, one_in, pick};
use crate::farm::Farm;
use crate::model::Kind;
use crate::model::contents::{Noise, Seen};
use crate::model::rights::{READ, WRITE};

const FILE_PAGES: u64 = 3;
const OPEN_FILES_MAX: usize = 3;

/// A path of one plot.
#[derive(Clone)]
struct Place {
    from: Option<File>,
    /// Each name, with its number if it is the plot's.
    names: Vec<(String, Option<u8>)>,
}

impl Place {
    fn join(&self, plot: usize, number: u8) -> Self {
        let mut place = self.clone();
        place.names.push((format!("{plot}.{number}"), Some(number)));
        place
    }

    fn spell(&self) -> String {
        Vec::from_iter(self.names.iter().map(|(name, _)| name.as_str())).join("/")
    }
}

pub struct Program {
    farm: Rc<Farm>,
    machine: Rc<Machine>,
    process: Process,
    plot: usize,
    /// The only user that it acts as, other than root.
    user: u32,
    files: Vec<File>,
    mapping: Option<Mapping>,
    directory: Option<File>,
    settled: Settled,
}

impl Program {
    pub fn new(farm: &Rc<Farm>, machine: &Rc<Machine>) -> Self {
        Self {
            farm: farm.clone(),
            machine: machine.clone(),
            process: machine.kernel.process(Credentials::default()),
            plot: below(farm.scenario.plots),
            user: pick(&[1, 2]),
            files: Vec::new(),
            mapping: None,
            directory: None,
            settled: Settled::default(),
        }
    }

    fn workload(&self) -> &Workload {
        self.farm.scenario.workload.as_ref().expect("programs run only where there are kernels")
    }

    /// It goes on for a while after its node has died, to see what the kernel still answers.
    pub async fn run(mut self) {
        let (farm, mount) = (self.farm.clone(), self.machine.mount.clone());
        let mut rests = farm.layout.get().is_none();
        while !(farm.is_calm.get() || mount.is_leaving() || (rests && mount.has_ended())) {
            if rests {
                farm.rush_begins.notified().await;
                rests = farm.layout.get().is_none();
                continue;
            }
            self.become_user(if one_in(4) { 0 } else { self.user });
            self.act(dice::weighted(&self.workload().activities)).await;
            self.succeed_if_killed();
            match one_in(4) {
                true => sleep(dice::up_to_ms(&self.workload().pauses_ms)).await,
                false => yield_now().await,
            }
            rests = one_in(2 * farm.scenario.rush_length);
        }
        self.unmap().await;
        while let Some(file) = self.files.pop() {
            self.close(file).await;
        }
        self.directory = None;
        mount.clients.update(|clients| clients - 1);
    }

    /// Reaps the process if it has been killed. Another takes its place, with the same files open.
    fn succeed_if_killed(&mut self) {
        let (kernel, pid) = (&self.machine.kernel, self.process.pid());
        if kernel.is_killed(pid) {
            kernel.reap(pid);
            self.process = kernel.process(Credentials::default());
        }
    }

    /// Kills the process in a while, if `call` is singled out for that. Never ends.
    async fn lie_in_wait(&self, call: &Call) -> ! {
        let is_open_to = |kills| match call {
            Call::Store(..) | Call::Munmap => false,
            Call::Change(Change::Size(_) | Change::Modified(_)) => kills == Kills::All,
            Call::Open(flags, _) => kills == Kills::All || flags & O_TRUNC == 0,
            Call::Stat | Call::Access(_) | Call::Change(_) | Call::List => true,
            Call::Mkdir(_) | Call::Link | Call::Unlink | Call::Rmdir | Call::Rename(_) => true,
            _ => kills == Kills::All,
        };
        let kills = self.workload().kills.filter(|_| !self.farm.is_calm.get());
        if kills.is_some_and(|(kills, times)| is_open_to(kills) && one_in(times)) {
            sleep(dice::up_to_ms(&[1, 3, 30, 300])).await;
            tracing::debug!("mount {} kills pid {}", self.machine.mount.number, self.process.pid());
            self.machine.kernel.kill(self.process.pid());
        }
        std::future::pending().await
    }

    /// Reads back all that has a name, and returns how many files that is.
    pub async fn read_everything(mut self) -> Option<u64> {
        let mut found = std::collections::BTreeSet::new();
        for plot in 0..self.farm.scenario.plots {
            self.plot = plot;
            let names = |parent: Place, count| (0..count).map(move |number| parent.join(plot, number));
            let count = self.farm.scenario.names_per_dir;
            let mut places = Vec::from_iter(self.commons().flat_map(|common| names(common, count)));
            while let Some(place) = places.pop() {
                match self.stat(&place).await {
                    Err(Errno::NOENT) => {}
                    Ok(Answer::Attr(attr)) if attr.is_directory() => {
                        found.insert(attr.ino);
                        places.extend(names(place, count));
                    }
                    Ok(Answer::Attr(attr)) => {
                        found.insert(attr.ino);
                        let file = self.open(&place, O_RDONLY).await?;
                        self.read(&file, Reading::Plain, 0, attr.size + 1).await?;
                        self.close(file).await?;
                    }
                    _ => return None,
                }
            }
        }
        Some(found.len() as u64)
    }

    async fn act(&mut self, activity: Activity) -> Option<()> {
        let (place, process) = (self.any_place(), &self.process);
        match activity {
            Activity::Stat => self.stat(&place).await.ok().map(drop),
            Activity::Access => {
                let rights = pick(&[READ, WRITE]);
                self.at(Call::Access(rights), &place, async |path| process.access(path, rights).await).await
            }
            Activity::Mkdir => {
                let call = Call::Mkdir(self.new_file(Kind::Directory));
                self.at(call, &place, async |path| process.mkdir(path, 0o777).await).await
            }
            Activity::Unlink => self.at(Call::Unlink, &place, async |path| process.unlink(path).await).await,
            Activity::Rmdir => self.at(Call::Rmdir, &place, async |path| process.rmdir(path).await).await,
            Activity::Link => {
                self.become_user(0);
                self.between(Call::Link, [&place, &self.any_place()], async |a, b| process.link(a, b).await)
                    .await
            }
            Activity::Rename => self.rename(&place).await,
            Activity::Publish => {
                let file = self.open(&place, O_WRONLY | O_CREAT | O_TRUNC).await?;
                self.write(&file).await;
                self.close(file).await?;
                self.rename(&place).await
            }
            Activity::Enter => {
                self.directory = self.open(&place, O_DIRECTORY).await;
                None
            }
            Activity::List => self.list().await,
            Activity::Chmod => {
                self.change(Change::Mode(pick(&[0o777, 0o777, 0o777, 0o755, 0o700, 0o577]))).await
            }
            Activity::Chown => self.change(Change::Owner(pick(&[0, 1, 2]))).await,
            Activity::Touch => self.change(Change::Modified(between(1..=1_000_000) as i64)).await,
            Activity::Truncate => self.change(Change::Size(pick(&[0, any_offset(), any_offset()]))).await,
            Activity::Open => self.open_another().await.map(drop),
            Activity::Close => {
                let file =
                    (!self.files.is_empty()).then(|| self.files.swap_remove(below(self.files.len())))?;
                self.close(file).await
            }
            Activity::Fstat | Activity::Fsync if self.directory.is_some() && one_in(3) => {
                self.act_on(activity, &self.directory.clone()?).await
            }
            Activity::Load | Activity::Store | Activity::Msync => self.use_mapping(activity).await,
            Activity::Munmap => self.unmap().await,
            _ => {
                let file = self.any_open(|file| activity.suits(file)).await?;
                self.act_on(activity, &file).await
            }
        }
    }

    async fn act_on(&self, activity: Activity, file: &File) -> Option<()> {
        let (process, offset, length) = (&self.process, any_offset(), any_length());
        match activity {
            Activity::Fstat => {
                self.on(Call::Stat, file, async { process.fstat(file).await.map(Answer::Attr) }).await
            }
            Activity::Fsync => self.on(Call::Fsync, file, done(process.fsync(file))).await,
            Activity::SeekEnd => {
                self.on(Call::SeekEnd, file, async { process.seek_end(file).await.map(Answer::Number) }).await
            }
            Activity::Read(how) if one_in(2) => self.read(file, how, 0, 2 * FILE_PAGES * PAGE).await,
            Activity::Read(how) => self.read(file, how, offset, length).await,
            Activity::Write => self.write(file).await,
            Activity::Allocate if one_in(2) => {
                self.on(
                    Call::Extend(offset + length),
                    file,
                    done(process.fallocate(file, 0, offset..offset + length)),
                )
                .await
            }
            Activity::Allocate => {
                let punch = process.fallocate(
                    file,
                    libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE,
                    offset..offset + length,
                );
                self.on(Call::Punch(offset, length), file, done(punch)).await
            }
            _ => unreachable!("{activity:?} needs no open file"),
        }
    }

    fn become_user(&self, uid: u32) {
        self.process.set_credentials(Credentials { uid, gid: 0 });
    }

    /// The process takes the file's serial as its group, by which the file is recognised.
    fn new_file(&self, kind: Kind) -> crate::model::Ident {
        let uid = self.process.credentials().uid;
        let ident = self.farm.syscalls.new_file(&self.farm, kind, self.plot, uid);
        self.process.set_credentials(Credentials { uid, gid: ident.serial });
        ident
    }

    fn commons(&self) -> impl Iterator<Item = Place> + use<'_> {
        self.farm.layout().commons.iter().map(|common| {
            let name =
                common.known.ident.serial.checked_sub(1).map(|number| (format!("common{number}"), None));
            Place { from: None, names: name.into_iter().collect() }
        })
    }

    fn any_directory(&self) -> Place {
        let place = match &self.directory {
            Some(directory) if one_in(3) => Place { from: Some(directory.clone()), names: Vec::new() },
            _ => dice::pick_any(self.commons()).expect("there is one"),
        };
        let depth = pick(self.workload().depths);
        (0..depth).fold(place, |place, _| place.join(self.plot, self.any_number()))
    }

    fn any_number(&self) -> u8 {
        below(self.farm.scenario.names_per_dir.into()) as u8
    }

    fn any_place(&self) -> Place {
        self.any_directory().join(self.plot, self.any_number())
    }

    async fn stat(&self, place: &Place) -> Result<Answer> {
        let names = place.spell();
        let stat = async {
            self.process.stat(Path { from: place.from.as_ref(), names: &names }).await.map(Answer::Attr)
        };
        self.call(Call::Stat, &[place], None, stat).await
    }

    /// Only root moves between directories, so that a refusal can be laid at one directory's door.
    async fn rename(&self, from: &Place) -> Option<()> {
        let (mut to, flags) =
            (self.any_place(), pick(&[0, 0, 0, libc::RENAME_NOREPLACE, libc::RENAME_EXCHANGE]));
        if one_in(2) || from.names.iter().rev().skip(1).any(|(_, number)| number.is_some()) {
            self.become_user(0);
        } else {
            to = Place { names: from.names[..from.names.len() - 1].to_vec(), ..from.clone() }
                .join(self.plot, self.any_number());
        }
        self.between(Call::Rename(flags), [from, &to], async |a, b| self.process.rename(a, b, flags).await)
            .await
    }

    async fn list(&self) -> Option<()> {
        let place = self.any_directory();
        let directory =
            if place.names.is_empty() { place.from? } else { self.open(&place, O_DIRECTORY).await? };
        let list = async {
            let (entries, prefix) = (self.process.list(&directory).await?, format!("{}.", self.plot));
            Ok(Answer::Names(
                entries.iter().filter_map(|entry| entry.name.strip_prefix(&prefix)?.parse().ok()).collect(),
            ))
        };
        self.on(Call::List, &directory, list).await
    }

    async fn change(&mut self, change: Change) -> Option<()> {
        let is_open = one_in(2);
        let file = match is_open {
            true => {
                Some(self.any_open(|file| file.is_writable() || !matches!(change, Change::Size(_))).await?)
            }
            false => None,
        };
        if let Change::Owner(_) = change {
            self.become_user(0);
        }
        let (call, process) = (Call::Change(change), &self.process);
        if let Some(file) = file {
            return self.on(call, &file, done(process.change_open(&file, change))).await;
        }
        let is_about_rights = matches!(change, Change::Mode(_) | Change::Owner(_));
        let place = Some(self.any_directory())
            .filter(|place| is_about_rights && !place.names.is_empty() && one_in(3));
        self.at(call, &place.unwrap_or_else(|| self.any_place()), async |path| {
            process.change(path, change).await
        })
        .await
    }

    async fn open(&self, place: &Place, flags: i32) -> Option<File> {
        let (made, names) = ((flags & O_CREAT != 0).then(|| self.new_file(Kind::Regular)), place.spell());
        let (mut opened, gone) = (None, dead_mappers::gone(&self.farm));
        let open = async {
            opened = Some(
                self.process.open(Path { from: place.from.as_ref(), names: &names }, flags, 0o777).await?,
            );
            Ok(Answer::Done)
        };
        self.call(Call::Open(flags, made), &[place], None, open).await.ok()?;
        opened.inspect(|file| self.settled.add(file, gone))
    }

    async fn open_another(&mut self) -> Option<File> {
        if self.files.len() == OPEN_FILES_MAX {
            let oldest = self.files.remove(0);
            self.close(oldest).await;
        }
        let flags = match pick(self.workload().open_modes) {
            O_RDONLY => pick(&[0, 0, 0, O_CREAT]),
            mode => {
                mode | pick(&[0, O_CREAT, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_CREAT | O_TRUNC, O_TRUNC])
            }
        };
        let file = self.open(&self.any_place(), flags).await.filter(|file| !file.is_directory())?;
        self.files.push(file.clone());
        if file.is_readable() && file.is_writable() {
            self.machine.mount.opened_to_store.borrow_mut().insert(self.machine.file_of(file.nodeid()));
        }
        Some(file)
    }

    async fn any_open(&mut self, suits: impl Fn(&File) -> bool) -> Option<File> {
        match dice::pick_any(self.files.iter().filter(|file| suits(file)).cloned()) {
            Some(file) => Some(file),
            None => self.open_another().await.filter(suits),
        }
    }

    async fn close(&self, file: File) -> Option<()> {
        self.on(Call::Close(file.is_writable()), &file, done(self.process.close(file.clone()))).await
    }

    async fn read(&self, file: &File, how: Reading, offset: u64, length: u64) -> Option<()> {
        let read = async {
            let bytes = match how {
                Reading::Plain => self.process.read(file, offset, length).await,
                Reading::Async => self.process.read_async(file, offset, length).await,
                Reading::Splice => self.process.splice(file, offset, length).await,
            };
            bytes.map(seen)
        };
        self.on(Call::Read(how, offset, length), file, read).await
    }

    async fn write(&self, file: &File) -> Option<()> {
        let (offset, noise) = (any_offset(), Noise::draw(any_length()));
        let call = if file.appends() { Call::Append(noise) } else { Call::Write(offset, noise) };
        self.on(call, file, async {
            self.process.write(file, offset, noise.bytes()).await.map(Answer::Number)
        })
        .await
    }

    async fn use_mapping(&mut self, activity: Activity) -> Option<()> {
        if self.mapping.is_none() {
            let suits = |file: &File| file.is_readable() && !file.appends();
            let (file, mut mapped) = (self.any_open(suits).await?, None);
            let mmap = async { self.process.mmap(&file).await.map(|mapping| mapped = Some(mapping)) };
            self.on(Call::Mmap, &file, done(mmap)).await?;
            self.mapping = mapped;
        }
        let (mapping, process) = (self.mapping.as_ref()?, &self.process);
        let (page, bus_error) = (between(0..=FILE_PAGES - 1) * PAGE, |BusError| Answer::BusError);
        match activity {
            Activity::Msync if mapping.file().is_writable() => {
                self.on(Call::Msync, mapping.file(), done(process.msync(mapping))).await
            }
            Activity::Store if mapping.file().is_writable() && !self.machine.has_stopped() => {
                let (offset, noise) = (page + 8 * between(0..=3), Noise::draw(8));
                let store = async {
                    Ok(process
                        .store(mapping, offset, noise.bytes())
                        .await
                        .map_or_else(bus_error, |()| Answer::Done))
                };
                self.on(Call::Store(offset, noise), mapping.file(), store).await
            }
            _ => {
                let offset = if one_in(2) { page } else { any_offset() };
                let load =
                    async { Ok(process.load(mapping, offset, SECTOR).await.map_or_else(bus_error, seen)) };
                self.on(Call::Load(offset), mapping.file(), load).await
            }
        }
    }

    async fn unmap(&mut self) -> Option<()> {
        let mapping = self.mapping.take()?;
        self.on(Call::Munmap, &mapping.file().clone(), async {
            self.process.munmap(mapping).await;
            Ok(Answer::Done)
        })
        .await
    }

    async fn at(&self, call: Call, place: &Place, make: impl AsyncFn(Path<'_>) -> Result<()>) -> Option<()> {
        let names = place.spell();
        self.call(call, &[place], None, done(make(Path { from: place.from.as_ref(), names: &names })))
            .await
            .ok()
            .map(drop)
    }

    async fn between(
        &self,
        call: Call,
        places: [&Place; 2],
        make: impl AsyncFn(Path<'_>, Path<'_>) -> Result<()>,
    ) -> Option<()> {
        let names = places.map(Place::spell);
        let [old, new] = [0, 1].map(|index| Path { from: places[index].from.as_ref(), names: &names[index] });
        self.call(call, &places, None, done(make(old, new))).await.ok().map(drop)
    }

    async fn on(&self, call: Call, file: &File, make: impl Future<Output = Result<Answer>>) -> Option<()> {
        self.call(call, &[], Some(file), make).await.ok().map(drop)
    }

    /// Makes a system call, and records it.
    async fn call(
        &self,
        call: Call,
        places: &[&Place],
        file: Option<&File>,
        make: impl Future<Output = Result<Answer>>,
    ) -> Result<Answer> {
        let (farm, machine, mount, process) = (&self.farm, &self.machine, &self.machine.mount, &self.process);
        let (began, had_lease, was_dead) = (farm.history.now(), mount.has_lease(), mount.has_ended());
        let start = |place: &Place| place.from.as_ref().map(|from| format!("node {}/", from.nodeid()));
        let paths =
            Vec::from_iter(places.iter().map(|place| start(place).unwrap_or_default() + &place.spell()));
        let (pid, uid, node) = (process.pid(), process.credentials().uid, file.map(File::nodeid));
        let is_being_undone =
            || node.is_some_and(|nodeid| Machine::is_being_undone(farm, machine.file_of(nodeid)));
        let follows_kill = is_being_undone();
        if let (Call::Load(..) | Call::Store(..) | Call::Read(Reading::Splice, ..), Some(nodeid)) =
            (&call, node)
        {
            mount.paged.borrow_mut().insert(machine.file_of(nodeid));
        }
        let sync = file
            .filter(|_| matches!(call, Call::Fsync | Call::Msync))
            .map(|file| (file, dead_mappers::gone(farm)));
        let under_way = (began.tick, format!("pid {pid} of user {uid}: {call:?} {paths:?} of node {node:?}"));
        tracing::debug!("mount {} calls, {}", mount.number, under_way.1);
        mount.calls_under_way.borrow_mut().insert(under_way.clone());
        let result = tokio::select! {
            biased;
            result = process.run(Box::pin(make)) => result,
            never = self.lie_in_wait(&call) => never,
        };
        mount.calls_under_way.borrow_mut().remove(&under_way);
        tracing::debug!("mount {} ends, {}: {result:?}", mount.number, under_way.1);
        sim::trace(result.as_ref().map_or_else(|errno| errno.raw_os_error() as u64, |_| 0));
        farm.calls.update(|calls| calls + 1);
        mount.fs().inspect(|fs| farm.note_burials(fs));

        let (ended, had_lease) = (farm.history.now(), had_lease && mount.has_lease());
        // `SIGBUS` is a mapping's only way to fail.
        let has_failed = matches!(result, Err(Errno::IO))
            || matches!(result, Ok(Answer::BusError)) && mount.is_fenced(farm);
        let may_lack_stores = match (sync, &result) {
            (Some((file, gone)), Err(Errno::IO)) => {
                let dead = dead_mappers::of(farm, machine.file_of(file.nodeid()), mount);
                self.settled.add_failure(file, gone, &dead)
            }
            (Some((file, gone)), Ok(_)) => {
                self.settled.add(file, gone);
                false
            }
            _ => false,
        };
        if has_failed && !may_lack_stores && !machine.has_stopped() {
            mount.give_time_to_stop(farm).await;
        }
        let trail = process.take_trail();
        let walk = |index: usize| {
            let names = places.get(index).map_or(&[][..], |place| &place.names);
            let steps =
                trail.paths[index].iter().zip(names).enumerate().map(|(depth, (step, (_, number)))| Step {
                    directory: machine.file_of(step.directory),
                    number: *number,
                    is_last: depth + 1 == names.len(),
                    found: match step.found {
                        Found::Unknown => None,
                        Found::Nothing => Some(None),
                        Found::Inode(nodeid) => Some(Some(machine.file_of(nodeid))),
                    },
                });
            steps.collect()
        };
        farm.syscalls.add(Record {
            mount: mount.number,
            uid,
            plot: self.plot,
            call,
            began,
            ended,
            walks: [walk(0), walk(1)],
            file: node.map(|nodeid| machine.file_of(nodeid)),
            is_relative: places.iter().any(|place| place.from.is_some()),
            sent_change: !was_dead && (trail.sent_change || places.is_empty()),
            is_unasked: !trail.sent_change,
            can_map: machine.has_writable_mappings.get() || file.is_some_and(|it| !it.is_writable()),
            had_lease,
            may_lack_stores,
            has_stopped: machine.has_stopped(),
            follows_kill: follows_kill || is_being_undone(),
            was_killed: machine.kernel.is_killed(pid),
            result: result.clone(),
        });
        result
    }
}

async fn done(call: impl Future<Output = Result<()>>) -> Result<Answer> {
    call.await.map(|()| Answer::Done)
}

fn seen(bytes: Vec<u8>) -> Answer {
    Answer::Bytes(Seen(bytes.into()))
}

fn any_offset() -> u64 {
    between(0..=FILE_PAGES - 1) * PAGE + pick(&[0, 0, 1, 1, 2, 7]) * SECTOR
}

fn any_length() -> u64 {
    pick(&[1, 1, 2, 8, 9]) * SECTOR
}
