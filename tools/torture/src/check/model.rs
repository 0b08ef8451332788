//! What each call does to its object on a file system that has one node and never fails.

use crate::history::{Answer, Call, NAMES, NOTHING, Object, Onto, Stamp};

/// An object's state: one stamp for a word, one for each piece of a file, or one for each name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State(pub Vec<Stamp>);

impl State {
    /// The state of `object` before any call.
    pub fn initial(object: Object) -> Self {
        Self(match object {
            Object::Grown(_) => Vec::new(),
            Object::Names(_) | Object::Directories(_) | Object::Links(_) | Object::Asset(_) => {
                vec![NOTHING; NAMES.into()]
            }
            _ => vec![NOTHING],
        })
    }

    fn name(&self, name: u8) -> Stamp {
        self.0[usize::from(name)]
    }

    /// The answer that `call` gets in this state.
    pub fn answer(&self, call: Call) -> Answer {
        let present = |name| self.name(name) != NOTHING;
        match call {
            Call::Get(_) => Answer::Value(self.0[0]),
            Call::Size(_) => Answer::Value(self.0.len() as u32),
            Call::Pass if self.0[0].is_multiple_of(2) => Answer::Denied,
            Call::Count => Answer::Value((0..NAMES).filter(|name| present(*name)).count() as u32),
            Call::Read(_) => Answer::Pieces(self.0.clone()),
            Call::ReadFirst { pieces, .. } => {
                Answer::Pieces(self.0.iter().copied().take(pieces as usize).collect())
            }
            Call::Lookup { name } if present(name) => Answer::Value(self.name(name)),
            Call::Listed { name } | Call::Create { name, .. } if present(name) => Answer::Exists,
            Call::Lookup { .. } | Call::Listed { .. } => Answer::Missing,
            Call::Remove { name } | Call::Rename { from: name, .. } if !present(name) => Answer::Missing,
            Call::Rename { to, onto: Onto::Refuse, .. } if present(to) => Answer::Exists,
            Call::Rename { to, onto: Onto::Exchange, .. } if !present(to) => Answer::Missing,
            _ => Answer::Done,
        }
    }

    /// Makes the change that `call` asks for, unless this state refuses it.
    pub fn apply(&mut self, call: Call) {
        if self.answer(call) != Answer::Done {
            return;
        }
        let stamps = &mut self.0;
        match call {
            Call::Set(stamp) => stamps[0] = stamp,
            Call::Append(stamp) => stamps.push(stamp),
            Call::Put { piece, stamp } => {
                stamps.resize(stamps.len().max(piece as usize + 1), NOTHING);
                stamps[piece as usize] = stamp;
            }
            Call::Truncate { pieces } => stamps.resize(pieces as usize, NOTHING),
            Call::Create { name, stamp } | Call::Publish { name, stamp } => stamps[usize::from(name)] = stamp,
            Call::Remove { name } => stamps[usize::from(name)] = NOTHING,
            Call::Rename { from, to, onto } => {
                stamps.swap(from.into(), to.into());
                if onto != Onto::Exchange {
                    stamps[usize::from(from)] = NOTHING;
                }
            }
            _ => {}
        }
    }
}
