//! Fencing sooner a machine that has gone dark, if somebody is waiting for it.
//!
//! A process that is stopped or starved still has a kernel, which accepts connections. A machine that has
//! lost its power or has panicked does not. Its exclusive locks need the fence, so it gets only half the usual
//! patience, and only while a call waits for it. Nothing here bears on safety.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{net, sleep, timeout};
use allmend_format::NodeId;
use allmend_format::view::MemberState;
use bytes::Bytes;

use crate::Channel;
use crate::cluster::LocalNode;
use crate::detection::ring::recoverer_of;
use crate::membership::slots::ReadPurpose;

/// Tells a recoverer that the sender is waiting for the node in a slot.
const WAITING: Channel = Channel(0);

/// A machine is dark if it has left so many connections in a row unanswered.
const PROBES: u32 = 2;
const PROBE_TIME: Duration = Duration::from_millis(200);

/// Who is being waited for. A node is listed only while it is suspected.
#[derive(Default)]
pub(crate) struct Waits {
    /// By the layers above on this node, since the last look.
    pub here: RefCell<BTreeSet<NodeId>>,
    /// By anyone, among the suspects that this node is to recover.
    suspects: RefCell<BTreeSet<NodeId>>,
    /// The suspects of which this node has told a recoverer, and that recoverer.
    told: RefCell<BTreeSet<(NodeId, NodeId)>>,
}

impl Waits {
    pub fn is_awaited(&self, suspect: NodeId) -> bool {
        self.suspects.borrow().contains(&suspect)
    }
}

pub(crate) fn listen_for_waiters(node: &Rc<LocalNode>) {
    let weak = Rc::downgrade(node);
    let note = move |_, slot: Bytes| {
        let Some(node) = weak.upgrade() else { return };
        let ring = node.peers.ring();
        node.waits
            .suspects
            .borrow_mut()
            .extend(ring.to_recover.iter().filter(|suspect| slot == suspect.slot.0.to_le_bytes()[..]));
    };
    node.peers.router.on_message(WAITING, Rc::new(note));
}

/// Tells the recoverer of each void node that this one is waiting for, once.
pub(crate) fn tell_recoverers(node: &LocalNode) {
    let (roster, Waits { here, suspects, told }) = (node.me.views.roster(), &node.waits);
    let is_void = |suspect: NodeId| roster.state(suspect) == Some(MemberState::Void);
    suspects.borrow_mut().retain(|suspect| is_void(*suspect));
    told.borrow_mut().retain(|(suspect, _)| is_void(*suspect));
    let here = here.take();
    for &suspect in &node.peers.ring().void {
        if (here.contains(&suspect) || node.peers.has_open_calls(suspect))
            && let Some(recoverer) = recoverer_of(&roster, suspect)
            && told.borrow_mut().insert((suspect, recoverer))
        {
            node.peers.send(recoverer, WAITING, Bytes::copy_from_slice(&suspect.slot.0.to_le_bytes()));
        }
    }
}

/// Whether one suspect's machine is dark, for as long as this lives and the suspect is void.
#[derive(Default)]
pub(crate) struct Darkness {
    unanswered: Cell<u32>,
    is_probing: Cell<bool>,
}

impl Darkness {
    /// Says what is known now, and sees that the probing goes on.
    pub fn is_dark(self: &Rc<Self>, node: &Rc<LocalNode>, suspect: NodeId) -> bool {
        if !self.is_probing.replace(true) {
            node.me.spawn((self.clone(), node.clone()), async move |(darkness, node)| {
                let is_answered = probe_port(&node, suspect).await;
                darkness.unanswered.update(|count| if is_answered { 0 } else { count + 1 });
                darkness.is_probing.set(false);
            });
        }
        self.unanswered.get() >= PROBES
    }
}

/// False only if a connection to the machine of `suspect` has had no answer of any kind.
async fn probe_port(node: &LocalNode, suspect: NodeId) -> bool {
    let Ok(control) = node.me.control(suspect.slot, ReadPurpose::Hint).await else { return true };
    let Some(tenant) = control.tenant_if(suspect) else { return true };
    let began = node.me.clock.now();
    let is_answered = match timeout(
        PROBE_TIME,
        net::connect(tenant.address, node.peers.source_for(tenant.address)),
    )
    .await
    {
        Ok(Err(error)) => error.kind() != ErrorKind::HostUnreachable,
        Ok(Ok(_)) => true,
        // This node may have been the one that stood still.
        Err(_) => return node.me.clock.since(began) < PROBE_TIME * 9 / 10,
    };
    sleep(PROBE_TIME).await;
    is_answered
}
