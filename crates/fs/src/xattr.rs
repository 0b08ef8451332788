//! Extended attributes, which live in the file's tree beside its contents.

use std::borrow::Cow;
use std::ops::{ControlFlow, RangeInclusive};

use allmend_cluster::Channel;
use allmend_format::item::{NAME_BYTES_MAX, XATTR_BYTES_MAX, XATTR_PLACE_KEYS, XATTRS, xattr_keys};
use allmend_format::quota::Amount;
use allmend_format::{BLOCK_BYTES, FileId};

use serde::{Deserialize, Serialize};

use crate::data::{Consulted, Inquiry};
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Shared, now};
use crate::silent::restart_if_void;
use crate::space::Reservation;
use crate::{Caller, Error, Fs, Permissions, READ, Result, Root, SetXattr, WRITE, acl};

pub(crate) const CAPABILITIES: &[u8] = b"security.capability";

/// Linux passes on no longer a list of names than this (`XATTR_LIST_MAX`).
const LIST_BYTES_MAX: usize = 64 << 10;

/// The file's permissions protect these. The kernel itself asks for a capability in the other namespaces.
const USER_PREFIX: &[u8] = b"user.";

#[derive(Serialize, Deserialize)]
pub(crate) struct GetXattr<'a> {
    name: Cow<'a, [u8]>,
}

impl Inquiry for GetXattr<'_> {
    const CHANNEL: Channel = Channel::Xattr;
    type Answer = (Option<Vec<u8>>, Permissions);

    async fn answer(&self, fs: &Fs, file: &Shared) -> Result<Self::Answer> {
        Ok((Tree::of(fs, file).xattr(&self.name).await?, file.permissions(fs).await?))
    }
}

/// Asks a file's mapper for the names of its attributes.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListXattrs;

impl Inquiry for ListXattrs {
    const CHANNEL: Channel = Channel::XattrNames;
    type Answer = Vec<Vec<u8>>;

    async fn answer(&self, fs: &Fs, file: &Shared) -> Result<Self::Answer> {
        let (mut names, mut bytes) = (Vec::new(), 0);
        let collect = |_, name: &[u8]| {
            bytes += name.len() + 1;
            names.push(name.to_vec());
            Ok(if bytes > LIST_BYTES_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        };
        match Tree::of(fs, file).scan_every(XATTR_PLACE_KEYS, XATTRS, collect).await? {
            Some(()) => Err(Error::TooManyAttributes),
            None => Ok(names),
        }
    }
}

impl Fs {
    /// The value of the attribute `name` of `file`.
    #[allmend_env::boxed]
    pub async fn getxattr(&self, file: FileId, name: &[u8]) -> Result<Vec<u8>> {
        self.getxattr_for(file, name, &Root).await
    }

    /// [`Fs::getxattr`], for `caller`.
    #[allmend_env::boxed]
    pub async fn getxattr_for(&self, file: FileId, name: &[u8], caller: &dyn Caller) -> Result<Vec<u8>> {
        if name == acl::ACCESS {
            return self.permissions(file).await?.acl.map(Vec::from).ok_or(Error::NoAttribute);
        }
        let question = GetXattr { name: name.into() };
        let ((value, permissions), _) = self.answer(file, &question).await?;
        if name.starts_with(USER_PREFIX) {
            permissions.check(caller, READ)?;
        }
        value.ok_or(Error::NoAttribute)
    }

    /// The names of the attributes of `file`.
    #[allmend_env::boxed]
    pub async fn listxattr(&self, file: FileId) -> Result<Vec<Vec<u8>>> {
        let list = async || match file.is_directory() {
            true => ListXattrs.answer(self, &self.shared(file).await?).await,
            false => Ok(self.answer(file, &ListXattrs).await?.0),
        };
        restart_if_void(list).await
    }

    /// The permissions of a `file` that is no directory.
    pub(crate) async fn permissions_of_file(&self, file: FileId) -> Result<Permissions> {
        restart_if_void(async || {
            match self.consult_mapper(file, &GetXattr { name: acl::ACCESS.into() }).await? {
                Consulted::Here(locked) => locked.permissions(self).await,
                Consulted::There((_, permissions)) => Ok(permissions),
            }
        })
        .await
    }

    /// Sets the attribute `name` of `file`. An access ACL also sets the permissions.
    #[allmend_env::boxed]
    pub async fn setxattr(&self, file: FileId, name: &[u8], value: &[u8], rule: SetXattr) -> Result<()> {
        self.setxattr_for(file, name, value, rule, &Root).await
    }

    /// [`Fs::setxattr`], for `caller`.
    #[allmend_env::boxed]
    pub async fn setxattr_for(
        &self,
        file: FileId,
        name: &[u8],
        value: &[u8],
        rule: SetXattr,
        caller: &dyn Caller,
    ) -> Result<()> {
        if name.is_empty() || name.len() > NAME_BYTES_MAX || value.len() > XATTR_BYTES_MAX {
            return Err(Error::Invalid);
        }
        self.change_xattr(file, name, caller, async |edit, old| {
            match (edit.remove_xattr(name).await?, rule) {
                (true, SetXattr::Create) => return Err(Error::Exists),
                (false, SetXattr::Replace) => return Err(Error::NoAttribute),
                _ => {}
            }
            // The attribute may need blocks. Without this, attributes alone could fill the volume.
            edit.charge(Amount::of_blocks(
                value.len() as u64 / BLOCK_BYTES as u64
                    + u64::from(!matches!(name, acl::ACCESS | acl::DEFAULT)),
            ))?;
            match name {
                acl::ACCESS => {
                    if old.mode & libc::S_ISGID != 0 && !old.may_keep_set_gid(caller) {
                        edit.set_permissions(old.mode & !libc::S_ISGID);
                    }
                    edit.set_access_acl(value).await
                }
                acl::DEFAULT => edit.set_default_acl(value).await,
                _ => edit.insert_xattr(name, value).await,
            }
        })
        .await
    }

    /// Removes the attribute `name` of `file`.
    #[allmend_env::boxed]
    pub async fn removexattr(&self, file: FileId, name: &[u8]) -> Result<()> {
        self.removexattr_for(file, name, &Root).await
    }

    /// [`Fs::removexattr`], for `caller`.
    #[allmend_env::boxed]
    pub async fn removexattr_for(&self, file: FileId, name: &[u8], caller: &dyn Caller) -> Result<()> {
        let is_acl = matches!(name, acl::ACCESS | acl::DEFAULT);
        self.change_xattr(file, name, caller, async |edit, _| {
            if edit.remove_xattr(name).await? || is_acl { Ok(()) } else { Err(Error::NoAttribute) }
        })
        .await
    }

    /// A program that is written to loses its capabilities, whoever the writer is.
    pub(crate) async fn drop_capabilities(&self, locked: &Exclusive, space: &Reservation) -> Result<()> {
        if Tree::of(self, locked).xattr_place(CAPABILITIES).await?.is_some() {
            self.write_back(locked).await?;
            let mut edit = Edit::new(self, locked, space);
            edit.remove_xattr(CAPABILITIES).await?;
            self.commit([edit]).await?;
        }
        locked.lacks_capabilities.set(true);
        Ok(())
    }

    async fn change_xattr(
        &self,
        file: FileId,
        name: &[u8],
        caller: &dyn Caller,
        change: impl AsyncFn(&mut Edit<'_>, &Permissions) -> Result<()>,
    ) -> Result<()> {
        if crate::intent::inherited().is_some() {
            return Ok(());
        }
        self.with_space(async |space| {
            let (locked, _access) = self.exclusive_access(file).await?;
            let old = locked.permissions(self).await?;
            old.expect_none_of(crate::FileFlags::PROTECTING)?;
            let is_sticky_directory = file.is_directory() && old.is_sticky();
            if matches!(name, acl::ACCESS | acl::DEFAULT)
                || name.starts_with(USER_PREFIX) && is_sticky_directory
            {
                old.check_owner(caller)?;
            }
            if name.starts_with(USER_PREFIX) {
                old.check(caller, WRITE)?;
            }
            // A buffer's reservation is made for the tree as it was.
            self.write_back(&locked).await?;
            let mut edit = Edit::new(self, &locked, space);
            locked.lacks_capabilities.set(false);
            locked.acl.take();
            change(&mut edit, &old).await?;
            edit.decide(crate::Renamed::only(file));
            if file.is_directory() {
                Box::pin(edit.note_opening(self, &old)).await?;
            }
            Box::pin(self.have_writers_register(&locked, edit.fields().mode.get())).await?;
            edit.fields().changed = now();
            self.commit([edit]).await?;
            self.settle_permissions(&locked, &old).await
        })
        .await
    }
}

impl Tree<'_> {
    pub async fn xattr(&self, name: &[u8]) -> Result<Option<Vec<u8>>> {
        let Some(place) = self.xattr_place(name).await? else { return Ok(None) };
        self.chunks(place + 1..=last_key(place)).await.map(Some)
    }

    async fn xattr_place(&self, name: &[u8]) -> Result<Option<u64>> {
        let places = self.xattr_places(xattr_keys(name, &self.cache.superblock)).await?;
        Ok(places.into_iter().find(|(_, found)| found == name).map(|(place, _)| place))
    }

    /// The first key and the name of each attribute within `keys`.
    async fn xattr_places(&self, keys: RangeInclusive<u64>) -> Result<Vec<(u64, Vec<u8>)>> {
        let mut places = Vec::new();
        let collect = |key: u64, value: &[u8]| {
            places.push((key, value.to_vec()));
            Ok(ControlFlow::<()>::Continue(()))
        };
        self.scan_every(XATTR_PLACE_KEYS, keys, collect).await?;
        Ok(places)
    }
}

impl Edit<'_> {
    /// Adds an attribute that the file does not have.
    pub async fn insert_xattr(&mut self, name: &[u8], value: &[u8]) -> Result<()> {
        let keys = xattr_keys(name, &self.tree.cache.superblock);
        let taken = self.tree.xattr_places(keys.clone()).await?;
        let mut places = keys.step_by(XATTR_PLACE_KEYS as usize);
        let place = places.find(|place| taken.iter().all(|(key, _)| key != place)).ok_or(Error::TooLarge)?;
        self.insert(place, name).await?;
        self.insert_chunks(place + 1, value).await
    }

    /// False if the file had no such attribute.
    pub async fn remove_xattr(&mut self, name: &[u8]) -> Result<bool> {
        let Some(place) = self.tree.xattr_place(name).await? else { return Ok(false) };
        self.remove_all(place..=last_key(place)).await?;
        Ok(true)
    }
}

fn last_key(place: u64) -> u64 {
    place + (XATTR_PLACE_KEYS - 1)
}
