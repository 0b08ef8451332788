//! `tiles`: renderers keep large textures open and read small pieces of them, while a few are replaced or overwritten.
//!
//! There are 200 textures of 16 MiB. Textures, and the tiles within one, are drawn Zipf(1.0). A descriptor must go on
//! showing the version that it opened. One texture in ten is instead painted over in place (see `canvas`).

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Layout, Step, Turn, Workload};
use crate::call::Call;
use crate::canvas::{Canvas, TILE_BYTES};
use crate::client::{Client, Outcome};
use crate::file::Sizes;
use crate::ledger::Version;
use crate::random::{Zipf, mix};
use crate::shelf::Shelf;
use crate::user::User;

const TEXTURES: usize = 200;
const TILES_EACH: usize = 256;

/// Of each so many textures, by rank, one is a canvas.
const TEXTURES_PER_CANVAS: usize = 10;
const CANVAS_RANK: usize = 5;

const JOBS_PER_NODE: usize = 4;
const OPEN_PER_JOB: usize = 16;
const READS_PER_STEP: usize = 16;

/// The chance that a step closes its texture, so that the next draws another.
const CLOSING: f64 = 1.0 / 64.0;

/// A compressed tile of 64 by 64 pixels is a few KiB, and a plain one of floats is 64.
const READ_BYTES: [usize; 8] = [4 << 10, 4 << 10, 4 << 10, 4 << 10, 16 << 10, 16 << 10, 16 << 10, TILE_BYTES];

/// Changes go by the clock, so that a faster file system does not get more of them.
const PAINT_EVERY: Duration = Duration::from_millis(100);
const PAINTS_PER_REPLACEMENT: u64 = 10;

/// What an open descriptor shows.
#[derive(Clone, Copy)]
enum Texture {
    Published(usize, Version),
    Canvas(usize),
}

pub struct Tiles {
    layout: Layout,
    tiles_each: usize,
    published: usize,
    shelf: Shelf,
    /// This driver's own, since only it knows what they hold.
    canvases: Vec<Canvas>,
    texture_ranks: Zipf,
    tile_ranks: Zipf,
    opened: Mutex<FxHashMap<RawFd, Texture>>,
    /// When the last change began, and how many there have been.
    changes: Mutex<(Instant, u64)>,
}

impl Tiles {
    pub fn new(layout: Layout) -> Tiles {
        let (groups, tiles_each) = (layout.scaled(TEXTURES / TEXTURES_PER_CANVAS), layout.scaled(TILES_EACH));
        let (published, tiles_each) = (groups * (TEXTURES_PER_CANVAS - 1), tiles_each.min(TILES_EACH));
        let (sizes, entries) =
            (Sizes::Fixed((tiles_each * TILE_BYTES) as u64), layout.shared_entries(0, published, published));
        let canvas = |number: usize| {
            let path = format!("paint/{}.{number}.tx", layout.part.index);
            Canvas::new(path, mix(mix(!layout.seed, layout.part.index as u64), number as u64), tiles_each)
        };
        Tiles {
            layout,
            tiles_each,
            published,
            shelf: Shelf::new(0, "textures".into(), layout.seed, sizes, entries),
            canvases: (0..groups).map(canvas).collect(),
            texture_ranks: Zipf::new(groups * TEXTURES_PER_CANVAS),
            tile_ranks: Zipf::new(tiles_each),
            opened: Mutex::default(),
            changes: Mutex::new((Instant::now(), 0)),
        }
    }

    /// The hot tiles lie all over the file.
    fn draw_tile(&self, client: &mut Client) -> usize {
        self.tile_ranks.draw(&mut client.dice) * 1_000_003 % self.tiles_each
    }

    fn open(&self, client: &mut Client) -> Outcome<(OwnedFd, Texture)> {
        let rank = self.texture_ranks.draw(&mut client.dice);
        let (group, place) = (rank / TEXTURES_PER_CANVAS, rank % TEXTURES_PER_CANVAS);
        let (file, texture) = if place == CANVAS_RANK {
            (client.within(1, |client| self.canvases[group].open(client))?, Texture::Canvas(group))
        } else {
            let index = rank - group - usize::from(place > CANVAS_RANK);
            let (file, version) = self.shelf.open(client, index)?;
            (file, Texture::Published(index, version))
        };
        self.opened.lock().insert(file.as_raw_fd(), texture);
        Ok((file, texture))
    }

    fn change_if_due(&self, client: &mut Client) -> Outcome {
        let count = {
            let (last, count) = &mut *self.changes.lock();
            if last.elapsed() < PAINT_EVERY.mul_f64(self.layout.scale.min(1.0)) {
                return Ok(());
            }
            (*last, *count) = (Instant::now(), *count + 1);
            *count
        };
        client.act_as(User::LIBRARIAN);
        let rank = self.texture_ranks.draw(&mut client.dice);
        if count.is_multiple_of(PAINTS_PER_REPLACEMENT) {
            let publish =
                |client: &mut Client| self.shelf.publish(client, rank % self.published, |_| true, false);
            return client.task("replace a texture", |client| publish(client).map(drop));
        }
        let (canvas, tile) = (&self.canvases[rank / TEXTURES_PER_CANVAS], self.draw_tile(client));
        client.directory = 1;
        client.task("overwrite a tile", |client| canvas.paint(client, tile))
    }
}

impl Workload for Tiles {
    type Action = ();
    const THREADS_PER_NODE: usize = JOBS_PER_NODE;
    const TASKS: &[&str] = &["overwrite a tile", "replace a texture"];

    fn jobs(&self) -> usize {
        JOBS_PER_NODE * self.layout.nodes
    }

    fn directories(&self) -> usize {
        2
    }

    /// Here a rate counts reads.
    fn operations_per_step(&self) -> f64 {
        READS_PER_STEP as f64
    }

    fn skeleton(&self) -> Vec<String> {
        vec![self.shelf.path.clone(), "paint".into()]
    }

    fn shelves(&self) -> Vec<&Shelf> {
        vec![&self.shelf]
    }

    fn units(&self) -> usize {
        self.published + self.canvases.len() * self.layout.part.count
    }

    fn set_up(&self, client: &mut Client, unit: usize) -> Outcome {
        client.act_as(User::LIBRARIAN);
        match unit.checked_sub(self.published) {
            None => self.shelf.stock(client, unit..unit + 1),
            Some(number) => client.within(1, |it| self.canvases[number / self.layout.part.count].create(it)),
        }
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: self.shelf.id, action: () }
    }

    fn run(&self, client: &mut Client, turn: Turn, (): ()) -> Outcome {
        let key = (turn.job * OPEN_PER_JOB + client.dice.below(OPEN_PER_JOB)) as u64;
        let held = client.mount.held.lock().remove(&key);
        let (file, texture) = match held {
            Some(file) => {
                let texture = self.opened.lock()[&file.as_raw_fd()];
                (file, texture)
            }
            None => self.open(client)?,
        };
        for _ in 0..READS_PER_STEP {
            let (tile, length) = (self.draw_tile(client), READ_BYTES[client.dice.below(READ_BYTES.len())]);
            let offset = (tile * TILE_BYTES + client.dice.below(TILE_BYTES / length) * length) as u64;
            match texture {
                Texture::Published(index, version) => {
                    self.shelf.read_piece(client, (index, version), &file, offset, length)?
                }
                Texture::Canvas(number) => {
                    client.within(1, |client| self.canvases[number].read(client, &file, offset, length))?
                }
            }
        }
        if client.dice.chance(CLOSING) {
            client.close(Call::CloseRead, "a texture", file)?;
        } else {
            let _displaced = client.mount.held.lock().insert(key, file);
        }
        self.change_if_due(client)
    }

    fn audit(&self, client: &mut Client, unit: usize) {
        match unit.checked_sub(1) {
            None => self.shelf.audit(client),
            Some(number) => self.canvases.get(number).into_iter().for_each(|canvas| canvas.audit(client)),
        }
    }
}
