//! What the specimen holds.

use allmend_format::inode::FileKind;
use allmend_format::{BLOCK_BYTES, FileId};
use allmend_fs::{Allocate, Fs, Handle, IfExists, NewFile, Rename, Result, SetXattr, WriteAt};

const BLOCK: u64 = BLOCK_BYTES as u64;

pub(crate) async fn populate(fs: &Fs) -> Result<()> {
    let root = fs.root();
    let docs = make(fs, root, "docs", FileKind::Directory, b"").await?;
    let (note, _) = write_file(fs, docs, "note", 2000).await?;
    fs.link(note, docs, b"again").await?;
    write_file(fs, docs, "empty", 0).await?;
    make(fs, docs, "pipe", FileKind::Fifo, b"").await?;
    make(fs, docs, "link", FileKind::Symlink, b"note").await?;
    make(fs, docs, "long-link", FileKind::Symlink, &[b'x'; 4000]).await?;

    let frames = make(fs, root, "frames", FileKind::Directory, b"").await?;
    let (first, _) = write_file(fs, frames, "first", 3 * BLOCK_BYTES - 100).await?;
    fs.setxattr(first, b"user.artist", b"halvard", SetXattr::Either).await?;
    fs.setxattr(first, b"user.thumbnail", &[7; 2500], SetXattr::Either).await?;
    write_file(fs, frames, "second", 5 * BLOCK_BYTES).await?;
    let (_, reserved) = write_file(fs, frames, "reserved", 2 * BLOCK_BYTES).await?;
    fs.allocate(&reserved, Allocate::Reserve { keep_size: true }, 0, 6 * BLOCK).await?;

    // `patchy` has too many extents, and `wide` too many names, to fit in an inode's own block.
    let (_, patchy) = write_file(fs, frames, "patchy", 0).await?;
    for index in 0..180 {
        fs.allocate(&patchy, Allocate::Reserve { keep_size: false }, 2 * index * BLOCK, BLOCK).await?;
    }
    fs.write(&patchy, WriteAt::Offset(4 * BLOCK), b"a patch").await?;
    fs.flush(&patchy).await?;
    let wide = make(fs, root, "wide", FileKind::Directory, b"").await?;
    for index in 0..24 {
        write_file(fs, wide, &format!("{index:0250}"), 10).await?;
    }

    let mut deep = root;
    for name in ["deep", "deeper", "deepest"] {
        deep = make(fs, deep, name, FileKind::Directory, b"").await?;
    }
    write_file(fs, deep, "leaf", BLOCK_BYTES + 1).await?;
    fs.sync().await
}

/// Makes changes that only a recovery can finish. Returns the handle that keeps an unlinked file alive.
pub(crate) async fn leave_work_undone(fs: &Fs) -> Result<Handle> {
    let late = make(fs, fs.root(), "late", FileKind::Directory, b"").await?;
    write_file(fs, late, "draft", 2 * BLOCK_BYTES).await?;
    fs.rename(late, b"draft", late, b"final", Rename::Replace).await?;
    let (_, open) = write_file(fs, late, "scratch", 3 * BLOCK_BYTES).await?;
    fs.unlink(late, b"scratch").await?;
    fs.sync().await?;
    Ok(open)
}

async fn make(fs: &Fs, dir: FileId, name: &str, kind: FileKind, target: &[u8]) -> Result<FileId> {
    Ok(fs.make(dir, name.as_bytes(), NewFile { target, ..NewFile::of(kind, 0o755) }).await?.file)
}

/// Makes a durable file of `size` bytes that differ from those of other files.
#[allmend_env::boxed]
pub async fn write_file(fs: &Fs, dir: FileId, name: &str, size: usize) -> Result<(FileId, Handle)> {
    let new = NewFile::of(FileKind::Regular, 0o644);
    let (entry, handle) = fs.create(dir, name.as_bytes(), new, IfExists::Fail).await?;
    let bytes: Vec<_> = (0..).flat_map(|count| format!("{count} {name} ").into_bytes()).take(size).collect();
    fs.write(&handle, WriteAt::Offset(0), &bytes).await?;
    fs.flush(&handle).await?;
    Ok((entry.file, handle))
}
