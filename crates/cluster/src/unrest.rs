//! More patience while suspicions keep proving wrong, or a crowd is joining.
//!
//! Each change of the view is work for every node. So on busy machines wrong suspicions cause more of them. The dead
//! never clear themselves, so deaths alone add nothing here. Nothing here bears on safety.

use std::rc::Rc;

use allmend_env::{Instant, now};
use allmend_format::view::{Roster, State};

const HALF_LIFE_SECONDS: f64 = 4.0;
const STRETCH_MAX: f64 = 16.0;
/// So many joins count as one wrong suspicion.
const JOINS: f64 = 8.0;

#[derive(Default)]
pub(crate) struct Unrest {
    level: f64,
    seen: Option<(Rc<Roster>, Instant)>,
}

impl Unrest {
    /// Takes in the latest view, and returns by how much to stretch every timeout.
    pub fn stretch(&mut self, roster: Rc<Roster>) -> f64 {
        match self.seen.replace((roster.clone(), now())) {
            // A newcomer knows nothing of the last seconds.
            None => self.level = STRETCH_MAX / 4.0,
            Some((before, at)) => {
                self.level *= 0.5_f64.powf(at.elapsed().as_secs_f64() / HALF_LIFE_SECONDS);
                if before.head.number != roster.head.number {
                    for (node, _) in roster.members().filter(|(_, state)| state.is_trusted()) {
                        self.level += match before.state(node) {
                            Some(state) if state.is_trusted() => 0.0,
                            Some(State::Suspect | State::Void) => 1.0,
                            _ => 1.0 / JOINS,
                        };
                    }
                }
            }
        }
        self.level = self.level.min(STRETCH_MAX);
        self.level.max(1.0)
    }
}
