//! A file system in memory that records every request. It is as careless as the protocol allows: its timeouts, its
//! flags for open files and its occasional errors are drawn from the seed.

use std::collections::BTreeMap;

use allmend_kernel_model::Change;
use allmend_kernel_model::wire::*;
use libc::{EACCES, EEXIST, EINVAL, EIO, ENODATA, ENOENT, ENOSYS, ENOTEMPTY, ESTALE, S_IFDIR, S_IFREG};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::program::{Call, Elsewhere, Notification, Program, Step, Trace, show_bytes};

type Reply = Result<Vec<u8>, i32>;
type Name = (u64, String);

/// The flags of `open` that are compared.
const OPEN_FLAGS: u32 =
    (libc::O_ACCMODE | libc::O_APPEND | libc::O_CREAT | libc::O_EXCL | libc::O_TRUNC) as u32;

pub struct Server {
    pub trace: Trace,
    /// How many requests are answered before one is held.
    holds_after: Option<usize>,
    next_holds_after: Option<usize>,
    held: Option<Vec<u8>>,
    /// False during a page fault, which the real kernel's copying routines would repeat.
    may_fail: bool,
    features: u64,
    random: StdRng,
    files: Vec<(Attr, Vec<u8>)>,
    names: BTreeMap<Name, u64>,
    last_handle: u64,
    clock: i64,
}

fn take<T: FromBytes>(arguments: &mut &[u8]) -> T {
    let (value, rest) = T::read_from_prefix(arguments).unwrap();
    *arguments = rest;
    value
}

fn take_name(arguments: &mut &[u8]) -> String {
    let name = arguments.split_off(..=arguments.iter().position(|byte| *byte == 0).unwrap()).unwrap();
    String::from_utf8(name[..name.len() - 1].to_vec()).unwrap()
}

fn bytes(value: impl IntoBytes + Immutable) -> Reply {
    Ok(value.as_bytes().to_vec())
}

fn message(unique: u64, error: i32, payload: &[u8], unreadable: usize) -> Vec<u8> {
    let len = (size_of::<OutHeader>() + payload.len() + unreadable) as u32;
    [OutHeader { len, error, unique }.as_bytes(), payload].concat()
}

impl Server {
    pub fn new(program: &Program) -> Self {
        let mut server = Self {
            trace: Trace::default(),
            holds_after: None,
            next_holds_after: None,
            held: None,
            may_fail: true,
            features: program.mount.features,
            random: StdRng::seed_from_u64(program.seed),
            files: vec![
                Default::default(),
                (Attr { ino: ROOT, mode: S_IFDIR | 0o777, ..Attr::default() }, Vec::new()),
            ],
            names: BTreeMap::new(),
            last_handle: 0,
            clock: 1000,
        };
        let file = server.make((ROOT, "a".into()), S_IFREG | 0o666, 1).unwrap();
        server.write(file, 0, &[7; 9000]);
        let directory = server.make((ROOT, "d".into()), S_IFDIR | 0o777, 1).unwrap();
        server.make((directory, "a".into()), S_IFREG | 0o666, 2).unwrap();
        server
    }

    /// Starts a step's trace, and does the server's part in it. Returns the reply that it releases, if any.
    pub fn begin(&mut self, step: &Step) -> Option<Vec<u8>> {
        self.trace = Trace::default();
        match *step {
            Step::Call(_, _, call) => self.may_fail = !matches!(call, Call::Load(_) | Call::Store(..)),
            Step::Elsewhere(change) => _ = self.change_elsewhere(change),
            Step::Notify(_) | Step::Release => self.may_fail = false,
            Step::Hold(after) => self.next_holds_after = Some(after),
        }
        self.holds_after = self.next_holds_after.take_if(|_| !matches!(step, Step::Hold(_)));
        self.held.take_if(|_| matches!(step, Step::Release))
    }

    /// The step's trace so far, when so many calls and notifications have not ended.
    pub fn snapshot(&self, running: usize) -> Trace {
        Trace { waiting: running.saturating_sub(self.held.iter().len()), ..self.trace.clone() }
    }

    /// Returns the reply, unless there is none or it is held.
    pub fn serve(&mut self, mut request: &[u8]) -> Option<Vec<u8>> {
        let header: InHeader = take(&mut request);
        let reply = match Opcode::from_number(header.opcode) {
            Some(Opcode::Forget) => return self.forget(&[[header.nodeid, take(&mut request)]]),
            Some(Opcode::BatchForget) => {
                return self.forget(&Vec::from_iter(request[8..].chunks(16).map(|mut one| take(&mut one))));
            }
            Some(Opcode::Release | Opcode::Releasedir) => {
                self.trace.releases.push(take::<ReleaseIn>(&mut request).fh);
                self.trace.releases.sort();
                return Some(message(header.unique, 0, &[], 0));
            }
            Some(Opcode::Init) => {
                return Some(message(header.unique, 0, self.agree(take(&mut request)).as_bytes(), 0));
            }
            Some(opcode) => {
                let line =
                    format!("{opcode:?} of {} by {}{}", header.nodeid, header.uid, describe(opcode, request));
                let fails = opcode != Opcode::Getxattr && self.random.random_ratio(1, 25) && self.may_fail;
                let reply = if fails {
                    Err(self.pick(&[ESTALE, ESTALE, EIO, EACCES]))
                } else {
                    self.answer(opcode, header, request)
                };
                self.trace.requests.push(format!("{line}: {}", show_reply(opcode, &reply)));
                reply
            }
            None => {
                self.trace.requests.push(format!("opcode {}", header.opcode));
                Err(ENOSYS)
            }
        };
        let reply = message(
            header.unique,
            reply.as_ref().map_or_else(|errno| -errno, |_| 0),
            &reply.unwrap_or_default(),
            0,
        );
        if self.holds_after == Some(0) {
            (self.holds_after, self.held) = (None, Some(reply));
            return None;
        }
        self.holds_after = self.holds_after.map(|count| count - 1);
        Some(reply)
    }

    fn forget(&mut self, forgets: &[[u64; 2]]) -> Option<Vec<u8>> {
        forgets.iter().for_each(|[nodeid, count]| *self.trace.forgets.entry(*nodeid).or_default() += count);
        None
    }

    /// There is no read-ahead, whose reach the model leaves to its seed.
    fn agree(&self, [major, minor, _, flags]: [u32; 4]) -> InitOut {
        let flags2 = if u64::from(flags) & init::INIT_EXT != 0 { (self.features >> 32) as u32 } else { 0 };
        let flags = flags & self.features as u32;
        InitOut { major, minor, flags, flags2, max_background: 64, max_write: 1 << 16, ..InitOut::default() }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.random_range(0..choices.len())]
    }

    fn answer(
        &mut self,
        opcode: Opcode,
        InHeader { nodeid, uid, .. }: InHeader,
        mut arguments: &[u8],
    ) -> Reply {
        let arguments = &mut arguments;
        match opcode {
            Opcode::Lookup => match self.names.get(&(nodeid, take_name(arguments))).copied() {
                Some(found) => bytes(self.entry(found)),
                None if self.pick(&[true, false]) => Err(ENOENT),
                None => bytes(self.entry(0)),
            },
            Opcode::Getattr => self.attributes(nodeid),
            Opcode::Setattr => {
                let SetattrIn { valid, size, mtime, mode, uid, .. } = take(arguments);
                let changes = [
                    (fattr::SIZE, Change::Size(size)),
                    (fattr::MTIME, Change::Modified(mtime)),
                    (fattr::MODE, Change::Mode(mode)),
                    (fattr::UID, Change::Owner(uid)),
                ];
                changes.into_iter().filter(|it| valid & it.0 != 0).for_each(|it| self.change(nodeid, it.1));
                self.attributes(nodeid)
            }
            Opcode::Mkdir => {
                let [mode, _]: [u32; 2] = take(arguments);
                self.make((nodeid, take_name(arguments)), S_IFDIR | mode, uid)
                    .and_then(|made| bytes(self.entry(made)))
            }
            Opcode::Create => {
                let CreateIn { mode, .. } = take(arguments);
                let made = self.make((nodeid, take_name(arguments)), mode, uid)?;
                bytes(CreateOut { entry: self.entry(made), open: self.open(&[0, fopen::DIRECT_IO]) })
            }
            Opcode::Link => {
                let file = take(arguments);
                self.link((nodeid, take_name(arguments)), file).and_then(|()| bytes(self.entry(file)))
            }
            Opcode::Unlink | Opcode::Rmdir => {
                self.remove(&(nodeid, take_name(arguments))).map(|()| Vec::new())
            }
            Opcode::Rename | Opcode::Rename2 => {
                let to: u64 = take(arguments);
                let [flags, _] = if opcode == Opcode::Rename2 { take(arguments) } else { [0u32; 2] };
                self.rename((nodeid, take_name(arguments)), (to, take_name(arguments)), flags)
                    .map(|()| Vec::new())
            }
            Opcode::Open => {
                if take::<OpenIn>(arguments).flags & libc::O_TRUNC as u32 != 0 {
                    self.change(nodeid, Change::Size(0));
                }
                bytes(self.open(&[0, 0, fopen::DIRECT_IO, fopen::NOFLUSH]))
            }
            Opcode::Opendir => bytes(self.open(&[0, fopen::CACHE_DIR, fopen::CACHE_DIR])),
            Opcode::Read => {
                let IoIn { offset, size, .. } = take(arguments);
                Ok(self.files[nodeid as usize]
                    .1
                    .iter()
                    .skip(offset as usize)
                    .take(size as usize)
                    .copied()
                    .collect())
            }
            Opcode::Write => {
                let IoIn { offset, size, .. } = take(arguments);
                self.write(nodeid, offset, arguments);
                bytes(WriteOut { size, padding: 0 })
            }
            Opcode::Fallocate => {
                let FallocateIn { offset, length, mode, .. } = take(arguments);
                let data = &mut self.files[nodeid as usize].1;
                match mode {
                    0 => data.resize(data.len().max((offset + length) as usize), 0),
                    _ => {
                        data.iter_mut().skip(offset as usize).take(length as usize).for_each(|byte| *byte = 0)
                    }
                }
                Ok(Vec::new())
            }
            Opcode::Readdir => Ok(self.list(nodeid, take::<IoIn>(arguments).offset)),
            Opcode::Getxattr => Err(ENODATA),
            _ => Ok(Vec::new()),
        }
    }

    fn timeout(&mut self) -> u64 {
        self.pick(&[0, 3600, 3600])
    }

    fn attr(&self, nodeid: u64) -> Attr {
        let (attr, data) = &self.files[nodeid as usize];
        let links = self.names.values().filter(|file| **file == nodeid).count() as u32;
        Attr { size: data.len() as u64, nlink: links + u32::from(nodeid == ROOT), ..*attr }
    }

    fn attributes(&mut self, nodeid: u64) -> Reply {
        bytes(AttrOut { attr_valid: self.timeout(), attr: self.attr(nodeid), ..AttrOut::default() })
    }

    fn entry(&mut self, nodeid: u64) -> EntryOut {
        let (entry_valid, attr_valid) = (self.timeout(), self.timeout());
        EntryOut { nodeid, entry_valid, attr_valid, attr: self.attr(nodeid), ..EntryOut::default() }
    }

    fn open(&mut self, flags: &[u32]) -> OpenOut {
        self.last_handle += 1;
        let open_flags = self.pick(flags) | self.pick(&[0, fopen::KEEP_CACHE, fopen::KEEP_CACHE]);
        OpenOut { fh: self.last_handle, open_flags, padding: 0 }
    }

    fn list(&self, directory: u64, after: u64) -> Vec<u8> {
        let mut reply = Vec::new();
        for ((_, name), ino) in self.names.iter().filter(|((parent, _), _)| *parent == directory) {
            let letter = name.as_bytes()[0];
            if u64::from(letter) > after {
                reply.extend(Dirent { ino: *ino, off: letter.into(), namelen: 1, kind: 0 }.as_bytes());
                reply.extend([letter, 0, 0, 0, 0, 0, 0, 0]);
            }
        }
        reply
    }

    /// Half of the changes leave the time as it was.
    fn stamp(&mut self, nodeid: u64) {
        self.clock += 1;
        if self.clock % 2 == 0 {
            self.files[nodeid as usize].0.mtime = self.clock;
        }
    }

    fn write(&mut self, nodeid: u64, offset: u64, written: &[u8]) {
        let (data, end) = (&mut self.files[nodeid as usize].1, offset as usize + written.len());
        data.resize(data.len().max(end), 0);
        data[offset as usize..end].copy_from_slice(written);
        self.stamp(nodeid);
    }

    fn change(&mut self, nodeid: u64, change: Change) {
        let (attr, data) = &mut self.files[nodeid as usize];
        match change {
            Change::Mode(mode) => attr.mode = attr.mode & libc::S_IFMT | mode & 0o7777,
            Change::Owner(uid) => attr.uid = uid,
            Change::Modified(seconds) => attr.mtime = seconds,
            Change::Size(size) => data.resize(size as usize, 0),
        }
    }

    fn make(&mut self, name: Name, mode: u32, uid: u32) -> Result<u64, i32> {
        let ino = self.files.len() as u64;
        self.link(name, ino)?;
        self.files.push((Attr { ino, mode, uid, gid: 11, ..Attr::default() }, Vec::new()));
        Ok(ino)
    }

    fn link(&mut self, name: Name, file: u64) -> Result<(), i32> {
        if self.names.contains_key(&name) {
            return Err(EEXIST);
        }
        self.stamp(name.0);
        self.names.insert(name, file);
        Ok(())
    }

    fn remove(&mut self, name: &Name) -> Result<(), i32> {
        let file = *self.names.get(name).ok_or(ENOENT)?;
        if self.names.keys().any(|(parent, _)| *parent == file) {
            return Err(ENOTEMPTY);
        }
        self.stamp(name.0);
        self.names.remove(name);
        Ok(())
    }

    fn rename(&mut self, from: Name, to: Name, flags: u32) -> Result<(), i32> {
        let (file, other) = (*self.names.get(&from).ok_or(ENOENT)?, self.names.get(&to).copied());
        if file == to.0 || other == Some(from.0) {
            return Err(EINVAL);
        }
        if other.is_some() && flags != libc::RENAME_EXCHANGE {
            self.remove(&to)?;
        }
        self.names.remove(&from);
        self.names
            .extend(other.filter(|_| flags == libc::RENAME_EXCHANGE).map(|other| (from.clone(), other)));
        [from.0, to.0].into_iter().for_each(|directory| self.stamp(directory));
        self.names.insert(to, file);
        Ok(())
    }

    fn name(&self, path: &str) -> Option<Name> {
        let Some((parent, name)) = path.split_once('/') else { return Some((ROOT, path.into())) };
        self.file(parent)
            .filter(|parent| self.attr(*parent).is_directory())
            .map(|parent| (parent, name.into()))
    }

    fn file(&self, path: &str) -> Option<u64> {
        self.names.get(&self.name(path)?).copied()
    }

    fn change_elsewhere(&mut self, change: Elsewhere) -> Option<()> {
        match change {
            Elsewhere::Write(path, offset, length, byte) => {
                self.write(self.file(path)?, offset, &vec![byte; length as usize])
            }
            Elsewhere::Change(path, change) => self.change(self.file(path)?, change),
            Elsewhere::Create(path) => _ = self.make(self.name(path)?, S_IFREG | 0o666, 2),
            Elsewhere::Remove(path) => _ = self.remove(&self.name(path)?),
            Elsewhere::Rename(from, to) => _ = self.rename(self.name(from)?, self.name(to)?, 0),
        }
        Some(())
    }

    /// The message, and how many unreadable bytes follow it.
    pub fn encode(&self, notification: Notification) -> Option<(Vec<u8>, usize)> {
        let regular = |path| self.file(path).filter(|file| !self.attr(*file).is_directory());
        let store = |nodeid, offset, size| StoreOut { nodeid, offset, size, padding: 0 }.as_bytes().to_vec();
        let (code, payload) = match notification {
            Notification::Inode(path, off, len) => {
                (notify::INVAL_INODE, InvalInodeOut { ino: self.file(path)?, off, len }.as_bytes().to_vec())
            }
            Notification::Entry(path, flags) => {
                let (parent, name) = self.name(path)?;
                let head = InvalEntryOut { parent, namelen: 1, flags };
                (notify::INVAL_ENTRY, [head.as_bytes(), name.as_bytes(), &[0]].concat())
            }
            Notification::Store(path, offset, size) => {
                (notify::STORE, [store(regular(path)?, offset, size), vec![9; size as usize]].concat())
            }
            Notification::RaiseSize(path, size) => (notify::STORE, store(regular(path)?, size - 1, 1)),
            Notification::Prune(path) => (notify::PRUNE, [1, 0, self.file(path)?].as_bytes().to_vec()),
            Notification::Epoch => (notify::INC_EPOCH, Vec::new()),
        };
        let unreadable = usize::from(matches!(notification, Notification::RaiseSize(..)));
        Some((message(0, code, &payload, unreadable), unreadable))
    }
}

/// The arguments of a request, but for lock owners, which the kernel scrambles.
fn describe(opcode: Opcode, mut arguments: &[u8]) -> String {
    let arguments = &mut arguments;
    let head = match opcode {
        Opcode::Setattr => {
            let SetattrIn { valid, fh, size, mtime, mode, uid, .. } = take(arguments);
            format!(", valid {valid:#x} fh {fh} size {size} mtime {mtime} mode {mode:o} uid {uid}")
        }
        Opcode::Open | Opcode::Opendir => {
            let OpenIn { flags, open_flags } = take(arguments);
            format!(", flags {:o} {open_flags}", flags & OPEN_FLAGS)
        }
        Opcode::Create => {
            let CreateIn { flags, mode, open_flags, .. } = take(arguments);
            format!(", flags {:o} {open_flags} mode {mode:o}", flags & OPEN_FLAGS)
        }
        Opcode::Readdir => format!(", after {}", take::<IoIn>(arguments).offset),
        Opcode::Read | Opcode::Write => {
            let IoIn { fh, offset, size, io_flags, flags, .. } = take(arguments);
            let data = show_bytes(std::mem::take(arguments).to_vec());
            format!(", fh {fh} {offset}+{size} flags {io_flags} {:o} {data}", flags & OPEN_FLAGS)
        }
        Opcode::Flush => format!(", fh {}", take::<FlushIn>(arguments).fh),
        _ => String::new(),
    };
    format!("{head} {}", arguments.escape_ascii().to_string().replace("\\x00", "."))
}

fn show_reply(opcode: Opcode, reply: &Reply) -> String {
    let entry = |EntryOut { nodeid, entry_valid, attr_valid, attr, .. }| {
        format!("node {nodeid} for {entry_valid}, size {} for {attr_valid}", attr.size)
    };
    match (opcode, reply.as_deref()) {
        (_, Err(errno)) => format!("error {errno}"),
        (Opcode::Lookup | Opcode::Mkdir | Opcode::Link, Ok(mut reply)) => entry(take(&mut reply)),
        (Opcode::Create, Ok(mut reply)) => {
            format!("{}, {:?}", entry(take(&mut reply)), take::<OpenOut>(&mut reply))
        }
        (Opcode::Open | Opcode::Opendir, Ok(mut reply)) => format!("{:?}", take::<OpenOut>(&mut reply)),
        (Opcode::Getattr | Opcode::Setattr, Ok(mut reply)) => {
            let AttrOut { attr_valid, attr, .. } = take(&mut reply);
            format!("size {} mtime {} for {attr_valid}", attr.size, attr.mtime)
        }
        (_, Ok(reply)) => format!("{} bytes", reply.len()),
    }
}
