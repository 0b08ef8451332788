//! What those changes do on a local disk, as far as the trials go.

use std::collections::BTreeMap;

use allmend_kernel_model::{Change, Result};
use libc::{S_IFDIR, S_IFIFO, S_IFLNK, S_IFMT, S_IFREG};
use rustix::io::Errno;

use super::call::{Call, Look, View, runs_of};

/// `FS_IMMUTABLE_FL` and `FS_APPEND_FL`.
pub const IMMUTABLE: u32 = 0x10;
#[allow(missing_docs, reason = "see above")]
pub const APPEND_ONLY: u32 = 0x20;

#[derive(Clone, Default)]
pub(super) struct Local {
    /// The index of each path's file.
    names: BTreeMap<String, usize>,
    files: Vec<(Look, Vec<u8>)>,
}

impl Local {
    pub fn view(&self) -> View {
        let look = |(name, index): (&String, &usize)| {
            let (look, bytes) = &self.files[*index];
            let names = self.names.values().filter(|it| *it == index).count() as u32;
            let links = if look.mode & S_IFMT == S_IFDIR { 0 } else { names };
            (name.clone(), Look { links, contents: runs_of(bytes), ..look.clone() })
        };
        self.names.iter().map(look).collect()
    }

    fn find(&self, name: &str) -> Result<usize> {
        self.names.get(name).copied().ok_or(Errno::NOENT)
    }

    /// A file that has none of the flags which are `forbidding`.
    fn file(&mut self, name: &str, forbidding: u32) -> Result<&mut (Look, Vec<u8>)> {
        let index = self.find(name)?;
        Some(&mut self.files[index]).filter(|(look, _)| look.flags & forbidding == 0).ok_or(Errno::PERM)
    }

    fn look(&mut self, name: &str) -> Result<&mut Look> {
        Ok(&mut self.file(name, IMMUTABLE | APPEND_ONLY)?.0)
    }

    fn contents(&mut self, name: &str, forbidding: u32) -> Result<&mut Vec<u8>> {
        let (look, bytes) = self.file(name, IMMUTABLE | forbidding)?;
        look.modified = None;
        Ok(bytes)
    }

    fn add_name(&mut self, name: &str, index: usize) -> Result<()> {
        if self.find(name).is_ok() {
            return Err(Errno::EXIST);
        }
        self.names.insert(name.into(), index);
        Ok(())
    }

    fn add(&mut self, name: &str, mode: u32) -> Result<()> {
        self.files.push((Look { mode, ..Look::default() }, Vec::new()));
        self.add_name(name, self.files.len() - 1)
    }

    /// Takes out `name` and all below it, each with the rest of its path.
    fn take(&mut self, name: &str) -> Vec<(String, usize)> {
        let is_below = |path: &String, _: &mut usize| path == name || path.starts_with(&format!("{name}/"));
        self.names.extract_if(.., is_below).map(|(path, index)| (path[name.len()..].into(), index)).collect()
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        self.look(name)?;
        if self.names.keys().any(|path| path.starts_with(&format!("{name}/"))) {
            return Err(Errno::NOTEMPTY);
        }
        self.take(name);
        Ok(())
    }

    fn rename(&mut self, old: &str, new: &str, how: u32) -> Result<()> {
        self.look(old)?;
        match (self.find(new), how) {
            (Ok(_), libc::RENAME_NOREPLACE) => return Err(Errno::EXIST),
            (Err(errno), libc::RENAME_EXCHANGE) => return Err(errno),
            (Ok(_), 0) => self.remove(new)?,
            _ => {}
        }
        for (name, tree) in [(new, self.take(old)), (old, self.take(new))] {
            self.names.extend(tree.into_iter().map(|(rest, index)| (format!("{name}{rest}"), index)));
        }
        Ok(())
    }

    fn put(&mut self, name: &str, offset: u64, data: &[u8]) -> Result<()> {
        let (bytes, start) = (self.contents(name, APPEND_ONLY)?, offset as usize);
        bytes.resize(bytes.len().max(start + data.len()), 0);
        bytes[start..][..data.len()].copy_from_slice(data);
        Ok(())
    }

    pub fn make(&mut self, call: Call) -> Result<()> {
        match call {
            Call::Mkdir(name) => self.add(name, S_IFDIR | 0o755)?,
            Call::Mkfifo(name) => self.add(name, S_IFIFO | 0o644)?,
            Call::Symlink(name) => self.add(name, S_IFLNK | 0o777)?,
            Call::Create(name, flags) => match self.add(name, S_IFREG | 0o644) {
                Err(_) if flags & libc::O_TRUNC != 0 => self.contents(name, APPEND_ONLY)?.clear(),
                Err(errno) if flags & libc::O_EXCL != 0 => return Err(errno),
                _ => {}
            },
            Call::Link(old, new) => self.add_name(new, self.find(old)?)?,
            Call::Unlink(name) | Call::Rmdir(name) => self.remove(name)?,
            Call::Rename(old, new, how) => self.rename(old, new, how)?,
            Call::Set(name, Change::Mode(bits)) => {
                let look = self.look(name)?;
                look.mode = look.mode & S_IFMT | bits;
            }
            Call::Set(name, Change::Owner(uid)) => self.look(name)?.uid = uid,
            Call::Set(name, Change::Modified(seconds)) => self.look(name)?.modified = Some(seconds),
            Call::Set(name, Change::Size(size)) => self.contents(name, APPEND_ONLY)?.resize(size as usize, 0),
            Call::Write(name, bytes, value) => {
                _ = self.add(name, S_IFREG | 0o644);
                self.put(name, bytes.start, &vec![value; (bytes.end - bytes.start) as usize])?;
            }
            Call::Append(name, length, value) => self.contents(name, 0)?.extend(vec![value; length as usize]),
            Call::Allocate(name, mode, range) => {
                let (bytes, [start, end]) =
                    (self.contents(name, APPEND_ONLY)?, [range.start, range.end].map(|it| it as usize));
                match mode {
                    0 => bytes.resize(bytes.len().max(end), 0),
                    libc::FALLOC_FL_KEEP_SIZE => {}
                    _ => bytes.iter_mut().take(end).skip(start).for_each(|byte| *byte = 0),
                }
            }
            Call::Copy(from, to, length) => {
                let data = self.file(from, 0)?.1[..length as usize].to_vec();
                self.put(to, 0, &data)?;
            }
            Call::SetXattr(name, value, how) => match (&mut self.look(name)?.attribute, how) {
                (Some(_), libc::XATTR_CREATE) => return Err(Errno::EXIST),
                (None, libc::XATTR_REPLACE) => return Err(Errno::NODATA),
                (attribute, _) => *attribute = Some(value),
            },
            Call::RemoveXattr(name) => _ = self.look(name)?.attribute.take().ok_or(Errno::NODATA)?,
            Call::Chattr(name, flags) => self.file(name, 0)?.0.flags = flags,
        }
        Ok(())
    }
}
