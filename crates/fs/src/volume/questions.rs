//! Asking other nodes, and answering them. `peers` lists the questions.

use std::future::pending;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::timeout;
use allmend_format::NodeId;
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Volume;
use crate::peers::encode;
use crate::{Error, Result};

/// How often a caller looks whether a first connection has been made.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A node whose file system has ended gives empty answers for the moment until it has left the view.
const GOING_MAX: Duration = Duration::from_secs(30);

/// Why a question will never be answered. One that merely has not been yet ends in [`allmend_env::Elapsed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NoAnswer {
    /// The node has left the view.
    Gone,
    /// The node is of a release that does not know the question.
    TooOld,
    /// What it has said makes no sense. This shows nothing of what it has or does.
    Unreadable,
}

impl Volume {
    /// Every node in the view, whatever its standing.
    pub(crate) fn members(&self) -> Vec<NodeId> {
        self.cluster.view().members.iter().map(|member| member.node).collect()
    }

    /// Asks `node`, and waits for as long as that is in the view.
    pub(crate) async fn ask<A: DeserializeOwned>(
        &self,
        node: NodeId,
        channel: Channel,
        question: &impl Serialize,
    ) -> Result<A, NoAnswer> {
        let answer = self.cluster.call(node, channel, encode(question)).await.map_err(|_| NoAnswer::Gone)?;
        postcard::from_bytes(&answer).map_err(|_| NoAnswer::Unreadable)
    }

    /// The same where silence would pass for a "no". `None` only if `node` has gone, and an error for what makes no sense.
    pub(crate) async fn ask_for_sure<A: DeserializeOwned>(
        &self,
        node: NodeId,
        channel: Channel,
        question: &impl Serialize,
    ) -> Result<Option<A>> {
        self.make_sure(node, self.ask(node, channel, question).await).await
    }

    /// Fails if the `answer` of `node` is unreadable, unless that then proves to have been going.
    pub(crate) async fn make_sure<A>(&self, node: NodeId, answer: Result<A, NoAnswer>) -> Result<Option<A>> {
        if !matches!(answer, Err(NoAnswer::Unreadable)) {
            return Ok(answer.ok());
        }
        let mut views = self.cluster.views();
        let has_gone = timeout(GOING_MAX, views.wait_for(|view| view.standing(node).is_none())).await;
        if matches!(has_gone, Ok(Ok(_))) { Ok(None) } else { Err(Error::Unanswered) }
    }

    /// [`Volume::ask`], for a question that came with this `version` of the protocol.
    pub(crate) async fn ask_since<A: DeserializeOwned>(
        &self,
        version: u16,
        node: NodeId,
        channel: Channel,
        question: &impl Serialize,
    ) -> Result<A, NoAnswer> {
        tokio::select! {
            biased;
            () = self.proves_older(node, version) => Err(NoAnswer::TooOld),
            answer = self.ask(node, channel, question) => answer,
        }
    }

    /// Returns if `node` does not speak this `version`, and so would never answer its questions. That is not known before
    /// the first connection, which only a message brings about.
    pub(crate) async fn proves_older(&self, node: NodeId, version: u16) {
        loop {
            match self.cluster.protocol_with(node) {
                Some(spoken) if spoken < version => return,
                Some(_) => pending().await,
                None => allmend_env::sleep(LOOK_EVERY).await,
            }
        }
    }

    /// Has `answer` answer every question on `channel`, for as long as the `part` of the file system lives.
    pub(crate) fn serve_from<Part: 'static, Q: DeserializeOwned + 'static, A: Serialize>(
        &self,
        part: Weak<Part>,
        channel: Channel,
        answer: impl AsyncFn(Rc<Part>, NodeId, Q) -> A + Copy + 'static,
    ) {
        self.cluster.serve(channel, move |from, question| {
            let asked = part.upgrade().zip(postcard::from_bytes(&question).ok());
            async move {
                match asked {
                    Some((part, question)) => encode(&answer(part, from, question).await),
                    None => bytes::Bytes::new(),
                }
            }
            .boxed_local()
        });
    }
}
