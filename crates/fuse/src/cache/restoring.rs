//! Taking on the inodes that an earlier process has given the kernel.
//!
//! Only their names and counts are believed. Each may have any size and any page, under a timeout that is still running.

use std::rc::Rc;

use allmend_env::Pace;

use super::inodes::Inode;
use super::{Attributes, Cache};
use crate::kernel::LAST_SIZE;
use crate::protocol::abi::NodeId;
use crate::tables::{Field, Tables};

impl Cache {
    /// Adds the inodes in `tables`, and keeps those up to date from now on.
    pub fn restore(&self, tables: &Rc<Tables>) {
        self.restore_inodes(tables);
        let inodes = self.inodes.borrow().all();
        // A node that has handed over has seen each reply take effect.
        self.doubt_inherited(&inodes, tables.header.get(Field::IsOrderly) == 0);
    }

    fn restore_inodes(&self, tables: &Rc<Tables>) {
        let inodes = &mut *self.inodes.borrow_mut();
        let restore = |record| inodes.restore(record, Attributes::new(record.told()));
        for inode in Vec::from_iter(tables.inode_records().map(restore)) {
            let record = inode.record.expect("it was made from one");
            inode.attributes.rights.are_behind.set(true);
            for size in
                [0, LAST_SIZE].into_iter().filter(|_| record.told().mode & libc::S_IFMT == libc::S_IFREG)
            {
                inode.size.may_become(size);
                inode.size.mention(size);
            }
            if record.may_have_pages() {
                inode.filled.may_be_anything();
            }
            match record.place() {
                (Some(parent), Some(name)) => inodes.give_name((parent, name), inode),
                (parent, _) => inode.last_parent.set(parent.unwrap_or(NodeId::ROOT)),
            }
        }
        inodes.keep_in(tables.clone(), tables.header.get(Field::LastInode));
    }

    /// Ends every timeout of attributes, and so closes every gate, so that the kernel asks before it believes anything. Returns the inodes.
    pub async fn doubt_everything(&self) -> Vec<Rc<Inode>> {
        let (inodes, pace) = (self.inodes.borrow().all(), Pace::default());
        for inode in &inodes {
            pace.step().await;
            self.try_expire(inode);
        }
        inodes
    }
}
