//! iSCSI PDUs, both ways: the real initiator talks to the real target through a proxy that the input
//! tells to spoil, repeat or drop some. So bad bytes arrive in every state that a session has.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::simulated::SimDisk;
use allmend_env::net::{self, Listener, ReadHalf, WriteHalf};
use allmend_env::sim::{Host, Sim};
use allmend_env::{spawn, timeout};
use allmend_iscsi::{Options, Url};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const HEADER_BYTES: usize = 48;
const PATIENCE: Duration = Duration::from_secs(40);

/// Each four bytes of `input` are the number of a PDU, an action, an offset and a value.
pub(crate) fn corrupt_a_session(input: &[u8]) {
    Sim::new(0).block_on(async {
        let target = SimDisk::start(Host::new("disk", [10, 9, 0, 1].into()), 16 << 20);
        let (proxy, behind) = (Host::new("proxy", [10, 9, 0, 2].into()), target.host().ip());
        let listener =
            proxy.spawn(Listener::bind((proxy.ip(), 3260).into())).await.expect("the port is free");
        let url = Url { unit: target.url().unit, ..listener.local_addr().into() };
        // Without a unit the initiator has to discover one.
        let url = if input.len().is_multiple_of(2) { url } else { Url { unit: None, ..url } };
        let script = Rc::new(Script { edits: input.as_chunks().0.to_vec(), pdus: Cell::new(0) });
        proxy.spawn(serve(listener, (behind, 3260).into(), script));

        // This session may be ruined, and a write may have landed anywhere, but the target must stay
        // usable.
        let _ = timeout(PATIENCE, use_everything(&url)).await;
        proxy.kill();
        let disk =
            allmend_iscsi::connect(&target.url(), Options::default()).await.expect("the target still serves");
        let read = timeout(PATIENCE, disk.read(0, 512)).await.expect("the target still answers");
        assert!(matches!(read, Ok(_) | Err(allmend_iscsi::Error::Fenced)), "{read:?}");
    });
}

async fn use_everything(url: &Url) {
    // Digests would keep the spoilt bytes from the code behind them.
    let Ok(disk) = allmend_iscsi::connect(url, Options { digests: false, ..Options::default() }).await else {
        return;
    };
    let _ = disk.capabilities().await;
    let _ = disk.register(7).await;
    let _ = disk.reserve().await;
    let _ =
        tokio::join!(biased; disk.write(0, vec![1; 512].into()), disk.write(4096, vec![2; 300 << 10].into()));
    let _ = tokio::join!(biased; disk.read(0, 512), disk.read(4096, 300 << 10), disk.flush());
    let _ = disk.compare_and_write(0, &[1; 512], &[3; 512]).await;
    let _ = disk.compare_and_write(0, &[1; 512], &[4; 512]).await;
    let _ = disk.unmap(1 << 20, 1 << 20).await;
    let _ = tokio::join!(biased; disk.read_keys(), disk.is_reserved(), disk.preempt_and_abort(8));
    let _ = disk.unregister().await;
}

struct Script {
    edits: Vec<[u8; 4]>,
    /// How many have passed, in both directions and on all connections.
    pdus: Cell<usize>,
}

impl Script {
    /// Spoils the next PDU, and says how many times to send it.
    fn apply(&self, pdu: &mut [u8]) -> usize {
        let (number, mut copies) = (self.pdus.replace(self.pdus.get() + 1), 1);
        for &[_, action, offset, value] in
            self.edits.iter().filter(|edit| usize::from(edit[0] % 64) == number)
        {
            let offset = usize::from(offset);
            match action % 8 {
                0 => copies = usize::from(value % 3),
                1..=3 => pdu[offset % HEADER_BYTES] = value,
                4 => pdu[offset % (HEADER_BYTES / 4) * 4..][..4].fill(value),
                _ => pdu[(HEADER_BYTES + offset + usize::from(action / 8 % 2) * 256) % pdu.len()] = value,
            }
        }
        copies
    }
}

async fn serve(listener: Listener, target: SocketAddr, script: Rc<Script>) {
    loop {
        let (from_initiator, to_initiator) = listener.accept().await.0.into_split();
        let (from_target, to_target) =
            net::connect(target, None).await.expect("the target listens").into_split();
        let script = script.clone();
        spawn(async move {
            let (up, down) =
                (relay(from_initiator, to_target, &script), relay(from_target, to_initiator, &script));
            tokio::try_join!(biased; up, down)
        });
    }
}

async fn relay(mut from: ReadHalf, mut to: WriteHalf, script: &Script) -> io::Result<()> {
    loop {
        let mut pdu = vec![0; HEADER_BYTES];
        from.read_exact(&mut pdu).await?;
        let data_bytes = u32::from_be_bytes([0, pdu[5], pdu[6], pdu[7]]).next_multiple_of(4) as usize;
        pdu.resize(HEADER_BYTES + 4 * usize::from(pdu[4]) + data_bytes, 0);
        from.read_exact(&mut pdu[HEADER_BYTES..]).await?;
        for _ in 0..script.apply(&mut pdu) {
            to.write_all(&pdu).await?;
        }
    }
}
