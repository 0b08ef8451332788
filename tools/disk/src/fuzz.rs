//! Entry points for fuzzers: any bytes in, and a panic or a hang is a bug.
//!
//! Each runs a simulation of its own, so an input always behaves the same way.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use allmend_env::net::{self, Listener};
use allmend_env::sim::{Host, Sim};
use allmend_iscsi::wire::pdu::{Header, opcode, stage};
use allmend_iscsi::wire::text::Keys;
use allmend_iscsi::{Options, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::connection::{self, Addresses};
use crate::simulated::SimDisk;
use crate::store::MemoryStore;
use crate::target::Target;
use crate::{Faults, Report, TARGET_NAME};

/// The size of the disk that the inputs meet.
pub const CAPACITY_BYTES: u64 = 4 << 20;

/// A whole login in one PDU. The first command after it has number 0.
pub fn login(isid: u64) -> Vec<u8> {
    let mut keys = Keys::default();
    let text =
        keys.push("InitiatorName", "iqn.2026-01.org.allmend:fuzz").push("TargetName", TARGET_NAME).encode();
    let header = Header::new(opcode::LOGIN_REQUEST).immediate().with_isid(isid);
    pdu(header.with_stages(stage::OPERATIONAL, Some(stage::FULL_FEATURE)), &text)
}

/// A PDU as it goes over the wire.
pub fn pdu(header: Header, data: &[u8]) -> Vec<u8> {
    let mut bytes = [&header.with_data_bytes(data.len()).0, data].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

/// Gives the target `input` twice: as all that one connection sends, and as what follows another's login.
pub fn target(input: &[u8]) -> Report {
    Sim::new(0).block_on(async {
        let store = Arc::new(MemoryStore::new(CAPACITY_BYTES, 0));
        let address = SocketAddr::from(([10, 0, 0, 1], 1));
        let target =
            Arc::new(Target::new(store, &[address], None, Faults::default(), 0).expect("the store is blank"));
        for stream in [input.to_vec(), [&login(1), input].concat()] {
            let addresses = Addresses { controller: 0, local: address, peer: address };
            connection::serve(target.clone(), addresses, &stream[..], tokio::io::sink()).await;
        }
        target.report()
    })
}

/// Has the initiator use a disk whose answers are garbled. Each three bytes of `input` say how far to skip
/// in the answers, and which bits to invert there. Tells whether the initiator got through regardless.
pub fn initiator(input: &[u8]) -> bool {
    let mut position = 0;
    let garbles = input.as_chunks().0.iter().map(|&[high, low, bits]| {
        position += usize::from(u16::from_be_bytes([high, low]) % 512);
        (position, bits)
    });
    let garbles: Vec<_> = garbles.collect();
    Sim::new(0).block_on(async {
        let disk = SimDisk::start(Host::new("disk", [10, 0, 0, 200].into()), CAPACITY_BYTES);
        let listener = Listener::bind((Host::current().ip(), 0).into()).await.expect("any port will do");
        let url = listener.local_addr().into();
        allmend_env::spawn(relay(listener, disk.address(), garbles));
        let work = async {
            // Digests would keep the garbles from the code behind them.
            let disk = allmend_iscsi::connect(&url, Options { digests: false, ..Options::default() }).await?;
            disk.register(1).await?;
            disk.reserve().await?;
            disk.write(0, vec![1; 1024].into()).await?;
            let _ = disk.compare_and_write(0, &[0; 512], &[2; 512]).await?;
            disk.read_keys().await?;
            disk.is_reserved().await?;
            disk.capabilities().await?;
            disk.unmap(0, 4096).await?;
            disk.read(0, 512).await?;
            Result::<()>::Ok(())
        };
        allmend_env::timeout(Duration::from_secs(600), work).await == Ok(Ok(()))
    })
}

async fn relay(listener: Listener, disk: SocketAddr, garbles: Vec<(usize, u8)>) {
    let (mut garbles, mut relayed) = (garbles.into_iter().peekable(), 0);
    loop {
        let (mut from_node, mut to_node) = listener.accept().await.0.into_split();
        let (mut from_disk, mut to_disk) =
            net::connect(disk, None).await.expect("the disk is up").into_split();
        let answers = async {
            let mut buffer = [0; 1024];
            while let Ok(bytes @ 1..) = from_disk.read(&mut buffer).await {
                while let Some((position, bits)) = garbles.next_if(|garble| garble.0 < relayed + bytes) {
                    buffer[position - relayed] ^= bits;
                }
                relayed += bytes;
                let _ = to_node.write_all(&buffer[..bytes]).await;
            }
        };
        tokio::select! {
            biased;
            _ = tokio::io::copy(&mut from_node, &mut to_disk) => {}
            () = answers => {}
        }
    }
}
