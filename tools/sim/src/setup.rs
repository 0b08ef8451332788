//! What is on the volume before the clients start.

use allmend_fs::{Allocate, FileId, FileKind, Fs, IfExists, NewFile, Result, SetAttr};

use crate::farm::Farm;
use crate::model::{Kind, file};
use crate::registry::{Known, recipe};
use crate::scenario::BLOCK;
use crate::syscalls::FIRST_MODE;
use crate::trash::{self, Attic};

pub struct Layout {
    pub root: FileId,
    pub commons: Vec<Common>,
    /// The directory for files that only take up space.
    pub yard: FileId,
    /// The file in it that fills the volume.
    pub ballast: FileId,
    /// How many files there are, the root and the attic aside.
    pub files: u64,
    pub attic: Option<Attic>,
}

#[derive(Clone)]
pub struct Common {
    pub known: Known,
    /// The names in it that belong to no plot, in order.
    pub fixed_names: Vec<Vec<u8>>,
}

pub async fn lay_out(farm: &Farm, fs: &Fs) -> Result<Layout> {
    let (scenario, root) = (&farm.scenario, fs.root());
    // The root belongs to user 0, which makes it the first file of the registry.
    farm.registry.new_ident(Kind::Common, None);
    let attr =
        fs.setattr(root, SetAttr { permissions: Some(file::PERMISSIONS), ..SetAttr::default() }).await?;
    let mut commons =
        vec![Common { known: farm.registry.recognise(&attr), fixed_names: vec![b"yard".into()] }];
    let yard = fs.make(root, b"yard", NewFile::of(FileKind::Directory, 0o777)).await?.file;
    for number in 0..scenario.commons {
        let name = format!("common{number}").into_bytes();
        let made = fs.make(root, &name, recipe(farm.registry.new_ident(Kind::Common, None))).await?;
        commons[0].fixed_names.push(name);
        let known = farm.registry.recognise(&fs.getattr(made.file).await?);
        commons.push(Common { known, fixed_names: Vec::new() });
    }
    for common in commons.iter().filter(|_| scenario.workload.is_some()) {
        fs.setattr(common.known.id, SetAttr { permissions: Some(FIRST_MODE), ..SetAttr::default() }).await?;
    }
    commons.remove(crate::dice::pick(&[0, 0, scenario.commons]));

    let (_, ballast) = fs.create(yard, b"ballast", NewFile::of(FileKind::Regular, 0), IfExists::Fail).await?;
    for common in &mut commons {
        for number in 0..scenario.fixed_names {
            let name = format!("fixed{number:_<250}").into_bytes();
            fs.link(ballast.file(), common.known.id, &name).await?;
            common.fixed_names.push(name);
        }
        common.fixed_names.sort();
    }
    let attic = if scenario.has_trash { trash::lay_out(farm, fs, yard).await? } else { None };
    if scenario.has_snapshots {
        fs.enable_features(&[allmend_format::Feature::Snapshots]).await.expect("it is turned on");
        farm.budget.charge(crate::snapshots::SLOT_BLOCKS * (u64::from(scenario.slots) + scenario.growths));
    }
    if let Some(free_blocks) = scenario.free_blocks {
        let blocks = fs.statfs().await?.free_blocks - free_blocks;
        fs.allocate(&ballast, Allocate::Reserve { keep_size: false }, 0, blocks * BLOCK).await?;
    }
    fs.sync().await?;
    farm.budget.free_blocks.set(fs.statfs().await?.free_blocks);
    Ok(Layout { root, commons, yard, ballast: ballast.file(), files: scenario.commons as u64 + 2, attic })
}
