//! Sending each command to the LUNs that have its addresses.

use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{Device, Disk, Error, LunStats, Result, SECTOR_BYTES, Stats, Swap};
use allmend_format::BlockAddr;
use allmend_format::luns::Piece;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::select_all;

use crate::{Layout, Luns, all};

impl Luns {
    /// Where the `len` bytes at `offset` lie, unless that is where they would on a volume with one LUN.
    fn locate(&self, offset: u64, len: u64) -> Result<Option<Vec<Piece>>> {
        let layout = self.shared.layout.borrow();
        let Some(Layout { table, superblock }) = layout.as_deref() else { return Ok(None) };
        if offset.checked_add(len).is_none_or(|end| end > BlockAddr(superblock.blocks).offset()) {
            return Err(Error::Invalid(format!("{len} bytes at {offset} are not within the volume")));
        }
        Ok(Some(table.pieces(offset, len).collect()))
    }

    /// Gives the LUN of `piece` a `command`, and has its errors name the LUN.
    async fn on<T>(
        &self,
        piece: Piece,
        writes: bool,
        command: impl AsyncFnOnce(&Disk) -> Result<T>,
    ) -> Result<T> {
        let (member, lun) = (self.members().get(piece.lun).cloned(), piece.lun);
        let is_ready = |may_write: bool| may_write || !writes || self.shared.key().is_none();
        let Some(member) = member.filter(|member| is_ready(member.may_write.get())) else {
            return Err(Error::Invalid(format!("LUN {lun} has not been reached")));
        };
        if writes {
            self.shared.check_not_put_back()?;
        }
        command(self.handle(&member)).await.map_err(|error| match error {
            Error::Medium(cause) => Error::Medium(format!("LUN {lun}: {cause}")),
            error => error,
        })
    }

    async fn gather(&self, pieces: Vec<Piece>, is_data: bool) -> Result<Bytes> {
        let read = |piece: Piece| {
            self.on(piece, false, async move |lun| match is_data {
                true => lun.read_data(piece.offset, piece.len as usize).await,
                false => lun.read(piece.offset, piece.len as usize).await,
            })
        };
        match pieces[..] {
            [only] => read(only).await,
            _ => Ok(all(pieces.into_iter().map(read)).await?.concat().into()),
        }
    }

    async fn scatter(&self, pieces: Vec<Piece>, mut data: Bytes) -> Result<()> {
        let write = |piece: Piece| {
            let part = data.split_to(piece.len as usize);
            self.on(piece, true, async move |lun| lun.write(piece.offset, part).await)
        };
        all(pieces.into_iter().map(write)).await.map(drop)
    }
}

#[async_trait(?Send)]
impl Device for Luns {
    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        match self.locate(offset, len as u64)? {
            None => self.first().read(offset, len).await,
            Some(pieces) => Box::pin(self.gather(pieces, false)).await,
        }
    }

    async fn read_data(&self, offset: u64, len: usize) -> Result<Bytes> {
        match self.locate(offset, len as u64)? {
            None => self.first().read_data(offset, len).await,
            Some(pieces) => Box::pin(self.gather(pieces, true)).await,
        }
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<()> {
        match self.locate(offset, data.len() as u64)? {
            None => self.first().write(offset, data).await,
            Some(pieces) => Box::pin(self.scatter(pieces, data)).await,
        }
    }

    async fn write_and_look(&self, offset: u64, data: Bytes) -> Result<bool> {
        match self.locate(offset, data.len() as u64)?.as_deref() {
            None => self.first().write_and_look(offset, data).await,
            Some(&[only]) => {
                Box::pin(self.on(only, true, async |lun| lun.write_and_look(only.offset, data).await)).await
            }
            Some(_) => self.write(offset, data).await.map(|()| false),
        }
    }

    async fn compare_and_write(
        &self,
        offset: u64,
        expected: &[u8; SECTOR_BYTES],
        new: &[u8; SECTOR_BYTES],
    ) -> Result<Swap> {
        let Some(&[piece, ..]) = self.locate(offset, SECTOR_BYTES as u64)?.as_deref() else {
            return self.first().compare_and_write(offset, expected, new).await;
        };
        self.on(piece, true, async |lun| lun.compare_and_write(piece.offset, expected, new).await).await
    }

    fn takes_turns(&self) -> bool {
        self.first().takes_turns()
    }

    async fn compare_and_write_out_of_turn(
        &self,
        offset: u64,
        expected: &[u8; SECTOR_BYTES],
        new: &[u8; SECTOR_BYTES],
    ) -> Result<Swap> {
        match self.locate(offset, SECTOR_BYTES as u64)? {
            None => self.first().compare_and_write_out_of_turn(offset, expected, new).await,
            Some(_) => self.compare_and_write(offset, expected, new).await,
        }
    }

    async fn unmap(&self, offset: u64, len: u64) -> Result<()> {
        let Some(mut pieces) = self.locate(offset, len)? else {
            return self.first().unmap(offset, len).await;
        };
        // A LUN's stripes follow one another there.
        pieces.sort_by_key(|piece| (piece.lun, piece.offset));
        let runs = pieces.chunk_by(|a, b| (a.lun, a.offset + a.len) == (b.lun, b.offset));
        let unmap = |run: &[Piece]| {
            let (first, len) = (run[0], run.iter().map(|piece| piece.len).sum());
            self.on(first, true, async move |lun| lun.unmap(first.offset, len).await)
        };
        all(runs.map(unmap)).await.map(drop)
    }

    async fn flush(&self) -> Result<()> {
        self.shared.check_not_put_back()?;
        // Nothing of the volume has been read from a LUN that is still being taken up.
        let members = self.members();
        let in_use = members.iter().filter(|member| member.may_write.get() || self.shared.key().is_none());
        all(in_use.map(|member| self.handle(member).flush())).await.map(drop)
    }

    async fn flush_lacks_room(&self) {
        loop {
            let (gained, members) = (self.shared.gained.notified(), self.members());
            tokio::select! {
                biased;
                _ = select_all(members.iter().map(|member| member.disk.flush_lacks_room())) => return,
                () = gained => {}
            }
        }
    }

    fn session(&self) -> u64 {
        self.shared.members.borrow().iter().map(|member| member.disk.session()).sum()
    }

    fn urgent(&self) -> Disk {
        Rc::new(Self { shared: self.shared.clone(), is_urgent: true })
    }

    async fn another_session(&self) -> Result<Disk> {
        Ok(Self::open(self.first().another_session().await?, self.shared.connect.clone()).await?.disk())
    }

    fn identity(&self) -> String {
        self.first().identity()
    }

    fn url(&self) -> String {
        self.first().url()
    }

    fn names(&self) -> Vec<String> {
        self.first().names()
    }

    fn capacity_bytes(&self) -> u64 {
        let of_all = |layout: Rc<Layout>| BlockAddr(layout.superblock.blocks).offset();
        self.shared.layout().map_or_else(|| self.first().capacity_bytes(), of_all)
    }

    async fn refresh_capacity(&self) -> Result<()> {
        all(self.members().iter().map(|member| member.disk.refresh_capacity())).await?;
        self.shared.learn_patiently().await
    }

    fn can_fail_over(&self) -> bool {
        self.members().iter().any(|member| member.disk.can_fail_over())
    }

    fn failover_delay(&self) -> Duration {
        self.members().iter().map(|member| member.disk.failover_delay()).max().unwrap_or_default()
    }

    /// It stands still while any LUN is silent.
    fn times_heard(&self) -> u64 {
        let now = Vec::from_iter(self.members().iter().map(|member| member.disk.times_heard()));
        let (times, before) = &mut *self.shared.heard.borrow_mut();
        if !self.shared.is_behind.get() && now.iter().zip(&*before).all(|(now, before)| now != before) {
            (*times, *before) = (*times + 1, now);
        }
        *times
    }

    fn since_served(&self) -> Duration {
        self.first().since_served()
    }

    fn local_ip(&self) -> IpAddr {
        self.first().local_ip()
    }

    fn stats(&self) -> Stats {
        let Some(layout) = self.shared.layout() else { return self.first().stats() };
        let mut total = Stats::default();
        for (member, lun) in self.members().iter().zip(&layout.table.luns) {
            let own = member.disk.stats();
            total.luns.push(LunStats {
                url: lun.url.clone(),
                commands: own.commands,
                read_bytes: own.read_bytes,
                written_bytes: own.written_bytes,
                read_latency: own.read_latency.clone(),
                write_latency: own.write_latency.clone(),
            });
            total += own;
        }
        total
    }

    fn close(&self) {
        self.members().iter().for_each(|member| member.disk.close());
    }
}
