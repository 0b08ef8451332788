//! Writing many deaths into few views.
//!
//! When a rack of a large cluster dies, a hundred watchers and guardians each want to change the view. Only one can win
//! each race, and every view is work for every member. So in such times they *petition* the first member, the *clerk*,
//! which writes all that has gathered at a pace that the cluster can follow. Whoever gets no result writes for itself.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{pause_for, reached, sleep};
use allmend_format::NodeId;
use allmend_format::view::Roster;
use bytes::Bytes;
use tokio::sync::Notify;

use crate::cluster::Node;
use crate::detection::watch::ATTEMPTS;
use crate::liveness::registrant::Registrant;
use crate::view::petition::Petition;
use crate::{Channel, Result};

/// Among so few, a race is over sooner than a connection to the clerk is made.
pub(crate) const RACERS_MAX: usize = 96;

/// After each view the clerk waits this long for each member.
const PAUSE_PER_MEMBER: Duration = Duration::from_micros(40);

/// A leave waits no longer than this for a crowd.
const RUSH_MAX: Duration = Duration::from_secs(5);

impl Registrant {
    /// In a large cluster, tries to get these changes into the view without a race. If it fails, that is left to the caller.
    pub async fn petition(&self, petitions: &[Petition]) -> Result<bool> {
        let is_granted = |roster: &Roster| petitions.iter().all(|petition| petition.is_granted(roster));
        if self.clerk().is_none() {
            return Ok(false);
        }
        if self.views.installed_at().elapsed() >= self.timing.beat * 2 {
            let grant = |roster: &mut Roster| petitions.iter().for_each(|petition| petition.apply(roster));
            if self.views.try_edit(1, grant).await?.is_none() {
                self.views.refresh().await?;
            }
        }
        let mut asked = None;
        // A clerk that has died with the rest is soon replaced, since its own watchers do not wait for it.
        while let Some(clerk) = self.clerk().filter(|clerk| asked.replace(*clerk) != Some(*clerk))
            && !is_granted(&self.views.roster())
            && !petitions.contains(&Petition::Distrust(clerk))
            && let Some(send) = self.to_clerk.get()
        {
            send(clerk, Petition::encode(petitions));
            let patience = self.timing.suspect_after + self.clock.lateness() * 2;
            let is_settled = |roster: &Roster| is_granted(roster) || !roster.trusts(clerk);
            pause_for(patience, self.views.wait_for(is_settled)).await;
        }
        Ok(is_granted(&self.views.roster()))
    }

    /// The same for a change that nobody waits for. When a whole farm leaves, the clerk is slow, and a race would be slower still.
    pub async fn petition_patiently(&self, petition: Petition) {
        let persist =
            async { while self.clerk().is_some() && self.petition(&[petition]).await == Ok(false) {} };
        pause_for(RUSH_MAX, persist).await;
    }

    /// Keeps a clerk from leaving in a rush of views, since every petitioner would have to connect to the next.
    pub async fn finish_as_clerk(&self) {
        let is_busy = || self.views.installed_at().elapsed() < self.timing.suspect_after * 2;
        let serve = async {
            while self.clerk().is_some_and(|clerk| Some(clerk) == self.node.get()) && is_busy() {
                self.next_tick().await;
            }
        };
        pause_for(RUSH_MAX, serve).await;
    }

    /// Whom to petition, if the cluster is large and this node is a member.
    fn clerk(&self) -> Option<NodeId> {
        let roster = self.views.roster();
        let is_large = roster.members().nth(RACERS_MAX).is_some();
        let is_known = self.to_clerk.get().is_some();
        let first = roster.members().find(|(_, state)| state.is_trusted());
        first.filter(|_| is_large && is_known).map(|(node, _)| node)
    }
}

/// Lets this member send petitions, and grants those that it gets. Runs for as long as the node does.
pub(crate) async fn serve_as_clerk(node: Rc<Node>) {
    let Node { me, peers, .. } = &*node;
    let sender = Rc::downgrade(peers);
    let send = move |clerk, bytes| {
        sender.upgrade().iter().for_each(|peers| peers.send(clerk, Channel::Petitions, Bytes::clone(&bytes)))
    };
    let _ = me.to_clerk.set(Box::new(send));

    let desk = Rc::new((RefCell::new(BTreeSet::new()), Notify::new()));
    let inbox = desk.clone();
    let receive = move |from: NodeId, mut bytes: Bytes| {
        inbox.0.borrow_mut().extend(std::iter::from_fn(|| Petition::decode(&mut bytes)).map(|it| (it, from)));
        inbox.1.notify_one();
    };
    peers.router.on_message(Channel::Petitions, Rc::new(receive));
    loop {
        desk.1.notified().await;
        let petitions = desk.0.take();
        let grant = |roster: &mut Roster| {
            for (petition, from) in &petitions {
                // A suspect's word counts for nothing, so someone is always left who is trusted.
                if !matches!(petition, Petition::Distrust(_)) || roster.trusts(*from) {
                    petition.apply(roster);
                }
            }
        };
        let outcome = me.views.try_edit(ATTEMPTS, grant).await;
        petitions.iter().for_each(|(_, from)| peers.nudge(*from));
        if let Ok(Some(true)) = outcome {
            tracing::debug!("wrote view {} for {} petitions", me.views.number(), petitions.len());
            reached("the clerk wrote a view for others");
            sleep(PAUSE_PER_MEMBER * me.views.view().members.len() as u32).await;
        }
    }
}
