//! The settings of an array under which a volume is not safe, as far as it shows them without a trial.

use std::collections::BTreeSet;
use std::rc::Rc;

use allmend_device::{Finding, Verdict};

use crate::disk::Shared;
use crate::path::Path;
use crate::session::Session;
use crate::vendor::Vendor;
use crate::{Result, probe};

pub(crate) const RESET: &str = "LOGICAL UNIT RESET";

pub(crate) async fn examine(disk: &Shared) -> Result<Vec<Finding>> {
    let session = &disk.session.0;
    let mut findings = vec![examine_thin_cache(session).await?];
    if probe::claims_resets(session).await? == Some(false) {
        let why = "It says that it has no reset, without which a recovery can take minutes. Allow resets at the array";
        findings.push(Finding { need: RESET, verdict: Verdict::Unmet(why.to_owned()) });
    }
    if session.vendor.get().waits_only_in_logins() {
        findings.push(examine_portal_groups(session));
    }
    if session.vendor.get() == Vendor::Lio {
        findings.extend(examine_lio(session).await?);
    }
    Ok(findings)
}

async fn examine_thin_cache(session: &Session) -> Result<Finding> {
    const RISK: &str = "If its storage runs out with writes in that cache, no dead node can be recovered";
    let verdict = match probe::is_thin_behind_a_volatile_cache(session, session.lun()).await? {
        Some(false) => Verdict::Met,
        Some(true) => Verdict::Unmet(format!(
            "The LUN is thin, and has a volatile write cache. {RISK}. Turn the cache off, or make the LUN thick"
        )),
        None => Verdict::Unknown(format!(
            "The LUN is thin, and does not say whether its write cache is volatile. {RISK} until it has more"
        )),
    };
    Ok(Finding { need: "a cache that can be flushed when its storage is full", verdict })
}

fn examine_portal_groups(session: &Session) -> Finding {
    let group =
        |path: &Rc<Path>| path.port.borrow().as_ref().map(|port| (port.target.to_lowercase(), port.group));
    let verdict = Verdict::of(
        BTreeSet::from_iter(session.all_paths().iter().filter_map(group)).len() <= 1,
        "LIO and FreeBSD's target cannot end the writes behind a portal group that is lost, so they could land after a \
         recovery. Give the target one portal group (TPG), with all its addresses as portals",
    );
    Finding { need: "a single portal group", verdict }
}

async fn examine_lio(session: &Session) -> Result<[Finding; 2]> {
    let paths = session.all_paths();
    let needs = [
        (
            "a store that reports each failed write",
            !probe::is_lios_fileio_with_a_cache(session).await?,
            "It is LIO's fileio with a write cache, which confirms writes that its storage has failed, so synced files can be \
             lost. Make the backstore again with write_back=false (emulate_write_cache=0 only hides the cache), or use a \
             block backstore. If it is one already, set emulate_model_alias=0 so that it says so",
        ),
        (
            "a name for each session",
            paths.iter().all(|path| path.portal.options().has_fresh_name()),
            "LIO lets a fenced session write once another of the same name registers. Leave out --initiator-name, set \
             generate_node_acls=1, and guard the portal with CHAP",
        ),
    ];
    Ok(needs.map(|(need, is_met, otherwise)| Finding { need, verdict: Verdict::of(is_met, otherwise) }))
}
