//! Who owns one file, and what its mode allows. The group has no part: it gets what the others get.

use super::{Outcome, Role, State, Step};

pub const READ: u32 = 4;
pub const WRITE: u32 = 2;
pub const SEARCH: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Terms {
    pub owner: u32,
    pub mode: u32,
}

/// What is done, and the terms that the file was made with.
#[derive(Clone, Debug)]
pub struct Op(pub Act, pub Terms);

#[derive(Clone, Debug)]
pub enum Act {
    Chmod {
        by: u32,
        mode: u32,
    },
    /// By root.
    Chown(u32),
    Allows {
        by: u32,
        rights: u32,
        is_allowed: bool,
    },
    /// Whether `by` may do what only an owner may.
    Obeys {
        by: u32,
        is_obeyed: bool,
    },
    /// A kernel has refused `by` such a change through a descriptor, without asking its node.
    Disowns {
        by: u32,
    },
    Sees(Terms),
    Confirm,
    Fsync,
}

/// `None` until the first change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rights(Option<Terms>);

impl State for Rights {
    type Op = Op;

    fn role(Op(act, _): &Op, _: &Outcome) -> Role {
        match act {
            Act::Chmod { .. } | Act::Chown(_) => Role::Change,
            Act::Allows { .. } | Act::Obeys { .. } | Act::Disowns { .. } | Act::Sees(_) => Role::Observation,
            Act::Confirm => Role::Confirmation,
            Act::Fsync => Role::Fsync,
        }
    }

    fn step(&self, Op(act, first): &Op, _: &Outcome) -> Step<Self> {
        let terms = self.0.unwrap_or(*first);
        let obeys = |by| by == 0 || by == terms.owner;
        match *act {
            Act::Chmod { by, mode } if obeys(by) => Step::Becomes(Self(Some(Terms { mode, ..terms }))),
            Act::Chmod { .. } => Step::Impossible,
            Act::Chown(owner) => Step::Becomes(Self(Some(Terms { owner, ..terms }))),
            Act::Allows { by, rights, is_allowed } => {
                let granted = if by == terms.owner { terms.mode >> 6 } else { terms.mode };
                Step::same_if(is_allowed == (by == 0 || rights & !granted == 0))
            }
            Act::Obeys { by, is_obeyed } => Step::same_if(is_obeyed == obeys(by)),
            Act::Disowns { by } => Step::same_if(!obeys(by)),
            Act::Sees(seen) => Step::same_if(seen == terms),
            Act::Confirm | Act::Fsync => Step::Same,
        }
    }

    fn upholds(&self, _: &Self, _: &Op) -> bool {
        false
    }
}
