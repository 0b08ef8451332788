//! `allmend inspect`: shows an inode, a block or a journal as the disk has it.

use std::ffi::OsString;
use std::io::{BufWriter, ErrorKind, Write, stdout};
use std::os::unix::ffi::OsStringExt;
use std::process::ExitCode;

use allmend_format::{BlockAddr, Slot};
use allmend_fsck::{Error, Target};

use crate::connect::DiskArgs;

/// Show an inode, a block or a journal as the disk has it
///
/// It only reads, and is safe while the volume is mounted. It then shows each block as it was last written
/// to its place, so the newest changes may be in a journal instead.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend inspect iscsi://127.0.0.1:3260 inode /shots/010/frame-0001.exr
  allmend inspect iscsi://127.0.0.1:3260 block 70312
  allmend inspect iscsi://127.0.0.1:3260 journal 3")]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    #[command(subcommand)]
    what: What,
}

#[derive(clap::Subcommand)]
enum What {
    /// The volume's geometry
    #[command(after_help = "Example:\n  allmend inspect iscsi://127.0.0.1:3260 volume")]
    Volume,
    /// A file's attributes, and its extents, entries and extended attributes
    #[command(after_help = "Example:\n  allmend inspect iscsi://127.0.0.1:3260 inode /shots/010")]
    Inode {
        /// An inode's number, or a path from the volume's root.
        file: OsString,
    },
    /// Any block: decoded if it is metadata, and otherwise in hexadecimal
    #[command(after_help = "Example:\n  allmend inspect iscsi://127.0.0.1:3260 block 70312")]
    Block {
        /// Its number, as fsck and the logs give it.
        number: u64,
    },
    /// The records that a replay of a slot would read
    #[command(after_help = "Example:\n  allmend inspect iscsi://127.0.0.1:3260 journal 3")]
    Journal {
        /// The slot, as `allmend status` lists it.
        slot: u16,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let target = match args.what {
        What::Volume => Target::Volume,
        What::Inode { file } => match file.to_str().and_then(|text| text.parse().ok()) {
            Some(number) => Target::Inode(BlockAddr(number)),
            None => Target::Path(file.into_vec()),
        },
        What::Block { number } => Target::Block(BlockAddr(number)),
        What::Journal { slot } => Target::Journal(Slot(slot)),
    };
    allmend_env::block_on(async {
        let mut out = BufWriter::new(stdout().lock());
        let shown = allmend_fsck::inspect(&args.disk.connect().await?, target, &mut out).await;
        match shown.and(out.flush().map_err(Error::from)) {
            Err(Error::Output(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(ExitCode::SUCCESS),
            shown => Ok(shown.map(|()| ExitCode::SUCCESS)?),
        }
    })
}
