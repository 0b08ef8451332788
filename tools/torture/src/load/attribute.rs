//! Shared files of which only an attribute changes: the modification time, the owner or an extended attribute.
//!
//! Each change sets the attribute to its own stamp, so each read says which change it saw.

use std::fs::File;
use std::io;

use rustix::fs::{AtFlags, OFlags, Stat, Uid, XattrFlags};

use super::client::{Client, Step};
use super::posix::{stat_at, times};
use crate::history::{Answer, Call, Chore, Object, Stamp, Via};

const XATTR: &str = "user.stamp";

#[derive(Clone, Copy, PartialEq)]
enum Attribute {
    Mtime,
    Owner,
    Extended,
}

impl Attribute {
    fn of(index: u32) -> Self {
        [Self::Mtime, Self::Extended, Self::Owner, Self::Mtime][index as usize % 4]
    }

    fn in_stat(self, stat: Stat) -> Answer {
        Answer::Value(if self == Self::Owner { stat.st_uid } else { stat.st_mtime as Stamp })
    }

    fn get(self, file: &File) -> io::Result<Answer> {
        if self != Self::Extended {
            return Ok(self.in_stat(rustix::fs::fstat(file)?));
        }
        let mut value = [0; size_of::<Stamp>()];
        rustix::fs::fgetxattr(file, XATTR, &mut value)?;
        Ok(Answer::Value(Stamp::from_le_bytes(value)))
    }
}

fn path(index: u32) -> String {
    format!("files/attribute.{index}")
}

impl Client {
    pub fn make_attribute(&mut self, index: u32) -> Step {
        let file = self.open(&path(index), OFlags::WRONLY | OFlags::CREATE)?;
        self.close(file)?;
        self.set_attribute(index)
    }

    pub fn set_attribute(&mut self, index: u32) -> Step {
        let (stamp, path, root) = (self.load.stamp(), path(index), self.root.clone());
        let file = self.held(&path)?;
        self.call(Object::Attribute(index), Call::Set(stamp), || {
            match Attribute::of(index) {
                Attribute::Mtime => rustix::fs::utimensat(&root, &path, &times(stamp), AtFlags::empty()),
                Attribute::Owner => rustix::fs::fchown(&file, Some(Uid::from_raw(stamp)), None),
                Attribute::Extended => {
                    rustix::fs::fsetxattr(&file, XATTR, &stamp.to_le_bytes(), XattrFlags::empty())
                }
            }?;
            Ok(Answer::Done)
        })?;
        if stamp.is_multiple_of(4) {
            self.chore(Chore::Sync, || file.sync_all())?;
            self.confirm();
        }
        Ok(())
    }

    pub fn read_attribute(&mut self, index: u32, way: u32) -> Step {
        let (attribute, path, root) = (Attribute::of(index), path(index), self.root.clone());
        let by_name = attribute != Attribute::Extended && !way.is_multiple_of(4);
        let held = if by_name { None } else { Some(self.held(&path)?) };
        let get = || match held {
            Some(file) => attribute.get(&file),
            None => Ok(attribute.in_stat(stat_at(&root, &path)?)),
        };
        self.call(Object::Attribute(index), Call::Get(Via::Stat), get).map(drop)
    }
}
