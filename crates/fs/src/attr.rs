//! Reading and setting a file's attributes.

use allmend_cluster::Channel;
use allmend_format::FileId;
use allmend_format::inode::Inode as Fields;
use allmend_format::inode::{FileFlags, Flag, PERMISSION_BITS};
use futures::future::{OptionFuture, join};
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;
use zerocopy::IntoBytes;

use crate::data::{Consulted, Cut, Inquiry};
use crate::inode::txn::Edit;
use crate::inode::{Provisional, Shared, now, told_attr};
use crate::intent::{self, Outcome};
use crate::{Attr, Caller, Capability, Error, Fs, Growth, Handle, Permissions, Result, Root, SetAttr, WRITE};

/// Asks a directory's owner, or a file's mapper, for its attributes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stat;

impl Inquiry for Stat {
    const CHANNEL: Channel = Channel::Stat;
    const READS_ALL_NAMES: bool = true;
    /// The inode's fields.
    type Answer = bytes::Bytes;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Self::Answer> {
        fs.directories.shown.note_all(dir.id);
        Ok(bytes::Bytes::copy_from_slice(dir.fields().as_bytes()))
    }

    /// A store moves the file's times when it is written back.
    fn shows_stores_to(&self) -> std::ops::Range<u64> {
        0..u64::MAX
    }
}

impl Fs {
    /// The attributes of `file`.
    #[allmend_env::boxed]
    pub async fn getattr(&self, file: FileId) -> Result<Attr> {
        // Its times tell whether any of its names has changed.
        if file.is_directory() {
            self.directories.hushes.outlast(file).await;
            self.directories.shown.note_all(file);
        }
        self.getattr_for_check(file).await
    }

    /// [`Fs::getattr`], if nobody will be shown the times or the count of links.
    #[allmend_env::boxed]
    pub async fn getattr_for_check(&self, file: FileId) -> Result<Attr> {
        self.stat(file).await.map(|(attr, _)| attr)
    }

    /// Whether other nodes have `dir` changed by its owner. [`Fs::getattr`] then costs each change that is under way a round trip.
    pub fn is_hot(&self, dir: FileId) -> bool {
        self.is_owned_elsewhere(dir)
            || self.inodes.borrow().get(&dir).is_some_and(|dir| dir.ownership.is_serving())
    }

    /// How many names `file` has, if its lock is here. This sends nothing.
    pub fn links_at_hand(&self, file: FileId) -> Option<u32> {
        Some(self.shared_at_once(file)?.fields().links.get())
    }

    /// [`Fs::getattr`], after which this node has the lock.
    #[allmend_env::boxed]
    pub async fn getattr_locked(&self, file: FileId, exclusively: bool) -> Result<Attr> {
        Ok(match exclusively {
            true => self.attr(&*self.exclusive(file).await?),
            false => self.attr(&*self.shared(file).await?),
        })
    }

    /// [`Fs::getattr`] under the shared lock, for a read or a seek through `handle`. `prepare` is as for [`Fs::read_for_cache`].
    pub async fn getattr_for_cache(&self, handle: &Handle, prepare: impl AsyncFn(u64)) -> Result<Attr> {
        crate::silent::restart_if_void(async || {
            let locked = self.shared_for(handle).await?;
            prepare(locked.size()).await;
            self.expect_unfenced()?;
            self.expect_not_void(locked.id)?;
            Ok(self.attr(&locked))
        })
        .await
    }

    /// [`Fs::stat`], but only a directory can come without its lock.
    pub(crate) async fn stat_and_lock(&self, file: FileId) -> Result<(Attr, Option<Shared>)> {
        if file.is_directory() {
            return self.stat(file).await;
        }
        self.shared(file).await.map(|locked| (self.attr(&locked), Some(locked)))
    }

    /// The attributes of `file`, and its lock unless they came from a directory's owner or a file's mapper.
    pub(crate) async fn stat(&self, file: FileId) -> Result<(Attr, Option<Shared>)> {
        if let Some(locked) = self.shared_at_once(file) {
            return Ok((self.attr(&locked), Some(locked)));
        }
        Box::pin(self.provisionally(async |provisional| self.stat_slowly(provisional, file).await)).await
    }

    /// The fields of the inode of `file`. This leaves an owned directory's lock where it is.
    #[allmend_env::boxed]
    pub(crate) async fn fields(&self, file: FileId) -> Result<Fields> {
        let ask = async |provisional: &Provisional<'_>| match self.consult(provisional, file, &Stat).await? {
            Consulted::Here(locked) => Ok(locked.fields()),
            Consulted::There(bytes) => {
                match told_attr(file, &bytes).and(Fields::read_from_bytes(&bytes).ok()) {
                    Some(fields) => Ok(fields),
                    None => Ok(self.shared(file).await?.fields()),
                }
            }
        };
        crate::silent::restart_if_void(async || self.provisionally(&ask).await).await
    }

    async fn stat_slowly(
        &self,
        provisional: &Provisional<'_>,
        file: FileId,
    ) -> Result<(Attr, Option<Shared>)> {
        let locked = match self.consult(provisional, file, &Stat).await? {
            Consulted::Here(locked) => locked,
            Consulted::There(bytes) => match told_attr(file, &bytes) {
                Some(attr) => return Ok((attr, None)),
                None => Box::pin(self.shared(file)).await?,
            },
        };
        // A directory that is busy with other nodes' changes is not kept locked while they become durable.
        let is_busy = !self.journal.is_durable(self.needed_to_show(&locked));
        Ok((self.attr(&locked), (!is_busy).then_some(locked)))
    }

    /// Changes the attributes of `file`, and returns them.
    #[allmend_env::boxed]
    pub async fn setattr(&self, file: FileId, change: SetAttr) -> Result<Attr> {
        self.setattr_for(file, change, &Root).await
    }

    /// [`Fs::setattr`], for `caller`.
    #[allmend_env::boxed]
    pub async fn setattr_for(&self, file: FileId, change: SetAttr, caller: &dyn Caller) -> Result<Attr> {
        let cut = Cut::of(self, file);
        let set = self.with_space(async |space| {
            let (locked, _access) = match change {
                SetAttr { size: Some(size), .. } => (cut.lock(size, space).await?, None),
                SetAttr { permissions: None, uid: None, gid: None, is_empty_chown: false, .. } => {
                    (self.exclusive(file).await?, None)
                }
                _ => self.exclusive_access(file).await?,
            };
            let old = locked.permissions(self).await?;
            if let Some(outcome) = intent::inherited() {
                if let Outcome::Written { .. } = outcome {
                    // The file has got its size in a transaction of its own, and the next would have seen to this.
                    Box::pin(self.drop_privileges(&locked, caller, space)).await?;
                }
                // The other nodes may have yet to hear of it.
                let to_tell_of_owner = self.to_tell_of_new_owner(&locked, change).await?;
                let may_lose_sticky_bit = change.permissions.is_some();
                return Ok((
                    self.attr(&locked),
                    Growth::default(),
                    Vec::new(),
                    to_tell_of_owner,
                    may_lose_sticky_bit,
                ));
            }
            let change = change.as_allowed(&old, caller)?;
            if change.size.is_some() && !change.is_through_handle && locked.may_be_running() {
                Box::pin(self.expect_not_running(&locked)).await?;
            }
            let growth = Growth::prepare(self, &locked, change.size.unwrap_or(0)).await?;
            let to_tell = self.to_tell_of_shrinking(&locked, change.size.unwrap_or(u64::MAX)).await?;
            let to_tell_of_owner = self.to_tell_of_new_owner(&locked, change).await?;
            let has_new_user = change.uid.is_some_and(|uid| uid != locked.fields().uid.get());
            let loses_sticky_bit = change
                .permissions
                .is_some_and(|bits| locked.fields().mode.get() & !bits & libc::S_ISVTX != 0);
            // A later write-back would stamp its own time over the one set here.
            self.write_back(&locked).await?;
            if let Some(permissions) = change.permissions {
                Box::pin(self.have_writers_register(&locked, permissions)).await?;
                locked.acl.take();
            }
            if let Some(size) = change.size {
                // The kernel would see to that, but it does not hear of those that another node has set.
                if !locked.lacks_capabilities.get() {
                    Box::pin(self.drop_capabilities(&locked, space)).await?;
                }
                Box::pin(self.resize(&locked, size, space, async |edit| edit.set_attributes(change).await))
                    .await?;
            } else {
                let mut edit = Edit::new(self, &locked, space);
                edit.set_attributes(change).await?;
                edit.decide(crate::Renamed::only(file));
                if file.is_directory() {
                    Box::pin(edit.note_opening(self, &old)).await?;
                }
                self.commit([edit]).await?;
                self.settle_permissions(&locked, &old).await?;
            }
            if has_new_user && !file.is_directory() {
                self.spread_new_owner(file);
            }
            Ok((self.attr(&locked), growth, to_tell, to_tell_of_owner, loses_sticky_bit))
        });
        let (attr, growth, to_tell, to_tell_of_owner, loses_sticky_bit) = set.await?;
        if file.is_directory() && (change.uid.or(change.gid).is_some() || loses_sticky_bit) {
            Box::pin(self.tell_of_directorys_new_owner(file)).await;
        } else if growth.is_empty() && to_tell.is_empty() && to_tell_of_owner.is_empty() {
            return Ok(attr);
        }
        // The others will take the lock, and a caller that is killed may be gone long before that is back.
        let own_kernel =
            self.kernel_cache().filter(|_| !to_tell_of_owner.is_empty() && change.size.is_none());
        let tell_own = OptionFuture::from(own_kernel.map(|kernel| kernel.given_away(attr)));
        Box::pin(join(tell_own, self.tell_of_new_owner(to_tell_of_owner, file))).await;
        Box::pin(cut.tell(to_tell, attr.size)).await;
        growth.announce(self).await?;
        match self.getattr(file).await {
            // It has been deleted meanwhile. The change was made, and must not be tried again on its name's next file.
            Err(Error::Stale) => Ok(Attr { links: 0, ..attr }),
            attr => attr,
        }
    }
}

impl SetAttr {
    /// The change as `caller` may make it to a file that has the permissions `old`, with the set-ID bits that it
    /// costs. The rules are those of `setattr_prepare` and `notify_change`.
    fn as_allowed(mut self, old: &Permissions, caller: &dyn Caller) -> Result<Self> {
        let only_touches = self.is_touch && self.size.is_none();
        old.expect_none_of(if only_touches { FileFlags::IMMUTABLE } else { FileFlags::PROTECTING })?;
        let is_owner = caller.uid() == old.uid;
        let may_give = self.uid.is_none_or(|uid| is_owner && uid == old.uid)
            && self
                .gid
                .is_none_or(|gid| is_owner && (gid == old.gid || caller.is_in_group(gid) == Some(true)));
        if !may_give && !old.yields_to(caller, Capability::Chown) {
            return Err(Error::NotPermitted);
        }
        if self.size.is_some() && !self.is_through_handle {
            old.check(caller, WRITE)?;
        }
        if self.is_touch {
            old.check_owner(caller).or_else(|_| old.check(caller, WRITE))?;
        } else if self.accessed.or(self.modified).is_some() {
            old.check_owner(caller)?;
        }

        let new = Permissions { gid: self.gid.unwrap_or(old.gid), ..old.clone() };
        let is_given_away = (self.uid.or(self.gid).is_some() || self.is_empty_chown)
            && old.mode & libc::S_IFMT != libc::S_IFDIR;
        let mode = match self.permissions {
            Some(bits) => {
                old.check_owner(caller)?;
                let loses_set_gid = bits & libc::S_ISGID != 0 && !new.may_keep_set_gid(caller);
                self.permissions = Some(if loses_set_gid { bits & !libc::S_ISGID } else { bits });
                return Ok(self);
            }
            None if is_given_away => old.mode_without_privileges(caller),
            None if self.size.is_some() => old.mode_after_write(caller),
            None => old.mode,
        };
        if self.is_empty_chown && mode != old.mode {
            old.check_owner(caller)?;
        }
        self.permissions = (mode != old.mode).then_some(mode & PERMISSION_BITS);
        Ok(self)
    }
}

impl Edit<'_> {
    async fn set_attributes(&mut self, change: SetAttr) -> Result<()> {
        if let Some(permissions) = change.permissions {
            self.set_permissions(permissions);
            self.fit_acl_to_mode().await?;
        }
        let fields = self.fields();
        fields.uid = change.uid.map_or(fields.uid, Into::into);
        fields.gid = change.gid.map_or(fields.gid, Into::into);
        fields.accessed = change.accessed.unwrap_or(fields.accessed);
        fields.modified = change.modified.unwrap_or(fields.modified);
        fields.changed = now();
        Ok(())
    }

    pub fn set_permissions(&mut self, permissions: u32) {
        let fields = self.fields();
        let old = fields.mode.get();
        fields.mode = (old & !PERMISSION_BITS | permissions & PERMISSION_BITS).into();
        if old & libc::S_IFMT == libc::S_IFREG && (old | permissions) & 0o111 != 0 {
            fields.set(Flag::WasProgram, permissions & 0o111 == 0);
        }
    }
}
