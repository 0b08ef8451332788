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
use allmend_format::view::State;
use bytes::Bytes;

use crate::Channel;
use crate::cluster::Node;
use crate::liveness::ring::guardian_of;
use crate::sectors::slots::Reading;

/// A machine is dark if it has left so many knocks in a row unanswered.
const KNOCKS: u32 = 2;
const KNOCK_TIME: Duration = Duration::from_millis(200);

/// Who is being waited for. A node is listed only while it is suspected.
#[derive(Default)]
pub(crate) struct Waits {
    /// By the layers above on this node, since the last look.
    pub here: RefCell<BTreeSet<NodeId>>,
    /// By anyone, of this node's wards.
    wards: RefCell<BTreeSet<NodeId>>,
    /// The suspects of which this node has told a guardian, and that guardian.
    told: RefCell<BTreeSet<(NodeId, NodeId)>>,
}

impl Waits {
    pub fn is_awaited(&self, ward: NodeId) -> bool {
        self.wards.borrow().contains(&ward)
    }
}

pub(crate) fn listen_for_waiters(node: &Rc<Node>) {
    let weak = Rc::downgrade(node);
    let note = move |_, slot: Bytes| {
        let Some(node) = weak.upgrade() else { return };
        let ring = node.peers.ring();
        node.waits
            .wards
            .borrow_mut()
            .extend(ring.wards.iter().filter(|ward| slot == ward.slot.0.to_le_bytes()[..]));
    };
    node.peers.router.on_message(Channel::Waiting, Rc::new(note));
}

/// Tells the guardian of each void node that this one is waiting for, once.
pub(crate) fn tell_guardians(node: &Node) {
    let (roster, Waits { here, wards, told }) = (node.me.views.roster(), &node.waits);
    let is_void = |suspect: NodeId| roster.state(suspect) == Some(State::Void);
    wards.borrow_mut().retain(|ward| is_void(*ward));
    told.borrow_mut().retain(|(suspect, _)| is_void(*suspect));
    let here = here.take();
    for &suspect in &node.peers.ring().void {
        if (here.contains(&suspect) || node.peers.has_open_calls(suspect))
            && let Some(guardian) = guardian_of(&roster, suspect)
            && told.borrow_mut().insert((suspect, guardian))
        {
            node.peers.send(
                guardian,
                Channel::Waiting,
                Bytes::copy_from_slice(&suspect.slot.0.to_le_bytes()),
            );
        }
    }
}

/// Whether one ward's machine is dark, for as long as this lives and the ward is void.
#[derive(Default)]
pub(crate) struct Darkness {
    unanswered: Cell<u32>,
    is_knocking: Cell<bool>,
}

impl Darkness {
    /// Says what is known now, and sees that the knocking goes on.
    pub fn is_dark(self: &Rc<Self>, node: &Rc<Node>, ward: NodeId) -> bool {
        if !self.is_knocking.replace(true) {
            node.me.spawn((self.clone(), node.clone()), async move |(darkness, node)| {
                let is_answered = knock(&node, ward).await;
                darkness.unanswered.update(|count| if is_answered { 0 } else { count + 1 });
                darkness.is_knocking.set(false);
            });
        }
        self.unanswered.get() >= KNOCKS
    }
}

/// False only if a connection to the machine of `ward` has had no answer of any kind.
async fn knock(node: &Node, ward: NodeId) -> bool {
    let Ok(control) = node.me.control(ward.slot, Reading::Hint).await else { return true };
    let Some(tenant) = control.tenant_if(ward) else { return true };
    let began = node.me.clock.now();
    let is_answered = match timeout(
        KNOCK_TIME,
        net::connect(tenant.address, node.peers.source_for(tenant.address)),
    )
    .await
    {
        Ok(Err(error)) => error.kind() != ErrorKind::HostUnreachable,
        Ok(Ok(_)) => true,
        // This node may have been the one that stood still.
        Err(_) => return node.me.clock.since(began) < KNOCK_TIME * 9 / 10,
    };
    sleep(KNOCK_TIME).await;
    is_answered
}
