//! Handing messages and calls to those who listen on their channels.
//!
//! What arrives on a channel before anyone listens there is kept, and so is all that follows it on
//! that channel until it has been handed over, so the order holds. That ends once the node has started: from then
//! on such a call is answered with [`UNSERVED`], and such a message is dropped.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use allmend_format::NodeId;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::Notify;

use super::Channel;

pub(crate) type Handler = Rc<dyn Fn(NodeId, Bytes)>;
pub(crate) type Server = Rc<dyn Fn(NodeId, Bytes) -> LocalBoxFuture<'static, Bytes>>;

/// The answer to a call that nobody serves. It is no boolean, option or number in `postcard`.
pub const UNSERVED: Bytes = Bytes::from_static(&[0xff; 20]);

/// A message, or a call if it has an id.
pub(super) struct Arrival {
    pub from: NodeId,
    pub channel: u8,
    pub call: Option<u64>,
    pub payload: Bytes,
}

/// An arrival, and whom it is for.
pub(super) enum Routed {
    Message(Handler, Arrival),
    Call(Server, u64, Arrival),
}

#[derive(Default)]
struct Route {
    handler: Option<Handler>,
    server: Option<Server>,
    kept: VecDeque<Arrival>,
}

impl Route {
    fn next(&mut self, refuses: bool) -> Option<Routed> {
        let ignore = || refuses.then(|| Rc::new(|_, _| {}) as Handler);
        let refuse = || refuses.then(|| Rc::new(|_, _| async { UNSERVED }.boxed_local()) as Server);
        Some(match self.kept.front()?.call {
            None => Routed::Message(self.handler.clone().or_else(ignore)?, self.kept.pop_front()?),
            Some(id) => Routed::Call(self.server.clone().or_else(refuse)?, id, self.kept.pop_front()?),
        })
    }
}

#[derive(Default)]
pub(crate) struct Router {
    routes: RefCell<BTreeMap<u8, Route>>,
    /// Whether all who will ever listen have begun to.
    refuses: Cell<bool>,
    pub for_visitors: RefCell<BTreeMap<u8, Server>>,
    /// Signalled when something that was kept may be ready to hand over.
    pub(super) has_work: Notify,
}

impl Router {
    pub fn on_message(&self, channel: Channel, handler: Handler) {
        let earlier = self.routes.borrow_mut().entry(channel as u8).or_default().handler.replace(handler);
        assert!(earlier.is_none(), "{channel:?} has a handler already");
        self.has_work.notify_one();
    }

    pub fn serve(&self, channel: Channel, server: Server) {
        let earlier = self.routes.borrow_mut().entry(channel as u8).or_default().server.replace(server);
        assert!(earlier.is_none(), "{channel:?} is served already");
        self.has_work.notify_one();
    }

    pub fn stop_serving(&self, channel: Channel) {
        self.routes.borrow_mut().entry(channel as u8).or_default().server = None;
    }

    pub fn refuse_unserved(&self) {
        self.refuses.set(true);
        self.has_work.notify_one();
    }

    /// Queues `arrival`, and gives the first of its channel if someone listens for that.
    pub(super) fn route(&self, arrival: Arrival) -> Option<Routed> {
        let mut routes = self.routes.borrow_mut();
        let route = routes.entry(arrival.channel).or_default();
        route.kept.push_back(arrival);
        route.next(self.refuses.get())
    }

    /// Something that was kept, and that someone now listens for.
    pub(super) fn next_kept(&self) -> Option<Routed> {
        self.routes.borrow_mut().values_mut().find_map(|route| route.next(self.refuses.get()))
    }

    /// Drops the listeners. They hold the cluster, which would otherwise never be freed.
    pub(super) fn clear(&self) {
        drop((self.routes.take(), self.for_visitors.take()));
    }
}
