//! Handing messages and calls to those who listen on their channels.
//!
//! What arrives on a channel before anyone listens there is kept, and so is all that follows it on
//! that channel until it has been handed over, so the order holds.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use allmend_format::NodeId;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tokio::sync::Notify;

use super::Channel;

pub(crate) type Handler = Rc<dyn Fn(NodeId, Bytes)>;
pub(crate) type Server = Rc<dyn Fn(NodeId, Bytes) -> LocalBoxFuture<'static, Bytes>>;

/// A message, or a call if it has an id.
pub(super) struct Arrival {
    pub from: NodeId,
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
    fn next(&mut self) -> Option<Routed> {
        Some(match self.kept.front()?.call {
            None => Routed::Message(self.handler.clone()?, self.kept.pop_front()?),
            Some(id) => Routed::Call(self.server.clone()?, id, self.kept.pop_front()?),
        })
    }
}

#[derive(Default)]
pub(crate) struct Router {
    routes: RefCell<BTreeMap<Channel, Route>>,
    pub for_visitors: RefCell<BTreeMap<Channel, Server>>,
    /// Signalled when something that was kept may be ready to hand over.
    pub(super) has_work: Notify,
}

impl Router {
    pub fn on_message(&self, channel: Channel, handler: Handler) {
        self.routes.borrow_mut().entry(channel).or_default().handler = Some(handler);
        self.has_work.notify_one();
    }

    pub fn serve(&self, channel: Channel, server: Server) {
        self.routes.borrow_mut().entry(channel).or_default().server = Some(server);
        self.has_work.notify_one();
    }

    /// Queues `arrival`, and gives the first of its channel if someone listens for that.
    pub(super) fn route(&self, channel: Channel, arrival: Arrival) -> Option<Routed> {
        let mut routes = self.routes.borrow_mut();
        let route = routes.entry(channel).or_default();
        route.kept.push_back(arrival);
        route.next()
    }

    /// Something that was kept, and that someone now listens for.
    pub(super) fn next_kept(&self) -> Option<Routed> {
        self.routes.borrow_mut().values_mut().find_map(Route::next)
    }

    /// Drops the listeners. They hold the cluster, which would otherwise never be freed.
    pub(super) fn clear(&self) {
        drop((self.routes.take(), self.for_visitors.take()));
    }
}
