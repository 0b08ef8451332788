//! Reaching the volume through a gateway node: file handles, NFS-Ganesha and Samba.

#[path = "../common/mod.rs"]
mod common;

mod gateway;
mod handles;
mod nfs;
mod smb;
