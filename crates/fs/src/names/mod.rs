//! Directories, and the calls that read and change their names.
//!
//! Each change is one transaction over every inode that it touches. The checks that the kernel has
//! made are made again here under the locks, since another node may have been quicker.

mod entries;
mod lookup;
mod make;
mod remove;
mod rename;
mod scope;

pub(crate) use scope::Hints;
