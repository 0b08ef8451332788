//! The last act of some seeds: programs on all nodes share mapped files on a full volume, and a node leaves meanwhile.
//!
//! Almost any call may be refused then, so no answer is judged. But every call must end, and so must the leave.

use std::cell::Cell;
use std::rc::Rc;

use allmend_env::{reached, sleep};
use allmend_fs::{Allocate, Error, FileKind, Fs, IfExists, NewFile, SetAttr};
use allmend_kernel_model::{Change, Credentials, PAGE, Path, Process};
use libc::{FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, O_RDWR, RENAME_EXCHANGE};

use crate::dice::{self, below, between, one_in, pick};
use crate::farm::Farm;
use crate::scenario::BLOCK;

const NAMES: [&str; 3] = ["yard/a", "yard/b", "yard/c"];
const FILE_PAGES: u64 = 24;
const CALLS: u64 = 16;

fn names_in_yard() -> impl Iterator<Item = &'static [u8]> {
    NAMES.iter().map(|path| &path.as_bytes()["yard/".len()..])
}

/// Makes the files, all holes, and takes all but a few blocks of what is left.
pub async fn fill_volume(farm: &Farm, fs: &Fs) -> Option<()> {
    for name in names_in_yard() {
        let new = NewFile::of(FileKind::Regular, 0o777);
        let file = fs
            .create(farm.layout().yard, name, new, IfExists::Open { rights: 0, truncate: false })
            .await
            .ok()?
            .1
            .file();
        fs.setattr(file, SetAttr { size: Some(FILE_PAGES * PAGE), ..SetAttr::default() }).await.ok()?;
    }
    let (ballast, attr) = fs.open(farm.layout().ballast).await.ok()?;
    let blocks = fs.statfs().await.ok()?.free_blocks.saturating_sub(pick(&[0, 10, 30])).max(1);
    match fs.allocate(&ballast, Allocate::Reserve { keep_size: false }, attr.size, blocks * BLOCK).await {
        Ok(()) | Err(Error::NoSpace) => fs.sync().await.ok(),
        Err(_) => None,
    }
}

/// Runs a program on every node. The first to finish has its node leave.
pub async fn starve(farm: &Rc<Farm>) {
    let machines = Vec::from_iter(farm.running().iter().filter_map(|mount| mount.machine.borrow().clone()));
    let (count, ended) = (machines.len(), Rc::new(Cell::new(0)));
    for machine in machines {
        let (farm, ended) = (farm.clone(), ended.clone());
        machine.host.spawn(async move {
            let process = machine.kernel.process(Credentials::default());
            process.run(Box::pin(scratch(&process, pick(&[CALLS / 2, CALLS])))).await;
            if ended.get() == 0 {
                reached("a node left in a famine");
                machine.mount.tell_to_leave(&farm);
            }
            ended.update(|ended| ended + 1);
        });
    }
    farm.until("every call on the full volume has ended", || ended.get() == count).await;
}

/// Removes the files, so that the volume has as many as before.
pub async fn end_famine(farm: &Farm, fs: &Fs) -> Option<()> {
    for name in names_in_yard() {
        let removed = fs.unlink(farm.layout().yard, name).await;
        matches!(removed, Ok(_) | Err(Error::NotFound)).then_some(())?;
    }
    fs.sync().await.ok()
}

async fn scratch(process: &Process, calls: u64) {
    let path = |number: usize| Path { from: None, names: NAMES[number] };
    let mut mappings = Vec::new();
    for number in 0..NAMES.len() {
        if let Ok(file) = process.open(path(number), O_RDWR, 0).await {
            mappings.extend(process.mmap(&file).await);
        }
    }
    for _ in (0..calls).filter(|_| !mappings.is_empty()) {
        let mapping = &mappings[below(mappings.len())];
        let (file, first) = (mapping.file(), between(0..=FILE_PAGES - 8));
        match below(10) {
            0..4 => {
                for page in first..first + between(1..=8) {
                    _ = process.store(mapping, page * PAGE, b"stored").await;
                }
            }
            4 | 5 => _ = process.write(file, first * PAGE, &[1; 2 * PAGE as usize]).await,
            6 => {
                _ = process
                    .fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0..first * PAGE + 1)
                    .await
            }
            7 => {
                for pages in [first, FILE_PAGES] {
                    _ = process.change_open(file, Change::Size(pages * PAGE)).await;
                }
            }
            8 if one_in(2) => _ = process.unlink(path(below(NAMES.len()))).await,
            _ => _ = process.rename(path(0), path(1), RENAME_EXCHANGE).await,
        }
        sleep(dice::up_to_ms(&[1, 1, 60])).await;
    }
    for mapping in mappings {
        let file = mapping.file().clone();
        process.munmap(mapping).await;
        _ = process.close(file).await;
    }
}
