//! Asking other nodes, and answering them. `peers` lists the questions.

use std::future::pending;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::UNSERVED;
use allmend_env::timeout;
use allmend_format::{NodeId, Protocols};
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Volume;
use crate::peers::{Question, SentAs, encode};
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
    /// Nothing on the node answers this question.
    Unserved,
    /// What it has said makes no sense. This shows nothing of what it has or does.
    Unreadable,
}

/// `None` only if the node has gone, and so has nothing. Any other lack of an `answer` is an error.
pub(crate) fn unless_gone<A>(answer: Result<A, NoAnswer>) -> Result<Option<A>> {
    match answer {
        Ok(answer) => Ok(Some(answer)),
        Err(NoAnswer::Gone) => Ok(None),
        Err(NoAnswer::TooOld | NoAnswer::Unserved | NoAnswer::Unreadable) => Err(Error::Unanswered),
    }
}

impl Volume {
    /// Every node in the view, whatever its standing.
    pub(crate) fn members(&self) -> Vec<NodeId> {
        self.cluster.view().members.iter().map(|member| member.node).collect()
    }

    /// Asks `node`, and waits for as long as that is in the view.
    pub(crate) async fn ask<Q, A: DeserializeOwned>(
        &self,
        node: NodeId,
        question: Question<Q, A>,
        about: &impl SentAs<Q>,
    ) -> Result<A, NoAnswer> {
        let answer = tokio::select! {
            biased;
            () = self.proves_older(node, question.since), if question.since > Protocols::SPOKEN.oldest => {
                return Err(NoAnswer::TooOld);
            }
            answer = async { self.cluster.call(node, question.channel, encode(about)).await } => answer,
        };
        let answer = answer.map_err(|_| NoAnswer::Gone)?;
        if answer == UNSERVED {
            return Err(NoAnswer::Unserved);
        }
        match postcard::from_bytes(&answer) {
            Ok(answer) => Ok(answer),
            Err(_) => Err(Box::pin(self.explain_nonsense(node)).await),
        }
    }

    /// Sends `question`, and waits for no answer.
    pub(crate) fn notify<Q: Serialize, A>(&self, node: NodeId, question: Question<Q, A>, about: &Q) {
        drop(self.cluster.call(node, question.channel, encode(about)));
    }

    /// Tells a node that was going from one whose answers make no sense.
    async fn explain_nonsense(&self, node: NodeId) -> NoAnswer {
        let mut views = self.cluster.views();
        let has_gone = timeout(GOING_MAX, views.wait_for(|view| view.standing(node).is_none())).await;
        if matches!(has_gone, Ok(Ok(_))) { NoAnswer::Gone } else { NoAnswer::Unreadable }
    }

    /// Returns if `node` does not speak this `version`, and so would never answer its questions. That is not known before
    /// the first connection, which only a message brings about.
    async fn proves_older(&self, node: NodeId, version: u16) {
        loop {
            match self.cluster.protocol_with(node) {
                Some(spoken) if spoken < version => return,
                Some(_) => pending().await,
                None => allmend_env::sleep(LOOK_EVERY).await,
            }
        }
    }

    /// Has `answer` answer every such `question`, for as long as the `part` of the file system lives.
    pub(crate) fn serve_from<Part: 'static, Q: DeserializeOwned + 'static, A: Serialize>(
        &self,
        part: Weak<Part>,
        question: Question<Q, A>,
        answer: impl AsyncFn(Rc<Part>, NodeId, Q) -> A + Copy + 'static,
    ) {
        self.cluster.serve(question.channel, move |from, question| {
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
