//! Fills a volume with files for timing `fsck`, without the kernel in the way. Several may run at once.
//!
//!     fill URL mkfs
//!     fill URL DIRECTORY FILES BYTES

use allmend_format::inode::FileKind;
use allmend_fs::{Fs, IfExists, NewFile, WriteAt};
use allmend_iscsi::Disk;
use futures::{StreamExt, TryStreamExt, stream};

const FILES_PER_DIRECTORY: usize = 1000;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (url, rest) = arguments.split_first().ok_or("give the disk's URL")?;
    allmend_env::block_on(async {
        let disk = allmend_iscsi::connect(&url.parse()?, Default::default()).await?;
        match rest {
            [word] if word == "mkfs" => {
                Ok(allmend_fs::mkfs(&disk, Default::default(), false).await.map(drop)?)
            }
            [name, files, bytes] => fill(disk, name, files.parse()?, &vec![1; bytes.parse()?]).await,
            _ => {
                Err("after the URL, give `mkfs`, or a directory's name, a count of files and their size"
                    .into())
            }
        }
    })
}

async fn fill(disk: Disk, name: &str, files: usize, contents: &[u8]) -> Result<()> {
    let fs = Fs::mount(disk, Default::default()).await?;
    let directory = NewFile::of(FileKind::Directory, 0o755);
    let top = fs.make(fs.root(), name.as_bytes(), directory).await?.file;
    let fill_one = async |shot: usize| {
        let dir = fs.make(top, format!("shot-{shot}").as_bytes(), directory).await?.file;
        for frame in 0..FILES_PER_DIRECTORY {
            let (name, new) = (format!("frame-{frame:04}.exr"), NewFile::of(FileKind::Regular, 0o644));
            let (_, handle) = fs.create(dir, name.as_bytes(), new, IfExists::Fail).await?;
            fs.write(&handle, WriteAt::Offset(0), contents).await?;
            fs.flush(&handle).await?;
        }
        allmend_fs::Result::<()>::Ok(())
    };
    stream::iter(0..files / FILES_PER_DIRECTORY)
        .map(fill_one)
        .buffer_unordered(32)
        .try_collect::<()>()
        .await?;
    Ok(fs.unmount().await?)
}
